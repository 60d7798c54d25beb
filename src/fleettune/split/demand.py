"""How many more legs a split server asks for. It looks only at itself: how idle it has been, and who is waiting."""

import math

FIRST_LEGS = 8
MEMORY_S = 2.0


def legs_wanted(busy: float, legs: int, queued: int, free_slots: int, cores: int = 1) -> int:
    """How many more legs a server wants. Those that are `queued` are work that its idle time does not show."""
    return min(math.ceil(max(0.0, 1 - busy) * max(0, FIRST_LEGS * cores + (legs - queued) / 2 - queued)), free_slots)


class BusyShare:
    """A running mean of the share of its time in which the server computes."""

    def __init__(self, now: float) -> None:
        self._at, self._busy_s, self._share = now, 0.0, 0.0

    def update(self, now: float, busy_s: float) -> float:
        if (elapsed_s := now - self._at) > 0:
            latest = max(busy_s - self._busy_s, 0.0) / elapsed_s  # a new worker counts from zero
            self._share = latest + (self._share - latest) * math.exp(-elapsed_s / MEMORY_S)
            self._at, self._busy_s = now, busy_s
        return self._share
