"""Compares two versions by devices' losses, so that each device has one vote and no small minority can decide."""

from collections.abc import Sequence

import numpy as np

CLIPPED = 0.2
"""The share of the votes at each end that is winsorized."""
STANDARD_ERRORS = 2
MOST_NOISE = 0.25
"""The largest difference that is put down to chance, however few the examples."""


def consensus(votes_N: np.ndarray) -> float:
    return float(_winsorized(votes_N).mean())


def is_higher(rises: Sequence[np.ndarray], tolerance: float) -> bool:
    """Whether a loss rose by over `tolerance`, and by more than chance. Each device gives its rise on each example."""
    if not (rises := [each_E for each_E in rises if len(each_E)]):
        return False
    votes_N = _winsorized(np.array([each_E.mean() for each_E in rises]))
    # A handful of devices may agree by chance, which the spread of their own examples shows.
    own_error = float(np.median([each_E.std() / np.sqrt(max(1, len(each_E) - 1)) for each_E in rises]))
    error = max(votes_N.std() / (1 - 2 * CLIPPED), own_error) / np.sqrt(len(rises))
    return bool(votes_N.mean() > max(tolerance, min(STANDARD_ERRORS * error, MOST_NOISE)))


def _winsorized(votes_N: np.ndarray) -> np.ndarray:
    clipped = min(int(np.ceil(CLIPPED * len(votes_N))), (len(votes_N) - 1) // 2)
    ordered_N = np.sort(votes_N)
    return votes_N.clip(ordered_N[clipped], ordered_N[-1 - clipped])
