"""Lends the cores of idle engines to the busy ones, so that a small step, or a large one's last product, ends sooner.

A busy engine's kernels then run in parts on several threads, each of which reads only its own part of a matrix.
"""

import math
import mmap
import os

from fleettune.model import kernels
from fleettune.model.config import ModelConfig

MOST_CORES = 8
WEIGHTS_A_CORE = 8_000_000
"""Of one layer. At 135M a second core made a product 1.4 times as fast, but a night on four cores slower by a tenth,
since its cores were not truly idle (journal/shared-products.md)."""
POSITIONS_A_CORE = 12
"""A shared product should have so many for each core that it can use. With fewer, it only waits for its matrices."""


def useful_cores(config: ModelConfig) -> int:
    """How many cores gain by sharing one product: one at 135M, and seven at 1B."""
    if not (kernels.int8_build and kernels.compiled.suits(config)):
        return 1  # products in float32 are numpy's
    weights = sum(math.prod(config.shape(name)) for name in config.projections(0))
    return min(max(weights // WEIGHTS_A_CORE, 1), MOST_CORES)


class IdleCores:
    """The head makes one before it forks its engines."""

    def __init__(self, config: ModelConfig) -> None:
        self._useful, self._in_all = useful_cores(config), len(os.sched_getaffinity(0))
        self._each = mmap.mmap(-1, 1)

    @property
    def each(self) -> int:
        """How many cores a busy engine may use just now."""
        return self._each[0]

    @property
    def shared_positions(self) -> int:
        """The size of a product for which small passes are best joined, or 0 if cores cannot share its matrices."""
        return POSITIONS_A_CORE * self._useful if self._useful > 1 else 0

    def divide(self, engines: int, busy: int) -> None:
        """The head calls this whenever those numbers change. It takes effect in the middle of a product."""
        self._each[0] = min(max(min(engines, self._in_all) // max(busy, 1), 1), self._useful)

    def borrow(self) -> None:
        """An engine calls this once, in the thread that does its jobs."""
        kernels.share_cores(self._each)
