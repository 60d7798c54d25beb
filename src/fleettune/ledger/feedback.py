"""Adds up the devices' reports of feedback for each task, and keeps the sums of recent rounds."""

from collections.abc import Iterable

from msgspec.structs import replace

from fleettune.ledger.records import Feedback
from fleettune.ledger.state import Device, State

KEPT_NIGHTS = 14


def of_device(state: State, device: Device) -> list[Feedback]:
    """What it has reported in this round, by cluster. Feedback of no task is of the device's own cluster, or of "".

    A name that no task has is left out, since `status` reports that by its waiting examples.
    """
    if device.backlog_report is None or not device.backlog_report.feedback:
        return []
    clusters = {cluster.label: name for name, cluster in state.clusters.items() if cluster.label}
    clusters |= {name: name for name in state.clusters} | {"": device.cluster or ""}
    return [replace(each, task=clusters[each.task]) for each in device.backlog_report.feedback if each.task in clusters]


def summed(parts: Iterable[Feedback]) -> list[Feedback]:
    """One for each task."""
    sums: dict[str, Feedback] = {}
    for each in parts:
        total = sums.get(each.task, Feedback(each.task))
        up, corrected, down = total.up + each.up, total.corrected + each.corrected, total.down + each.down
        sums[each.task] = replace(total, up=up, corrected=corrected, down=down)
    return [sums[task] for task in sorted(sums)]


def by_round(state: State) -> dict[int, list[Feedback]]:
    """That of the latest rounds which had any, oldest first."""
    devices = (device for device in state.devices.values() if not device.revoked)
    tonight = summed(each for device in devices for each in of_device(state, device))
    return state.feedback | ({state.round.number: tonight} if tonight else {})


def keep_tonight(state: State) -> None:
    """Call as the next round opens, before the devices' reports are cleared."""
    state.feedback = dict(list(by_round(state).items())[-KEPT_NIGHTS:])
