# 286. A retired cluster's heir with no witnesses had every night held

**Showed.** The heir's only device was kept from its release, and another task was retired into it. Six sound nights of six were held, and 1,368 examples set aside.

**Found by.** A tester of the fix for [bug 277](277-a-verdict-with-no-witnesses-crashed-every-coordinator.md). The fault was older.

**Cause.** With no witnesses the retired cluster's devices judge, against the adapter that they still use. One night cannot catch up with that, and each hold threw the night away.

**Fix.** Such a night is `unmeasured` and built on, as a successor's is.

**Test.** `test_a_retired_clusters_devices_do_not_have_its_heirs_nights_held_for_being_behind`.

**Cost.** A night there that is only worse than what devices use is built on too, even if its answers were wrong. It is not released.
