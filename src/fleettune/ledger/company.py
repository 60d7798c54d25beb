"""What the ledger keeps so that no device trains alone: who waits for company, who went without, and who rehearses."""

from fleettune.ledger.records import Assignment, SetEpochs, Waiting
from fleettune.ledger.state import Cluster, Device, State
from fleettune.wire.refusals import Reason

HERE_S = 30.0
"""A device with no leg counts as present for so long after the ledger has heard of it."""


def hear(state: State, device: Device) -> None:
    """A wait for company begins anew after an absence, since nobody rehearses for a device that is away."""
    if state.time > device.heard_at + HERE_S:
        device.waiting_since = None
    device.heard_at = state.time


def begin_round(device: Device) -> None:
    """Called before the last round's facts are cleared. A round that it missed changes nothing."""
    if device.backlog_report:
        device.was_left_out = device.excuse in (Reason.NO_COMPANY, Reason.TOO_LATE)
    if device.backlog:
        device.earlier_backlog, device.earlier_clusters = device.backlog, tuple(device.pulls)
    device.waiting_since, device.lacks_company, device.is_late, device.rehearsed = None, False, False, 0


def close_round(state: State) -> None:
    for device in state.devices.values():
        device.was_absent = device.backlog_report is None


def note_waiting(state: State, record: Waiting) -> str | None:
    if not state.round.open or record.round != state.round.number or record.device not in state.devices:
        return f"the device has no part in round {record.round}"
    end_rehearsal(state, device := state.devices[record.device])
    hear(state, device)
    if record.cluster in state.centres:
        device.cluster = record.cluster
        device.waiting_since = state.time if device.waiting_since is None else device.waiting_since
    return None


def note_assignment(state: State, device: Device, record: Assignment) -> None:
    device.heard_at, device.waiting_since, device.lacks_company = state.time, None, record.lacks_company
    device.is_late = record.is_late


def may_rehearse(state: State, cluster: Cluster) -> bool:
    """False once a rollback has set any of this round's work aside, since rehearsal would bring it back."""
    return not any(each.why_set_aside and each.round == state.round.number for each in cluster.stints)


def end_rehearsal(state: State, device: Device) -> None:
    if device.leg is not None and state.legs[device.leg].assignment.is_rehearsal:
        state.void_leg(device)


def set_epochs(state: State, record: SetEpochs) -> str | None:
    if (cluster := state.clusters.get(record.cluster)) is None or cluster.ended:
        return "there is no such cluster"
    if record.epochs < 1:
        return "a task has at least one epoch"
    cluster.epochs = record.epochs
    return None
