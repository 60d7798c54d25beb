"""Compares two versions by devices' losses, so that each device has one vote and no small minority can decide."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np

TOLERANCE = 0.03
"""On the scale of `badness`: a right answer that is 3% less likely, or 3% more loss on a long one."""
LEAST_TOLERANCE = 0.01
"""Where there is evidence enough to show so small a rise."""
CLIPPED = 0.2
"""The share of the votes at each end that is winsorized."""
STANDARD_ERRORS = 2
LEAST_SPREAD = 0.1
"""Among examples. A handful that agree by chance do not make a difference certain."""


class Rise(IntEnum):
    NONE = 0
    UNCLEAR = 1
    """Too much to allow, and too slight or too uncertain to set work aside for."""
    CLEAR = 2


def badness(losses: Sequence[float] | np.ndarray | float) -> np.ndarray:
    """Of whole answers. It follows a small loss and the ratio of large ones, so that one tolerance suits labels and
    prose, and an answer that both versions get wrong counts for little."""
    return np.log1p(losses)


def consensus(values: Sequence[np.ndarray]) -> float:
    """Of each device's mean."""
    return float(_votes(values).mean())


def rise(rises: Sequence[np.ndarray], tolerance: float = TOLERANCE, used: float = 0.0) -> Rise:
    """Each device gives its rise on each example. Earlier releases have `used` some of the tolerance."""
    votes_N = _votes(rises)
    # A handful of devices may agree by chance, which the spread of their own examples shows.
    own_error = float(
        np.median([max(each_E.std(), LEAST_SPREAD) / np.sqrt(max(1, len(each_E) - 1)) for each_E in rises])
    )
    error = max(votes_N.std() / (1 - 2 * CLIPPED), own_error) / np.sqrt(len(rises))
    if votes_N.mean() - STANDARD_ERRORS * error > tolerance:
        return Rise.CLEAR
    allowed = min(tolerance, max(LEAST_TOLERANCE, STANDARD_ERRORS * error))
    return Rise.UNCLEAR if votes_N.mean() > max(0.0, allowed - used) else Rise.NONE


def _votes(values: Sequence[np.ndarray]) -> np.ndarray:
    votes_N = np.sort([each_E.mean() for each_E in values])
    clipped = min(max(1, int(CLIPPED * len(votes_N))), (len(votes_N) - 1) // 2)
    return votes_N.clip(votes_N[clipped], votes_N[-1 - clipped])
