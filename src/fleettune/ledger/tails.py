"""A night's *tail* is the way that a few devices took a cluster alone, once the fleet had finished.

They may have taught it labels of their own, or made some up. Only the fleet's examples can tell which, so the version
from before the tail is kept and measured too. If the tail has done harm it is cut off, and that version is judged.
The one with the tail is kept for the operator, who may know that it was honest.

Before a cluster's first release nothing else would show the harm, so a tail that too few measured is kept for the next
verdict, and whatever is trained until then is part of it.

After any other night that too few measured, the next opens in a tail, which ends once devices train together again.
"""

from collections import Counter

from msgspec.structs import replace

from fleettune.ledger import lineage, stints
from fleettune.ledger.records import ReplicaUpdate
from fleettune.ledger.release_records import Measurement
from fleettune.ledger.release_state import Tail
from fleettune.ledger.state import Cluster, Leg, State

NAMED = 3


def at_opening(state: State, name: str) -> Tail | None:
    cluster = state.clusters[name]
    if cluster.tail and not cluster.has_own_release:
        return cluster.tail
    unheard = (each.weights for each in cluster.reviews[-1:] if each.outcome == "unmeasured" and each.is_unheard)
    if cluster.head.weights in unheard and not cluster.ended:
        return replace(_from_the_head(state, name), is_from_an_opening=True)
    return None


def at_close(cluster: Cluster) -> None:
    if cluster.measuring and (tail := cluster.tail) and tail.is_from_an_opening:
        if tail.before.weights == cluster.head.weights:
            cluster.tail = None
        elif cluster.has_own_release:
            cluster.measuring.unheard_night = cluster.reviews[-1].round


def follow(state: State, name: str, steps: ReplicaUpdate) -> None:
    """Called before the head takes in these."""
    cluster = state.clusters[name]
    if cluster.tail and cluster.tail.before.number < state.round.opened_in:
        are_together = len({each.device for each in steps.legs}) > 1
        if not (cluster.tail.is_from_an_opening and are_together):
            return
    if not steps.is_in_tail:
        cluster.tail = None
    elif cluster.tail is None and cluster.head.weights != cluster.stints[-1].first_weights:
        cluster.tail = _from_the_head(state, name)


def count(cluster: Cluster, leg: Leg, examples: int) -> None:
    """An update's examples are those of its leg's first passes."""
    if (tail := cluster.tail) and (late := examples - tail.stored_before.pop(leg.number, 0)) > 0:
        tail.saved[leg.assignment.device] = tail.saved.get(leg.assignment.device, 0) + late


def cut(state: State, name: str, why: str) -> None:
    cluster = state.clusters[name]
    tail, measuring, night = cluster.tail, cluster.measuring, state.round.number
    assert tail and measuring
    began = cluster.stint_of(tail.before.number) or cluster.stints[0]
    stints.split(cluster, tail.before, sum(tail.saved.values()))
    trained_in = began.round or next((each.round for each in cluster.reviews), night)  # a first stint has no round
    cluster.spare, measuring.cut_back_to = cluster.head, trained_in
    since = (each for each in cluster.stints if each.began_in > tail.before.number)
    with_work = (each.round for each in since if each.first_weights != each.last_weights)
    tail_began_in = next(with_work, night) if tail.is_from_an_opening else trained_in
    examples = lineage.begin(state, name, tail.before, f"the tail of round {tail_began_in} did harm")
    cluster.kept[night] = cluster.head
    measuring.reports = [(at, _of_earlier_version(report, tail.before.weights)) for at, report in measuring.reports]
    whose = "".join(f", {saved:,} from {device}" for device, saved in Counter(tail.saved).most_common(NAMED))
    measuring.notice = f"the night's tail was cut off, since {why}. That set {examples:,} examples aside{whose}"
    measuring.notice += f" (if those are honest, `fleettune release {state.title(name)} --with-tail` keeps them)"


def _from_the_head(state: State, name: str) -> Tail:
    legs = (leg for leg in state.legs.values() if leg.assignment.cluster == name)
    return Tail(state.clusters[name].head, {leg.number: leg.stored_examples for leg in legs if leg.stored_examples})


def _of_earlier_version(report: Measurement, weights: str) -> Measurement:
    losses = report.before_tail_losses or report.losses
    return replace(report, weights=weights, losses=losses, swapped_losses=report.before_tail_swapped_losses)
