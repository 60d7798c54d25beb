# 35. One task became two clusters

**Showed.** In up to 15 of 40 fleets of two or three devices, and on first nights of about 28. With 28 devices of three tasks that called
in waves, 19 of 24 simulated fleets got four to six clusters.

**Found by.** The review of `850ef65`.

**Cause.** The first centre was the mean of one or two noised fingerprints, as far from its own task as another task is. It was taken as
exact, and never moved.

**Fix.** A centre carries its *blur*, the expected square of that noise. Proposing and choosing allow for it. A blurred centre gives
way to the nearest sharper group that it could have been, so that its doubt does not swallow other tasks. All 24 now get three, and so do 24 fresh ones.

At first a centre moved only to a mean with half of its blur. That left it between two tasks in 2 of 12 fleets, so it also moves when that parts two groups.
And a centre from three examples, with all of its blur allowed for, took every device or none by luck, so a blur is now bounded.

**Test.** `test_a_few_devices_of_one_task_stay_in_one_cluster_night_after_night` and
`test_the_first_callers_noise_neither_cuts_its_task_in_two_nor_joins_it_to_another`.

**Cost.** A centre is two bytes longer, in the ledger and on the wire. In a fleet of a few devices with few examples a second task needs more
evidence than it did: on those first nights 10% of the examples trained in another task's cluster, against 8%, and none on the second.
