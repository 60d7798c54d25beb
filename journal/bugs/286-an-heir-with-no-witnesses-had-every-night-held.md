# 286. A retired cluster's heir with no witnesses had every night held

**Mended** in 0.2.0, by [two decisions](../two-decisions.md). A night is compared only with its own cluster's release, and is not released without examples of that cluster's released nights. The test is `test_the_cluster_that_takes_a_retired_ones_devices_is_not_held_for_being_behind_it`, with the one after it. What follows is the record of 0.1.0.

**Showed.** The heir's only device was kept from its release, and another task was retired into it. Six sound nights of six were held, and 1,368 examples set aside.

**Found by.** A tester of the fix for [bug 277](277-a-verdict-with-no-witnesses-crashed-every-coordinator.md). The fault was older.

**Cause.** With no witnesses the retired cluster's devices judge, against the adapter that they still use. One night cannot catch up with that, and each hold threw the night away.

**A fix that was undone.** Calling such a night `unmeasured` and building on it, as a successor's is, had the heir released on its third night. But a tester then gave it one night of wrong answers to the heir's own task.
That was built on too, and released later, since nobody who uses the release was there to judge it. A device that only followed the task fell from 100% right to 0 and 5%, in two runs. The holds are the lesser harm, and each verdict names `fleettune release`.

**Test.** `test_a_retired_clusters_devices_do_not_have_its_heirs_nights_held_for_being_behind` is an expected failure.
