"""With this folder on its path, a worker takes PyTorch's CPU device for a GPU, and computes there in float32.

Memory runs out in the head for as long as the file NO_MEMORY exists. `Mishaps` befall it as they do any worker.
"""

import os
import runpy
import sys
from functools import partialmethod
from pathlib import Path


def fail(_):
    raise RuntimeError("CUDA error: uncorrectable ECC error encountered")


def claim_cpu():
    import torch

    from fleettune.model.gpu.engine import Gpu
    from fleettune.model.gpu.half import GpuHalf

    def unless_out_of_memory(gpu, sound, *given):
        if Path(os.environ.get("NO_MEMORY", "")).is_file():
            raise torch.OutOfMemoryError
        return sound(gpu, *given)

    Gpu.predict = partialmethod(unless_out_of_memory, Gpu.predict)
    Gpu.shortlist = partialmethod(unless_out_of_memory, Gpu.shortlist)
    Gpu.spare_bytes = lambda _: 1 << 30
    Gpu.__init__ = partialmethod(Gpu.__init__, dtype=torch.float32)
    for method in "forward", "backward", "predict", "write_sum":
        befall(method, GpuHalf, method)
    befall("beginning", Gpu, "spare_bytes")
    return "cpu"


if "fleettune.split.worker" in sys.orig_argv:
    import fleettune.split.worker.engine

    mishaps = runpy.run_path(Path(__file__).parents[1] / "mishaps/sitecustomize.py")
    befall, mishaps["MISHAPS"]["fails"] = mishaps["befall"], fail
    fleettune.split.worker.engine.claim_gpu = claim_cpu
    befall("claiming", fleettune.split.worker.engine, "claim_gpu")
