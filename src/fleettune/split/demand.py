"""How many more legs a split server asks for. It looks only at itself: how idle it has been, and who is waiting."""

import math

TARGET_BUSY = 0.9
"""Any busier, and a step would spend longer in the server's queue than on the devices' links."""
FIRST_LEGS = 8
MEMORY_S = 2.0


def legs_wanted(busy: float, legs: int, starting: int, free_slots: int, is_behind: bool) -> int:
    """How many more legs a server wants. Those that are `starting` have yet to show what they add.

    A server that is behind has passes which found no room in a step, so more legs would only wait.
    """
    spare = 0.0 if is_behind else max(0.0, 1 - busy / TARGET_BUSY)
    return min(math.ceil(spare * max(0, FIRST_LEGS + (legs - starting) / 2 - starting)), free_slots)


class BusyShare:
    """A running mean of the share of its time in which the server computes."""

    def __init__(self, now: float) -> None:
        self._at, self._busy_s, self._share = now, 0.0, 0.0

    def update(self, now: float, busy_s: float) -> float:
        if (elapsed_s := now - self._at) > 0:
            latest = (busy_s - self._busy_s) / elapsed_s
            self._share = latest + (self._share - latest) * math.exp(-elapsed_s / MEMORY_S)
            self._at, self._busy_s = now, busy_s
        return self._share
