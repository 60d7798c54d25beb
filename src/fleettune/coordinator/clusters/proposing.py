"""Finds the groups of fingerprints that no centre accounts for, and proposes a centre for each. Pure functions.

A centre is a group's mean fingerprint. It stays where it was put, so a group that moves gets another. Only one that
is blurred by noise gives way, to a sharper mean that it could have been.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations

import numpy as np

from fleettune.coordinator.clusters.bisection import FAR_FORM, blur_of, divide, mean_of, twins
from fleettune.ledger.records import Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import FORM, LUCK, PAIRING, Points

MOST_CENTRES = 48
SAMPLE = 5000
"""Devices that one regrouping looks at."""
LEAST_SHARE = 0.015
"""The fleet's least share for a centre or a cluster. A new task's 3% pass, and 1% that collude do not."""
MOST_BLUR = 0.4
"""About the square of a form's length. A noisier mean is worse than none, and is shrunk towards zero."""
SHARP = 0.005
"""A centre with less blur never moves."""
SMALL_FLEET = 10
"""In one of up to so many devices, each may found a cluster alone."""
MOST_PARTS = 4
FURTHEST_DEPOTS = 0.65
"""A stock answer that one depot gives half the time more puts it 0.4 away. Labels and free text lie 0.8 apart."""


def quorum(fleet_size: float) -> int:
    return max(2, int(LEAST_SHARE * fleet_size) + 1)


@dataclass(eq=False)
class _Centre:
    mean_D: np.ndarray
    blur: float
    cluster: str = ""
    """Empty for a proposed one."""
    is_fixed: bool = False
    """Twins must keep the same form, and a centre that was taken from a retired cluster is known by its bytes."""

    @classmethod
    def of(cls, group: Points) -> "_Centre":
        trusted = min(1.0, MOST_BLUR / (blur := blur_of(group)))
        return cls(trusted * mean_of(group), trusted * blur)


def propose(state: State, fingerprints: Sequence[bytes], quorum: int, discovers: bool = True) -> Regroup | None:
    """Proposes centres for groups of `quorum` fingerprints or more. None leaves things as they are.

    The order of the fingerprints, of which there is at least one, does not matter.
    """
    # Equal fingerprints share their noise, as those of cloned devices do, and so are one piece of evidence.
    distinct = sorted(set(fingerprints))
    everyone = wire.decode([distinct[index] for index in np.random.default_rng(0).permutation(len(distinct))[:SAMPLE]])
    telling, fewest = everyone[everyone.examples_N >= wire.TELLING], math.ceil(quorum * len(everyone) / len(distinct))
    found = _centres_in(state)
    if discovers and len(telling):
        found = found or [_Centre.of(_largest([*map(_one_task_of, divide(telling, fewest, MOST_CENTRES))]))]
        found = _with_new_groups(found, telling, fewest)
    found = found or [_Centre.of(everyone)]

    def centres_of(name: str) -> list[bytes]:
        return [wire.encode_centre(centre.mean_D, centre.blur) for centre in found if centre.cluster == name]

    changed = {name: centres_of(name) for name, own in state.centres.items() if own != centres_of(name)}
    proposed = centres_of("") if discovers or not state.centres else []
    if not changed and proposed == state.proposed:
        return None
    return Regroup(state.grouping, changed, [], "some devices' fingerprints are far from every centre", proposed)


def _centres_in(state: State) -> list[_Centre]:
    names, centres = [name for name, _ in state.all_centres], [centre for _, centre in state.all_centres]
    means_CD, taken = wire.decode_centres(centres), state.retired_centres
    forms = Counter(mean_D[FORM].tobytes() for mean_D in means_CD)
    return [
        _Centre(mean_D, float(blur), name, centre in taken or forms[mean_D[FORM].tobytes()] > 1)
        for name, centre, mean_D, blur in zip(names, centres, means_CD, wire.blurs(centres), strict=True)
    ]


def _with_new_groups(centres: list[_Centre], fleet: Points, fewest: int) -> list[_Centre]:
    if len(centres) >= MOST_CENTRES:
        centres = _without_spares(centres, fleet, fewest)
    room = max(MOST_CENTRES, len(centres))
    for _ in range(2):  # the second mends the first, whose cuts may go through a task
        for centre, members in _members(centres, fleet):
            groups = divide(members, fewest, MOST_CENTRES) if len(members) >= fewest else []
            cores = [_one_task_of(group) for group in groups]
            _sharpen(centre, [core for core in cores if len(core) >= fewest])
            for whole, core in zip(groups, cores, strict=True):
                group = whole if len(core) < fewest and _may_be_one_task(whole) else core
                # A proposal that is mostly noise could be any task, and must not keep a sharper one out.
                rivals = [each for each in centres if each.cluster or each.blur < 2 * blur_of(group)]
                if _is_apart(group, rivals) and len(own := _without_strangers(group, rivals)) >= fewest:
                    centres.append(_Centre.of(own))
    used = [each for each, own in _members(centres, fleet) if each.cluster or len(own)]
    if not all(each.cluster for each in used):  # a blend that has lost its devices to its parts would bridge them
        centres = used
    for centre, members in _members(centres, fleet):
        if len(centres) < room:
            centres += _part_twins(centre, members, fewest)
    return centres[:room]


def _members(centres: list[_Centre], fleet: Points) -> list[tuple[_Centre, Points]]:
    means_CD, blurs_C = np.stack([each.mean_D for each in centres]), np.array([each.blur for each in centres])
    homes_N = wire.nearest(fleet.means_ND, means_CD, blurs_C)
    return [(centre, fleet[homes_N == index]) for index, centre in enumerate(centres)]


def _is_apart(group: Points, centres: list[_Centre]) -> bool:
    """Whether its mean is further from every centre than the noise of both explains."""
    own = _Centre.of(group)
    return all(
        _apart(own.mean_D, each.mean_D, FORM) ** 2 > FAR_FORM**2 + LUCK * (own.blur + each.blur) for each in centres
    )


def _sharpen(centre: _Centre, groups: list[Points]) -> None:
    """Moves a blurred centre to the nearest group that it could be, if that is much sharper or it was a blend."""
    alike = [_Centre.of(group) for group in groups if not _is_apart(group, [centre])]
    if not alike or centre.blur < SHARP or centre.is_fixed:
        return
    nearest = min(alike, key=lambda each: _apart(each.mean_D, centre.mean_D, FORM) ** 2 - each.blur)
    was_a_blend = any(_is_apart(group, [nearest]) and not _is_apart(group, [centre]) for group in groups)
    if nearest.blur < centre.blur / 2 or was_a_blend:
        centre.mean_D, centre.blur = nearest.mean_D, nearest.blur


def _without_strangers(group: Points, centres: list[_Centre]) -> Points:
    """Devices of a known task, too few to have been cut off, would make the group's mean a blend of two tasks."""
    apart = [side for side in divide(group, 1, 2) if _is_apart(side, centres)]
    return apart[0] if len(apart) == 1 else group


def _one_task_of(group: Points) -> Points:
    """The largest part of a group whose odd devices were too few to be cut off. Its whole mean would be no task's.

    Parts that all give labels stay together, since they may be depots with favourites.
    """
    parts = divide(group, 1, MOST_PARTS)
    are_depots = all(mean_of(part, wire.REPEATS)[0] > wire.LABELLED for part in parts)
    return group if are_depots else _largest(parts)


def _largest(parts: list[Points]) -> Points:
    return max(parts, key=lambda part: (len(part), -blur_of(part)))


def _may_be_one_task(group: Points) -> bool:
    """If no part of a group could found a cluster, it is better to found one for all than to train none of them."""
    parts = map(_Centre.of, divide(group, 1, MOST_PARTS))
    return all(
        _apart(one.mean_D, other.mean_D, FORM) ** 2 < FURTHEST_DEPOTS**2 + one.blur + other.blur
        for one, other in combinations(parts, 2)
    )


def _part_twins(centre: _Centre, members: Points, fewest: int) -> list[_Centre]:
    """Splits by pairing. Both sides keep the same form."""
    if len(sides := twins(members)) == 1 or min(map(len, sides)) < fewest:
        return []
    means = (np.hstack([centre.mean_D[: PAIRING.start], mean_of(side, PAIRING)]) for side in sides)
    centre.mean_D, other_D = sorted(means, key=lambda mean_D: _apart(mean_D, centre.mean_D, PAIRING))
    return [_Centre(other_D, centre.blur)]


def _without_spares(centres: list[_Centre], fleet: Points, fewest: int) -> list[_Centre]:
    """Makes room: a centre that too few devices are near goes, unless it is its cluster's first."""
    firsts = {centre.cluster: centre for centre in reversed(centres) if centre.cluster}
    return [each for each, own in _members(centres, fleet) if len(own) >= fewest or firsts.get(each.cluster) is each]


def _apart(one_D: np.ndarray, other_D: np.ndarray, part: slice) -> float:
    return float(np.linalg.norm((one_D - other_D)[part]))
