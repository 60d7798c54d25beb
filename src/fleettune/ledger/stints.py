"""Which acknowledged examples are behind a cluster's head, and which were set aside when it went back.

A stint ends at each round's opening and whenever all legs are ended. So every version that a cluster can go back to is
the last of a stint. An example belongs to the stint that holds its pass, however late it is handed in.
"""

from collections.abc import Iterator
from itertools import pairwise

from fleettune.ledger.records import Legs
from fleettune.ledger.release_state import Stint
from fleettune.ledger.state import Cluster, State

WAS_HELD = "was held"
"""How the reason for a hold ends."""


def count(cluster: Cluster, leg: int, examples: int) -> None:
    if stint := cluster.stint_of(leg):
        stint.examples += examples


def note_replay(cluster: Cluster, leg: int, night: int) -> None:
    if stint := cluster.stint_of(leg):
        stint.replayed_in = max(stint.replayed_in, night)


def begin(state: State, cluster: Cluster, weights: str, why: str = "") -> int:
    """Called before the head takes these weights. Returns the examples that this sets aside, for that reason."""
    cluster.stints[-1].last_weights = cluster.head.weights
    behind, set_aside = {each.began_in for each in _behind(cluster, weights)}, 0
    for stint in cluster.stints:
        if stint.began_in in behind:
            stint.why_set_aside = ""
        elif why and not stint.why_set_aside:
            stint.why_set_aside, stint.set_aside_in, stint.awaits_order = why, state.round.number, True
            stint.ordered_since = []
            set_aside += stint.examples
    cluster.stints.append(Stint(state.number, state.round.number, weights))
    return set_aside


def forget_before(cluster: Cluster, night: int) -> None:
    """Keeps older stints only while a hold or a rollback could still set them aside, or until that is as old."""
    released = {each.began_in for each in _behind(cluster, cluster.released.weights)}
    released &= {each.began_in for each in _behind(cluster, cluster.baseline.weights)}
    cluster.stints[:-1] = [
        each
        for each in cluster.stints[:-1]
        if max(each.round, each.set_aside_in) >= night
        or (each.began_in not in released and not each.why_set_aside and each.first_weights != each.last_weights)
    ]


def legs_set_aside(state: State) -> list[Legs]:
    """With those that have come back."""
    return [
        Legs(name, stint.began_in, stint.legs(following).stop, is_back=not stint.why_set_aside)
        for name, cluster in state.clusters.items()
        for stint, following in pairwise(cluster.stints)
        if stint.examples and (stint.why_set_aside or stint.set_aside_in)
    ]


def weights_behind(cluster: Cluster, weights: str) -> set[str]:
    """These weights, and those that they build on, as far as is known: a first stint may stand for many nights."""
    return {weights, *(each.first_weights for each in _behind(cluster, weights) if each.began_in)}


def _behind(cluster: Cluster, weights: str) -> Iterator[Stint]:
    for stint in reversed(cluster.stints):
        if stint.last_weights == weights:
            yield stint
            weights = stint.first_weights
