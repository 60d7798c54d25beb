"""The arithmetic of a step.

`interface.py` says what the kernels compute, and `portable.py` computes it in numpy for any model. A small model
spends more time between its matrix products than in them, so `fused.py` does the same in C (`native/`), where that
was compiled at install.
"""

from fleettune.model.config import ModelConfig
from fleettune.model.kernels import fused, portable
from fleettune.model.kernels.interface import Kernels

BUILDS: dict[str, Kernels] = {**fused.runnable(), "numpy": portable}  # fastest first
fastest = next(iter(BUILDS.values()))


def for_model(config: ModelConfig) -> Kernels:
    return fastest if fused.suits(config) else portable
