# 720. After a restore, earlier nights' reports were overwritten

**Showed.** `reports/night-2/` was replaced by the new night 2. It had been the last record of the night that the restore undid.

**Found by.** A model running a pilot.

**Cause.** The folder is named by the round's number, which a restore uses again.

**Fix.** A file beside the folder records when its night opened, closed and was judged. (The first fix recorded only the opening, which a backup from mid-round shares.) A report that is not known to be of the same night moves to `reports/earlier/` first. That holds for `on_night` and for the dashboard, and the documented path stays the newest night's.

**Test.** `test_each_night_that_had_a_number_keeps_one_report`.

**Cost.** A report from 0.2.0 has no such record, so writing it again leaves a spare copy. `on_night` is still given the same number twice.
