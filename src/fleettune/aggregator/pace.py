"""Decides how long a cluster's steps wait for its devices.

Every gradient moves the weights that made it, so a step waits for each pass that it takes. It always has time for a
pass that meets the devices' deadline. Longer waits are paid for from a budget, so that no device holds up a cluster.
Beyond that, a cluster may wait for as long as its quicker devices have made no step.
"""

import time
from collections.abc import Collection

from fleettune.wire.deadlines import DEADLINE_S
from fleettune.wire.steps import FEW_ONE_IN, LEAST_PATIENCE_S, MOST_PATIENCE_S, SLACK

LEAST_TURNAROUND_S = 0.1
"""Devices that are all quicker than this are not told apart."""
MOST_TURNAROUND_S = 7.0
"""No slower device counts as usual, or those who have a cluster to themselves could make a newcomer wait for ever."""
SLOW_TIMES = 3
LEAST_SLOW_S = 2 * DEADLINE_S
"""Devices enlarge their passes until they take the deadline on average, so half of them take longer."""
LONGEST_HOLD_S = 30.0
"""The longest that a step waits for a gradient, while it could be made without."""
HOLD_SHARE = 0.5
"""The seconds of longer waits that a cluster earns with each other second of stepping."""


def usual_turnaround_s(turnarounds_s: Collection[float]) -> float:
    """Returns the turnaround by which a cluster goes, given that of each device which has stepped in the replica.

    In a small cluster it is the slowest device's, since such a cluster has hours to spare. In any other it is the
    lower third's, since slow devices stay longer in their legs and so are seen too often.
    """
    if len(turnarounds_s) < FEW_ONE_IN:
        usual_s = max(turnarounds_s, default=0.0)
    else:
        usual_s = sorted(turnarounds_s)[len(turnarounds_s) // 3]
    return min(max(usual_s, LEAST_TURNAROUND_S), MOST_TURNAROUND_S)


class Pace:
    def __init__(self) -> None:
        self.turnarounds_s: dict[str, float] = {}
        """Each device's recent time from a prediction to its gradient."""
        self._usual_s, self._earned_s = LEAST_TURNAROUND_S, 0.0
        self._news, self._busy_at = 0, time.monotonic()
        self._kept_out: list[str] = []
        """The devices whose passes wait for the budget, the earliest first."""

    @property
    def quick_s(self) -> float:
        """A device with a longer turnaround is slow."""
        return max(SLOW_TIMES * self._usual_s, LEAST_SLOW_S)

    @property
    def patience_s(self) -> float:
        """The longest that the next step may wait for a gradient. The budget is saved up for the earliest to wait."""
        needed_s = SLACK * self.turnaround_s(self._kept_out[0]) if self._kept_out else 0.0
        budget_s = self._earned_s if self._earned_s >= needed_s else 0.0
        return max(self._free_wait_s, budget_s, min(time.monotonic() - self._busy_at, MOST_PATIENCE_S))

    @property
    def window_s(self) -> float:
        """How long a step waits for passes that have yet to come."""
        return self.quick_s / 2

    def turnaround_s(self, device: str) -> float:
        return self.turnarounds_s.get(device, 0.0)

    def is_slow(self, device: str) -> bool:
        return self.turnaround_s(device) > self.quick_s

    def fits_every_step(self, device: str) -> bool:
        return SLACK * self.turnaround_s(device) <= self._free_wait_s

    def note_busy(self) -> None:
        """Devices that fit every step have made one by themselves, or one of them has come with new work."""
        self._busy_at = time.monotonic()

    def note_kept_out(self, devices: Collection[str]) -> None:
        """These have passes for which the last call had too little patience."""
        affordable = {each for each in devices if SLACK * self.turnaround_s(each) <= LONGEST_HOLD_S}
        earlier = [each for each in self._kept_out if each in affordable]
        self._kept_out = earlier + sorted(affordable.difference(earlier))

    def note_turnarounds(self, turnarounds_s: dict[str, float]) -> None:
        """The devices are sorted again only after news of an eighth of them, which spares a vast cluster the time."""
        self.turnarounds_s |= turnarounds_s
        self._news += len(turnarounds_s)
        if self._news * FEW_ONE_IN >= len(self.turnarounds_s):
            self._usual_s, self._news = usual_turnaround_s(self.turnarounds_s.values()), 0

    def note_call(self, took_s: float, waited_s: float) -> None:
        """Settles the budget for a call of the workers, whose longest wait for a gradient was `waited_s`."""
        held_s = waited_s if waited_s > self._free_wait_s else 0.0
        earned_s = self._earned_s + HOLD_SHARE * (took_s - held_s) - held_s
        self._earned_s = min(max(earned_s, 0.0), LONGEST_HOLD_S)

    @property
    def _free_wait_s(self) -> float:
        return max(SLACK * self.quick_s, LEAST_PATIENCE_S)
