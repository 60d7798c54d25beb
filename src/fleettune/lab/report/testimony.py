"""What the devices' own histories say of a night, beyond the ledger."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fleettune.lab.report.timings import Timings
from fleettune.lab.runs.history import Event
from fleettune.lab.runs.run_info import Night
from fleettune.ops.console.devices import DeviceNight
from fleettune.ops.console.figures import Nights
from fleettune.ops.transcript import lines
from fleettune.wire.refusals import Reason


@dataclass
class Testimony:
    timings: Timings = field(default_factory=Timings)
    refusals: Counter[str] = field(default_factory=Counter)
    bytes_up: Counter[str] = field(default_factory=Counter)
    bytes_down: Counter[str] = field(default_factory=Counter)


def hear_devices(
    nights: Nights, measured: Sequence[Night], histories: Iterable[tuple[str, Sequence[Event]]]
) -> dict[int, Testimony]:
    """By night. It also completes `nights.devices`, since a device knows its examples even if it never got through."""
    testimonies: dict[int, Testimony] = defaultdict(Testimony)
    cut_short = {(device, night.night) for night in measured for device in night.histories_cut_short}
    closed_at = {line.night: line.t for line in nights.ledger.of(lines.Closed)}
    saved: dict[str, Counter[int]] = defaultdict(Counter)
    for update in nights.updates.values():
        saved[update.device][update.trained_for] += update.examples
    for device, history in histories:
        for number in {event.night for event in history}:
            events, testimony = [event for event in history if event.night == number], testimonies[number]
            earlier = sum(examples for night, examples in saved[device].items() if night < number)
            _complete(night := nights.devices[device, number], events, earlier, closed_at.get(number, math.inf))
            testimony.refusals.update(event.reason for event in events if event.event == "refused")
            testimony.bytes_up[device] = sum(event.bytes_up for event in events)
            testimony.bytes_down[device] = sum(event.bytes_down for event in events)
            testimony.timings.hear(events, is_normal := nights.profiles[device].normal)
            if is_normal and night.called:
                is_unfinished = night.merged < night.usable and not night.excuse and (device, number) not in cut_short
                opened_at = nights.trends.nights[number].opened_at
                testimony.timings.follow(device, events, opened_at, closed_at.get(number) if is_unfinished else None)
    return testimonies


def _complete(night: DeviceNight, events: Sequence[Event], saved_earlier: int, closed_at: float) -> None:
    if reads := [event for event in events if event.event == "read"]:
        night.usable = max(0, (reads[-1].position or 0) + reads[-1].usable - saved_earlier)
        night.line_counts = {kind: getattr(reads[0], kind) for kind in ("broken", "skipped", "trimmed")}
        night.line_counts["held_back"] = reads[-1].held_back
    for event in events:
        if event.leg is not None and event.t > closed_at:
            continue  # what a device meets when it wakes after the close is not why its night was lost
        if event.event == "refused" and event.reason != Reason.NO_SLOT:
            night.setback = f"refused: {event.reason}"
        elif event.event == "abandoned":
            night.setback = night.setback or "lost its leg"
        elif event.event == "finished" and night.finished_at is None:
            night.finished_at = event.t
