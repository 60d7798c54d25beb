# 1040. A restore released a version that had been rolled back twice

**Found by** a model testing the operator's tools.

**How it showed.** Tuesday was rolled back, and Wednesday released. The operator tried Tuesday again, and went back to Wednesday. Tuesday's backup then restored Tuesday as the release.

**Cause.** The second rollback took back the first. The third did not bring the first back, and named weights that the backup lacked.

**Fix.** A rollback brings back those that stood when its target was made.

**Test.** `test_a_restored_release_builds_only_on_nights_that_the_live_one_does`, on random histories.

**Cost.** None.
