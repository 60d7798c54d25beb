# 928. A rollback in an abandoned history withdrew a later backup's release

**Found by** a model testing the operator's tools.

**How it showed.** Monday's backup was restored, and its next night rolled back. Tuesday's backup then came back with its own release withdrawn.

**Cause.** A note with a higher number was taken to be of the backup's own history.

**Fix.** The note lists the cluster's stints. It is passed over if all that the backup has trained since the target is unknown to it. Notes that 0.2.0 wrote have no such list, and always hold.

**Test.** `test_a_rollback_in_another_history_holds_only_if_the_backup_has_work_that_it_set_aside`.

**Cost.** A longer note.
