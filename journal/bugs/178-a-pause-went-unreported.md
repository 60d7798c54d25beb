# 178. A pause that began just before a check-in was never reported

**Showed.** A device that was told "not now" just after a leg paused, and `status` never showed it as paused. A test of restores that waits for that hung.

**Found by.** The test suite, on a busy machine.

**Cause.** The device looked once to tell the coordinator, and again, after it had made its fingerprint, to pause.

**Fix.** One look does both, before each try of a check-in.

**Test.** `test_a_pause_that_begins_just_before_a_check_in_is_reported`.

**Cost.** None.
