# 475. Examples that recur are taken for another task

**Showed.** A device with 22,000 examples of one task, in a sorted file, had its last 93 refused with `fits_no_cluster` (seed 905, row F4). It kept them.
In simulation, with no fault, 191 of its last 254 trained in that order, and all 254 once shuffled. A device with 20 of a task's examples, 30 times each, founded a second cluster (row R10).

**Found by.** [The promise check](../promise-check.md#after-the-changes-for-speed).

**Cause.** Probably that the evidence takes a run's examples for independent draws, so that repeats make a chance difference look sure. Sorting puts near-copies side by side, and a short queue is then cut into runs of them.
Sorted queues of 300 to 5,000 more varied examples trained in full, and so did one sorted by its seven labels.

**Test.** `test_a_device_whose_examples_recur_trains_them_in_their_tasks_cluster`, which is expected to fail.
