# 131. Retiring a task's only cluster put its devices in another task's

**Showed.** After `fleettune retire` of a sound cluster, its task's examples trained in the nearest. That breaks the promises that each task trains in its own cluster, and that unrelated tasks are not united.

**Found by.** The promise check.

**Cause.** The command guessed. The nearest cluster took the retired one's centres, so that it was [not founded again](41-declaring-a-task-undid-a-retirement.md), whether or not it did the same task.
Fingerprints cannot say, since joining groups that they tell apart, such as depots with no label in common, is the command's use.

**Fix.** It guesses no more. The operator names the cluster that does the same task, with `--into`. Without that, a cluster that has devices and is not the only one is not retired, and the command says why.
One without devices is retired, and no other takes its centres.

**Failed attempt.** Between rounds the command retired such a cluster with no heir, and its devices founded a new one. In a stormy night of the promise check no example went astray.
But the new cluster began from another task's adapter, and was measured against the retired one's, which had had two nights: 0.81 against 0.51. So it was held, and its night's examples were set aside. That trades this bug for lost work.

**Test.** `tests/coordinator/test_retiring.py`, and `tests/ops/operator/test_tasks.py` through the commands.

**Cost.** A script that retires a cluster in use must now give `--into`. An operator who names another task's cluster there still unites the two.
Its devices then [keep the retired cluster's adapter](92-a-spoilt-night-took-a-device-to-another-task.md) until they measure that the other's is no worse.
