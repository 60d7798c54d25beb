# 1543. Setting a backup's last night aside parked every later night

**Found by** a model testing the operator's tools.

**How it showed.** A backup of night 2 was restored, and night 2 was rolled back or its version was lost. Devices parked all 300 examples of the sound night 3, which they should have trained again.

**Cause.** A stint's legs ran up to the next stint's beginning. After a backup's last, that is in the new epoch, so the range had every leg of the lost history.

**Fix.** A restore notes in each cluster's last stint where the backup ends, and its legs stop there. What was set aside in the lost history has its own notes, as before.

**Test.** `tests/ledger/test_stints_across_a_restore.py`.

**Cost.** It caused 1702. If a backup is from mid-night, a rollback after its restore does not keep out the rest of that night, which is trained again and judged like any lost work. So it always was for a device that called before the rollback.
