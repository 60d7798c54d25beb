# 1540. A restore that lacked a rollback's target undid the rollback

**Found by** a model testing the operator's tools.

**How it showed.** Night 2 was rolled back after a backup, in which one bit of night 1's weights was then flipped. `restore --give-up` said that the rollback still held, and every device went back to night 2.

**Cause.** The restore first dropped the versions that the backup lacked. The rollback was then refused, since its target was not kept, and nothing read that refusal.

**Fix.** Such a rollback is applied first. The loss of its target then takes the cluster to the release before that, or to none, as with any lost release.

**Test.** `test_a_rollback_to_a_version_that_a_backup_lacks_still_withdraws_the_later_ones`.

**Cost.** None.
