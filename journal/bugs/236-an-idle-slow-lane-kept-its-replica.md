# 236. An idle slow lane kept its replica

**Showed.** The fuzzer's test failed now and then on a crowded machine, lately with the aggregator at 224.9 MB, where 220.1 were allowed. [Bug 138's fix](138-an-idle-owner-kept-its-last-snapshot.md) had not ended that.

**Found by.** The test suite.

**Cause.** A slow lane whose legs had ended let go of its replica, but a variable of its loop did not. That replica holds its own correlations, and the two sets that were settled when it was made, long after the cluster has replaced them.
So each slow lane that had ever been used kept 9 to 23 MB of the small model's for the rest of the night. A starved leg is a slow one, so load decided whether a second lane was first used in the test's second half.
An owner also kept the 8 MB that loading a cluster had freed, until some cluster's next version.

| The aggregator at rest, in MB | Before | After |
| --- | --- | --- |
| After quick legs | 189.1 | 180.0 |
| After a gradient that was 1 s late | 197.4 | 179.8 |
| After one that was 5 s late | 215.3 | 186.8 |
| After another cluster was loaded | 223.5 | 186.9 |
| Replicas alive then, for two clusters | 4 | 2 |

Threads, huge pages and cycles of garbage were measured too, and had no part in it.

**Fix.** A slow step is a function of its own, so only the lane holds the replica. The freed memory is returned when a lane falls idle, and after a load. The fuzzer's test is unchanged.

What still varies is 7 MB, by design: an optimizer's settled correlations and the next to be so are one object just after a newcomer, and otherwise two.
A split server keeps a lane's weights for 30 s, at 5 MB each, and reuses what it frees. The two late gradients raised it by up to 10.5 MB.

In whole runs on crowded cores, two before and four after, the aggregator's readings went from 190–207 MB to 179–190. A rise of 15 fails the test, and none of the six had one:

| In MB | Worst rise, before | After | Widest swing within a run, before | After |
| --- | --- | --- | --- | --- |
| Aggregator | 2.0 | -3.1 | 16.3 | 10.6 |
| Coordinator | 2.8 | 3.5 | 7.1 | 8.0 |
| Split server | 0.3 | 1.6 | 16.7 | 14.0 |

**Test.** `tests/aggregator/test_idle_owner.py`.

**Cost.** Page faults after each load, and each time that a slow lane falls idle, which were not measured.
