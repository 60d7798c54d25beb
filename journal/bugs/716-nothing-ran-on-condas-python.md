# 716. Nothing ran on conda's Python

**Showed.** A device and a worker ended with `AttributeError: module 'os' has no attribute 'memfd_create'`.

**Found by.** A model testing installation.

**Cause.** Python has that function only if it was built against glibc 2.27 or later, and conda-forge builds against an older one.

**Fix.** All callers use `memory_file`, which asks the machine's own C library.

**Tests.** `tests/wire/test_memory_file.py`.

**Cost.** None.
