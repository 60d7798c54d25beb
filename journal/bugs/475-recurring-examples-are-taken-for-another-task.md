# 475. Examples that recur are taken for another task

**Showed.** A device with 22,000 examples of one task, in a sorted file, had its last 93 refused with `fits_no_cluster` (seed 905, row F4). It kept them.
In simulation, with no fault, 191 of its last 254 trained in that order, and all 254 once shuffled. A device with 20 of a task's examples, 30 times each, founded a second cluster (row R10).

**Found by.** [The promise check](../promise-check.md#after-the-changes-for-speed).

**Cause.** Three statistics took every example for an independent draw. Copies in a row made a sure change of task. Copies also repeat their answer, which is the mark of a labelling task, both in a run's odds and in a fingerprint.

**Fix.** A copy no longer counts in any of them. Each cell is the draws that went wrong, of 72: three of Kestrel's tasks by 24 seeds, with 20 examples 30 times each. A row builds on those above.

| | In a cycle | Sorted | As the first device of a fleet |
| --- | --- | --- | --- |
| Before | 48 founded a cluster | 24 trained in another task's, 5 waited, 1 founded | 26 got a second cluster |
| Copies in a row count once where runs are cut | 48 | 1 founded | 26 |
| A run's odds are the better of those with and without its copies | 0 | 0 | 26 |
| A fingerprint's repeats are among distinct examples | 0 | 0 | 0 |

Odds without copies alone would turn a task of a dozen distinct examples away from a centre that 0.1.0 stored. Leaving copies out of the fingerprint would make its count, which has no noise, tell whether two examples are equal.

**What stays.** Slices of 254 and 600 from a sorted file of 22,000 had examples waiting in 7 and 8 of 72 draws, and now in 5 and 8. None trained in another cluster. Those that I read were 30 chats in a row of one driver, delay and reason, with a few distinct summaries.
A labelling task on the same chats has the same sketches, so the device keeps them and says so. Loss under the release might tell the two apart, but only by a threshold, and was not tried.

**Tests.** `test_a_device_whose_examples_recur_trains_them_in_their_tasks_cluster`, `test_a_cluster_founded_on_recurring_examples_takes_the_rest_of_their_task`.

**Later.** A sorted stretch is now also judged as a whole (bug 1280). Slices of Kestrel's easy tasks then wait in 1 of 72 draws, not 12. Those of the default workload still do in 44, not 45: letting them through mixed new tasks in ([the trials](../awkward-queues.md)).
