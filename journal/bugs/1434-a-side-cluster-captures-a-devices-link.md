# 1434. A side cluster captures a device's link

**Found by.** A model testing the fix of 1260.

**Showed.** A device's 60 stray lines got a side cluster, whose first release was still no worse at the device's main task, so `adapter` moved there. The next release had unlearnt that task: 16 of 64 right, where its peer got 64.

**Cause.** An unconfirmed cluster is compared with the former task only as the link moves. A side cluster's first release has few steps, so it tends to pass.

**Fix.** No link moves by measurement to an unconfirmed side cluster. For any other unconfirmed cluster, the device notes which one the link has left, and keeps that one's adapter up to date.
It measures each later release at that task before it takes it. If the release is worse, the link goes back before the new weights are put in place, so no kill leaves it on them. An operator's order is not measured.

**Tried.** Refusing every such move broke the manual's rule that the link moves to a release which does the earlier work too.

**Left.** Only the disk knows what the link has left, and only its examples can measure that task. So a link stays if it moved before the disk was lost, or under 0.2.0. To the ledger, such a device looks like one that began in that cluster.

**Tests.** `tests/gate/test_former_task.py`, whose wiped device is an expected failure, and `test_an_unconfirmed_cluster_that_unlearns_a_devices_task_does_not_have_its_link`.
On real processes, with `recipe.rate` lowered so that a first release passed, four devices' links moved, and went back at the next release. Each kept 64 of 64 right.

**Cost.** A device that has really changed its task has its former adapter again until the cluster is named or released. Meanwhile it fetches both clusters' releases.
After `forget`, or a rollback that leaves none of its nights of the former task, it keeps the release that it has for up to 30 rounds, unless the cluster is named or released.

**Closed** by [making the link a record](../the-link-is-a-record.md), and never lending it. The fix above is gone. `test_the_link_is_never_on_an_unconfirmed_cluster_that_unlearns_the_devices_task` in `tests/gate/test_links.py` has the wiped device, and `test_an_old_disk_follows_the_ledger_wherever_it_is_put_back` the old folder at a new path.
