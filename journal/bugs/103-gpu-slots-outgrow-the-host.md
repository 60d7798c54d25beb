# 103. A GPU server's slots could outgrow the host's memory

**Showed.** Found by reading. With a stand-in for a very large GPU, a split server planned more slots than the host could hold.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The GPU's free memory was taken as the whole budget, and a third of that is for slots, which are in the host's memory.

**Fix.** The default budget is at most the host's memory over its number of GPUs. A container's own limit is not read: set `split.budget_mb` there.

**Test.** `tests/split/test_hardware.py::test_slots_fit_the_host_however_large_the_gpu`.

**Cost.** A host with less memory than its GPUs keeps fewer graphs. No GPU has been run short of memory. The GPU image now also has the compiler and headers
that Triton needs; it has not been built.
