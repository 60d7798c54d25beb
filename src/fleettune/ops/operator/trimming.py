"""Frees as much of a store as can be freed, even one that is too full to take a record or a version."""

from fleettune.aggregator.sweep import sweep
from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment
from fleettune.store import compaction, snapshots
from fleettune.store.client import Store
from fleettune.store.errors import StoreFull


async def free_store(_: Deployment, store: Store) -> int:
    """Returns the last record that was dropped. It keeps two snapshots, so that one may be damaged."""
    await sweep(store, lambda: snapshots.latest_state(store))
    state = await snapshots.latest_state(store)
    for _copy in range(2):
        await compaction.trim(store, rounds=0)
        try:
            await snapshots.save(store, state)
        except StoreFull as error:
            raise UserError(f"The log is trimmed only behind a snapshot. {error} See docs/runbook.md.") from None
    await compaction.trim(store, rounds=0)
    return state.sequence
