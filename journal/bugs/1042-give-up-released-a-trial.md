# 1042. `scrub --give-up` released a held version that had been on trial

**Found by** a model testing the operator's tools.

**How it showed.** The release was lost. Its place went to a night of wrong labels, which 5% of the devices had tried.

**Cause.** Whatever had been offered to any device counted as a former release.

**Fix.** Only a version whose verdict is `released` or `overruled`, or that needed none, takes that place.

**Test.** `test_a_lost_release_is_not_replaced_by_a_version_that_was_only_on_trial`.

**Cost.** None.
