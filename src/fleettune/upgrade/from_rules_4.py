"""Converts the ledger's state from version 4 of the rules, which release 0.1.0 has, by way of `from_rules_5`."""

from types import SimpleNamespace

from fleettune.ledger.state import State, Taught
from fleettune.upgrade import from_rules_5, releases_from_rules_4

NOT_COPIED = {
    "Version": {"optimizer"},
    "Cluster": {"served", "withheld", "waiting", "left", "stands_in", "tail", "spare", "measuring"},
    "Device": {"uses"},
    "LineCounts": {"repeated"},
    "BacklogReport": {"lacks", "home"},
    "Review": {"is_noise", "failed", "strays", "withheld", "is_base_better", "may_be_spoilt", "is_unheard"}
    | {"better_off", "cut_back_to", "latest_rises"},
}
"""Besides those of `from_rules_5`."""


def convert(old: SimpleNamespace) -> State:
    """Returns the same ledger under this release's rules. An open round stays open, with its legs."""
    old.bare_pairs = old.old_sketches = bool(old.clusters)
    old.upgraded_in = old.round.number
    measured = releases_from_rules_4.prepare(old)
    state = from_rules_5.convert(old)
    releases_from_rules_4.measure_again(state, measured)
    for leg in state.legs.values():
        if stored := leg.stored_examples:
            given = leg.assignment
            taught = Taught(leg=leg.number, cluster=given.cluster, weight=given.weight, stored=stored, unsaved=stored)
            state.devices[given.device].taught = taught
    return state
