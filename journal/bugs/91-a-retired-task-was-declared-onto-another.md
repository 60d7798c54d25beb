# 91. A retired task was declared onto another task's cluster

**Showed.** After `retire c1`, declaring its work under a new name gave that name to `c2`, which did another task, and dropped the centres of `c2`.

**Found by.** The promise check.

**Cause.** `c2` had taken the retired centres, so it counted as an unnamed cluster that does such work.

**Fix.** Centres that were taken from a retired cluster do not count.

**Test.** `tests/ops/operator/test_importing.py`.

**Cost.** None.
