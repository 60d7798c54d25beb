# 985. A metric with a pool of processes stalled the verdict

**Found by** a model a model testing the fixes to verdicts and exports.

**How it showed.** After ten minutes the night was unmeasured.

**Cause.** The end of a pipe was taken for the end of the process, and the pool's workers held the pipe.

**Fix.** The result goes to a file, and the process's whole group is killed.

**Test.** `test_a_metric_may_keep_a_pool_of_processes_which_ends_with_it`.

**Cost.** None.
