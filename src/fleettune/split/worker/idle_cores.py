"""Lends the cores of idle engines to the busy ones, so that a small step, or a large one's last product, ends sooner.

A busy engine's kernels then run in parts on several threads, each of which reads only its own part of a matrix.
"""

import math
import mmap
import os

from fleettune.model import kernels
from fleettune.model.config import ModelConfig

MOST_CORES = 8
POSITIONS_A_CORE = 12
"""A shared product should have so many for each core that it can use. With fewer, it only waits for its matrices."""


def useful_cores(config: ModelConfig) -> int:
    """How many cores gain by sharing one product: two at 135M, and eight at 1B (journal/shared-products.md)."""
    if not (kernels.int8_build and kernels.compiled.suits(config)):
        return 1  # products in float32 are numpy's
    millions = sum(math.prod(config.shape(name)) for name in config.projections(0)) / 1e6
    return min(max(round(math.sqrt(millions)), 1), MOST_CORES)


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
