"""The operator's rollbacks: what they leave in other clusters, and how a restore keeps them."""

from collections.abc import Iterable, Sequence
from copy import deepcopy
from itertools import takewhile
from math import inf
from pathlib import Path
from typing import Any

from fleettune.ledger import releases
from fleettune.ledger.records import Legs
from fleettune.ledger.release_records import Release, Rollback
from fleettune.ledger.state import Cluster, State, Version
from fleettune.ledger.stints import WAS_HELD, legs_set_aside, weights_behind
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.notes import Note, notes_since
from fleettune.wire.calls import KEPT_PASSED


def set_aside(state: State, cluster: str) -> dict[int, int]:
    """The examples of each stint that is. A rollback may also bring some back, so the totals do not tell its loss."""
    return {each.began_in: each.examples for each in state.clusters[cluster].stints if each.why_set_aside}


def is_unguarded(state: State, cluster: str) -> bool:
    """Whether the nights just withdrawn are so many that they may have pushed out the examples of the release's."""
    since = takewhile(lambda each: not each.has_passed, reversed((own := state.clusters[cluster]).reviews))
    return sum(each.outcome == "withdrawn" for each in since) >= KEPT_PASSED and not own.evaluation_set


def founded_since(state: State, cluster: str, target: Version, also_after: float = inf) -> list[str]:
    """The clusters that still build on what a rollback to the target would withdraw, directly or through others.

    The operator has been asked about what is withdrawn already, so that counts only with a number above `also_after`.
    """

    def is_inherited(own: Cluster, version: Version) -> bool:  # a first night that is held goes back to the base model
        return "" not in weights_behind(own, version.weights)

    def may_reach_devices(own: Cluster) -> list[Version]:
        """Even a retired cluster goes on from its head once it is declared, and a held night can yet be released."""
        waiting = {each.weights for each in takewhile(lambda each: not each.has_passed, reversed(own.reviews))}
        waiting -= {*own.withdrawn}
        return [own.head, own.baseline, *own.offers, *(each for each in own.versions if each.weights in waiting)]

    if releases.apply(after := deepcopy(state), Rollback(cluster, target.number)):
        return []
    before, withdrawn = state.clusters[cluster].withdrawn, after.clusters[cluster].withdrawn
    heirs = dict[str, Cluster]()
    for name, each in state.clusters.items():
        counts = each.founded_from.number > also_after or each.founded_from.weights not in before
        is_child = each.parent == cluster and each.founded_from.weights in withdrawn and counts
        if is_child or (each.parent in heirs and is_inherited(heirs[each.parent], each.founded_from)):
            heirs[name] = each
    return [name for name, own in heirs.items() if any(is_inherited(own, each) for each in may_reach_devices(own))]


def note(deployment: Deployment, cluster: str, weights: str, is_order: bool = True) -> Note:
    """Its details are the stints on which rollbacks have decided, and the legs of all that are then set aside."""

    def facts(state: State) -> tuple[object, ...]:
        own = state.clusters[cluster]
        numbers = [each.number for each in own.versions if each.weights == weights]
        made_in = min(numbers + [each.version for each in own.reviews if each.weights == weights]) * bool(weights)
        return _model(state), cluster, weights, made_in, own.head.lineage

    def stints(state: State) -> tuple[object, ...]:
        judged = [each.began_in for each in state.clusters[cluster].stints if not each.why_set_aside.endswith(WAS_HELD)]
        legs = [(each.start, each.stop, each.is_back) for each in legs_set_aside(state) if each.cluster == cluster]
        return judged, legs, is_order, *facts(state)

    return Note(_file(deployment), facts, Note(_stints_file(deployment), stints))


def note_of_release(deployment: Deployment, state: State, release: Release) -> Note | None:
    """One that passes over later unmeasured nights is a rollback too. One of a held night brings that back."""
    cluster = state.clusters[release.cluster]
    review = cluster.review_of(next(each for each in cluster.versions if each.number == release.version))
    if release.share >= 1 and review and review.round in cluster.fresh_nights(0) - {cluster.reviews[-1].round}:
        return note(deployment, release.cluster, review.weights, is_order=False)
    if release.share >= 1 and review and review.outcome == "held":
        return note(deployment, release.cluster, review.weights).details
    return None


def rollbacks_since(deployment: Deployment, state: State) -> list[Rollback]:
    """For each cluster of a backup's state, the latest rollback since then to weights that it has.

    Each takes back those that came after its target was made, and brings back those that stood then.
    """
    details = [*notes_since(_stints_file(deployment), state)]
    stints_of = {tuple(facts): stints for stints, _, _, *facts in details}
    releases, ordered = {tuple(facts) for _, _, is_order, *facts in details if not is_order}, set[str]()
    targets: dict[str, dict[int, int | None]] = {name: {0: None} for name in state.clusters}  # after each rollback
    for facts in map(tuple, notes_since(_file(deployment), state)):
        (model, name, weights, made_in, number), stints = facts, stints_of.get(facts, ())
        if model == _model(state) and name in state.clusters and _bears_on(state.clusters[name], made_in, stints):
            then = targets[name][max(each for each in targets[name] if each <= made_in)]
            kept = {each.weights: each.number for each in state.clusters[name].versions}
            kept |= {"": 0} if state.clusters[name].can_begin_again else {}
            targets[name][number] = kept.get(weights, then)
            ordered |= set() if facts in releases else {name}
    latest = {name: own[max(own)] for name, own in targets.items()}
    return [Rollback(name, version, name in ordered) for name, version in latest.items() if version is not None]


def set_aside_since(deployment: Deployment, state: State) -> list[Legs]:
    """What the commands since a backup's state have left set aside, or have brought back."""
    notes = [*notes_since(_stints_file(deployment), state)]
    noted = {(name, each[0]): Legs(name, *each) for _, legs, _, _, name, *_ in notes for each in legs}
    detailed = [each[3:] for each in notes]
    bare = (facts for facts in notes_since(_file(deployment), state) if facts not in detailed)
    return [*_legs_by_numbers(bare, state), *noted.values()]


def _legs_by_numbers(rollbacks: Iterable[list[Any]], state: State) -> list[Legs]:
    """For the notes of earlier releases, which name no legs. Each rollback sets aside all since its target was made,
    beside what was set aside then. The backup's own stints know those before it."""
    after: dict[str, dict[int, list[Legs]]] = {}
    for _, name, _, made_in, number in rollbacks:
        own = after.setdefault(name, {0: []})
        own[number] = [*own[max(at for at in own if at <= made_in)], Legs(name, max(made_in, state.number), number)]
    return [legs for own in after.values() for legs in own[max(own)]]


def _bears_on(cluster: Cluster, made_in: int, stints: Sequence[int]) -> bool:
    """False if all that a backup has kept since the target is of another history than the rollback's stints."""
    kept = (each for each in cluster.stints if each.examples and not each.why_set_aside)
    later = [each.began_in for each in kept if each.began_in > made_in]
    return not (stints and later) or any(each in stints or each < min(stints) for each in later)


def _model(state: State) -> str:
    return state.terms.model if state.terms else ""


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "rollbacks.jsonl"


def _stints_file(deployment: Deployment) -> Path:
    return deployment.authority / "rollback-stints.jsonl"
