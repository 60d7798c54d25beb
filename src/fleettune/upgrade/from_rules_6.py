"""Converts the ledger's state from version 6 of the rules, which release 0.3.0 has.

Fields are carried over by name, and one that the old state lacks gets its default. `tests/upgrade/test_converter.py`
fails for any old field that is neither carried over nor listed in `NOT_COPIED`.
"""

from types import SimpleNamespace

import msgspec

from fleettune.ledger.state import State

NOT_COPIED: dict[str, set[str]] = {
    "Cluster": {"members"},
    "Device": {"unplaced_nights"},
}
"""By the struct that took their place: the old fields that `convert` moves elsewhere, or that nothing needs."""


def convert(old: SimpleNamespace) -> State:
    """Returns the same ledger under this release's rules. A state of earlier rules lacks the fields added since."""
    for cluster in old.clusters.values():
        if cluster.measuring:
            cluster.measuring.reports = [vote for _came_at, vote in cluster.measuring.reports]
    return msgspec.convert(old, State, from_attributes=True)
