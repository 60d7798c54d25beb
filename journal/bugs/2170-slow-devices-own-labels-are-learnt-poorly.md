# 2170. Slow devices' own labels are learnt poorly in a large cluster

**Showed.** A tenth of a cluster has two intents of banking77 to itself. When those devices are ten times slower, all their examples are saved, and the night is released. But 14% of those intents' test questions are answered rightly in a cluster of 40, and 8% in one of 300. When they are as quick as the rest, 88% are, in both.

**Found by.** Measuring what the fix of [1304](1304-a-slow-devices-own-labels-are-not-learnt.md) leaves. [The runs](../pacing-by-real-passes.md#slow-devices).

**Cause.** Not traced apart from that of 1304: a slow lane takes few, large steps, which count for half and have no momentum.

**Open.** A large cluster cannot wait for its slowest device. A step that has slow passes in the same sum as the others would end it, and should be judged by this measurement.

**Test.** None. `python -m benchmarks.robustness.latecomers FOLDER --data DATA --case punctual --case slow` shows it.
