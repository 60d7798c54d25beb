"""How far each device is in the round, as far as the ledger can tell."""

from collections import defaultdict
from typing import Literal

from fleettune.ledger.state import Device, State

Stage = Literal[
    "done", "training", "waiting", "alone", "stray", "silent", "paused", "unusable", "refused", "outdated", "unheard"
]

STAGES: dict[Stage, str] = {
    "done": "with nothing left to train",
    "training": "training",
    "waiting": "between legs",
    "alone": "waiting for more of its cluster's devices to train with",
    "stray": "waiting for a cluster to be founded for its work",
    "silent": "silent past the end of a leg",
    "paused": "paused by its application",
    "unusable": "left with no data, or data that cannot be trained",
    "refused": "refused for this round",
    "outdated": "on another release of Fleettune than the servers",
    "unheard": "not heard from in this round",
}
"""The ledger cannot tell a device that waits for a slot from one that has fallen silent between two legs."""
AWAITED: tuple[Stage, ...] = ("training", "waiting", "alone", "stray", "silent", "paused", "unheard")
NAMED = 3
SILENT_S = 60.0
"""A leg of which no step has been stored for so long is shown as silent."""


def stage_of(state: State, device: Device, now: float) -> Stage:
    if device.revoked or device.excuse:
        return "refused"
    if device.is_outdated:
        return "outdated"
    if device.pause:
        return "paused"
    if device.backlog_report is None:
        return "unheard"
    if device.done:
        return "unusable" if device.is_blocked_by_data else "done"
    leg = state.legs.get(device.leg or 0)
    if device.waiting_since is not None and state.round.open and now < device.heard_at + SILENT_S:
        return "stray" if device.backlog_report.is_stray else "alone"
    if leg and leg.assignment.round == state.round.number:
        return "training" if now < leg.heard_at + SILENT_S else "silent"
    return "stray" if device.backlog_report.is_stray else "waiting"


def awaited(state: State, now: float) -> list[str]:
    """The devices that keep the round open: a phrase for each stage, which names the first few."""
    names: dict[Stage, list[str]] = defaultdict(list)
    for name, device in state.devices.items():
        names[stage_of(state, device, now)].append(name)
    is_empty = not any(names[stage] for stage in AWAITED) and not any(x.backlog for x in state.devices.values())
    stages: tuple[Stage, ...] = ("outdated",) if is_empty else AWAITED
    return [_phrase(stage, names[stage]) for stage in stages if names[stage]]


def _phrase(stage: Stage, names: list[str]) -> str:
    some = ", ".join(names[:NAMED]) + (", ..." if names[NAMED:] else "")
    return f"{len(names):,} device{'s' if names[1:] else ''} {STAGES[stage]} ({some})"
