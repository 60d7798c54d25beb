"""With this folder on its path, a worker takes PyTorch's CPU device for a GPU.

Memory runs out in the head for as long as the file NO_MEMORY exists.
"""

import os
import sys
from pathlib import Path


def claim_cpu():
    import torch

    from fleettune.model.gpu.engine import Gpu

    def predict(gpu, hidden_AD, sound=Gpu.predict):
        if Path(os.environ.get("NO_MEMORY", "")).is_file():
            raise torch.OutOfMemoryError
        return sound(gpu, hidden_AD)

    Gpu.predict, Gpu.spare_bytes = predict, lambda _: 1 << 30
    return "cpu"


if "fleettune.split.worker" in sys.orig_argv:
    import fleettune.split.worker.engine

    fleettune.split.worker.engine.claim_gpu = claim_cpu
