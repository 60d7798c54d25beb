# 1602. A misspelt task's name did not move `adapter` once it was retired into the right task

**Found by.** A model reading the fix of 1226.

**Showed.** In a test. The examples trained in the right task, as the manual says, but the link stayed on the former one as if no task had been named.

**Cause.** The application's name was compared only with the cluster's own.

**Fix.** The device also asks which cluster serves each name.

**Test.** `test_the_link_moves_at_once_to_the_task_that_a_misspelt_name_was_retired_into`.

**Cost.** A call for each name, while the link is on another cluster.
