# 41. Declaring any task undid a `retire`

**Showed.** After an unrelated task was declared, a retired cluster was founded again the next night.

**Found by.** The review of `850ef65`.

**Cause.** A declaration dropped every centre that had been taken from a retired cluster, in case it was the new task's.

**Fix.** It drops only those of the cluster that it brings back, or of retired ones near the declared examples, which the record names.
The cluster that is declared keeps those that it has taken.

**Test.** `test_declaring_another_task_undoes_no_retirement`.

**Cost.** `Declare` has one more field.
