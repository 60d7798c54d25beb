# 2370. A GPU whose driver was slow to start never began

**Found by** a rehearsal of `make gpu`, with a CPU for the GPU.

**How it showed.** The engine was ended and replaced every 17 s, for ever. `up` said that the split server was waiting to hear a coordinator.

**Cause.** An engine is not watched while it begins, but it said so in the statement that also asked the driver for a GPU, and so only afterwards. A driver that took over 15 s looked like a stuck job.

**Fix.** It says so first. A split server that is not ready now names its engines too.

**Test.** `test_no_call_waits_for_a_gpu_that_is_slow_to_begin`.

**Cost.** None.
