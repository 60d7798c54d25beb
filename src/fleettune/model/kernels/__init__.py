"""The arithmetic of a step.

`interface.py` says what the kernels compute, and `portable.py` computes it in numpy for any model. A small model
spends more time between its matrix products than in them, so `fused.py` does the same in C (`native/`), where that
was compiled at install. Its narrow builds multiply in 16 bits, for legs whose tensors are rounded on the wire anyway,
unless FLEETTUNE_FLOAT32 is set.
"""

import os

from fleettune.model.config import ModelConfig
from fleettune.model.kernels import fused, portable
from fleettune.model.kernels.interface import Kernels

BUILDS: dict[str, Kernels] = {**fused.runnable(), "numpy": portable}  # fastest first
fastest = next(iter(BUILDS.values()))
NARROW_BUILDS = {} if os.environ.get("FLEETTUNE_FLOAT32") else fused.runnable_narrow()
narrow: Kernels | None = next((build for build, gains in NARROW_BUILDS.values() if gains), None)


def for_model(config: ModelConfig, exact: bool = True) -> Kernels:
    if not fused.suits(config):
        return portable
    return fastest if exact or narrow is None else narrow
