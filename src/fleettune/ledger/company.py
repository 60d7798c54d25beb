"""What the ledger keeps so that no device trains alone: who waits for company, who went without, and who rehearses."""

import math

from fleettune.ledger.records import Assignment, SetEpochs, Waiting
from fleettune.ledger.state import Cluster, Device, State
from fleettune.wire.refusals import WANT_OF_COMPANY

HERE_S = 30.0
"""A device with no leg counts as present for so long after the ledger has heard of it."""
HERE_IN_A_LEG_S = 90.0
"""A device with a leg counts as present for so long after a version has named it."""


def hear(state: State, device: Device, cluster: str | None) -> None:
    """A wait for company begins anew in another cluster, or after an absence, when nobody rehearsed for it."""
    if state.time > device.heard_at + HERE_S or cluster not in (None, device.cluster):
        device.waiting_since = None
    device.heard_at = state.time


def begin_round(device: Device) -> None:
    """Called before the last round's facts are cleared. A round that it missed changes nothing."""
    if device.backlog_report:
        was_waiting = device.waiting_since is not None and device.remaining > 0
        went_without = device.was_left_out and device.lacks_company
        device.was_left_out = was_waiting or went_without or device.excuse in WANT_OF_COMPANY
    if device.backlog:
        device.earlier_backlog, device.earlier_clusters = device.backlog, tuple(device.pulls)
    device.waiting_since, device.lacks_company, device.is_late, device.rehearsed = None, False, False, 0
    device.lacks_rehearsers = False


def close_round(state: State) -> None:
    """A round in which nobody called says nothing of any device."""
    if any(device.backlog_report for device in state.devices.values()):
        for device in state.devices.values():
            device.was_absent = device.backlog_report is None


def note_waiting(state: State, record: Waiting) -> str | None:
    if not state.round.open or record.round != state.round.number or record.device not in state.devices:
        return f"the device has no part in round {record.round}"
    end_rehearsal(state, device := state.devices[record.device])
    hear(state, device, record.cluster)
    if record.cluster in state.centres:
        device.cluster = record.cluster
        if device.waiting_since is None or record.begins_anew:
            device.waiting_since = state.time
    return None


def note_assignment(state: State, device: Device, record: Assignment) -> None:
    device.heard_at, device.waiting_since, device.lacks_company = state.time, None, record.lacks_company
    device.is_late |= record.is_late
    device.lacks_rehearsers |= record.lacks_rehearsers
    device.largest_pass = record.largest_pass or device.largest_pass


def may_rehearse(state: State, cluster: Cluster) -> bool:
    """False once a rollback has set any of this round's work aside, since rehearsal would bring it back."""
    night = state.round.number
    undone = (each for each in cluster.stints if each.why_set_aside and night in (each.round, each.replayed_in))
    return not (any(each.examples for each in undone) or state.is_private)


def why_not_rehearse(state: State, record: Assignment) -> str | None:
    if not may_rehearse(state, state.clusters[record.cluster]):
        return "the round's work has been set aside"
    live = (leg.assignment for leg in state.legs.values() if state.time < leg.heard_at + HERE_IN_A_LEG_S)
    others = [each for each in live if each.is_rehearsal and each.device != record.device]
    in_cluster, at_server = record.most_rehearsals or (math.inf, math.inf)
    if sum(each.cluster == record.cluster for each in others) >= in_cluster:
        return "enough devices rehearse"
    if sum((each.server, each.server_boot) == (record.server, record.server_boot) for each in others) >= at_server:
        return "the server's other slots are for new work"
    return None


def end_rehearsal(state: State, device: Device) -> None:
    if device.leg is not None and state.legs[device.leg].assignment.is_rehearsal:
        state.void_leg(device)


def set_epochs(state: State, record: SetEpochs) -> str | None:
    if (cluster := state.clusters.get(record.cluster)) is None or cluster.ended:
        return "there is no such cluster"
    if record.epochs < 1:
        return "a task has at least one epoch"
    if record.epochs > 1 and state.is_private:
        return "privacy.epsilon allows an example to be trained only once"
    cluster.epochs = record.epochs
    return None
