"""Finds a large fleet's first tasks, and checks them by the answers that their devices share. Pure functions.

The devices weigh some centres, and those that say the same of them make a small group. Each group's centre is then
proposed, and weighed in turn. Two groups are joined only if their devices find that likelier than not. A task that is
cut in two can be united by the operator, and two that have trained one adapter cannot be parted.
journal/checked-census.md has the measurements, and the designs that lost.
"""

from collections import defaultdict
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
USUAL_BLUR = 0.05
"""A fleet of small devices gets fewer groups, so that their centres have about this much noise at most."""
FAVOURITES = 0.04
"""How far a device's favourite answers move each value. A large device then weighs little more than a middling one."""
ENOUGH_EXAMPLES = 100
"""The fewest with which a group founds a cluster. With fewer, an adapter of its own is worse than a shared one."""
CERTAIN = 2 * wire.SURE
"""A group with these log-odds that it has another's answers joins it, though it may have stock ones of its own too."""
MOST_SURE = 0.8
"""The surest fifth of a group's devices count as no surer than the rest, so that a few liars join no tasks."""
REFINEMENTS = 3


class Task(NamedTuple):
    devices: list[str]
    centre: bytes
    odds: float
    """The log-odds that it is one task with the likeliest other."""
    groups: list[int]
    """The indices of the groups that it joins."""
    is_settled: bool
    """Whether the devices were sure of each choice to join or part two sides that could both have had a cluster."""

    @property
    def is_firm(self) -> bool:
        """A few small devices are often apart from all others by their noise alone."""
        return wire.blurs([self.centre])[0] < 2 * USUAL_BLUR or self.odds <= -CERTAIN


def groups_of(witnesses: Mapping[str, Witness], centres: int) -> list[list[str]]:
    """The devices that have said much the same of each of so many centres."""
    said = _said(witnesses, centres)
    if not said:
        return []
    said_NC, blur = np.stack(list(said.values())), blur_of(points_of(said, witnesses))
    most = int(np.clip(USUAL_BLUR / blur, FEWEST_GROUPS, MOST_GROUPS))
    means_GC = _k_means(said_NC[:: 1 + len(said) // SAMPLE], most)
    groups = defaultdict[int, list[str]](list)
    for name, nearest in zip(said, wire.squared_distances(said_NC, means_GC).argmin(axis=1), strict=True):
        groups[nearest].append(name)
    return list(groups.values())


def points_of(devices: Iterable[str], witnesses: Mapping[str, Witness]) -> wire.Points:
    return distinct(witnesses[name].fingerprint for name in devices)


def even_centre(points: wire.Points) -> bytes:
    """A mean that stands for the task, and not for the favourite answers of its largest devices."""
    weights_ND = 1 / (points.noise_ND**2 + FAVOURITES**2)
    weights_ND /= weights_ND.sum(axis=0)
    blur = np.square(weights_ND * points.noise_ND)[:, wire.FORM].sum()
    return wire.encode_centre((weights_ND * points.means_ND).sum(axis=0), float(blur))


def tasks_of(groups: Sequence[list[str]], witnesses: Mapping[str, Witness]) -> list[Task]:
    """Joins the groups, the likeliest first, until no two are likelier one task than two. The largest task comes first.

    The witnesses have weighed the groups' own centres. A device that has not is left out.
    """
    said = _said(witnesses, len(groups))
    examples = {name: min(max(1, witnesses[name].sighting.examples), wire.MOST_EXAMPLES) for name in said}
    members = [[name for name in group if name in said] for group in groups]
    sizes_C = np.array([sum(examples[name] for name in group) for group in members])
    owned = [np.arange(len(groups)) == index for index, group in enumerate(members) if group]
    members = [group for group in members if group]
    words = [_word_of(group, said, examples) for group in members]
    guessed_C = np.zeros(len(groups), bool)
    while members:
        words_TC, owned_TC = np.stack(words), np.stack(owned)
        one_way_TT = words_TC @ owned_TC.T
        np.fill_diagonal(one_way_TT, -np.inf)
        odds_TT = one_way_TT + one_way_TT.T
        may_join_TT = (odds_TT > 0) | (one_way_TT >= CERTAIN)
        is_large_T = owned_TC @ sizes_C >= ENOUGH_EXAMPLES
        is_sure_TT = (abs(odds_TT) >= wire.SURE) | (np.maximum(one_way_TT, one_way_TT.T) >= CERTAIN)
        is_guess_TT = np.outer(is_large_T, is_large_T) & ~is_sure_TT
        if not may_join_TT.any():
            break
        means_TT = words_TC @ (owned_TC * sizes_C).T / (owned_TC @ sizes_C)
        likeliest = np.where(may_join_TT, means_TT + means_TT.T, -np.inf).argmax()
        kept, joined = sorted(np.unravel_index(likeliest, odds_TT.shape))
        members[kept] += members.pop(joined)
        owned[kept] |= owned.pop(joined)
        guessed_C |= owned[kept] & is_guess_TT[kept, joined]
        words.pop(joined)
        words[kept] = _word_of(members[kept], said, examples)
    centres = [even_centre(points_of(group, witnesses)) for group in members]
    tasks = [
        Task(
            devices=group,
            centre=centres[row],
            odds=float(odds_TT[row].max()),
            groups=np.flatnonzero(owned[row]).tolist(),
            is_settled=not (guessed_C[owned[row]].any() or is_guess_TT[row].any()),
        )
        for row, group in enumerate(members)
    ]
    return sorted(tasks, key=lambda task: -sum(examples[name] for name in task.devices))


def _said(witnesses: Mapping[str, Witness], centres: int) -> dict[str, np.ndarray]:
    evidence = {name: witnesses[name].sighting.evidence for name in sorted(witnesses)}
    return {name: wire.decode_evidence(each) for name, each in evidence.items() if len(each) == centres}


def _word_of(group: Sequence[str], said: Mapping[str, np.ndarray], examples: Mapping[str, int]) -> np.ndarray:
    """C. The odds are averaged, and not their logarithms, since only some of a task's devices have a given answer."""
    said_NC = np.stack([said[name] for name in group])
    said_NC = said_NC.clip(max=np.quantile(said_NC, MOST_SURE, axis=0, method="nearest"))
    return np.log(np.average(np.exp(said_NC), axis=0, weights=[examples[name] for name in group]))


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
