# 84. A full log could not be restored

**Showed.** A backup of a log near its quota did not fit a store with the same quota.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A restored entry carries its old time, and so is longer.

**Fix.** If the log fills, the restore saves a snapshot of the backup's last state and trims to it.

**Test.** `tests/ops/operator/test_backups.py`.

**Cost.** That store starts without past records. The backup still has them.
