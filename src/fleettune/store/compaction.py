"""When to take a snapshot, and how much of the log and how many snapshots to keep."""

import logging
from typing import NamedTuple

from fleettune.ledger.state import State
from fleettune.store import snapshots
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing, StoreFull
from fleettune.store.log import Extent
from fleettune.store.snapshots import Snapshot

log = logging.getLogger(__name__)

TAIL_RECORDS, TAIL_BYTES = 100_000, 32 << 20
"""A starting server replays this much of the log in a few seconds."""
MOST_OF_QUOTA = 0.7
"""The share of its quota that the log keeps. The rest is for what is written before the next snapshot."""


class Trim(NamedTuple):
    through: int
    """The last record to drop."""
    snapshots: list[Snapshot]
    """Those to delete."""
    relies_on: list[Snapshot]
    """Those that stand for what is dropped: the first from which the log can be followed, and the newest two."""


def is_snapshot_due(state: State, kept: list[Snapshot], extent: Extent) -> bool:
    """A snapshot's size grows with the fleet, so in a large one they come less often."""
    sequence, size = (kept[-1].sequence, kept[-1].size) if kept else (0, 0)
    tail, most_bytes = state.sequence - sequence, min(max(TAIL_BYTES, size), extent.quota_bytes / 8)
    return tail >= max(TAIL_RECORDS, len(state.devices)) or tail * extent.entry_bytes >= most_bytes


def plan_trim(kept: list[Snapshot], extent: Extent, rounds: int | None) -> Trim:
    """Keeps that many rounds of the log, or all with None, as far as its quota allows.

    Safe on a list that is out of date, and for several callers at once: the newest two snapshots are never deleted,
    and the log is never trimmed past the newest.
    """
    if not kept:
        return Trim(0, [], [])
    newest, through = kept[-1], extent.first - 1
    if rounds is not None:
        through = max([through, *(each.sequence for each in kept[:-1] if each.round <= newest.round - rounds)])
    if (needed := extent.last - MOST_OF_QUOTA * extent.quota_bytes / extent.entry_bytes) > through:
        through = min((each.sequence for each in kept if each.sequence >= needed), default=newest.sequence)
    last_of_each_round = {each.round: each for each in kept}.values()
    usable = [each for each in kept if each.sequence >= through]
    relies_on = {*kept[-2:], *usable[:1]}
    needed_snapshots = relies_on | set(last_of_each_round).intersection(usable)
    return Trim(through, [each for each in kept if each not in needed_snapshots], sorted(relies_on))


async def compact(store: Store, state: State, rounds: int | None) -> None:
    """The trim comes first, since it may free the room that the snapshot needs."""
    kept, extent = await trim(store, rounds)
    if is_snapshot_due(state, kept, extent):
        await snapshots.save(store, state)
        await trim(store, rounds)


async def trim(store: Store, rounds: int | None) -> tuple[list[Snapshot], Extent]:
    """Deletes only behind snapshots that it has just found safe. Returns what there was, less those that are not."""
    kept, extent = await snapshots.listed(store), await store.log.extent()
    plan = plan_trim(kept, extent, rounds)
    while (plan.through >= extent.first or plan.snapshots) and (unsafe := await _newest_unsafe(store, plan.relies_on)):
        kept.remove(unsafe)
        plan = plan_trim(kept, extent, rounds)
    if plan.through >= extent.first:
        log.info("trimming the ledger's log through record %d", plan.through)
        await store.log.trim(plan.through)
    await store.blobs.delete(*(snapshot.key for snapshot in plan.snapshots))
    return kept, extent


async def _newest_unsafe(store: Store, kept: list[Snapshot]) -> Snapshot | None:
    for snapshot in reversed(kept):
        try:
            if not await store.blobs.secure(snapshot.key):
                return snapshot
        except (BlobMissing, StoreFull):
            return snapshot
    return None
