# 1415. A damaged log costs a backup its last night

**Found by.** A model testing the fixes of restores and upgrades.

**Showed.** A backup's `log.bin` lost its last byte. After `restore --give-up` the release was the night before's. Of the lost night's 171 examples, 114 waited for `retrain`, and the rest were parked. `status` said both.

**Cause.** The log has one hash, so the fix of 1323 uses none of it, and ends at the newest snapshot. That names a checkpoint and updates which the backup does not have.

**Open.** No fix was tried. A hash for each entry would keep the log's sound beginning. Before 1323 such a backup could not be restored at all.

**Test.** An expected failure, `test_a_log_that_is_damaged_at_its_end_keeps_the_versions_before_that`.
