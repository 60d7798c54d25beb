"""Frees as much of a store as can be freed, even one that is too full to take a record or a snapshot."""

from fleettune.aggregator.sweep import sweep
from fleettune.ops.launch.deployment import Deployment
from fleettune.store import compaction, snapshots
from fleettune.store.client import Store


async def free_store(_: Deployment, store: Store) -> int:
    """Returns the last record that was dropped. It keeps two snapshots, so that one may be damaged."""
    await sweep(store, lambda: snapshots.latest_state(store))
    state = await snapshots.latest_state(store)
    for _copy in range(2):
        await compaction.trim(store, rounds=0)
        await snapshots.save(store, state)
    await compaction.trim(store, rounds=0)
    return state.sequence
