"""Says whether a GPU's loss is within 0.01 of that on cores, given pairs of runs that also differ by chance."""

from collections.abc import Sequence
from math import sqrt
from statistics import fmean, stdev
from typing import NamedTuple

MOST_LOSS_GAP = 0.01
STUDENTS_T = 6.314, 2.920, 2.353, 2.132, 2.015, 1.943, 1.895, 1.860, 1.833, 1.812, 1.796
"""Its 95th percentile for 2 values, 3 and so on. The last is a little too wide for more."""


class Gap(NamedTuple):
    """The GPU's loss less that on cores, with half the width of its 90% confidence interval."""

    mean: float
    margin: float

    @classmethod
    def of(cls, gaps: Sequence[float]) -> "Gap":
        students_t = STUDENTS_T[min(len(gaps) - 2, len(STUDENTS_T) - 1)]
        return cls(fmean(gaps), students_t * stdev(gaps) / sqrt(len(gaps)))

    @property
    def is_surely_within(self) -> bool:
        return abs(self.mean) + self.margin <= MOST_LOSS_GAP

    @property
    def may_be_within(self) -> bool:
        return abs(self.mean) - self.margin <= MOST_LOSS_GAP

    def __str__(self) -> str:
        verdict = "is" if self.is_surely_within else "may be" if self.may_be_within else "is not"
        return f"The gap in loss is {self.mean:+.4f}, give or take {self.margin:.4f}, so it {verdict} within 0.01."
