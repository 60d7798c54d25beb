"""Which clusters there should be, and which one a device belongs in. Pure functions of fingerprints.

A cluster's centre has the form of a fingerprint. A cluster ends only when another does the same work, or to make room:
one whose devices are away keeps its centre, and its adapter, for their return.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from itertools import combinations
from statistics import median

import numpy as np

from fleettune.coordinator.bisection import divide
from fleettune.coordinator.separation import Group, separation
from fleettune.wire.fingerprint import decode, examples_in, is_valid, point, points, unit

MOST_CLUSTERS = 32
SAMPLE = 5000  # devices that one regrouping looks at
TELLING = 16  # examples; a fingerprint of fewer is placed in a cluster, but shapes none
ALIKE = 0.25  # two devices of one task have a likeness of 0.3 or more, and made-up bytes one near 0
LOYALTY = 0.02  # by how much another centre must fit better before a device moves
STILL = 0.03  # how far a centre may be out of date
REUNION = 0.7  # clusters part above a separation of 1, and join again only below this
STRANGER = 2.0  # a group this separate from a centre is nearest to it only for want of its own


@dataclass(frozen=True)
class Founding:
    centre: bytes
    parent: str | None  # the cluster whose version it starts from


@dataclass(frozen=True)
class Regrouping:
    kept: dict[str, bytes]  # every cluster that goes on, with its centre
    founded: list[Founding]
    ended: list[str]
    reason: str


@dataclass(frozen=True, eq=False)
class _Draft:
    """A cluster to be."""

    group: Group
    name: str | None = None
    parent: str | None = None
    absent: bool = False  # too few of its devices have called, so its old centre stands in for them


def assign(fingerprint: bytes, centres: Mapping[str, bytes], current: str | None) -> str:
    """The cluster for a device, of at least one."""
    fits = dict(zip(centres, _centre_points(*centres.values()) @ point(fingerprint), strict=True))
    return max(fits, key=lambda name: fits[name] + LOYALTY * (name == current))


def differs(old: bytes, new: bytes) -> bool:
    """Whether the new one is worth recording: it is of other work, or from far more examples."""
    if old == new:
        return False
    return examples_in(new) > 1.5 * examples_in(old) or separation(Group.of(old), Group.of(new), caution=0.5) > 1


def regroup(fingerprints: Sequence[bytes], centres: Mapping[str, bytes]) -> Regrouping | None:
    """From each device's latest fingerprint. None leaves things as they are."""
    if not (sample := _sample(fingerprints)):
        return None
    everyone = Group.of(*sample)
    fleet, fewest = everyone[_has_a_peer(everyone)], 2 if len(sample) < 300 else 3
    if centres:
        nearest_N = (points(fleet.parts) @ _centre_points(*centres.values()).T).argmax(axis=1)
        drafts = [
            draft
            for index, (name, centre) in enumerate(centres.items())
            for draft in _successors(name, centre, fleet[nearest_N == index], fewest)
        ]
    else:
        drafts = [_Draft(piece) for piece in divide(fleet or everyone, fewest, MOST_CLUSTERS)]
    return _change(centres, _largest(_joined(_largest(drafts, 2 * MOST_CLUSTERS)), MOST_CLUSTERS))


def _sample(fingerprints: Sequence[bytes]) -> list[bytes]:
    valid = list(filter(is_valid, fingerprints))
    enough = min(TELLING, median(map(examples_in, valid)) / 2) if valid else 0
    telling = [fingerprint for fingerprint in valid if examples_in(fingerprint) >= enough]
    if len(telling) <= SAMPLE:
        return telling
    return [telling[index] for index in np.random.default_rng(0).choice(len(telling), SAMPLE, replace=False)]


def _has_a_peer(fleet: Group) -> np.ndarray:
    """Which fingerprints resemble the rest of the fleet, or at least one other. Made-up bytes do neither."""
    points_ND = points(fleet.parts)
    likeness_N = np.einsum("nd,nd->n", points_ND, unit(points_ND.sum(axis=0) - points_ND))
    misfits = np.flatnonzero(likeness_N < ALIKE)
    likeness_MN = points_ND[misfits] @ points_ND.T
    likeness_MN[np.arange(len(misfits)), misfits] = 0
    likeness_N[misfits] = likeness_MN.max(axis=1)
    return likeness_N >= ALIKE


def _successors(name: str, centre: bytes, members: Group, fewest: int) -> list[_Draft]:
    """A cluster's devices, in as many drafts as they have tasks. The one most like the centre keeps the name."""
    old = Group.of(centre)
    pieces = divide(members, fewest, MOST_CLUSTERS) if len(members) >= fewest else []
    pieces.sort(key=lambda piece: _shift(centre, piece.centre))
    if pieces and separation(old, pieces[0]) < STRANGER:
        heir = _Draft(pieces.pop(0), name)
    else:
        heir = _Draft(old, name, absent=True)
    return [heir, *(_Draft(piece, parent=name) for piece in pieces)]


def _joined(drafts: list[_Draft]) -> list[_Draft]:
    """Unites drafts that do the same work, the closest pair first."""

    @cache
    def apart(pair: tuple[_Draft, _Draft]) -> float:
        one, other = pair
        if one.name and other.name:  # founding a cluster takes proof of a difference, ending one proof of none
            return separation(one.group, other.group, caution=0) / REUNION
        return separation(one.group, other.group)

    while len(drafts) > 1 and apart(pair := min(combinations(drafts, 2), key=apart)) <= 1:
        heir, other = sorted(pair, key=lambda draft: (draft.name is None, -len(draft.group)))
        group = heir.group if other.absent else other.group if heir.absent else heir.group + other.group
        united = _Draft(group, heir.name, heir.parent, heir.absent and other.absent)
        drafts = [*(draft for draft in drafts if draft not in pair), united]
    return drafts


def _largest(drafts: list[_Draft], count: int) -> list[_Draft]:
    return sorted(drafts, key=lambda draft: -len(draft.group))[:count]


def _change(centres: Mapping[str, bytes], drafts: Sequence[_Draft]) -> Regrouping | None:
    kept = {d.name: centres[d.name] if d.absent else d.group.centre for d in drafts if d.name}
    founded = [draft for draft in drafts if not draft.name]
    ended = [name for name in centres if name not in kept]
    findings = [
        *(f"{len(draft.group)} devices do work that has no cluster" for draft in founded),
        *(f"{name} is no longer needed" for name in ended),
        *(f"the centre of {name} has moved" for name in kept if _shift(centres[name], kept[name]) > STILL),
    ]
    if not findings:
        return None
    return Regrouping(kept, [Founding(d.group.centre, d.parent) for d in founded], ended, "; ".join(findings))


@lru_cache(maxsize=2)
def _centre_points(*centres: bytes) -> np.ndarray:
    return points(decode(centres))


def _shift(old: bytes, new: bytes) -> float:
    """One less their likeness."""
    return math.dist(*points(decode([old, new]))) ** 2 / 2
