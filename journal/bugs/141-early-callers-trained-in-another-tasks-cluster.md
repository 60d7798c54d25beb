# 141. A first night's early callers trained in another task's cluster

**Mended** by [the census](../census.md), for devices that are switched on as the round opens. One that comes on after a very small first caller has trained can still share its cluster for a night, since nobody waits for an absent device. What follows is from before.

**Showed.** Ten simulated devices of three tasks called in waves of 1, 2, 4 and 3, and each wave finished before the next began. On that first night 12% of their examples trained in another task's
cluster, and on the second 1%. With real servers and 24 devices that called over 40 seconds, no device of one task did.
In [a promise run](../promise-runs.md) one leg held a small device's two tasks, of 22 and 23 examples. In simulation such a device trained both in one cluster in 30 runs of 30 if it called first,
in 11 after one small device, in 1 after four large ones, and in none once both tasks had clusters.

**Found by.** Someone who attacked the fixes for placement.

**Cause.** The first cluster is founded at once, from the first caller's noised fingerprint. Its centre is [so blurred](35-one-task-became-two-clusters.md) that it could be another task's, so
the next caller is not *surely* a stray, and trains there after some seconds.

**Fix.** None. Letting every such device wait for the rest of the fleet [was tried](82-a-device-tired-of-waiting-for-its-cluster.md): the first caller then waits beside its own centre, all night if
one device is switched off.

**Attempts that failed.** Both were simulated.

- A device allowed for less of a centre's blur before it was sure. Of 100 second callers, after a first with 30 to 60 examples:

  | Share of the allowance | Of another task, and trained in the first's | Of the same task, and did not |
  | --- | --- | --- |
  | All, as shipped | 51 | 0 |
  | 80% | 33 | 0 |
  | 57% | 22 | 3 |
  | 30% | 20 | 7 |

  No share ends it. The centre's noise is as large as the distance between two tasks, and the first caller, who alone knows better, has gone. What is gained comes out of the margin
  that keeps [one task in one cluster](35-one-task-became-two-clusters.md): in 30 fleets of ten with two tasks on each device, 57% made a cluster too many in 2, and 30% in 13, against none.
- A run was surely a stray if another of the device's runs, surely of another task, was nearer to its cluster. In those 30 fleets, 4.3% of the examples were misplaced, against 8.1%, and 9.0% missed their night,
  against 6.4%. It did nothing for devices of one task. A run of twenty examples can found no cluster, so this mostly trades one fault for another.

**Test.** `test_a_small_first_caller_does_not_draw_another_task_into_its_cluster` and `test_a_small_device_of_two_tasks_trains_each_in_its_cluster_though_it_calls_first`.

**Cost.** None.
