"""Tests run many small processes side by side, and a pool of BLAS threads in each would slow them twentyfold."""

import os

for name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(name, "1")
