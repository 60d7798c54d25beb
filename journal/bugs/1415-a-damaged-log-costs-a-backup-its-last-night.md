# 1415. A damaged log costs a backup its last night

**Found by.** A model testing the fixes of restores and upgrades.

**Showed.** A backup's `log.bin` lost its last byte. After `restore --give-up` the release was the night before's. Of the lost night's 171 examples, 114 waited for `retrain`, and the rest were parked. `status` said both.

**Cause.** The log has one hash, so the fix of 1323 uses none of it, and ends at the newest snapshot. That names a checkpoint and updates which the backup does not have.

**Fix.** A backup also keeps a snapshot of its own end, as `blobs/spare-…`. Its name has its hash and the log's, and the manifest does not list it, so a sound backup restores as before. With `--give-up` it stands in for a damaged or missing log, or for a trimmed one whose snapshots are all damaged. Only the old records are then lost.

A hash for each entry was reasoned about, and not built. It keeps only what precedes the damage, and a backup has the blobs of its end alone, so a flipped byte early in the night would still have cost that night.

**Left.** A backup of 0.1.0 or 0.2.0 has no spare, and its one hash cannot tell which entries are sound, so no fix is possible there. It ends at its newest snapshot, as does one whose log and spare are both damaged. That breaks no promise: `restore` refuses until it is given `--give-up`, and then names the time and what is missing (R6).

**Test.** `test_a_log_that_cannot_be_replayed_costs_nothing_of_the_ledgers_state` and `test_a_spare_snapshot_that_is_damaged_or_of_another_log_is_not_restored`.

**Cost.** A backup grows by one snapshot, and hashes its log twice.
