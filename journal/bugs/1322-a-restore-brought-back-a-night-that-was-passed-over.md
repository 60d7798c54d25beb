# 1322. A restore brought back a night that a release had passed over

**Found by** a model testing restores.

**How it showed.** The operator released the older of two unmeasured nights, which sets the newer aside (bug 911). After a restore, the next night built on the newer one again.

**Cause.** Only the command `rollback` left a note beside the authority, though such a release is a rollback too.

**Fix.** It leaves the same note. The restore repeats it as an approval, so a device still keeps an adapter that it measures to be better.

**Test.** `test_a_night_that_a_release_passed_over_stays_set_aside_after_a_restore`.

**Cost.** None.
