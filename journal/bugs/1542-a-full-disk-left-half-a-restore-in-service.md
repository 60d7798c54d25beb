# 1542. A nearly full disk left half a restore, which servers served

**Found by** a model testing the operator's tools.

**How it showed.** With 100 MB free, `restore` said that the store already held the backup, also once there was room. Servers then started on a ledger with no blobs and no new epoch, in which a revoked device was enrolled.

**Cause.** Any lack of room was taken for a log that did not fit. Here it was the restore's mark that was refused, and the snapshot that then stood in for the log made an unmarked store look whole.

**Fix.** A snapshot stands in only once this run or an interrupted one has stored the mark and all blobs. Otherwise `restore` says that the store is full, and can be run again.

**Test.** `test_a_restore_with_no_room_for_its_mark_is_not_served_and_can_be_run_again`, and `test_a_restore_that_is_killed_once_its_log_has_filled_the_disk_goes_on_from_a_snapshot`, which the first fix broke.

**Cost.** None.
