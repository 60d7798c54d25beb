"""Compares two versions by devices' losses, so that each device has one vote and no small minority can decide."""

import math
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np

TOLERANCE = 0.03
"""On the scale of `badness`: a right answer that is 3% less likely, or 3% more loss on a long one."""
LEAST_TOLERANCE = 0.01
"""Where there is evidence enough to show so small a rise."""
SURELY_RIGHT = math.log(2)
"""An answer with no more loss than this has half of the probability, so it is the one that the version gives."""
CLIPPED = 0.2
"""The share of the votes at each end that is winsorized."""
STANDARD_ERRORS = 2
LEAST_SPREAD = 0.1
"""Among examples. A handful that agree by chance do not make a difference certain."""
FAR_WORSE, WIDEST_SPREAD = 0.25, 0.5
"""A rise that no sound night brings to a device's work, and the spread among examples on a night of much learning."""


class Rise(IntEnum):
    NONE = 0
    UNCLEAR = 1
    """Too much to allow, and too slight or too uncertain to set work aside for."""
    CLEAR = 2


class Tally(NamedTuple):
    """What the votes come to, on the scale of `badness`."""

    mean: float
    noise: float
    allowed: float

    @property
    def rise(self) -> Rise:
        if self.mean - self.noise > TOLERANCE:
            return Rise.CLEAR
        return Rise.UNCLEAR if self.mean > self.allowed else Rise.NONE


def badness(losses: Sequence[float] | np.ndarray | float) -> np.ndarray:
    """Of whole answers. It follows a small loss and the ratio of large ones, so that one tolerance suits labels and
    prose, and an answer that both versions get wrong counts for little."""
    return np.log1p(losses)


def rightness(losses: Sequence[float]) -> np.ndarray:
    """Returns how far each whole answer counts as right: in full if it surely is, and else by its probability.

    The mean is close to the accuracy, and shows a change in fewer examples than a count of right answers would.
    """
    return np.exp(SURELY_RIGHT - np.maximum(losses, SURELY_RIGHT))


def loses_right_answers(new: Sequence[np.ndarray], before: Sequence[np.ndarray]) -> bool:
    """Whether each device's `rightness` has fallen by over `TOLERANCE` of what it was, and over `LEAST_TOLERANCE`."""
    fall = consensus([before_E - new_E for new_E, before_E in zip(new, before, strict=True)])
    return fall > max(LEAST_TOLERANCE, TOLERANCE * consensus(before))


def rises_of_the_mean(new_E: np.ndarray, before_E: np.ndarray) -> np.ndarray:
    """Each example's rise in loss, scaled so that their mean is the rise in the `badness` of the mean loss."""
    new, before = float(new_E.mean()), float(before_E.mean())
    slope = 1 / (1 + new) if np.isclose(new, before) else float(badness(new) - badness(before)) / (new - before)
    return np.asarray(slope * (new_E - before_E))


def vote_in_words(mean: float) -> str:
    """Of a mean rise in `badness`."""
    return f"{abs(np.expm1(mean)):.2%} {'worse' if mean > 0 else 'better'}"


def consensus(values: Sequence[np.ndarray]) -> float:
    """Of each device's mean."""
    return float(_votes(values).mean())


def rise(rises: Sequence[np.ndarray], tolerance: float = TOLERANCE, used: float = 0.0) -> Rise:
    """Whether the rises, each device's on each example, show no loss. Earlier releases have `used` some tolerance."""
    mean, noise = _estimate(rises, LEAST_SPREAD)
    if mean - noise > tolerance:
        return Rise.CLEAR
    return Rise.UNCLEAR if mean > max(0.0, min(tolerance, max(LEAST_TOLERANCE, noise)) - used) else Rise.NONE


def tally(rises: Sequence[np.ndarray], drift: float = 0.0, among: Sequence[np.ndarray] = ()) -> Tally:
    """As `rise`, but the benefit of the doubt goes to the new version, up to the tolerance.

    `drift` is the sum of earlier nights' rises, which counts against it. If the examples are few
    `among` more, those show their spread.
    """
    spread = float(np.median([each_E.std() for each_E in among])) if among else 0.0
    mean, noise = _estimate(rises, max(spread, LEAST_SPREAD))
    return Tally(mean, noise, allowed=max(0.0, min(LEAST_TOLERANCE + noise, TOLERANCE) - drift))


def ruined_night(rises_E: np.ndarray, nights_E: np.ndarray) -> int:
    """One device's first night on whose examples, alone or with all before, a version is surely far worse. Or 0."""

    def is_far_worse(some_E: np.ndarray) -> bool:
        if len(some_E) < 2 or some_E.mean() <= FAR_WORSE:
            return False
        mean, noise = _estimate([some_E], WIDEST_SPREAD)
        return mean - noise > FAR_WORSE

    for night in np.unique(nights_E).tolist():
        if is_far_worse(rises_E[nights_E == night]) or is_far_worse(rises_E[nights_E <= night]):
            return night
    return 0


def _estimate(rises: Sequence[np.ndarray], least_spread: float) -> tuple[float, float]:
    """The mean vote, and how much of it noise could explain."""
    votes_N = _votes(rises)
    # A handful of devices may agree by chance, which the spread of their own examples shows.
    own_error = np.median([max(each_E.std(), least_spread) / np.sqrt(max(1, len(each_E) - 1)) for each_E in rises])
    error = max(votes_N.std() / (1 - 2 * CLIPPED), own_error) / np.sqrt(len(rises))
    return float(votes_N.mean()), float(STANDARD_ERRORS * error)


def _votes(values: Sequence[np.ndarray]) -> np.ndarray:
    votes_N = np.sort([each_E.mean() for each_E in values])
    clipped = min(max(1, int(CLIPPED * len(votes_N))), (len(votes_N) - 1) // 2)
    return votes_N.clip(votes_N[clipped], votes_N[-1 - clipped])
