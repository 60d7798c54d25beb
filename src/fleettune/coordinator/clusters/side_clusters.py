"""Ends the wait of work that is like no cluster's, and for which no census founds one. Pure functions.

Its examples count again for each night that they have waited, until they are enough for a *side cluster*. That may rest
on one device's word and on a centre that is mostly noise, so only its members can choose it, until they are a quorum.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.founding import ENOUGH_EXAMPLES, Founding, parent_for
from fleettune.coordinator.clusters.proposing import MOST_CENTRES, centre_of, distinct
from fleettune.ledger.clusters import next_name, side_clusters
from fleettune.ledger.records import NewCluster, Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire

MOST_SIDE_CLUSTERS = MOST_CENTRES // 4
"""Liars can wait too. They must leave room for the tasks that have a quorum."""


def _is_overdue(state: State, name: str, report: Report) -> bool:
    """Work that names an unknown task is no stray. Work with no sighting had one, before some of it was held back."""
    nights = state.devices[name].unplaced_nights
    examples = report.sighting.examples if report.sighting else wire.TELLING
    return report.is_stray and report.is_surely_stray and nights > 0 and examples * (1 + nights) >= ENOUGH_EXAMPLES


def place(state: State, record: Regroup, reports: Mapping[str, Report], quorum: int) -> Founding:
    """Adds to the record of a census that has changed no cluster. Strays join side clusters, or else one founds one."""
    sides, members = side_clusters(state), dict[str, list[str]]()
    for name, report in sorted(reports.items()) if sides else ():
        if side := _side_for(state, sides, name, report):
            members.setdefault(side, [*sides[side]]).append(name)
    members |= {side: [] for side, own in (sides | members).items() if _opens(state.centres[side], own, quorum)}
    if members:
        return Founding(replace(record, members=members, why="more devices may choose a side cluster"), [])
    overdue = [name for name, report in sorted(reports.items()) if _is_overdue(state, name, report)]
    if not overdue or len(sides) >= MOST_SIDE_CLUSTERS or len(state.centres) >= MOST_CENTRES:
        return Founding(record, [])
    founder = overdue[wire.decode([reports[name].fingerprint for name in overdue]).examples_N.argmax()]
    centre, why = centre_of(distinct([reports[founder].fingerprint])), "some work has waited long enough for a cluster"
    if any(centre in own for own in state.centres.values()):  # then its fingerprint is not of the work that waits
        centre = centre_of(distinct([wire.BLANK]))
    members = {} if _opens([centre], [founder], quorum) else {next_name(state): [founder]}
    founded = [NewCluster(centre, parent_for(state, [centre]))]
    return Founding(replace(record, founded=founded, members=members, why=why), [founder])


def go_on(state: State, record: Regroup, reports: Mapping[str, Report]) -> bool:
    """Whether these strays' census must go on, since they can be placed only once they have weighed its changes."""
    has_overdue = any(_is_overdue(state, *each) for each in reports.items())
    has_changed = bool(record.founded or record.kept or record.members)
    return (has_overdue and has_changed) or not record.kept.keys().isdisjoint(side_clusters(state))


def _side_for(state: State, sides: Mapping[str, list[str]], name: str, report: Report) -> str | None:
    """That of its likeliest centre, if the odds are good. For overdue work it is enough that they leave a doubt."""
    owners = [owner for owner, _ in state.all_centres] if report.is_stray else []
    if not (owners and report.sighting and len(report.sighting.evidence) == len(owners)):
        return None
    evidence_C = wire.decode_evidence(report.sighting.evidence)[: len(owners) - len(state.proposed)]
    best, least = owners[np.argmax(evidence_C)], -wire.SURE if _is_overdue(state, name, report) else wire.SURE / 2
    return best if best in sides and name not in sides[best] and evidence_C.max() > least else None


def _opens(centres: list[bytes], members: list[str], quorum: int) -> bool:
    return len(members) >= quorum and bool(wire.blurs(centres).min() < wire.MOST_BLUR)
