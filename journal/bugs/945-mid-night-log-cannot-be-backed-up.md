# 945. A log that has gone back within one night cannot be backed up at first

**Showed.** Blobs were in a folder. One node stopped in mid-night, and the other two disks were lost that night. `backup`, which is part of the cure for 737, refused.

**Found by.** A model testing the store.

**Cause.** The log's head version has been swept. A backup does without it only if a snapshot is ahead of the log, and none is.

**Fix.** A version is written only once its parent is published. So one that is two generations past the log's head proves that the log has gone back, and the backup goes on without that head. One generation proves nothing, and then the refusal stands, with advice that works: roll back, and back up again.

**Test.** `test_a_backup_does_without_the_head_only_if_later_versions_prove_that_the_log_has_gone_back`. It sets up the log and the blobs as the fault leaves them.
