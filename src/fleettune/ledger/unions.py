"""The rules by which two clusters become one, and keep what both had learnt. Each says why not, or None.

The smaller ends at once, and its devices and centres pass to its heir. When its last acknowledged update is in a
version, the heir's owner publishes the weighted mean of the two heads.
"""

from fleettune.ledger.records import Absorption, Union
from fleettune.ledger.state import Cluster, State, Version


def unite(state: State, record: Union) -> str | None:
    if record.cluster == record.heir or not {record.cluster, record.heir} <= state.centres.keys():
        return "the clusters have changed since"
    cluster, heir = state.clusters[record.cluster], state.clusters[record.heir]
    if not state.round.open or cluster.to_absorb:
        return "the round has closed, or the cluster has yet to absorb another"
    cluster.ended, cluster.heir = True, record.heir
    heir.to_absorb[record.cluster] = record.share
    heir.centres, cluster.centres = heir.centres + cluster.centres, []
    heir.trained, cluster.trained = heir.trained + cluster.trained, 0
    heir.examples, heir.earlier_nights = (
        heir.examples + cluster.examples,
        max(heir.earlier_nights, cluster.earlier_nights),
    )
    if not heir.label:
        heir.label, cluster.label = cluster.label, ""
    for device in state.devices.values():
        if device.cluster == record.cluster:
            device.cluster = record.heir
    state.grouping += 1
    return None


def next_to_absorb(state: State, heir: Cluster) -> str | None:
    """Ended clusters are absorbed in the order of their unions, since each weight assumes the earlier ones."""
    name = next(iter(heir.to_absorb), None)
    return name if name and not state.mergeable(state.clusters[name]) else None


def absorb(state: State, record: Absorption) -> str | None:
    heir = state.clusters.get(record.cluster)
    if heir is None or record.term != heir.term:
        return "the aggregator has been deposed"
    if record.other != next_to_absorb(state, heir):
        return "that cluster is not waiting to be absorbed"
    other = state.clusters[record.other]
    if (record.parent, record.other_version) != (heir.head.generation, other.head.number):
        return "one of the clusters has a newer version"
    del heir.to_absorb[record.other]
    heir.head = Version(state.number, record.parent + 1, record.weights, record.rank, heir.head.lineage)
    heir.kept[state.round.number], other.absorbed_in = heir.head, state.number
    return None
