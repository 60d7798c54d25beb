# 1434. A side cluster captures a device's link

**Found by.** A model testing the fix of 1260.

**Showed.** A device's 60 stray lines got a side cluster, whose first release was still no worse at the device's main task, so `adapter` moved there. The next release had unlearnt that task: 16 of 64 right, where its peer got 64.

**Cause.** An unconfirmed cluster is compared with the former task only as the link moves. A side cluster's first release has few steps, so it tends to pass.

**Fix.** No link moves by measurement to an unconfirmed side cluster.

**Left.** **Open** for other late clusters, as in 0.2.0. Refusing those too was tried, and broke the manual's rule that the link moves to a release which does the earlier work too. Left to try: compare with the former task at each release, and move back.

**Test.** `test_an_unconfirmed_cluster_that_unlearns_a_devices_task_does_not_have_its_link`. Its case for other clusters is an expected failure.

**Cost.** A device that has really changed to such work keeps its former adapter until the cluster is named or released.
