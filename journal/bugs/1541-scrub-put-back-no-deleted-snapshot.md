# 1541. `scrub --from` put back no snapshot that had been deleted, and then nothing else

**Found by** a model testing the operator's tools.

**How it showed.** The log was trimmed, and the folder of blobs was emptied after a backup. `scrub --from` that backup put nothing back, and only a restore was left.

**Cause.** A snapshot was wanted only if the store still listed it. Without one there was no ledger to name the other blobs.

**Fix.** If a trimmed log has no snapshot to begin from, one that fits it comes from a backup of the same store.

**Test.** `test_blobs_that_were_all_deleted_come_back_from_a_backup_of_the_same_store`.

**Cost.** None.
