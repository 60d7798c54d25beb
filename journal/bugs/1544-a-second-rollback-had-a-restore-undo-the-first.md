# 1544. A second rollback had a restore undo the first

**Found by** a model testing the operator's tools.

**How it showed.** After a backup, night 3 was rolled back, the held night 2 was released, and night 4 was rolled back to that. A restore then released night 3 again, and said that rollbacks still held.

**Cause.** A restore repeats each cluster's latest rollback. In the backup its target was still held, so the rules refused it, and nothing read that refusal, as in 1540.

**Fix.** A rollback to a held version is refused when it is given, so a note of one shows that the operator had released it. The restore overrules that hold, and then rolls back.

**Test.** `test_a_rollback_to_a_night_that_is_still_held_in_the_backup_outlasts_a_restore`.

**Cost.** None.
