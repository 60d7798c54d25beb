# 767. A slow metric froze the coordinator after each restart

**Found by** a model testing releases.

**How it showed.** The operator's metric had a regular expression that backtracks. The coordinator was restarted four times, and had given no verdict after 791 s.

**Cause.** The metric ran on a thread, and `re` holds the interpreter's lock, so the timeout could not run.

**Fix.** Metrics run in a child process, which is killed at the time limit or with the coordinator. If it fails, the night is not released, and the verdict says why.

**Test.** `test_an_own_metric_runs_apart_so_that_it_cannot_freeze_or_end_the_server`.

**Cost.** A metric's module is imported anew for each verdict.
