# 1280. Parts of a file that is sorted by answer trained in another task's cluster

**Found by.** A model measuring bug 475.

**Showed.** Of 72 such files of fresh public text, 25 trained 494 examples in another task's cluster. Public data sets often come in that order.

**Cause.** Each label became a run, and was judged alone, as if it were a fair sample of its task.

**Fix.** A part that is nowhere at home goes with the whole sorted stretch, if its form is also nearest there. That leaves 10 files and 68 examples ([the trials](../awkward-queues.md)).

**Cost.** A device reads the tokens of up to 64 examples of each run again.

**Left.** A part that is surely no cluster's still waits, since letting it go with the whole trained new tasks there too. A file of only a few labels is no fair sample even as a whole.

**Test.** `test_no_label_of_a_file_that_is_sorted_by_answer_trains_in_another_tasks_cluster`. `test_a_file_that_is_sorted_by_answer_trains_with_its_task[route]` is expected to fail.

**Since 0.4.0.** If a sorted stretch's parts choose different clusters, all wait for a name. None of 21,600 examples is then misplaced, for 737, and 29% wait ([the trials](../declared-tasks.md#a-sorted-file)). The test is `test_a_sorted_file_whose_parts_choose_different_clusters_waits_for_a_name`, and the expected failure now asserts the wait.
