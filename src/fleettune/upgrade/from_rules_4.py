"""Converts the ledger's state from version 4 of the rules, which release 0.1.0 has.

Fields are carried over by name, and one that the old state lacks gets its default. `tests/upgrade/test_converter.py`
fails for any old field that is neither carried over nor listed in `NOT_COPIED`.
"""

from types import SimpleNamespace

import msgspec

from fleettune.ledger.state import State, Taught
from fleettune.upgrade import releases_from_rules_4

NOT_COPIED = {
    "Version": {"optimizer"},
    "Cluster": {"served", "withheld", "waiting", "left", "stands_in", "tail", "spare", "measuring"},
    "Device": {"uses"},
    "LineCounts": {"repeated"},
    "BacklogReport": {"lacks", "home"},
    "Review": {"is_noise", "failed", "strays", "withheld", "is_base_better", "may_be_spoilt", "is_unheard"}
    | {"better_off", "cut_back_to", "latest_rises"},
}
"""By the struct that took their place: the old fields that `convert` moves elsewhere, or that nothing needs."""


def convert(old: SimpleNamespace) -> State:
    """Returns the same ledger under this release's rules. An open round stays open, with its legs."""
    old.bare_pairs = old.old_sketches = bool(old.clusters)
    old.upgraded_in = old.round.number
    measured = releases_from_rules_4.prepare(old)
    state = msgspec.convert(old, State, from_attributes=True)
    releases_from_rules_4.measure_again(state, measured)
    for leg in state.legs.values():
        if stored := leg.stored_examples:
            given = leg.assignment
            taught = Taught(leg=leg.number, cluster=given.cluster, weight=given.weight, stored=stored, unsaved=stored)
            state.devices[given.device].taught = taught
    return state
