"""What one fault costs those that it did not strike: F3 and F18 of docs/promises.md. Faults must come singly."""

from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

from tests.promises.histories.safety import Breaches
from tests.promises.record import ELECTION_S, Line, Record, end_of

OTHER_WORKERS_S, ANY_DEVICE_S = 10.0, 30.0


class Stall(NamedTuple):
    start: float
    end: float
    device: str
    server: str | None
    """Set if the device was between two passes of one leg."""


class Delay(NamedTuple):
    """Whole waits, so they include what a pass or a turn takes with no fault."""

    other_workers_s: float
    any_device_s: float
    device: str


def stalls(record: Record) -> Iterator[Stall]:
    """From each pass or acknowledgement of a normal device to its next, until it has finished its night.

    A history has only the lengths of a leg's passes, so they are laid end to end from its ticket.
    """
    legs = record.by("leg", "leg")
    for device in filter(record.is_normal, record.devices):
        since = handed_at = None
        for line in record.histories[device]:
            marks: list[tuple[float, str | None]] = []
            if line["event"] == "read" and since is None:
                since = line["t"]
            elif line["event"] == "handed":
                handed_at = line["t"]
            elif line["event"] == "trained":
                ends = [handed_at + ms / 1000 for ms in accumulate(line["step_ms"])]
                for place in accumulate(count for *_, count in line["applied"][:-1]):
                    del ends[place]  # being sent back is no progress
                marks = [(t, legs[line["leg"]]["server"] if place else None) for place, t in enumerate(ends)]
            elif line["event"] in ("acked", "finished") and since is not None:
                marks = [(line["t"], None)]
            for t, server in marks:
                yield Stall(since, t, device, server)
                since = None if line["event"] == "finished" else t


def delay_of(fault: Line, every: list[Stall]) -> Delay:
    """Counted from the fault's start, of the stalls that are under way before it is long over."""
    near = [each for each in every if each.start < end_of(fault) + ELECTION_S and fault["t"] < each.end]
    seconds = {each: each.end - max(each.start, fault["t"]) for each in near}
    others = [s for each, s in seconds.items() if each.server and each.server not in fault["nodes"]]
    worst = max(near, key=seconds.__getitem__, default=None)
    return Delay(max(others, default=0.0), seconds[worst] if worst else 0.0, worst.device if worst else "")


def kind_of(fault: Line) -> str:
    at = f" at {fault['point']}" if fault.get("point") else ""
    return f"{fault['action']} {len(fault['nodes'])} {fault['role']}{at}"


def faults_cost_little(record: Record) -> Breaches:
    """A store node's election stops the publishing of versions, and so may cost workers more."""
    every = list(stalls(record))
    for fault in record.faults:
        delay = delay_of(fault, every)
        if delay.other_workers_s > OTHER_WORKERS_S and fault["role"] != "store":
            yield f"{kind_of(fault)} held up another worker for {delay.other_workers_s:.1f} s"
        if delay.any_device_s > ANY_DEVICE_S:
            yield f"{kind_of(fault)} held up {delay.device} for {delay.any_device_s:.1f} s"
