"""Founds a cluster for the task of a single device, in a fleet so small that a task may well have no more.

Its fingerprint is proposed as a centre, and the cluster is founded once the device has found that centre its nearest.
"""

from collections import Counter
from collections.abc import Mapping

from fleettune.coordinator.clusters import founding, proposing
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.ledger.records import Regroup
from fleettune.ledger.state import State

MOST_PROPOSALS = 3
"""For one device in a night, so that a liar cannot use up the centres."""


def next_record(state: State, reports: Mapping[str, Report], proposals: Counter[str]) -> Regroup | None:
    """Adds to `proposals`. An operator who declares the tasks is left to declare this one too."""
    is_small = sum(not each.revoked for each in state.devices.values()) <= proposing.SMALL_FLEET
    if not is_small or any(state.clusters[name].is_declared for name in state.centres):
        return None
    centres = [centre for _, centre in state.all_centres]
    for name, (fingerprint, seen) in reports.items():
        if not (seen and seen.fits_no_cluster and seen.grouping == state.grouping):
            continue
        own = proposing.centre_of(fingerprint)
        if own in state.proposed and seen.nearest == centres.index(own):
            return (verdict := founding.judge(state, {name: seen}, quorum=1)) and verdict.record
        if own and own not in centres and len(centres) < proposing.MOST_CENTRES and proposals[name] < MOST_PROPOSALS:
            proposals[name] += 1
            return Regroup(state.grouping, {}, [], "a device's work is like no cluster's", [*state.proposed, own])
    return None
