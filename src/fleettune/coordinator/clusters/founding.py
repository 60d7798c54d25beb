"""Decides which of the proposed centres are new tasks, from the evidence that devices give. Pure functions.

Each *witness* is a device that has weighed the centres. Witnesses of one centre begin as a group, and so does each
cluster. Groups are joined, the likeliest first, until the evidence between any two says that they are different tasks.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.clusters import checking
from fleettune.coordinator.clusters.bisection import divide, mean_of, twins
from fleettune.coordinator.clusters.checking import ENOUGH_EXAMPLES
from fleettune.coordinator.clusters.clustering import is_checking, is_small
from fleettune.coordinator.clusters.fingerprints import Witness
from fleettune.coordinator.clusters.proposing import MOST_CENTRES, centre_of, distinct, kinds_of
from fleettune.ledger.records import CensusCheck, NewCluster, Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire

MOST_DEPOTS = 16
"""Into which a task is divided by form, before twins are sought in the largest part."""
UNHEARD = 0.5
"""A cluster with no witness is taken to say this share of what is said of it."""
PLACEHOLDER = wire.encode_centre(np.zeros(wire.WIDTH), blur=1024)
"""A centre that says nothing, for founders who reject their own fingerprints. The next group to join replaces it."""


class Founding(NamedTuple):
    record: Regroup
    founders: list[str]
    """The devices on whose word its new clusters are founded."""


@dataclass
class _Task:
    centres: list[bytes]
    name: str = ""
    """Of its cluster, unless that is to be founded."""
    founders: list[str] = field(default_factory=list)
    check: CensusCheck | None = None
    groups: list[bytes] = field(default_factory=list)


def judge(
    state: State,
    witnesses: Mapping[str, Witness],
    fingerprints: Sequence[bytes],
    quorum: int,
    groups: Sequence[list[str]] = (),
) -> Founding:
    """Ends a census. Each group with a quorum joins a cluster or founds one, and no centre stays proposed.

    A fleet that has no cluster gets one for its largest group, whatever its size, or else for all the `fingerprints`.
    Any witness has then rejected its own fingerprint, which is left out: that centre would refuse its own founder.
    In a check, `groups` has the devices of each proposed centre.
    """
    tasks = _checked(state, groups, witnesses, quorum) if is_checking(state) else _weighed(state, witnesses, quorum)
    if fingerprints and not tasks:
        unweighed = {*fingerprints} - {each.fingerprint for each in witnesses.values()}
        tasks.append(_Task([centre_of(distinct(unweighed)) if unweighed else PLACEHOLDER]))
    tasks = [*tasks, *_twins_of(state, tasks, {name: each.fingerprint for name, each in witnesses.items()}, quorum)]
    tasks = _within_the_limit(state, tasks)
    kept = {task.name: task.centres for task in tasks if task.name and task.centres != state.centres[task.name]}
    founded = [
        NewCluster(
            centre=task.centres[0],
            parent=parent_for(state, task.centres),
            more_centres=task.centres[1:],
            check=task.check,
            groups=task.groups,
        )
        for task in tasks
        if not task.name
    ]
    founders = sorted({name for task in tasks for name in task.founders})
    return Founding(Regroup(state.grouping, kept, founded, _why(len(founded), len(founders))), founders)


def _checked(state: State, groups: Sequence[list[str]], witnesses: Mapping[str, Witness], quorum: int) -> list[_Task]:
    tasks = list[_Task]()
    for task in checking.tasks_of(groups, witnesses):
        examples = _examples({name: witnesses[name] for name in task.devices})
        if not tasks or (task.is_firm and len(task.devices) >= quorum and examples >= ENOUGH_EXAMPLES):
            check, centres = CensusCheck(len(task.devices), task.odds), [state.proposed[at] for at in task.groups]
            tasks.append(_Task([task.centre], founders=task.devices, check=check, groups=centres))
    return tasks


def _weighed(state: State, witnesses: Mapping[str, Witness], quorum: int) -> list[_Task]:
    tasks = [_Task(list(centres), name) for name, centres in state.centres.items()]
    for cluster, group in sorted(_groups(state, witnesses, quorum), key=lambda each: -_examples(each[1])):
        centres = _centres_of(state, group, quorum if tasks else 1)
        if cluster and state.clusters[cluster].check:
            continue  # the usual odds could give it a like task's depot, whose devices would then choose it
        if cluster:
            next(task for task in tasks if task.name == cluster).centres += centres
        elif centres and (not tasks or _examples(group) >= ENOUGH_EXAMPLES):
            is_late = bool(state.centres) and not is_small(state)
            tasks.append(_late_task(group, centres) if is_late else _Task(centres, founders=[*group]))
    return tasks


def _late_task(group: Mapping[str, Witness], centres: list[bytes]) -> _Task:
    """In a large fleet it is kept as those of the first census are, so that later work is tested against its groups."""
    centre = checking.even_centre(checking.points_of(group, group))
    return _Task([centre], founders=[*group], check=CensusCheck(len(group), -wire.SURE), groups=centres)


def _groups(state: State, witnesses: Mapping[str, Witness], quorum: int) -> list[tuple[str, dict[str, Witness]]]:
    """Each task's witnesses, after its cluster or "". Two clusters are never joined.

    Those that are probably not of the cluster which they join are left out, so that a later census hears them again.
    """
    owners = [owner for owner, _ in state.all_centres]
    names = [name for name in sorted(witnesses) if witnesses[name].sighting.nearest < len(owners)]
    names = [name for name in names if len(witnesses[name].sighting.evidence) == len(owners)]
    if not (names and state.proposed):
        return []
    evidence_NC = np.stack([wire.decode_evidence(witnesses[name].sighting.evidence) for name in names])
    nearest_N = np.array([witnesses[name].sighting.nearest for name in names])
    groups = [[index for index, owner in enumerate(owners) if owner == name] for name in state.centres]
    groups += [[index] for index in np.unique(nearest_N).tolist() if not owners[index]]
    clusters, doubtful = len(state.centres), []
    while len(groups) > clusters:
        members_GN = np.stack([np.isin(nearest_N, group) for group in groups])
        said_NG = np.stack([wire.pooled(evidence_NC[:, group]) for group in groups]).T
        said_GG = np.stack([np.median(said_NG[own_N] if own_N.any() else 0 * said_NG, axis=0) for own_N in members_GN])
        counts_G1 = members_GN.sum(axis=1, keepdims=True)
        # A cluster's devices may be at work, and one that is heard must not give it a task against that task's word.
        said_GG[:clusters] = said_GG.clip(max=np.where(counts_G1 > quorum, np.inf, 0))[:clusters]
        said_GG = np.where(counts_G1, said_GG, UNHEARD * said_GG.T)
        links_GG = np.where(np.tri(len(groups), k=-1), said_GG + said_GG.T, -np.inf)[clusters:]
        if links_GG.max() <= -wire.SURE:
            break
        likeliest = np.where(links_GG > -wire.SURE, links_GG / 2 + np.log(counts_G1[clusters:]), -np.inf).argmax()
        later, earlier = np.unravel_index(likeliest, links_GG.shape)
        is_known = [state.all_centres[index][1] for index in groups[earlier]] != [PLACEHOLDER]
        if earlier < clusters and links_GG[later, earlier] < 0 and is_known:
            doubtful += groups[clusters + later]
        groups[earlier] += groups.pop(clusters + later)
    return [
        (
            owners[group[0]],
            {name: witnesses[name] for name in names if witnesses[name].sighting.nearest in {*group} - {*doubtful}},
        )
        for group in groups
    ]


def _examples(group: Mapping[str, Witness]) -> int:
    return sum(each.sighting.examples for each in group.values())


def _centres_of(state: State, group: Mapping[str, Witness], quorum: int) -> list[bytes]:
    """For each proposed centre, the mean of its own witnesses, the sharpest first.

    If they would not know that mean for their task's, the centre that they chose stands in for it.
    One is left out unless a quorum think that it may be their task's, or a liar could claim another task's place.
    """
    first, centres = len(state.all_centres) - len(state.proposed), []
    said = [wire.decode_evidence(each.sighting.evidence) for each in group.values()]
    for index in sorted({each.sighting.nearest for each in group.values()}):
        if index >= first and sum(evidence_C[index] > -wire.SURE for evidence_C in said) >= quorum:
            own = [each for each in group.values() if each.sighting.nearest == index]
            points = distinct(each.fingerprint for each in own)
            centres.append(state.proposed[index - first] if _misleads(state, points, own) else centre_of(points))
    return sorted(centres, key=_blur)


def _misleads(state: State, points: wire.Points, own: Sequence[Witness]) -> bool:
    """Whether half of these witnesses have taken the mean of most of their own fingerprints for another task's.

    Only its noise can have misled them, and that would stay in their centre. The bound is that at which a census
    parts witnesses from a cluster that is not heard.
    """
    theirs = {centre_of(kind) for kind in kinds_of(points) if 2 * kind.examples_N.sum() >= points.examples_N.sum()}
    is_theirs_C = [centre in theirs for _, centre in state.all_centres]
    said_NT = np.stack([wire.decode_evidence(each.sighting.evidence)[is_theirs_C] for each in own])
    return bool((2 * np.sum((1 + UNHEARD) * said_NT <= -wire.SURE, axis=0) >= len(own)).any())


def _twins_of(state: State, tasks: Sequence[_Task], fingerprints: Mapping[str, bytes], quorum: int) -> list[_Task]:
    """Parts each task whose devices give the same prompts two kinds of answers, and returns the new sides."""
    if not fingerprints:
        return []
    names, found = sorted(fingerprints), []
    centres = [centre for task in tasks for centre in task.centres]
    means_ND = wire.decode([fingerprints[name] for name in names]).means_ND
    tasks_C = np.repeat(np.arange(len(tasks)), [len(task.centres) for task in tasks])
    homes_N = wire.nearest(means_ND, wire.decode_centres(centres), wire.blurs(centres))
    for index, task in enumerate(tasks):
        commonest = np.argmax((1 + np.bincount(homes_N, minlength=len(centres))) * (tasks_C == index))
        members = [names[row] for row in np.flatnonzero(homes_N == commonest)]
        depots = divide(distinct(fingerprints[name] for name in members), 1, MOST_DEPOTS) if members else []
        sides = twins(max(depots, key=len)) if depots else []  # depots with other favourites also pair otherwise
        if len(sides) == 2 and min(map(len, sides)) >= quorum and state.retired_centres.isdisjoint(task.centres):
            old_P = wire.decode_centres(task.centres)[0, wire.PAIRING]
            other_P, own_P = sorted((mean_of(side, wire.PAIRING) for side in sides), key=lambda each: each @ old_P)
            found.append(_Task(_paired(task.centres, other_P), founders=members, groups=task.groups))
            task.centres = _paired(task.centres, own_P)
    return found


def _paired(centres: Sequence[bytes], pairing_P: np.ndarray) -> list[bytes]:
    means_CD = wire.decode_centres(centres)
    means_CD[:, wire.PAIRING] = pairing_P
    return list(map(wire.encode_centre, means_CD, wire.blurs(centres)))


def _within_the_limit(state: State, tasks: Sequence[_Task]) -> list[_Task]:
    """A task drops any noisy centre beside a sharper one, since other work could be of it. Beyond `MOST_CENTRES`, the
    tasks with the most lose their most blurred. A retired cluster's are never dropped."""
    tasks, taken = list(tasks[: max(MOST_CENTRES, len(state.centres))]), state.retired_centres

    def spares(task: _Task) -> list[bytes]:
        return [centre for centre in task.centres[1:] if centre not in taken]

    for task in tasks:
        limit = max(wire.MOST_BLUR / 2, min(map(_blur, task.centres), default=0))
        noisy = {centre for centre in task.centres if _blur(centre) > limit} - taken
        task.centres = [centre for centre in dict.fromkeys(task.centres) if centre not in noisy]
    while sum(len(task.centres) for task in tasks) > MOST_CENTRES and any(map(spares, tasks)):
        task = max(tasks, key=lambda task: len(spares(task)))
        task.centres.remove(max(spares(task), key=_blur))
    return tasks


def parent_for(state: State, own: Sequence[bytes]) -> str | None:
    """The cluster from whose adapter a new one begins."""
    if not state.centres:
        return None
    names, centres = zip(*(each for each in state.all_centres if each[0]), strict=True)
    return names[wire.nearest(wire.decode_centres(own), wire.decode_centres(centres), wire.blurs(centres))[0]]


def _blur(centre: bytes) -> float:
    return float(wire.blurs([centre])[0])


def _why(clusters: int, devices: int) -> str:
    if not clusters:
        return "a census found no new task"
    found = "a new task" if clusters == 1 else f"{clusters} new tasks"
    return f"a census found {found}" + (f", on {devices:,} device{'s' if devices > 1 else ''}" if devices else "")
