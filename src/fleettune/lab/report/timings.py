"""How long devices waited for a step, a slot and an acknowledgement, and how long a fault held them up."""

import math
from array import array
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import Any

import numpy as np

from fleettune.lab.runs.history import Event

AFTERMATH_S = 60.0
"""How long after a fault's end a delay is still put down to it."""
SHORTEST_STALL_S = 1.0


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


class Stalls:
    """Stretches in which a device with work to do finished no step and got no acknowledgement."""

    def __init__(self) -> None:
        self._devices: list[str] = []
        self._rows = array("d")

    def add(self, device: str, start: float, end: float, is_queueing: bool) -> None:
        """A device is queueing if it waits for a slot, and has lost no leg."""
        if end - start >= SHORTEST_STALL_S:
            self._devices.append(device)
            self._rows.extend((start, end, is_queueing))

    def longest(self, start: float, end: float, cut_at: float = math.inf) -> dict[str, Any]:
        """Of those that are under way between these times, counted from `start` and up to `cut_at`."""
        starts, ends, is_queueing = np.asarray(self._rows).reshape(-1, 3).T
        seconds = (np.minimum(ends, cut_at) - np.maximum(starts, start)) * ((starts <= end) & (ends > start))
        return {
            "seconds": round(float(seconds.max(initial=0)), 3),
            "device": self._devices[seconds.argmax()] if seconds.any() else None,
            "at_work_s": round(float(seconds[is_queueing == 0].max(initial=0)), 3),
        }


class Timings:
    """One night's waits. Only normal devices' count: the others' include the delays that the emulator gave them."""

    def __init__(self) -> None:
        self._waits = {name: Waits() for name in ("step", "slot", "check_in", "acknowledgement")}
        self._training: list[tuple[int | None, float]] = []
        self._given_up_at: dict[int | None, float] = {}
        self.stalls = Stalls()

    def hear(self, events: Sequence[Event], is_normal: bool) -> None:
        """Takes one device's events of this night."""
        self._training += [(event.leg, event.seconds) for event in events if event.event == "trained"]
        for event in events if is_normal else ():
            if event.event == "trained":
                self._waits["step"].add(event.t, event.step_ms)
            elif event.event == "handed" and event.check_in_ms is not None:
                self._waits["check_in"].add(event.t, [event.check_in_ms])
            elif event.event == "acked" and event.ms is not None:
                self._waits["acknowledgement"].add(event.t, [event.ms])
            elif event.event == "abandoned":
                self._given_up_at[event.leg] = event.t

    def follow(self, device: str, events: Sequence[Event], opened_at: float, unfinished_at: float | None) -> None:
        """Notes a normal device's waits for a slot, and its stalls. `unfinished_at` is when the round closed on it.

        A leg's steps are laid end to end from the moment of its ticket.
        """
        began_at = max([opened_at, *(event.t for event in events[:1])])
        progress_at, free_at, handed_at, is_queueing = began_at, began_at, began_at, True

        def reach(t: float) -> None:
            nonlocal progress_at, is_queueing
            self.stalls.add(device, progress_at, t, is_queueing)
            progress_at, is_queueing = max(progress_at, t), False

        rehearsals = {event.leg for event in events if event.event == "rehearsed"}
        for event in (event for event in events if event.leg not in rehearsals):
            if event.event == "handed" and event.leg is not None:  # a release is handed with no leg
                self._waits["slot"].add(event.t, [1000 * max(0.0, event.t - free_at)])
                handed_at = event.t
                if is_queueing:
                    reach(event.t)
            elif event.event == "trained":
                for ms in accumulate(event.step_ms):
                    reach(handed_at + ms / 1000)
            elif event.event == "acked":
                reach(event.t)
                free_at, is_queueing = event.t, True
            elif event.event in ("abandoned", "refused"):
                free_at = event.t
        if unfinished_at is not None:
            reach(unfinished_at)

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
