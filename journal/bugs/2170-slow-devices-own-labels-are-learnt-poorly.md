# 2170. Slow devices' own labels are learnt poorly in a large cluster

**Showed.** A tenth of a cluster has two intents of banking77 to itself. When those devices are ten times slower, all their examples are saved, and the night is released. But 14% of those intents' test questions are answered rightly in a cluster of 40, and 8% in one of 300. When they are as quick as the rest, 88% are, in both.

**Found by.** Measuring what the fix of [1304](1304-a-slow-devices-own-labels-are-not-learnt.md) leaves. [The runs](../pacing-by-real-passes.md#slow-devices).

**Cause.** There were two. A slow lane took few, large steps, which counted for half and had no momentum. And a slow device's passes were enlarged whether or not it was behind, so it could finish early, and the later steps untaught its labels.

**Fix.** There is [one lane](../one-lane.md), and a slow device's passes are in the same sum as the others'. It takes larger passes only to make up for steps that it has missed.

**Failed attempt.** One lane, with passes that were always three times as large. A slow device that was in every step then got 56% of its own labels right, against 100%.

**Test.** `test_a_slow_device_of_a_larger_cluster_is_taught_its_own_labels`, and `test_a_slow_devices_passes_are_in_the_same_steps_as_quick_ones`. `python -m benchmarks.robustness.latecomers FOLDER --data DATA --case punctual --case slow` measures it.
