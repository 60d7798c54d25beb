# A small fleet that grew by depots with favourite labels was cut in two

**Open.**

**Showed.** Two simulated devices of one labelling task, with 80 examples a night and favourite labels of their own, were joined by one more on each of ten nights. Seven of sixteen
such fleets ended with a second cluster, in which two of those had no device. Before [repeats were counted](107-tasks-were-wrongly-joined.md), nine did.
So [bug 35](35-one-task-became-two-clusters.md) is mended only for depots that are alike.

**Cause.** Not traced. Such depots are as far apart as tasks, and are joined only if two devices find a centre's favourite labels among their own. The
centre of two small devices is probably too noisy to show its favourites.

**Fix.** None. Those figures are with a lower bar for a favourite, 0.44 for 0.48.

**Test.** `test_a_small_fleet_that_grows_by_depots_with_favourite_labels_stays_in_one_cluster`, an expected failure.

**Cost.** None.
