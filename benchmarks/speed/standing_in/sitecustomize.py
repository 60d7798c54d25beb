"""With this folder and the repository on PYTHONPATH, every worker with `split.gpu` gets `stand_in.py` for its GPUs.

STAND_IN_TFLOPS is each one's useful rate, and STAND_IN_GB its memory for graphs.
"""

import sys


def claim_stand_in() -> str:
    """Runs in an engine, since the head must not import PyTorch before it forks."""
    from benchmarks.speed import stand_in
    from fleettune.model.gpu import engine, half

    engine.Gpu, half.GpuHalf = stand_in.SleepingGpu, stand_in.StandIn
    return "cpu"


if "fleettune.split.worker" in sys.orig_argv:
    import fleettune.split.worker.engine

    fleettune.split.worker.engine.claim_gpu = claim_stand_in
