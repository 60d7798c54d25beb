# 1304. A slow device's own labels are not learnt in a small cluster

**Found by.** A model trying a fix for [bug 48](48-one-device-stalls-every-step.md).

**Showed.** Three devices with 300 notes answered in 0.35 s, and one with 160 and two labels of its own in 1.4 s. All its examples were saved, and it got 0 of 32 right, in three nights of three, and in one on 0.2.0. At 0.85 s, which is not slow, it got 32 in three of three.

**Cause.** Its passes are twelve times as large, so it had four steps where the others had thirty, and the last fifteen of those came after it had finished. Its steps also count for half, and have no momentum. Which of these matters most was not traced.

**Failed attempt.** Passes of the usual size, on the slow lane: 0 of 32 in one night, which took twice as long.

**Fix.** Where fewer than eight devices have stepped in a replica, the usual turnaround is the slowest one's, up to 7 s. With the delays above, a prototype of that rule gave 32 of 32 on three seeds, and the night took 57 s where it had taken 23.

**Cost.** One device that dawdles sets such a cluster's pace ([48](48-one-device-stalls-every-step.md)). Larger clusters keep their lanes, and [the same fault](2170-slow-devices-own-labels-are-learnt-poorly.md).

**Test.** `test_a_slow_device_of_a_small_cluster_is_taught_its_own_labels`.
