# 481. A GPU's engine had 15 s to begin, and calls waited for it

**Showed.** An engine that took over 15 s to load and compile was ended as stuck, and so was each successor. Jobs that were queued when the only engine was lost waited until another had begun.

**Found by.** Reading the worker with a GPU's start in mind. It has not been seen on a GPU.

**Cause.** A core's engine begins at once, since the head has warmed up for it, and the worker assumed that of all.

**Fix.** Beginning on a GPU may take 15 minutes. While no GPU is ready, its jobs fail at once.

**Test.** `test_no_call_waits_for_a_gpu_that_is_slow_to_begin`, in `tests/split/test_gpu_worker.py`.
