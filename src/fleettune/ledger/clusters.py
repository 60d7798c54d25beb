"""The rules by which clusters are founded and retired. Each returns a reason to reject, or None."""

from msgspec.structs import replace

from fleettune.ledger.records import Regroup, Retire
from fleettune.ledger.state import Cluster, State, Version


def regroup(state: State, record: Regroup) -> str | None:
    named = {*record.kept, *(new.parent for new in record.founded if new.parent)}
    if record.grouping != state.grouping or not named <= state.centres.keys():
        return "the clusters have changed since"
    state.grouping += 1
    for name, centres in record.kept.items():
        state.clusters[name].centres = centres
    for new in record.founded:
        start = state.clusters[new.parent].head if new.parent else Version(0, 0)
        head = replace(start, number=state.number, generation=0, lineage=0)
        cluster = Cluster(head, [new.centre], new.parent, founded_from=start)
        state.clusters[f"c{len(state.clusters) + 1}"] = cluster
    return None


def retire(state: State, record: Retire) -> str | None:
    """Its acknowledged updates are still merged, and its versions are kept. Its legs in flight are trained again."""
    if record.cluster not in state.centres:
        return "there is no such cluster, or it has been retired"
    state.clusters[record.cluster].ended = True
    for device in state.devices.values():
        if device.cluster == record.cluster:
            device.cluster = None
    state.grouping += 1
    return None
