"""How long devices waited for a step, a check-in and an acknowledgement, and how long a fault held them up."""

import math
from array import array
from collections.abc import Iterable, Sequence

import numpy as np

from fleettune.ops.transcript.history import Event

AFTERMATH_S = 60.0
"""How long after a fault's end a delay is still put down to it."""


class Waits:
    """Durations, each with the time at which it ended."""

    def __init__(self) -> None:
        self._ended_at = array("d")
        self._counts = array("q")
        self._ms = array("f")

    def add(self, ended_at: float, ms: Sequence[float]) -> None:
        self._ended_at.append(ended_at)
        self._counts.append(len(ms))
        self._ms.extend(ms)

    def summary(self, start: float, end: float) -> dict[str, float] | None:
        ended_at = np.asarray(self._ended_at)
        ms = np.asarray(self._ms)[np.repeat((start <= ended_at) & (ended_at <= end), self._counts)]
        if not len(ms):
            return None
        median, p99, longest = (round(float(value), 2) for value in np.percentile(ms, [50, 99, 100]))
        return {"count": len(ms), "median": median, "p99": p99, "longest": longest}


class Timings:
    """One night's."""

    def __init__(self) -> None:
        self._waits = {"step": Waits(), "check_in": Waits(), "acknowledgement": Waits()}
        self._training: list[tuple[int | None, float]] = []
        self._given_up_at: dict[int | None, float] = {}

    def hear(self, event: Event, is_normal: bool) -> None:
        """Only a normal device's waits count, since the others' include the delays that the emulator gave them."""
        if event.event == "trained":
            self._training.append((event.leg, event.seconds))
        if not is_normal:
            return
        if event.event == "trained":
            self._waits["step"].add(event.t, event.step_ms)
        elif event.event == "handed" and event.check_in_ms is not None:
            self._waits["check_in"].add(event.t, [event.check_in_ms])
        elif event.event == "acked" and event.ms is not None:
            self._waits["acknowledgement"].add(event.t, [event.ms])
        elif event.event == "abandoned":
            self._given_up_at[event.leg] = event.t

    def latencies(self, start: float = -math.inf, end: float = math.inf) -> dict[str, dict[str, float] | None]:
        return {name: waits.summary(start, end) for name, waits in self._waits.items()}

    def last_given_up(self, legs: Iterable[int]) -> float:
        return max((self._given_up_at.get(leg, -math.inf) for leg in legs), default=-math.inf)

    def most_at_once(self, assigned_at: dict[int, float]) -> int:
        """A leg counts for as long as its steps took, from the ledger's time of assignment: devices' clocks differ."""
        spans = [(assigned_at[leg], seconds) for leg, seconds in self._training if leg in assigned_at]
        changes = sorted([(start, 1) for start, _ in spans] + [(start + seconds, -1) for start, seconds in spans])
        return int(np.cumsum([change for _, change in changes]).max(initial=0))


def longest_gap(times: Sequence[float], start: float, end: float) -> float:
    """The longest stretch after `start` with none of `times` in it, of those that begin by `end`."""
    marks = np.array([start, *(time for time in times if time > start)])
    return float(np.diff(marks)[marks[:-1] <= end].max(initial=0.0))
