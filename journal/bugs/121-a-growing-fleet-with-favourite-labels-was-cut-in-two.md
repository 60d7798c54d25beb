# 121. A small fleet that grew by depots with favourite labels was cut in two

**Mended** for the most part, by [the census](../census.md): a group founds a cluster only if most of its devices fit no other, and one that founds none is no longer refused. Depots with hardly a label in common still look like tasks, and need `retire --into`. What follows is from before.

**Showed.** Two simulated devices of one labelling task, with 80 examples a night and favourite labels of their own, were joined by one more on each of ten nights. Seven of sixteen
such fleets ended with a second cluster, in which two of those had no device. Before [repeats were counted](107-tasks-were-wrongly-joined.md), nine did.
So [bug 35](35-one-task-became-two-clusters.md) is mended only for depots that are alike.

**Found by.** A developer at work on placement.

**Cause.** Such depots are as far apart as tasks, and are joined only if two devices find a centre's favourite labels among their own. In a centre of two or three
devices the labels are 0.15 long at most, and their noise 0.25. So no device found any, and that was taken for evidence of another task.

**Fix.** A device does not speak for a proposed centre while it could be of a labelling task whose centre is so blurred. The proposal stands until a centre is sharper, and the
device trains in the nearest cluster meanwhile. Of 24 simulated fleets of `subject` or `category` that nothing was chosen on, five were cut before, and none is now. A narrower rule, for
two blurred centres only, left three cut. Made-up depots with one label for 60% of their answers are further apart than the blur explains, and can still be cut.

**An attempt that failed.** A device with labels spoke for no proposed centre while any labelling cluster was so blurred, however far that was. The test of what is left then passed.
But of 120 simulated devices that brought a second labelling task to a fleet of two, 40 were refused, against one. To them the first cluster looks as it does to a depot with another favourite:
far away, and with no label that the noise lets them see. It was not kept.

**Test.** `test_a_small_fleet_that_grows_by_depots_with_favourite_labels_stays_in_one_cluster`.

**Cost.** Two labelling tasks that look alike need more devices to be parted. Twelve devices of `subject` and `category` shared a cluster in 6 fleets of 12, against 3. That ends when
the fleet grows or the tasks are declared, and nothing unites a task in pieces. A device in doubt waits some seconds each night.
