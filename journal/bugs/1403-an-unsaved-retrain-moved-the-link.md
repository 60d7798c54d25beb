# 1403. `retrain` still moved `adapter` if its first leg was not saved

**Showed.** As 1228, with a kill in that leg.

**Found by.** A model testing the fix of 1228.

**Cause.** A ticket puts a device in a cluster, and the fix looked only at saved rows.

**Fix.** Rows that wait to be retrained count too.

**Test.** `test_retraining_a_former_task_does_not_decide_the_link`.

**Cost.** None.
