# 1406. A restore made an order of the rollback that had ended a trial

**Showed.** A device took the release that it had turned down. So it did if the rollback was given twice.

**Found by.** A model testing the fix of 1352.

**Cause.** The fix of 1352 held only while a trial existed.

**Fix.** No rollback to the present release is a new order.

**Test.** `test_a_rollback_that_only_ends_a_trial_overrides_no_finding_against_the_release`.

**Cost.** To order the present release, use `release`.
