# Two breaches that were the check's

Both are from [the third checks](third-checks-of-0.3.0.md#the-ten-runs-that-had-failed), and were traced in those runs' records.

**Seed 1213, F2 and F3: a wait of 97 s.** It was the late night of a first round, with two devices switched off, which might have been of any task. The device's only partner was slow, and had finished.
So it waited for company, as [the manual](../docs/learning.md#company) says that it will for 2% of the window, here 288 s. Each of its 30 calls was answered with that reason, and it trained within a second of a latecomer's first call.
The check counted that as a stall, though no server had failed.

It now leaves out the time for which coordinators held such calls, but only on the late night, while a device has yet to call, if fewer than two others were training the cluster, and up to 2% of the window. The run's longest stall is then 10.6 s.

**Seed 1210, R10: a task with no cluster.** The operator retired its cluster 9 s after its last update. Of its 1,323 examples, 1,293 were saved there and 30 held back, so no device had anything to found a cluster with.
The check now excuses a task only in that case. With one example left, it still asks for a cluster.

**Both excuses were too wide.** A helper who wrote neither planted falsehoods in the two records, and nine passed. The wait was excused though three devices of a cluster were all told to wait,
two finished ones were never called to rehearse, one call hung for 94 s, the latecomers' first calls hung, the latecomers were of other clusters, or the only device yet to call never did. The task was excused though nobody had ordered that retirement (three ways).
So company is now any two that have trained or waited in that cluster tonight, a latecomer must come and may be of that cluster, a call counts for 10 s at most, and the rig must have run `retire` on that cluster. All nine are caught.

`tests/promises/test_excuses.py` holds both to those bounds. Both records pass when they are judged again.
