"""Decides the clusters' centres, and the cluster of a device that cannot choose its own. Pure functions.

A centre is the mean fingerprint of a group of devices. A new centre starts a new cluster. If `usefulness.py` later
unites two clusters, the result has the centres of both. A centre whose devices are absent is kept for their return.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, combinations

import numpy as np

from fleettune.coordinator.clusters.bisection import divide, mean_of, twins
from fleettune.ledger.records import NewCluster
from fleettune.ledger.state import State
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import (
    FORM,
    PAIRING,
    SAME_FORM,
    TELLING,
    Points,
    decode,
    decode_centres,
    encode_centre,
    nearest,
)

Centres = Mapping[str, Sequence[bytes]]
"""Each cluster's centres."""

MOST_CENTRES = 48
SAMPLE = 5000
"""Devices that one regrouping looks at."""
STILL = 0.05
"""A centre that has moved less than this is not written to the ledger again."""
LOYALTY = 20
"""How many times likelier a device is to be in its last cluster than that cluster's size alone would make it."""


@dataclass(frozen=True)
class Regrouping:
    """A proposed change to the clusters: the centres that are kept, and the new clusters."""

    kept: dict[str, list[bytes]]
    founded: list[NewCluster]


@dataclass(eq=False)
class _Centre:
    mean_D: np.ndarray
    cluster: str | None
    """The cluster that it belongs to; for a new centre, the cluster that it splits from."""
    is_new: bool = False


def cluster_for(
    request: pb.CheckInRequest, centres: Centres, sizes: Mapping[str, float], last: str | None
) -> str | None:
    """The device's own choice, or else the likeliest: the more noise there is, the more the clusters' sizes decide."""
    names = [name for name, own in centres.items() for _ in own]
    if request.cluster in centres:
        return request.cluster
    if not names or not request.fingerprint:
        return None
    point = decode([request.fingerprint])
    misfits_C = np.sum(((decode_centres(chain(*centres.values())) - point.means_ND) / point.noise_ND) ** 2, axis=1)
    priors_C = [math.log((1 + sizes.get(name, 0)) * (LOYALTY if name == last else 1)) for name in names]
    return names[int(np.argmax(priors_C - misfits_C / 2))]


def centres_for(request: pb.CheckInRequest, state: State) -> pb.CheckInReply | None:
    """For a device that chooses its cluster, unless it has chosen among these."""
    is_stale = request.HasField("grouping") and request.grouping != state.grouping
    return pb.CheckInReply(centres=centres_message(state)) if is_stale else None


def centres_message(state: State) -> pb.Centres:
    names = [name for name, own in state.centres.items() for _ in own]
    return pb.Centres(grouping=state.grouping, centres=chain(*state.centres.values()), clusters=names)


def regroup(fingerprints: Sequence[bytes], centres: Centres) -> Regrouping | None:
    """From each device's latest fingerprint, of which there is at least one. None leaves things as they are."""
    # Equal fingerprints share their noise, as those of cloned devices do, and so are one piece of evidence.
    fingerprints = list(dict.fromkeys(fingerprints))
    chosen = np.random.default_rng(0).permutation(len(fingerprints))[:SAMPLE]
    everyone = decode([fingerprints[index] for index in chosen])
    fleet, fewest = everyone[everyone.examples_N >= TELLING], 2 if len(everyone) < 300 else 3
    old = {_Centre(decode_centres([centre])[0], name): centre for name, own in centres.items() for centre in own}
    found = list(old) or [_Centre(mean_of(everyone), None, is_new=True)]
    if len(found) >= MOST_CENTRES:
        found = _without_spares(found, fleet)
    for _ in range(2):  # the second mends the first, whose cuts may go through a task
        found += [new for centre, own in _members(found, fleet) for new in _part_by_form(centre, own, fewest)]
        found = _without_blends(found, fleet, fewest)[:MOST_CENTRES]
    found += [new for centre, own in _members(found, fleet) for new in _part_twins(centre, own)]

    founded = [NewCluster(encode_centre(new.mean_D), new.cluster) for new in found[:MOST_CENTRES] if new.is_new]
    moves = [np.linalg.norm(centre.mean_D - decode_centres([was])[0]) for centre, was in old.items()]
    if not founded and max(moves) < STILL:
        return None
    kept = {name: [encode_centre(c.mean_D) for c in found if c.cluster == name and not c.is_new] for name in centres}
    return Regrouping(kept, founded)


def _members(centres: list[_Centre], fleet: Points) -> list[tuple[_Centre, Points]]:
    homes_N = nearest(fleet.means_ND, np.stack([centre.mean_D for centre in centres]))
    return [(centre, fleet[homes_N == index]) for index, centre in enumerate(centres)]


def _part_by_form(centre: _Centre, members: Points, fewest: int) -> list[_Centre]:
    """Moves the centre to the nearest group among its devices, and returns a centre for each of the others."""
    if len(members) < fewest:
        return []
    means = sorted(map(mean_of, divide(members, fewest, MOST_CENTRES)), key=lambda D: _apart(D, centre.mean_D))
    if centre.is_new or _apart(means[0], centre.mean_D) < SAME_FORM:
        centre.mean_D = means.pop(0)
    return [_Centre(mean_D, centre.cluster, is_new=True) for mean_D in means]


def _part_twins(centre: _Centre, members: Points) -> list[_Centre]:
    """Splits by pairing. Both sides keep the same form."""
    if len(sides := twins(members)) == 1:
        return []
    means = (np.hstack([centre.mean_D[: PAIRING.start], mean_of(side, PAIRING)]) for side in sides)
    centre.mean_D, other_D = sorted(means, key=lambda mean_D: _apart(mean_D, centre.mean_D, PAIRING))
    return [_Centre(other_D, centre.cluster, is_new=True)]


def _without_blends(centres: list[_Centre], fleet: Points, fewest: int) -> list[_Centre]:
    """Drops each new centre whose devices the others account for, the smallest first."""
    kept = list(centres)
    for centre, members in sorted(_members(centres, fleet), key=lambda pair: len(pair[1])):
        if centre.is_new and (others := [other.mean_D for other in kept if other is not centre]):
            is_near = min(_apart(centre.mean_D, other_D) for other_D in others) < SAME_FORM
            if is_near or len(members) < fewest or _are_blends(members[np.arange(len(members))[:32]], others):
                kept.remove(centre)
    return kept


def _are_blends(members: Points, centres: list[np.ndarray]) -> bool:
    """Devices that drifted from one task to another lie between those two centres, and are not a third task."""
    if len(centres) < 2:
        return False
    starts_LD, ends_LD = np.array(list(combinations(centres, 2)))[..., FORM].swapaxes(0, 1)
    offsets_NLD, lines_LD = members.means_ND[:, None, FORM] - starts_LD, ends_LD - starts_LD
    along_NL = np.clip(np.vecdot(offsets_NLD, lines_LD) / np.maximum(np.vecdot(lines_LD, lines_LD), 1e-9), 0, 1)
    squares_N = np.sum((offsets_NLD - along_NL[..., None] * lines_LD) ** 2, axis=2).min(axis=1)
    return bool(np.median(squares_N - np.sum(members.noise_ND[:, FORM] ** 2, axis=1)) < SAME_FORM**2)


def _without_spares(centres: list[_Centre], fleet: Points) -> list[_Centre]:
    """Makes room: a centre that no device is near goes, unless it is its cluster's first."""
    firsts = {centre.cluster: centre for centre in reversed(centres)}
    return [centre for centre, own in _members(centres, fleet) if len(own) or firsts[centre.cluster] is centre]


def _apart(one_D: np.ndarray, other_D: np.ndarray, part: slice = FORM) -> float:
    return float(np.linalg.norm((one_D - other_D)[part]))
