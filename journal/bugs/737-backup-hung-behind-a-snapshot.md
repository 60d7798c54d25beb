# 737. `backup` hung in both cures for a log that had gone back

**Showed.** With blobs in a folder, the nodes' folders went back by a night. The manual says to back up and restore, and `backup` never ended.

**Found by.** A model testing the store.

**Cause.** The newest snapshot was ahead of the log, and the backup waited for the log to reach it. A server would have started from that snapshot and written records with numbers already used.

**Fix.** A snapshot beyond the log's end proves that the log has gone back. No reader starts from one: it ends with the cure. A backup takes that snapshot and no log, since it holds more than the log does.
It is made even if a cluster's head has been swept since, because only a restore can do without the head. It names what it lacks.

**Test.** `test_a_log_that_is_behind_a_snapshot_takes_no_record_and_is_cured_by_backup_and_restore`.

**Cost.** Such a backup has no records for an audit. A log that has gone back by less than a snapshot is still not seen.
