"""Estimates how much slower than its kind a new device may be, from the devices that have measured their pace."""

from heapq import nlargest

MOST = 10.0
REMEMBERED = 256
ONE_IN = 50


class SlowdownEstimator:
    def __init__(self) -> None:
        self._latest: dict[str, float] = {}

    def note(self, device: str, slowdown: float) -> None:
        """Each of the latest callers counts once, however often it calls."""
        self._latest.pop(device, None)
        self._latest[device] = slowdown
        if len(self._latest) > REMEMBERED:
            del self._latest[next(iter(self._latest))]

    @property
    def worst(self) -> float:
        """The slowdown to assume for a new device. Too high a guess would put all new devices ahead of the largest
        ones."""
        worst = nlargest(1 + len(self._latest) // ONE_IN, self._latest.values())
        return min(max(worst[-1], 1.0), MOST) if worst else 1.0
