"""Frees as much of a store as can be freed, even one that is too full to take a record or a snapshot."""

from contextlib import aclosing

from fleettune.aggregator.sweep import sweep
from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.store import compaction, snapshots
from fleettune.store.client import Store


async def free_store(_: Deployment, store: Store) -> int:
    """Returns the last record that was dropped. It keeps two snapshots, so that one may be damaged."""
    state = await _read_without_writing(store)
    await sweep(store, state)
    for _copy in range(2):
        await compaction.trim(store, rounds=0)
        await snapshots.save(store, state)
    await compaction.trim(store, rounds=0)
    return state.sequence


async def _read_without_writing(store: Store) -> State:
    state, last = await snapshots.starting_state(store), await store.log.last_sequence()
    async with aclosing(store.log.follow(state.sequence)) as entries:
        while state.sequence < last:
            entry = await anext(entries)
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))
    return state
