"""Finds a large fleet's first tasks, and checks them by the answers that their devices share. Pure functions.

The devices weigh some centres, and those that say the same of them make a small group. Each group's centre is then
proposed, and weighed in turn. Two groups are one task unless their devices find that they have no answers in common.
journal/checked-census.md has the measurements, and the designs that lost.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.clusters.bisection import blur_of
from fleettune.coordinator.clusters.fingerprints import Witness
from fleettune.coordinator.clusters.proposing import SAMPLE, distinct
from fleettune.wire import fingerprint as wire

HEARINGS = 3
"""The first sorts the devices roughly, the second into groups of one task, and the third checks those groups."""
FEWEST_GROUPS, MOST_GROUPS = 4, 32
FEWEST_DEVICES = 2
"""In a group, so that no proposed centre is one device's fingerprint. With three, small tasks were lost."""
USUAL_BLUR = 0.05
"""A fleet of small devices gets fewer groups, so that their centres have about this much noise at most."""
FAVOURITES = 0.04
"""How far a device's favourite answers move each value. A large device then weighs little more than a middling one."""
APART = -wire.SURE / 2
"""The log-odds, over all their centres, at which two groups are different tasks."""
MOST_SURE = 0.8
"""The surest fifth of a group's devices count as no surer than the rest, so that a few liars join no tasks."""
REFINEMENTS = 3


class Task(NamedTuple):
    devices: list[str]
    odds: float
    """The log-odds that it is one task with the likeliest other."""


def first_centres(fingerprints: Iterable[bytes]) -> list[bytes]:
    """The means of the sharper half, in groups that lie near one another."""
    points = distinct(fingerprints)
    sharper = points[np.argsort(-points.examples_N, kind="stable")[: len(points) // 2]]
    groups = _alike(sharper.means_ND[:, : wire.LABELS.stop], min(MOST_GROUPS // 2, _most_groups(sharper)))
    return [even_centre(sharper[rows]) for rows in groups]


def groups_of(witnesses: Mapping[str, Witness], centres: int) -> list[list[str]]:
    """The devices that have said much the same of each of so many centres."""
    said = _said(witnesses, centres)
    if not said:
        return []
    names, most = list(said), _most_groups(points_of(said, witnesses))
    return [[names[row] for row in rows] for rows in _alike(np.stack(list(said.values())), most)]


def points_of(devices: Iterable[str], witnesses: Mapping[str, Witness]) -> wire.Points:
    return distinct(witnesses[name].fingerprint for name in devices)


def even_centre(points: wire.Points) -> bytes:
    """A mean that stands for the task, and not for the favourite answers of its largest devices."""
    weights_ND = 1 / (points.noise_ND**2 + FAVOURITES**2)
    weights_ND /= weights_ND.sum(axis=0)
    blur = np.square(weights_ND * points.noise_ND)[:, wire.FORM].sum()
    return wire.encode_centre((weights_ND * points.means_ND).sum(axis=0), float(blur))


def tasks_of(groups: Sequence[list[str]], witnesses: Mapping[str, Witness]) -> list[Task]:
    """Joins the groups, the likeliest first, until every two are `APART`. The largest task comes first.

    The witnesses have weighed the groups' own centres. A device that has not is left out.
    """
    said = _said(witnesses, len(groups))
    examples = {name: min(max(1, witnesses[name].sighting.examples), wire.MOST_EXAMPLES) for name in said}
    members = [[name for name in group if name in said] for group in groups]
    sizes_C = np.array([sum(examples[name] for name in group) for group in members])
    owned = [np.arange(len(groups)) == index for index, group in enumerate(members) if group]
    members = [group for group in members if group]
    words = [_word_of(group, said, examples) for group in members]
    while members:
        words_TC, owned_TC = np.stack(words), np.stack(owned)
        odds_TT = words_TC @ owned_TC.T + owned_TC @ words_TC.T
        np.fill_diagonal(odds_TT, -np.inf)
        if odds_TT.max() <= APART:
            break
        means_TT = words_TC @ (owned_TC * sizes_C).T / (owned_TC @ sizes_C)
        likeliest = np.where(odds_TT > APART, means_TT + means_TT.T, -np.inf).argmax()
        kept, joined = sorted(np.unravel_index(likeliest, odds_TT.shape))
        members[kept] += members.pop(joined)
        owned[kept] |= owned.pop(joined)
        words.pop(joined)
        words[kept] = _word_of(members[kept], said, examples)
    tasks = [Task(group, float(odds_TT[index].max())) for index, group in enumerate(members)]
    return sorted(tasks, key=lambda task: -sum(examples[name] for name in task.devices))


def _said(witnesses: Mapping[str, Witness], centres: int) -> dict[str, np.ndarray]:
    evidence = {name: witnesses[name].sighting.evidence for name in sorted(witnesses)}
    return {name: wire.decode_evidence(each) for name, each in evidence.items() if len(each) == centres}


def _word_of(group: Sequence[str], said: Mapping[str, np.ndarray], examples: Mapping[str, int]) -> np.ndarray:
    """C. The odds are averaged, and not their logarithms, since only some of a task's devices have a given answer."""
    said_NC = np.stack([said[name] for name in group])
    said_NC = said_NC.clip(max=np.quantile(said_NC, MOST_SURE, axis=0, method="nearest"))
    return np.log(np.average(np.exp(said_NC), axis=0, weights=[examples[name] for name in group]))


def _most_groups(points: wire.Points) -> int:
    by_noise = int(np.clip(USUAL_BLUR / blur_of(points), FEWEST_GROUPS, MOST_GROUPS))
    return min(by_noise, len(points) // FEWEST_DEVICES)


def _alike(rows_NF: np.ndarray, most: int) -> list[np.ndarray]:
    """The indices of each group of like rows. One of under `FEWEST_DEVICES` is left out: to fill it would mix tasks."""
    means_GF = _k_means(rows_NF[:: 1 + len(rows_NF) // SAMPLE], most)
    groups_N = wire.squared_distances(rows_NF, means_GF).argmin(axis=1)
    groups = (np.flatnonzero(groups_N == each) for each in range(len(means_GF)))
    return [rows for rows in groups if len(rows) >= FEWEST_DEVICES]


def _k_means(rows_NF: np.ndarray, most: int) -> np.ndarray:
    """G x F. It halves the widest group across its widest axis, and refines all, until there are `most`."""
    groups_N = np.zeros(len(rows_NF), int)

    def means() -> np.ndarray:
        return np.stack([rows_NF[groups_N == each].mean(axis=0) for each in range(groups_N.max() + 1)])

    for count in range(1, most):
        strays_NF = rows_NF - means()[groups_N]
        widest_M = np.flatnonzero(groups_N == np.bincount(groups_N, np.vecdot(strays_NF, strays_NF)).argmax())
        is_beyond_M = (strays_NF[widest_M] @ wire.principal_axes(strays_NF[widest_M], 1))[:, 0] > 0
        if is_beyond_M.all() or not is_beyond_M.any():
            break
        groups_N[widest_M[is_beyond_M]] = count
        for _ in range(REFINEMENTS):
            nearest_N = wire.squared_distances(rows_NF, means()).argmin(axis=1)
            if len(np.unique(nearest_N)) > count:
                groups_N = nearest_N
    return means()
