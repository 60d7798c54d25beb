"""The rules by which clusters are founded, declared and retired. Each returns a reason to reject, or None."""

from msgspec.structs import replace

from fleettune.ledger.records import Declare, Regroup, Retire
from fleettune.ledger.state import Cluster, State, Version

IDS_AN_EPOCH = 1000


def regroup(state: State, record: Regroup) -> str | None:
    named = {*record.kept, *(new.parent for new in record.founded if new.parent)}
    if record.grouping != state.grouping or not named <= state.centres.keys():
        return "the clusters have changed since"
    state.grouping += bool(record.kept or record.founded or record.proposed != state.proposed)
    state.proposed, state.counted = record.proposed, max(state.counted, record.counted)
    state.is_checking = record.is_check
    for name in state.devices.keys() & record.missed:
        state.devices[name].has_missed_census = True
    for name, centres in record.kept.items():
        state.clusters[name].centres = centres
    for new in record.founded:
        cluster = _branch(state, new.parent)
        cluster.centres, cluster.check = [new.centre, *new.more_centres], new.check
        cluster.groups = new.groups
    return None


def declare(state: State, record: Declare) -> str | None:
    """Drops the centres that may be this task's: any that were found for a declared cluster, and those that were taken
    from a retired one which did such work. Their groups are then proposed and judged again."""
    namesakes = [name for name, cluster in state.clusters.items() if cluster.label == record.label]
    is_free = not namesakes and {record.cluster, record.parent} <= {None, *state.clusters}
    if record.grouping != state.grouping or not (is_free or record.cluster in namesakes):
        return "the clusters have changed since"
    like = (each for name, each in state.clusters.items() if each.ended and name in (record.cluster, *record.like))
    freed, taken = {centre for each in like for centre in each.centres}, state.retired_centres
    if record.cluster:
        cluster = state.clusters[record.cluster]
    elif start := record.start:
        cluster = _found(state, Version(0, 0, start.weights, start.rank))
        cluster.released = cluster.kept[state.round.merging_in - 1] = cluster.head
    else:
        cluster = _branch(state, record.parent)
    cluster.centres = [record.centre, *(centre for centre in cluster.centres if centre in taken)]
    cluster.label, cluster.is_declared, cluster.ended, cluster.into = record.label, True, False, ""
    cluster.answer_set, cluster.groups = record.answer_set, []
    for each in (state.clusters[name] for name in state.centres if state.clusters[name] is not cluster):
        first, *others = each.centres
        each.centres = [first, *(c for c in others if c not in freed and (c in taken or not each.is_declared))]
    state.grouping += 1
    return None


def next_name(state: State) -> str:
    return f"c{state.skipped_ids + len(state.clusters) + 1}"


def skip_lost_ids(state: State) -> None:
    """A backup cannot know which ids were given after it, so each epoch has its own."""
    state.skipped_ids = max(state.skipped_ids, state.epoch * IDS_AN_EPOCH)


def _branch(state: State, parent: str | None) -> Cluster:
    """From weights that have passed. The parent's head may yet be held."""
    cluster = _found(state, start := state.clusters[parent].baseline if parent else Version(0, 0))
    cluster.parent, cluster.founded_from = parent, start
    return cluster


def _found(state: State, start: Version) -> Cluster:
    head = replace(start, number=state.number, generation=0, lineage=0)
    cluster = state.clusters[next_name(state)] = Cluster(head, used_in=state.round.number, founded_at=state.store_time)
    cluster.stints[0].round = state.round.number
    return cluster


def retire(state: State, record: Retire) -> str | None:
    """Ends a cluster. Its saved updates are still merged and its versions kept. Legs in flight are trained again."""
    if record.cluster not in state.centres or record.nearest not in {None, *state.centres} - {record.cluster}:
        return "there is no such cluster, or it has been retired"
    cluster = state.clusters[record.cluster]
    cluster.ended, cluster.into, cluster.ended_in = True, record.nearest or "", state.round.number
    if record.nearest:
        state.clusters[record.nearest].centres = state.clusters[record.nearest].centres + cluster.centres
    for device in state.devices.values():
        if device.cluster == record.cluster:
            device.cluster = None
    state.grouping += 1
    return None
