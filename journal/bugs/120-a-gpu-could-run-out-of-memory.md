# 120. A GPU's budget was too small, and nothing caught running out of memory

**Showed.** On a CPU, with the GPU's code: the budget left out each pass's own gradient, the padding of rows to chunks, and the
padding of every example to the longest. A failed allocation failed the whole step, whose passes came again. No thread was told
its GPU.

**Found by.** The review of `850ef65`, by reading.

**Cause.** The budget was the CPU's.

**Fix.** Each kind of half says what its graph takes. When memory runs out, the passes are computed in halves, and one that does
not fit alone is refused. The thread that makes a half takes that GPU as its own.

**Test.** `tests/model/test_gpu_memory.py`, which measures what autograd keeps and pretends to run out. No real GPU has been made to run out.

**Cost.** A GPU keeps fewer graphs. The host works out each group's packing twice.
