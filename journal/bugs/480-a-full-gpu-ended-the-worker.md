# 480. A full GPU ended the whole worker

**Showed.** If memory ran out while a device measured a version, or while new weights were uploaded, the worker's head ended. Every cluster that it held lost its steps since the last version.

**Found by.** Reading which jobs were guarded. It has not been seen on a GPU.

**Cause.** Only a step's passes were guarded, and the head takes any other error of an engine's for a fault.

**Mended.** A prediction that finds no memory is refused, and weights are uploaded by the first pass that needs them. Any other error of PyTorch's ends only that engine. `tests/split/test_gpu_worker.py` and `tests/model/test_gpu_memory.py` have these cases.
