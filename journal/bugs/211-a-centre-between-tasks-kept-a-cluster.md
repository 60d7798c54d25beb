# 211. A centre between tasks kept a cluster, and each task then founded another

**Mended** by [the census](../census.md), which has no first callers. What follows is from before.

**Showed.** A task trained in one cluster on its first night, and founded a second on the next ([finding 19](../promise-runs.md)). That run's centres were not kept, so its cause is inferred.
Of 100 simulated fleets like it, with 14 devices of three tasks that called over some seconds, 21 ended with four clusters.

**Found by.** The promise check.

**Cause.** A cut leaves two devices on each side, so two or three callers of different tasks were one group, and their mean a centre. It could be the first cluster's, replace a blurred one, or be proposed.
It lay between the tasks, and was too sharp to give way to any. A task trained there until two of its devices had called together, and then left.
[Bug 113's fix](113-a-blended-centre-founded-a-cluster.md) helped only if more devices called before the founding.

**Fix.** A group is cut again with no least size, and only its largest part makes a centre. That part must still be a quorum, except for a fleet's first centre.
None of 100 fresh fleets got a fourth cluster. On first nights 0.03% of their examples trained in another task's, against 0.19%.

Of 160 fleets of 6 or 14 devices with real text, the 80 of one task were as before. Of those with three, ten misplaced fewer examples and three more.

**What is left.** Parts that all give labels stay together, since [depots with favourite labels](121-a-growing-fleet-with-favourite-labels-was-cut-in-two.md) lie as far apart as tasks, and no one of them is a quorum.
Of 40 fleets of three labelling tasks, one got a fourth cluster.

**Second fix.** A fleet's first centre needs no quorum, so it is now the largest part's even if all give labels. Of 80 simulated fleets of 2 to 15 devices whose first callers were one each of two or three
labelling tasks, 8 got a cluster too many, against 15. None of 200 fleets of 2 to 12 depots with favourite labels was cut in two, before or after. The other callers can still be taken for one group.

**An attempt that failed.** Keeping only the largest part of every group left none of those 80 with a cluster too many. But three depots that brought a new labelling task to a fleet of twelve,
each with one label for most of its answers, were then refused in 8 fleets of 20, against none. A spare cluster loses nothing and retires itself, so it was not kept.

**Test.** `test_the_order_of_calling_does_not_change_the_first_clusters`.

**Cost.** A regrouping of 5,000 fingerprints takes 0.7 s of CPU, against 0.4. Two strays of different tasks no longer found one cluster for both, unless [the fleet is larger and they may be depots](222-a-pair-of-depots-founded-no-cluster.md), so each is treated as a device that is alone with its task.
A first centre is more often one device's fingerprint, and so more blurred.
