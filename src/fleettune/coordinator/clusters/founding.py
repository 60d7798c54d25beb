"""Decides whether a proposed centre is another task or only another depot, from what devices see. Pure functions.

Depots of one task favour different answers, but each also has examples that are typical of the others. Tasks do not.
So centres that *overlap* belong to one cluster, and only those that overlap with no cluster's found a new one.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.ledger.records import NewCluster, Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import ANSWERS, FORM

OVERLAPPING = 0.25
"""The share of a centre's devices that must have examples typical of another."""
ONE_ANSWER = 0.9
"""The length of a mean of answers that are nearly all the same, as a share of one answer's."""


class Sighting(NamedTuple):
    """What a device saw of its own examples, among the centres of one grouping. Centres are named by their index."""

    grouping: int
    nearest: int
    overlaps: list[int]


class Founding(NamedTuple):
    record: Regroup
    founders: list[str]
    """The devices on whose word its new clusters are founded."""


def judge(state: State, sightings: Mapping[str, Sighting], quorum: int) -> Founding | None:
    """Gives proposed centres to clusters, old or new. Those that too few devices have spoken for stay proposed."""
    owners, centres = zip(*state.all_centres, strict=True)
    centres_CD = wire.decode_centres(centres)
    current = {name: each for name, each in sightings.items() if each.grouping == state.grouping}
    witnesses = [[name for name, each in current.items() if each.nearest == index] for index in range(len(centres))]
    apart_CC = wire.squared_distances(centres_CD[:, FORM], centres_CD[:, FORM])
    owned = [index for index, owner in enumerate(owners) if owner]
    kept = {name: list(own) for name, own in state.centres.items()}
    founded, founders, proposed = [], [], []
    for group in _connected(_overlapping(centres_CD, [[current[name] for name in names] for names in witnesses])):
        new, old = [index for index in group if not owners[index]], [index for index in group if owners[index]]
        heard = [name for index in new for name in witnesses[index]]
        if old:
            for index in new:
                kept[owners[old[apart_CC[index, old].argmin()]]].append(centres[index])
        elif len(heard) >= quorum:
            parent = owners[owned[apart_CC[new][:, owned].min(axis=0).argmin()]]
            founded.append(NewCluster(centres[new[0]], parent, [centres[index] for index in new[1:]]))
            founders += heard
        else:
            proposed += [centres[index] for index in new]
    if len(proposed) == len(state.proposed):
        return None
    why = f"{len(founders)} devices do work that no cluster does" if founded else "more groups do the same work"
    return Founding(Regroup(state.grouping, kept, founded, why, proposed), founders)


def _overlapping(centres_CD: np.ndarray, sightings: Sequence[Sequence[Sighting]]) -> np.ndarray:
    """C x C. Both sides must say so, unless one has no devices to speak for it."""
    count = len(centres_CD)
    seen_CC = np.zeros((count, count))
    for index, own in enumerate(sightings):
        for each in own:
            seen_CC[index, [other for other in each.overlaps if other < count]] += 1 / len(own)
    says_CC, is_silent_C = seen_CC >= OVERLAPPING, np.array([not own for own in sightings])
    overlapping_CC = says_CC & (says_CC.T | is_silent_C)
    # A group with only one answer has nothing to learn alone, and no other examples by which to show its task.
    is_constant_C = np.linalg.norm(centres_CD[:, ANSWERS] / wire.NORMS_D[ANSWERS], axis=1) > ONE_ANSWER
    return overlapping_CC | overlapping_CC.T | np.outer(is_constant_C, is_constant_C)


def _connected(joined_CC: np.ndarray) -> list[tuple[int, ...]]:
    """The connected components of a graph."""
    reached_CC = np.linalg.matrix_power(joined_CC | np.eye(len(joined_CC), dtype=bool), len(joined_CC))
    return sorted({tuple(np.flatnonzero(row_C).tolist()) for row_C in reached_CC})
