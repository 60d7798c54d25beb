# 361. A task with under 100 examples trained in another's cluster

**Showed.** In the promise check, as rows D5 and R10.

**Cause.** Work that gave labels fitted every labelling cluster, and any work fitted a blurred centre.

**Fix.** [Odds for each centre](../evidence.md). Work that is surely of no cluster waits. So do 16 such examples of which one would be held back, which used to be too few to tell.

**Test.** `test_a_task_with_too_few_examples_for_a_cluster_trains_in_no_other_tasks`.
