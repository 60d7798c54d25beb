"""The operator's orders to train again what a hold or a rollback has set aside."""

from collections.abc import Iterator
from itertools import pairwise

from fleettune.ledger.records import Retrain
from fleettune.ledger.release_state import Stint
from fleettune.ledger.state import Cluster, State


def oldest_round(state: State, kept_rounds: int) -> int:
    """Devices keep no text of earlier ones, or have no sure note of their examples."""
    return max(state.round.number - kept_rounds, state.upgraded_in) + 1


def order(state: State, record: Retrain, kept_rounds: int) -> str | None:
    """Returns why not. It replaces any earlier order for that cluster and round."""
    oldest = oldest_round(state, kept_rounds)
    if state.is_private:
        return "privacy.epsilon allows an example to be trained only once"
    if record.cluster not in state.clusters:
        return f"there is no cluster {record.cluster}"
    if 0 < record.round <= state.upgraded_in:
        how = "give its files to `fleettune add` on each device"
        return f"devices did not note which examples a round had until the upgrade, so for round {record.round}, {how}"
    if not oldest <= record.round <= state.round.number - state.round.open:
        return f"round {record.round} is not one of the last {kept_rounds} that have closed"
    stints_then = [each for each in state.clusters[record.cluster].stints if each.round == record.round]
    if not any(each.examples and each.why_set_aside for each in stints_then):
        return f"no example that {record.cluster} saved in round {record.round} has been set aside"
    if unknown := set(record.except_devices) - state.devices.keys():
        return f"there is no device {min(unknown)}"
    kept = {number: order for number, order in state.retrains.items() if order.round >= oldest}
    same = (number for number, order in kept.items() if (order.cluster, order.round) == (record.cluster, record.round))
    state.retrains = kept | {next(same, state.number): record}
    for stint in stints_then:
        stint.awaits_order = False
        for each in state.clusters[record.cluster].stints:
            if each.why_set_aside and each.began_in < stint.began_in:
                each.ordered_since = sorted({*each.ordered_since, stint.began_in})
    return None


def standing(state: State, device: str) -> Iterator[tuple[Retrain, range]]:
    """The device's orders, once for each stint that is still set aside, with the numbers that its legs may have."""
    for each in (each for each in state.retrains.values() if device not in each.except_devices):
        for stint, following in pairwise(state.clusters[each.cluster].stints):
            if stint.round == each.round and stint.examples and stint.why_set_aside and not stint.awaits_order:
                yield each, stint.legs(following)


def unordered(state: State, name: str) -> list[Stint]:
    """The cluster's stints whose examples are set aside, and for which no order stands."""
    ordered = {each.round for each in state.retrains.values() if each.cluster == name}
    aside = (each for each in state.clusters[name].stints if each.examples and each.why_set_aside)
    return [each for each in aside if each.awaits_order or each.round not in ordered]


def ever_set_aside(state: State) -> Iterator[tuple[str, Stint, range]]:
    """The stints that are set aside or have come back, each with its cluster and the numbers that its legs may have."""
    for name, cluster in state.clusters.items():
        for stint, following in pairwise(cluster.stints):
            if stint.set_aside_in and (stint.examples or stint.first_weights != stint.last_weights):
                yield name, stint, stint.legs(following)


def also_set_aside(cluster: Cluster, ordered: int) -> list[int]:
    """The earlier stints that have been set aside ever since the order for that one. All go by `began_in`."""
    aside = (each for each in cluster.stints if each.examples and each.why_set_aside)
    return [each.began_in for each in aside if ordered in each.ordered_since]


def last_set_aside(cluster: Cluster) -> list[int]:
    """The rounds whose examples were set aside most lately."""
    stints = [each for each in cluster.stints if each.examples and each.why_set_aside]
    latest = max((each.set_aside_in for each in stints), default=0)
    return sorted({each.round for each in stints if each.set_aside_in == latest})
