# 275. A `--task` without files took those of the next

**Showed.** `--task a --task b=FILES` put every file in `a`.

**Found by.** A tester of devices, as a lead.

**Cause.** A task without files has the pattern `*`, and the first pattern that matched counted.

**Fix.** `*` comes last, wherever it is given.

**Test.** `test_a_task_for_all_files_leaves_those_that_a_later_pattern_names`.

**Cost.** None.
