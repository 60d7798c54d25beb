# 141. A first night's early callers trained in another task's cluster

**Open.**

**Showed.** Ten simulated devices of three tasks called in waves of 1, 2, 4 and 3, and each wave finished before the next began. On that first night 12% of their examples trained in another task's
cluster, and on the second 1%. With real servers and 24 devices that called over 40 seconds, no device of one task did.
In [a promise run](../../docs/promise-runs.md) one leg held a small device's two tasks, of 22 and 23 examples. In simulation such a device trained both in one cluster in 30 runs of 30 if it called first,
in 11 after one small device, in 1 after four large ones, and in none once both tasks had clusters.

**Found by.** Someone who attacked the fixes for placement.

**Cause.** The first cluster is founded at once, from the first caller's noised fingerprint. Its centre is [so blurred](35-one-task-became-two-clusters.md) that it could be another task's, so
the next caller is not *surely* a stray, and trains there after some seconds.

**Fix.** None. Letting every such device wait for the rest of the fleet [was tried](82-a-device-tired-of-waiting-for-its-cluster.md): the first caller then waits beside its own centre, all night if
one device is switched off.

**Test.** `test_the_second_caller_of_a_first_night_does_not_train_in_the_first_callers_task` and `test_an_early_caller_with_a_few_examples_of_two_tasks_does_not_train_both_in_one_cluster`, expected failures.

**Cost.** None.
