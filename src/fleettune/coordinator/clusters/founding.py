"""Decides whether a proposed centre is another task or only another depot, from what devices see. Pure functions.

Depots of one task lie near one another, unless they favour different labels. Then they lie as far apart as tasks do,
but each has a few examples with the others' favourite labels: they *overlap*. Centres that are near or that overlap
belong to one cluster, and only those that are joined to no cluster's found a new one.
"""

from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import numpy as np

from fleettune.ledger.records import NewCluster, Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import FORM, NEAR, NEAR_DECLARED

OVERLAPPING = 0.3
"""How often, at least, a device of one group has a given favourite of the other's. Tasks may share a label or two."""
ENOUGH_EXAMPLES = 100
"""The fewest with which a group founds a cluster. With fewer, an adapter of its own is worse than a shared one."""


class Sighting(NamedTuple):
    """What a device saw of its own examples. Centres are named by their index."""

    nearest: int
    overlaps: list[int]
    examples: int
    fits: Sequence[int] = ()
    """Those that could be its task's, for all that noise and its own few examples can tell."""
    has_rare_labels: bool = False
    """Its task has so many labels that it may lack another depot's favourites by chance."""


class Founding(NamedTuple):
    record: Regroup
    founders: list[str]
    """The devices on whose word its new clusters are founded."""


def judge(state: State, sightings: Mapping[str, Sighting], quorum: int) -> Founding:
    """Gives proposed centres to clusters, old or new. Those with too little evidence behind them stay proposed.

    A fleet that has no cluster gets one for its largest group, whatever the evidence.
    """
    if not state.proposed:
        return Founding(Regroup(state.grouping, {}, [], _why(0, 0)), [])
    owners, centres = zip(*state.all_centres, strict=True)
    witnesses = [[name for name in sorted(sightings) if sightings[name].nearest == at] for at in range(len(centres))]
    forms_CF, owned = wire.decode_centres(centres)[:, FORM], [index for index, owner in enumerate(owners) if owner]
    apart_CC = np.linalg.norm(forms_CF[:, None] - forms_CF, axis=2)
    reaches_C = np.array([NEAR_DECLARED if _is_only_declared(state, owner) else NEAR for owner in owners])
    is_twin_C, has_twin_C = np.tril(apart_CC == 0, -1).any(axis=1), (apart_CC == 0).sum(axis=1) > 1
    is_near_CC = (apart_CC < NEAR) & ~is_twin_C & ~is_twin_C[:, None]
    may_overlap_C = ~is_twin_C | np.array(list(map(bool, owners)))  # a new twin has its sibling's labels
    overlap_CC = _overlapping(owners, list(sightings.values()), quorum) & may_overlap_C & may_overlap_C[:, None]

    def examples_of(group: Sequence[int]) -> int:
        return sum(sightings[name].examples for index in group for name in witnesses[index])

    def has_rare_labels(index: int) -> bool:
        said = [sightings[name].has_rare_labels for name in witnesses[index]]
        return 2 * sum(said) > len(said)

    kept, founded, founders, proposed = dict[str, list[bytes]](), list[NewCluster](), list[str](), list[int]()
    taken = set(owned)
    for group in sorted(_connected(is_near_CC | overlap_CC), key=examples_of, reverse=True):
        new, old = [index for index in group if not owners[index]], [index for index in group if owners[index]]
        heard, own = [name for index in new for name in witnesses[index]], [centres[index] for index in new]
        if heard and not old and not is_twin_C[new].any():  # depots that all favour labels surround their task's mean
            middle_F = forms_CF[[sightings[name].nearest for name in heard]].mean(axis=0)
            is_within_C = np.linalg.norm(forms_CF - middle_F, axis=1) < reaches_C
            old = [index for index in owned if is_within_C[index]]
        is_rare = any(has_rare_labels(index) for index in taken)
        doubters = sum(_doubts(sightings[name], new, taken, is_rare) for name in heard)
        is_apart = 2 * doubters <= len(heard) or has_twin_C[new].any()
        if old:
            for index in new:
                owner = owners[old[apart_CC[index, old].argmin()]]
                kept.setdefault(owner, list(state.centres[owner])).append(centres[index])
        elif not taken or (is_apart and len(heard) >= quorum and examples_of(new) >= ENOUGH_EXAMPLES):
            parent = owners[owned[apart_CC[new][:, owned].min(axis=0).argmin()]] if owned else None
            founded.append(NewCluster(own[0], parent, own[1:]))
            founders, taken = founders + heard, taken | {*new}
        else:
            proposed += new
    why = _why(len(founded), len(founders))
    return Founding(Regroup(state.grouping, kept, founded, why, [centres[at] for at in sorted(proposed)]), founders)


def _doubts(sighting: Sighting, own: Sequence[int], taken: Set[int], has_rare_labels: bool) -> bool:
    """Whether a witness of the centres `own` could be of a cluster that has those `taken`.

    With rare labels, it could be of any that `has_rare_labels` too, since an overlap may not have shown.
    One that has the favourite labels of two more of its own group's centres, and of none of theirs, could not.
    """
    has_shown = taken.isdisjoint(sighting.overlaps) and len({*own} & {*sighting.overlaps} - {sighting.nearest}) >= 2
    could_be = not taken.isdisjoint(sighting.fits) or (sighting.has_rare_labels and has_rare_labels)
    return could_be and not has_shown


def _why(clusters: int, devices: int) -> str:
    if not clusters:
        return "a census found no new task"
    found = "a new task" if clusters == 1 else f"{clusters} new tasks"
    return f"a census found {found}" + (f", on {devices:,} device{'s' if devices > 1 else ''}" if devices else "")


def _is_only_declared(state: State, name: str) -> bool:
    return bool(name) and state.clusters[name].is_declared and len(state.clusters[name].centres) == 1


def _overlapping(owners: Sequence[str], sightings: Sequence[Sighting], quorum: int) -> np.ndarray:
    """C x C, by average linkage: beginning with the clusters as they are, joins the two groups that overlap most.

    It takes a quorum of devices to join two, as it does to found one.
    """
    count = len(owners)
    heard = [each for each in sightings if each.nearest < count]
    homes_NC, seen_NC = np.zeros((2, len(heard), count), np.float32)
    for row, each in enumerate(heard):
        homes_NC[row, each.nearest] = seen_NC[row, [other for other in each.overlaps if other < count]] = 1
    names_C = np.array([owner or index for index, owner in enumerate(owners)], str)
    groups_GC = np.unique(names_C)[:, None] == names_C
    while len(groups_GC) > 1:
        homes_GN, seen_NG = groups_GC @ homes_NC.T, seen_NC @ groups_GC.T
        asked_GG, witnesses_GG = np.outer(homes_GN.sum(axis=1), groups_GC.sum(axis=1)), homes_GN @ (seen_NG > 0)
        shares_GG = np.where(witnesses_GG + witnesses_GG.T >= quorum, homes_GN @ seen_NG / np.maximum(asked_GG, 1), 0)
        np.fill_diagonal(shares_GG, 0)
        if shares_GG.max() < OVERLAPPING:
            break
        one, other = np.unravel_index(shares_GG.argmax(), shares_GG.shape)
        groups_GC[one] |= groups_GC[other]
        groups_GC = np.delete(groups_GC, other, axis=0)
    return groups_GC.T @ groups_GC


def _connected(joined_CC: np.ndarray) -> list[tuple[int, ...]]:
    """The connected components of a graph."""
    reached_CC = np.linalg.matrix_power(joined_CC | np.eye(len(joined_CC), dtype=bool), len(joined_CC))
    return sorted({tuple(np.flatnonzero(row_C).tolist()) for row_C in reached_CC})
