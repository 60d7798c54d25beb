"""The rule for each device's `adapter` link: it moves only to a cluster that the operator has confirmed.

A night of spoilt answers founds a cluster just as a new task does, and only the operator can tell the two apart.
"""

from fleettune.ledger.records import AdapterLink
from fleettune.ledger.state import State


def is_confirmed(state: State, name: str) -> bool:
    """Whether the operator has named it, given it an evaluation set, released it, or retired another into it."""
    cluster = state.clusters[name]
    is_heir = any(each.into == name for each in state.clusters.values())
    return bool(cluster.label or cluster.evaluation_set or cluster.is_released_by_hand or is_heir)


def linked_cluster(state: State, device: str) -> str:
    """Returns the cluster of the device's link, or "" if it has none or that one has no release left."""
    name = state.devices[device].linked_cluster
    return name if name and _has_release(state, name, device) else ""


def why_not_link(state: State, record: AdapterLink) -> str | None:
    device = state.devices.get(record.device)
    if device is None or device.revoked:
        return "the device is not enrolled"
    if record.cluster not in state.clusters or not _has_release(state, record.cluster, record.device):
        return "that cluster has no release"
    if not (device.linked_in and linked_cluster(state, record.device)):
        return None
    if record.cluster == device.linked_cluster:
        return "its link is there already"
    if record.replaces < device.linked_in:
        return "its link has moved since"
    was_undone_by_a_restore = record.replaces > device.linked_in
    if not (was_undone_by_a_restore or is_confirmed(state, record.cluster)):
        return "the operator has not confirmed that cluster"
    return None


def link(state: State, record: AdapterLink) -> str | None:
    """Records a device's first link, or a move. Returns why not."""
    if why := why_not_link(state, record):
        return why
    device = state.devices[record.device]
    device.linked_cluster, device.linked_in = record.cluster, state.number
    return None


def _has_release(state: State, name: str, device: str) -> bool:
    return bool(state.clusters[state.serving(name)].offered_to(device).number)
