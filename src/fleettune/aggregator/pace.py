"""Decides how long a cluster's steps wait for its devices.

Every gradient moves the weights that made it, so a step waits for each pass that it takes. It takes a slow device's
pass if the quick ones last as long anyway, or if the cluster has earned the extra wait. Beyond that, a cluster may
wait for as long as its quick devices have made no step.
"""

import time
from collections.abc import Collection
from statistics import fmean

from fleettune.wire.deadlines import DEADLINE_S, SLOW_DEADLINE_S
from fleettune.wire.steps import FEW_ONE_IN, LEAST_PATIENCE_S, MOST_PATIENCE_S, SLACK, CountedPass

MOST_TURNAROUND_S = 7.0
"""No slower device counts as usual, or those who have a cluster to themselves could make a newcomer wait for ever."""
SLOW_TIMES = 3
LONGEST_HOLD_S = 27.0
"""The longest that a step waits for a gradient, while it could be made without."""
HOLD_SHARE = 0.09
"""The seconds of waiting that a cluster earns with each other second. Others are promised a tenth's delay at most."""
VERY_SLOW_S = LEAST_PATIENCE_S / SLACK
SAVED_SHARE = 1 / 3
"""While a very slow pass waits, so much of the earnings is put by for it. Less slow ones would spend it all."""


def quick_turnaround_s(turnarounds_s: Collection[float]) -> float:
    """Returns the longest turnaround that is not slow, given that of each device which has stepped in the replica.

    A small cluster has hours to spare, so it goes by its slowest device. In any other, a device is slow if it is far
    behind the lower third, or well behind all but the last few of the rest.
    """
    ranked = sorted(turnarounds_s)
    is_small = len(ranked) < FEW_ONE_IN
    usual_s = max(ranked, default=0.0) if is_small else ranked[len(ranked) // 3]
    longest_s = max(SLOW_TIMES * min(usual_s, MOST_TURNAROUND_S), SLACK * DEADLINE_S)
    near = [each for each in ranked if each <= longest_s]
    if len(near) < FEW_ONE_IN:
        return longest_s
    return min(max(SLACK * near[-1 - len(near) // FEW_ONE_IN], DEADLINE_S), longest_s)


def filled_s(passes: Collection[CountedPass]) -> float:
    """Returns for how long a call kept quick legs at work: until each had had a turn, and for the mean leg's others."""
    first_s: dict[int, float] = {}
    further_s: dict[int, float] = {}
    for each in passes:
        if each.quick_after_s:
            further_s[each.leg] = each.quick_after_s - first_s.setdefault(each.leg, each.quick_after_s)
    return max(first_s.values()) + fmean(further_s.values()) if first_s else 0.0


class Pace:
    def __init__(self) -> None:
        self.turnarounds_s: dict[str, float] = {}
        """Each device's recent time from a prediction to its gradient."""
        self.quick_s = quick_turnaround_s([])
        """A device with a longer turnaround is slow."""
        self._news, self._busy_at = 0, time.monotonic()
        self._filled_s = 0.0
        """How long the quick passes of the last step took, unless that was kept open for further ones."""
        self._earned_s, self._saved_s = SLOW_DEADLINE_S, 0.0
        """The wait that the next step can pay for, and what is put by for a very slow pass."""
        self._kept_out_s: Collection[float] = ()
        """The turnarounds of the passes for which the last call had no time."""

    def slow_s(self, is_opening: bool = True, growth: float = 1.0) -> float:
        """The longest turnaround for which a call has time.

        The budget is spent only as a step opens, and only once it pays for all but the very slow, who share that wait.
        Quick legs fill part of it, until the step has grown to `growth` usual ones.
        """
        affordable_s = (growth if self._kept_out_s else 1.0) * self._filled_s + self._earned_s
        if affordable_s < min(max(self._kept_out_s, default=0.0), VERY_SLOW_S):
            affordable_s = self._filled_s
        idle_s = time.monotonic() - self._busy_at
        return max(min(affordable_s, LONGEST_HOLD_S / SLACK) if is_opening else 0.0, idle_s / SLACK)

    def fill_s(self, slow_s: float) -> float:
        """How long a call that has so much time will wait for the passes that the last one kept out."""
        return max((each for each in self._kept_out_s if each <= slow_s), default=0.0)

    def patience_s(self, slow_s: float = 0.0) -> float:
        """The longest that a call may wait for a gradient, if it has time for turnarounds of up to `slow_s`."""
        usual_s = min(max(2 * self.quick_s, LEAST_PATIENCE_S), LONGEST_HOLD_S)
        return min(max(usual_s, SLACK * slow_s), MOST_PATIENCE_S)

    @property
    def window_s(self) -> float:
        """How long a step waits for passes that have yet to come."""
        return max(self.quick_s / 2, DEADLINE_S)

    def turnaround_s(self, device: str) -> float:
        return self.turnarounds_s.get(device, 0.0)

    def is_slow(self, device: str) -> bool:
        return self.turnaround_s(device) > self.quick_s

    def note_busy(self) -> None:
        """Quick devices have made a step by themselves, or one of them has come with new work."""
        self._busy_at = time.monotonic()

    def note_turnarounds(self, turnarounds_s: dict[str, float]) -> None:
        """The devices are sorted again only after news of an eighth of them, which spares a vast cluster the time."""
        self.turnarounds_s |= turnarounds_s
        self._news += len(turnarounds_s)
        if self._news * FEW_ONE_IN >= len(self.turnarounds_s):
            self.quick_s, self._news = quick_turnaround_s(self.turnarounds_s.values()), 0

    def note_call(self, took_s: float, filled_s: float | None, held_s: float, kept_out_s: Collection[float]) -> None:
        """Settles the budget after a call of the workers, which ended `took_s` after the one before.

        If it opened a usual step, its quick passes took `filled_s`. It waited `held_s` more for others, and had no
        time for passes with the turnarounds `kept_out_s`.
        """
        if filled_s is not None:
            self._filled_s = filled_s
        self._kept_out_s = kept_out_s
        wanted_s = max((each for each in kept_out_s if VERY_SLOW_S < each <= LONGEST_HOLD_S / SLACK), default=0.0)
        income_s = HOLD_SHARE * (took_s - held_s)
        put_by_s = SAVED_SHARE * income_s if wanted_s else 0.0
        self._saved_s += put_by_s
        self._earned_s = min(max(self._earned_s + income_s - put_by_s - held_s, 0.0), LONGEST_HOLD_S)
        if 0 < wanted_s <= self._filled_s + self._earned_s + self._saved_s:
            self._earned_s, self._saved_s = self._earned_s + self._saved_s, 0.0
