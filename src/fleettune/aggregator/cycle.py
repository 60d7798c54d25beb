"""Two decisions of an aggregator: who owns a cluster, and when its cycle is over."""

from collections import Counter
from collections.abc import Collection, Sequence

from fleettune.ledger.state import Saved, SavedReplica, State

LEAST_GRACE_S = 0.3


def choose_owners(state: State, aggregators: Sequence[str]) -> dict[str, str]:
    """Each cluster's owner: its present one while that is alive, otherwise the aggregator with the fewest clusters."""
    clusters = {name: cluster for name, cluster in state.clusters.items() if cluster.pending or not cluster.ended}
    owners = {
        name: cluster.owner for name, cluster in clusters.items() if cluster.owner and cluster.owner in aggregators
    }
    for name in clusters:
        if aggregators and name not in owners:
            owned = Counter(owners.values())
            owners[name] = min(aggregators, key=lambda aggregator: owned[aggregator])
    return owners


def end_of_cycle(state: State, name: str, summed: Collection[Saved], now: float) -> str | None:
    """Why to publish what has been summed, or None. It waits briefly for busy replicas, and never for a device."""
    if not summed:
        return None
    if not state.round.open:
        return "the round has closed"
    cluster, legs = state.clusters[name], [leg for leg in state.legs.values() if leg.assignment.cluster == name]
    if not legs:
        return "no leg is running"
    if now < cluster.cycle_ends:
        return None
    if now > cluster.cycle_ends + max(LEAST_GRACE_S, cluster.cycle_s / 4):
        return "the cycle's time is up"
    began = cluster.cycle_ends - cluster.cycle_s / 2
    busy = {leg.assignment.server for leg in legs if leg.assigned_at < began < leg.ends and not leg.assignment.is_slow}
    stored = {saved.update.server for saved in summed if isinstance(saved, SavedReplica)}
    return "every replica has stored its update" if stored and busy <= stored else None
