"""How each device's night went: what it had, what was merged, and why not if not."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from fleettune.ops.transcript import lines
from fleettune.ops.transcript.history import Event
from fleettune.wire.refusals import Reason


@dataclass(slots=True)
class DeviceNight:
    """Filled from the ledger first, and then from the device's own history."""

    cluster: str | None = None
    last_leg: lines.Leg | None = None
    usable: int = 0
    merged_by_cluster: Counter[str] = field(default_factory=Counter)
    unusable: int = 0
    held_back: int = 0
    bytes_up: int = 0
    bytes_down: int = 0
    finished_at: float | None = None
    excuse: str | None = None
    setback: str | None = None
    called: bool = False

    @property
    def merged(self) -> int:
        return self.merged_by_cluster.total()

    @property
    def outcome(self) -> str:
        if self.merged:
            return "merged" if self.merged >= self.usable else "partial"
        if reason := self.excuse or self.setback:
            return reason
        if not self.called:
            return "did not call while the round was open"
        if not self.usable:
            return "none of its lines could be used" if self.unusable else "nothing to train"
        return "went silent" if self.last_leg else "not given a slot before the round closed"


class DeviceNights:
    def __init__(self, ledger: lines.Transcript) -> None:
        self._nights: dict[tuple[str, int], DeviceNight] = defaultdict(DeviceNight)
        self._saved: dict[str, list[lines.Update]] = defaultdict(list)
        self._closed_at = {line.night: line.t for line in ledger.of(lines.Closed)}
        in_a_version = {update for version in ledger.of(lines.Version) for update in version.merged}
        for line in ledger.lines:
            if isinstance(line, lines.Update):
                self._saved[line.device].append(line)
                night = self[line.device, line.trained_for]
                if line.update in in_a_version:
                    night.merged_by_cluster[line.cluster] += line.examples
                night.finished_at = line.t
            elif isinstance(line, lines.Leg | lines.BacklogReport):
                night = self[line.device, line.night]
                night.called = True
                if isinstance(line, lines.Leg):
                    night.last_leg = line
                else:
                    night.excuse = line.excuse or night.excuse
                night.cluster = line.cluster or night.cluster

    def __getitem__(self, device_and_night: tuple[str, int]) -> DeviceNight:
        return self._nights[device_and_night]

    def hear(self, device: str, history: Iterable[Event]) -> None:
        totals: dict[int, int] = {}
        for event in history:
            night = self[device, event.night]
            night.bytes_up += event.bytes_up
            night.bytes_down += event.bytes_down
            if event.event == "read":
                totals[event.night] = (event.position or 0) + event.usable
                night.held_back = max(night.held_back, event.held_back)
                night.unusable = event.broken + event.skipped
            elif event.leg is not None and event.t > self._closed_at.get(event.night, math.inf):
                continue  # what a device meets when it wakes after the close is not why its night was lost
            elif event.event == "refused" and event.reason != Reason.NO_SLOT:
                night.setback = f"refused: {event.reason}"
            elif event.event == "abandoned":
                night.setback = night.setback or "lost its leg"
            elif event.event == "finished" and night.finished_at is None:
                night.finished_at = event.t
        for number, total in totals.items():
            earlier = sum(update.examples for update in self._saved[device] if update.trained_for < number)
            self[device, number].usable = max(0, total - earlier)
