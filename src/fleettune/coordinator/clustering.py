"""Which clusters there should be, and which one a device belongs in. Pure functions of fingerprints."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import combinations

import numpy as np

from fleettune.coordinator.bisection import divide
from fleettune.coordinator.separation import Group, separation
from fleettune.wire.fingerprint import VOCABULARY, is_valid, points

MOST_CLUSTERS = 32
SAMPLE = 5000
LOYALTY = 0.03  # by how much another centre must fit better before a device moves
REUNION = 0.7  # clusters part above a separation of 1, and join again only below this
STILL = 0.02  # how far a centre may be out of date


@dataclass(frozen=True)
class Founding:
    centre: bytes
    parent: str | None  # the cluster whose version it starts from


@dataclass(frozen=True)
class Regrouping:
    kept: dict[str, bytes]
    founded: list[Founding]
    ended: list[str]
    reason: str


@dataclass(frozen=True)
class _Draft:
    """A cluster as it will be if nothing joins it."""

    group: Group
    name: str | None
    parent: str | None

    @property
    def is_absent(self) -> bool:
        """Too few of its devices have called to say what it is like, so its group is its old centre alone."""
        return self.name is not None and len(self.group) == 1


def assign(fingerprint: bytes, centres: Mapping[str, bytes], current: str | None) -> str:
    """The cluster for a device, of at least one."""
    fits_K = _centre_points(tuple(centres.values())) @ _points(Group.of([fingerprint]))[0]
    return max(zip(fits_K.tolist(), centres, strict=True), key=lambda fit: fit[0] + LOYALTY * (fit[1] == current))[1]


def differs(old: bytes, new: bytes) -> bool:
    """Whether a device's work has changed by more than its examples vary."""
    before, after = Group.of([old]), Group.of([new])
    return separation(before, after) > 1.5


def regroup(fingerprints: Sequence[bytes], centres: Mapping[str, bytes]) -> Regrouping | None:
    """From each device's latest fingerprint. None leaves things as they are."""
    sample = list(filter(is_valid, fingerprints[:: max(1, -(-len(fingerprints) // SAMPLE))]))
    if not sample:
        return None
    fleet, fewest = Group.of(sample), 2 if len(sample) < 100 else 3
    if centres:
        drafts = _joined(_divided(fleet, centres, fewest))
    else:
        drafts = _joined([_Draft(piece, None, None) for piece in divide(fleet, fewest, MOST_CLUSTERS)])
    kept = {d.name: centres[d.name] if d.is_absent else d.group.centre() for d in drafts if d.name}
    founded = [Founding(draft.group.centre(), draft.parent) for draft in drafts if not draft.name]
    ended = [name for name in centres if name not in kept]
    moved = [name for name, centre in kept.items() if _shift(centres[name], centre) > STILL]
    findings = (
        (founded, f"{len(founded)} founded for work that no cluster did"),
        (ended, f"{', '.join(ended)} ended for doing another cluster's work"),
        (moved, f"{', '.join(moved)} recentred"),
    )
    reason = "; ".join(finding for found, finding in findings if found)
    return Regrouping(kept, founded, ended, f"among {len(fingerprints)} devices: {reason}") if reason else None


def _divided(fleet: Group, centres: Mapping[str, bytes], fewest: int) -> list[_Draft]:
    """Each cluster's devices, in as many pieces as they have tasks. The piece most like the centre keeps the name."""
    nearest_N = (_points(fleet) @ _centre_points(tuple(centres.values())).T).argmax(axis=1)
    drafts: list[_Draft] = []
    room = MOST_CLUSTERS - len(centres)
    for index, (name, centre) in enumerate(centres.items()):
        old, members = Group.of([centre]), fleet[nearest_N == index]
        pieces = divide(members, fewest, room + 1) if len(members) >= fewest else []
        pieces.sort(key=lambda piece: _shift(centre, piece.centre()))
        inherits = pieces and separation(old, pieces[0]) < 2
        drafts.append(_Draft(pieces.pop(0) if inherits else old, name, None))
        newcomers = [_Draft(piece, None, name) for piece in pieces if _agrees(piece)][: max(room, 0)]
        drafts += newcomers
        room -= len(newcomers)
    return drafts


def _agrees(group: Group) -> bool:
    return group.clouds[VOCABULARY].shared > 0.1


def _joined(drafts: list[_Draft]) -> list[_Draft]:
    """Unites drafts that do the same work, the closest pair first."""
    while len(drafts) > 1:
        score, i, j = min((_apartness(drafts[i], drafts[j]), i, j) for i, j in combinations(range(len(drafts)), 2))
        if score > 1:
            break
        heir, other = sorted((drafts[i], drafts[j]), key=lambda d: (d.name is None, -len(d.group)))
        group = heir.group if other.is_absent else other.group if heir.is_absent else heir.group + other.group
        drafts = [d for k, d in enumerate(drafts) if k not in (i, j)] + [_Draft(group, heir.name, heir.parent)]
    return drafts


def _apartness(one: _Draft, other: _Draft) -> float:
    if one.name and other.name:
        return separation(one.group, other.group, doubt=0.5) / REUNION
    return separation(one.group, other.group)


def _points(group: Group) -> np.ndarray:
    return points(group.parts)


@lru_cache(maxsize=2)
def _centre_points(centres: tuple[bytes, ...]) -> np.ndarray:
    return _points(Group.of(centres))


def _shift(old: bytes, new: bytes) -> float:
    before_D, after_D = _points(Group.of([old, new]))
    return float(np.sum((before_D - after_D) ** 2)) / 2
