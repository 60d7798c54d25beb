"""Data efficiency: the examples that pooled training needs to reach a night's loss, over those merged."""

import math
from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple

FIRST_HALVINGS = 4
QUICK_HALVINGS = 1, 0
"""The sizes that are trained first where the rate is given, and need not be found on smaller ones."""
FEWEST_EXAMPLES = 64
LEAST_FALL = 0.005
"""A task whose loss falls by less when its data doubles is solved, and cannot tell a good night from a bad one."""


class Point(NamedTuple):
    """Pooled training on this many examples, at its best rate."""

    examples: int
    loss: float
    rate: float


class Worth(NamedTuple):
    examples: float | None  # None where the curve is flat
    basis: Literal["interpolated", "extrapolated", "flat"]


def bracket(loss: float, total: int, point: Callable[[int], Point], first: int = FIRST_HALVINGS) -> list[Point]:
    """The part of the curve that leads to this loss, smallest first. `point(k)` trains on 1 / 2**k of the data.

    It begins at `first`, which is small, because each size costs as much as all those below it.
    """
    most = max(1, (total // FEWEST_EXAMPLES).bit_length() - 1)
    halvings = min(first, most)
    curve = [point(halvings)]
    while halvings < most and curve[0].loss <= loss:
        curve.insert(0, point(halvings := halvings + 1))
    halvings -= len(curve) - 1
    while halvings > 0 and (curve[-1].loss > loss or len(curve) < 2):
        curve.append(point(halvings := halvings - 1))
    return curve


def worth(loss: float, curve: Sequence[Point]) -> Worth:
    """The pooled examples that first give this loss, on a line in the logarithm of their number."""
    reached = next((index for index, point in enumerate(curve) if point.loss <= loss), len(curve))
    upper = min(max(reached, 1), len(curve) - 1)
    small, large = curve[upper - 1], curve[upper]
    if small.loss - large.loss < LEAST_FALL:
        return Worth(None, "flat")
    along = (small.loss - loss) / (small.loss - large.loss)
    doublings = min(along * math.log2(large.examples / small.examples), 64)
    return Worth(small.examples * 2**doublings, "interpolated" if reached == upper else "extrapolated")
