"""Converts the ledger's state from version 5 of the rules, which release 0.2.0 has, by way of `from_rules_6`."""

from types import SimpleNamespace

from fleettune.ledger.enrollment import name_keys
from fleettune.ledger.records import Legs
from fleettune.ledger.state import Cluster, State
from fleettune.upgrade import from_rules_6

NOT_COPIED: dict[str, set[str]] = {}
"""Besides those of `from_rules_6`."""
_KEPT_REVIEWS = 30


def convert(old: SimpleNamespace) -> State:
    """Returns the same ledger under this release's rules. A state from `from_rules_4` lacks the fields of version 5."""
    state = from_rules_6.convert(old)
    for name, cluster in state.clusters.items():
        _name_weights_of_orders(cluster)
        state.left_out += _forgotten_stints(name, cluster)
    name_keys(state, revoked_keys={})
    for invitation in state.invitations.values():
        invitation.ends_on = state.store_time + invitation.expires_at - state.time
    return state


def _forgotten_stints(name: str, cluster: Cluster) -> list[Legs]:
    """Those that were set aside. The old rules dropped them after 14 rounds, and kept their nights' reviews for 30.

    A night's legs come between the version that was reviewed before, and its own.
    """
    legs, is_set_aside, known = [], False, {each.round for each in cluster.stints}
    starts = [0, *(each.version for each in cluster.reviews)]
    for at, review in reversed([*enumerate(cluster.reviews)]):
        if review.outcome != "unmeasured":  # such a night shares the next one's fate
            is_set_aside = not review.has_passed
        if is_set_aside and review.round not in known and (at or len(cluster.reviews) < _KEPT_REVIEWS):
            legs.append(Legs(name, starts[at], review.version))
        is_set_aside &= review.outcome != "withdrawn"  # a rollback has marked each night that it took back
    return legs[::-1]


def _name_weights_of_orders(cluster: Cluster) -> None:
    """The old rules kept only the latest order's number, and took withdrawn weights off the list of releases.

    Weights with no review, such as an import's, are sound if they were offered before that order's own.
    """
    released, number = cluster.released, cluster.ordered_in
    if number and (number == released.number or cluster.former_numbers.get(number) == released.weights):
        cluster.imposed = released.weights
    replaced = {weights for former, weights in cluster.former_numbers.items() if former < number}
    ordered = cluster.former_numbers.get(number, released.weights)
    since = min((former for former, weights in cluster.former_numbers.items() if weights == ordered), default=0)
    earlier = {weights for former, weights in cluster.former_numbers.items() if former <= since}
    replaced -= earlier - {each.weights for each in cluster.reviews}
    replaced -= {each.weights for each in cluster.sound_releases}
    replaced -= {each.weights for each in cluster.reviews if each.has_passed}
    withdrawn = replaced | {each.weights for each in cluster.reviews if each.outcome == "withdrawn"}
    cluster.withdrawn = sorted(withdrawn - {"", *(each.weights for each in cluster.offers)})
    cluster.commanded_in = number
