"""Two decisions of an aggregator: who owns a cluster, and when its cycle is over."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

from fleettune.store.ledger.state import Saved, State

STRAGGLER_WAIT_S = 1.0


class Cut(NamedTuple):
    through: float
    """The deadline of the cycle that ends here."""
    why: str


def heirs(state: State, aggregators: Sequence[str]) -> dict[str, str]:
    """Each cluster's rightful owner: the one that it has while that lives, otherwise the one with the fewest."""
    clusters = {name: cluster for name, cluster in state.clusters.items() if cluster.pending or not cluster.ended}
    owners = {
        name: cluster.owner for name, cluster in clusters.items() if cluster.owner and cluster.owner in aggregators
    }
    for name in clusters:
        if aggregators and name not in owners:
            owned = Counter(owners.values())
            owners[name] = min(aggregators, key=lambda aggregator: owned[aggregator])
    return owners


def end_of_cycle(
    state: State, name: str, summed: Collection[Saved], arriving: Collection[str], now: float
) -> Cut | None:
    """Whether to publish what has been summed. A cycle waits briefly for legs that are due, never for slow ones."""
    if not summed:
        return None
    cluster = state.clusters[name]
    if not state.round.open:
        return Cut(cluster.merged_through, "the round has closed")
    grace_s = max(0.5, 2 * cluster.step_s, cluster.cycle_s / 10)
    live = [
        leg
        for leg in state.legs.values()
        if leg.seating.cluster == name
        and now < leg.ends + grace_s + (cluster.cycle_s if leg.seating.device in arriving else 0)
    ]
    unmerged = [saved.leg.due for saved in summed if saved.leg.due > cluster.merged_through]
    if not (deadline := min(unmerged, default=cluster.cycle_ends)):
        gathering_s = max(STRAGGLER_WAIT_S, cluster.cycle_s / 4 if live else 0)
        if now < min(saved.saved_at for saved in summed) + gathering_s:
            return None
        return Cut(cluster.merged_through, "late updates have no cycle to join")
    if (live and now < deadline) or any(cluster.merged_through < leg.due == leg.ends <= deadline for leg in live):
        return None
    return Cut(deadline, "no leg of the cycle is awaited")
