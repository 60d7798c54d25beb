# 90. A restore undid a rollback

**Showed.** Restoring a backup from before a `rollback` released the withdrawn version again.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The rollback was only in the records that the restore lost.

**Fix.** Rollbacks are noted in `authority/`, as revocations are, and `Restored` carries those that came after the backup.

**Test.** `tests/ops/operator/test_late_commands.py`.

**Cost.** A file in `authority/`, and a field of `Restored`.
