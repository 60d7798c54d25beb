# 1304. A slow device's own labels are not learnt in a small cluster

**Found by.** A model trying a fix for [bug 48](48-one-device-stalls-every-step.md).

**Showed.** Three devices with 300 notes answered in 0.35 s, and one with 160 and two labels of its own in 1.4 s. All its examples were saved, and it got 0 of 32 right, in three nights of three, and in one on 0.2.0. At 0.85 s, which is not slow, it got 32 in three of three.

**Cause.** Its passes are twelve times as large, so it had four steps where the others had thirty, and the last fifteen of those came after it had finished. Its steps also count for half, and have no momentum. Which of these matters most was not traced.

**Open.** Passes of the usual size failed: 0 of 32 in one night, which took twice as long. Nothing else was tried.

**Test.** `test_a_slow_device_of_a_small_cluster_is_taught_its_own_labels`, expected to fail.
