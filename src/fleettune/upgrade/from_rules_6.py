"""Converts the ledger's state from version 6 of the rules, which release 0.3.0 has.

Fields are carried over by name, and one that the old state lacks gets its default. `tests/upgrade/test_converter.py`
fails for any old field that is neither carried over nor listed in `NOT_COPIED`.
"""

import logging
from types import SimpleNamespace

import msgspec

from fleettune.ledger.state import State

log = logging.getLogger(__name__)

NOT_COPIED: dict[str, set[str]] = {
    "Holding": {"is_in_use", "moves", "location"},
    "Cluster": {"members", "is_late", "forgotten_reviews"},
    "Review": {"opened_in"},
    "Assignment": {"lost_leg", "nonce"},
    "BacklogReport": {"nonce"},
    "Update": {"bookmark"},
    "Device": {"bookmark", "clones", "earlier_twins", "newest_nonce", "nonce", "twins", "unplaced_nights"},
}
"""By the struct that took their place: the old fields that `convert` moves elsewhere, or that nothing needs."""


def convert(old: SimpleNamespace) -> State:
    """Returns the same ledger under this release's rules. A state of earlier rules lacks the fields added since."""
    for cluster in old.clusters.values():
        if cluster.measuring:
            cluster.measuring.reports = [vote for _came_at, vote in cluster.measuring.reports]
    _name_clones(old)
    state = msgspec.convert(old, State, from_attributes=True)
    _keep_links(old, state)
    _keep_members(state)
    for device in state.devices.values():
        device.kind = device.backlog_report.kind if device.backlog_report else ""
    return state


def _keep_links(old: SimpleNamespace, state: State) -> None:
    """Each device's last report stands for its link, until it reports that again.

    A cluster to which the old rules let links move stays confirmed.
    """
    for name, device in old.devices.items():
        for cluster, holding in device.adapters.items():
            if getattr(holding, "is_in_use", False):
                state.devices[name].linked_cluster = cluster
    for name, cluster in old.clusters.items():
        was_in_doubt = getattr(cluster, "is_late", False)
        was_side = bool(getattr(cluster, "members", ())) and not cluster.commanded_in
        state.clusters[name].is_released_by_hand = bool(cluster.released.number) and not (was_in_doubt or was_side)


def _keep_members(state: State) -> None:
    """No device has a record of its answers yet, so each goes on in the clusters that it has trained in."""
    for cluster in state.clusters.values():
        cluster.first_chosen_in = 0
    for device in state.devices.values():
        own = {device.cluster, *device.adapters, *device.pulls, *device.earlier_clusters}
        device.old_release_clusters = tuple(name for name in state.clusters if name in own)


def _name_clones(old: SimpleNamespace) -> None:
    """They used to take turns under one name. The old ledger knows those of the last two rounds."""
    names = [
        name
        for name, device in old.devices.items()
        if not device.revoked and (getattr(device, "twins", None) or getattr(device, "earlier_twins", 0))
    ]
    if names:
        log.warning(
            "Several state folders have lately called as each of these devices: %s. Unless a disk was put back, they "
            "are clones, of which only the last to start will train. Give the others names of their own: see "
            "docs/enrolling.md.",
            ", ".join(names),
        )
