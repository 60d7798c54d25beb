# 230. A small fleet's lone task was never trained, and a pair beside it could be left out too

**Showed.** Four devices did three tasks. Two of them, of one task, waited for two minutes and were refused as `fits_no_cluster`, so 1,376 examples
missed their night. In 60 simulated runs of that fleet, the device with a task to itself was refused on both nights in 25. In most of the others it
trained only because its cluster's centre was a blend of two tasks. Bug 13's reproduction, whose only device changes its task, failed by the same chance.

**Found by.** The test suite: `test_the_promises_hold_through_the_real_commands`.

**Cause.** Since [bug 82's fix](82-a-device-tired-of-waiting-for-its-cluster.md) a device trains nothing that is surely no cluster's, and it took two devices to found one. In a small fleet a task often has one.
The pair was left out because their nearest centre, a blend, had one other device. A cut leaves two on each side, so the three were taken for one group.

**Fix.** In a fleet of ten or fewer, when nothing else is to be proposed or founded, such a device's fingerprint is proposed as a centre. The cluster is founded once
the device has found that centre its nearest. A fingerprint that is mostly noise waits for later days' examples, as before, and so does a fleet whose tasks are declared.
None of 120 simulated runs then refused a device.

**Test.** `tests/coordinator/test_lone_devices.py`.

**Cost.** One stolen device among ten can found three clusters a night, as two could before. A lone founder's centre is its noised fingerprint, as a first caller's is,
and is stored. A depot that gives one label of twenty for nine answers in ten got a cluster of its own in 1 simulated fleet of 20, where it had been refused. Coordinators tell each other one more thing of each device.
