"""Fits a device's passes to a deadline, by the turnarounds that its split servers have timed."""

import math
from collections import deque
from statistics import fmean
from typing import NamedTuple

from fleettune.model.batch import Layout
from fleettune.wire.deadlines import DEADLINE_S, SLOW_EXTRA_S

REMEMBERED_PASSES = 8
LEAST_SPARE = 0.15
"""A pass may always take this share longer than the quickest did. On a link whose round trip alone misses the
deadline, more examples cost next to nothing."""
SMALL_GRADIENT = 20_000
"""A pass is not cut below so many numbers in its gradient. The slowest link that is served sends those in a second,
and a quick device that is late with them is not late for its bytes."""


class Turnaround(NamedTuple):
    seconds: float
    answers: int
    is_smallest: bool
    """Whether the pass could not have been cut further."""


class PassFitter:
    """Says how many answer positions a device's next pass may have. Only those cross the link in a turnaround.

    It takes the quickest turnaround for the link's fixed delay, and the rest of each to grow with the answers.
    """

    def __init__(self) -> None:
        self.width = SMALL_GRADIENT
        """The model's. Until it is set, any pass may be cut down to one example."""
        self.extra_examples = 0
        """What the server lets the leg's next pass add to a usual one, to make up for steps that had no time for it."""
        self._recent = deque[Turnaround](maxlen=REMEMBERED_PASSES)
        self._quickest_s = math.inf
        self._deadline_s = DEADLINE_S

    def note(self, layout: Layout, turnaround_s: float, deadline_s: float) -> None:
        """Call it after each pass, with what the server's reply says."""
        is_smallest = layout.examples == 1 or layout.answer_positions <= self._least_answers
        self._recent.append(Turnaround(turnaround_s, layout.answer_positions, is_smallest))
        self._deadline_s = max(deadline_s, DEADLINE_S)
        if all(each.is_smallest for each in self._recent):  # the link may have got worse
            self._quickest_s = min(each.seconds for each in self._recent)
        else:
            self._quickest_s = min(self._quickest_s, turnaround_s)

    def forget(self) -> None:
        """Call it when a gradient was late. The link is not what it was, so it is timed afresh."""
        self._recent.clear()
        self._quickest_s = math.inf

    @property
    def is_slow(self) -> bool:
        """Whether even its quickest pass has missed the deadline."""
        return bool(self._recent) and self._quickest_s > self._deadline_s

    def fitting_answers(self) -> float:
        """Returns the answer positions of a pass that would just make its deadline, or 0 if none has been timed."""
        if not self._recent:
            return 0.0
        spare_s = self._target_s() - self._quickest_s
        used_s = fmean(each.seconds for each in self._recent) - self._quickest_s
        if used_s <= 0:
            return math.inf
        return max(fmean(each.answers for each in self._recent) * spare_s / used_s, self._least_answers)

    def most_answers(self) -> float:
        """Returns the limit for the next pass, which has one example whatever this says.

        Small passes say little of large ones. So a pass is at most twice the largest of late, unless it would make its
        deadline even if the link had no fixed delay.
        """
        if not self._recent:
            return self._least_answers
        answers, seconds = sum(each.answers for each in self._recent), sum(each.seconds for each in self._recent)
        surely_fitting = answers * self._target_s() / seconds if seconds else math.inf
        doubled = 2 * max(each.answers for each in self._recent)
        return min(self.fitting_answers(), max(surely_fitting, doubled, self._least_answers))

    @property
    def _least_answers(self) -> float:
        return SMALL_GRADIENT / self.width

    def _target_s(self) -> float:
        deadline_s = self._deadline_s + SLOW_EXTRA_S if self.is_slow else self._deadline_s
        return max(deadline_s, (1 + LEAST_SPARE) * self._quickest_s)
