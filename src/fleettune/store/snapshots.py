"""Copies of the ledger's state, kept as blobs. A reader starts from one, and the log is trimmed behind them."""

import logging
import secrets
from collections.abc import Callable, Iterable
from contextlib import aclosing
from typing import NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.ledger.versioning import RULES, check_rules, version_of
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing
from fleettune.store.labels import RESTORING, SNAPSHOT, Label

log = logging.getLogger(__name__)


class Snapshot(NamedTuple):
    """All of this is read from the key, in a form that every version of the rules must keep."""

    sequence: int
    round: int
    rules: int
    size: int
    key: str

    @classmethod
    def of(cls, key: str) -> "Snapshot":
        sequence, round_number, version, size = map(int, key.split(".")[1:5])
        return cls(sequence, round_number, version, size, key)


Preference = Callable[[list[Snapshot]], Iterable[Snapshot | None]]
"""Given the snapshots, oldest first: the order in which to try them. None stands for the log's first record."""


def newest_first(kept: list[Snapshot]) -> list[Snapshot | None]:
    return [*reversed(kept), None]


def oldest_first(kept: list[Snapshot]) -> list[Snapshot | None]:
    return [None, *kept]


async def save(store: Store, state: State) -> None:
    """First finishes the newest snapshot, if the store refused it, so that refused ones never pile up."""
    label, data = encode(state)
    for newest in (await listed(store))[-1:]:
        await store.blobs.secure(newest.key)
    await store.blobs.put(label, data)


async def listed(store: Store) -> list[Snapshot]:
    """Oldest first. Some may be damaged, or on one disk only: see `Blobs.secure`."""
    return sorted(map(Snapshot.of, await store.blobs.keys(SNAPSHOT)))


async def starting_state(store: Store, prefer: Preference = newest_first) -> State:
    """A state from which the log can be followed. It writes nothing, and raises `OtherRules` for another release's.

    There is no time limit: however slowly a snapshot arrives, the records that it stands for would take longer.
    """
    await check_is_whole(store)
    kept, extent = await listed(store), await store.log.extent()
    if kept:
        check_rules(max(each.rules for each in kept))
    for snapshot in prefer([each for each in kept if each.sequence >= extent.first - 1]):
        if snapshot is not None:
            if snapshot.sequence > extent.last:
                await check_log_reaches(store, snapshot)
            try:
                return decode(await store.blobs.get(snapshot.key))
            except (BlobMissing, msgspec.DecodeError) as error:
                log.warning("The snapshot at record %d cannot be used: %s", snapshot.sequence, error)
        elif extent.first == 1:
            if extent.last:
                check_rules(await _rules_of_first_record(store))
            return State()
    raise BlobMissing("The log is trimmed, and no snapshot can be read: run `fleettune scrub`.")


async def latest_state(store: Store) -> State:
    """The state at the log's end, read without writing anything."""
    await catch_up(store, state := await starting_state(store))
    return state


async def catch_up(store: Store, state: State) -> None:
    last = await store.log.last_sequence()
    async with aclosing(store.log.follow(state.sequence)) as entries:
        while state.sequence < last:
            entry = await anext(entries)
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))


async def restore_marks(store: Store) -> set[str]:
    """Those of a restore that is unfinished. The log decides, since a put that was given up may land at any time."""
    last = await store.log.last_sequence()
    return {key for key in await store.blobs.keys(RESTORING) if Label.of(key).number >= last}


async def check_is_whole(store: Store) -> None:
    if await restore_marks(store):
        raise UserError(
            "A restore of this store has not finished: run `fleettune up --only store`, "
            "and the same `fleettune restore` again."
        )


def encode(state: State) -> tuple[str, bytes]:
    """Returns a snapshot's label and content."""
    data = msgspec.msgpack.encode(state)
    # The random word keeps two writers of one state apart, so that neither deletes what the other has finished.
    return f"{SNAPSHOT}.{state.sequence}.{state.round.number}.{RULES}.{len(data)}.{secrets.token_hex(4)}", data


def decode(data: bytes) -> State:
    return msgspec.msgpack.decode(data, type=State)


async def check_log_reaches(store: Store, snapshot: Snapshot) -> None:
    """It asks again, since a leader that was being deposed may have given too early an end."""
    if (last := await store.log.last_sequence()) < snapshot.sequence:
        raise UserError(
            f"The store's log has gone back from record {snapshot.sequence:,} to {last:,}: run `fleettune up --only "
            "store` and `fleettune backup`, and restore that into nodes with empty folders."
        )


async def _rules_of_first_record(store: Store) -> int:
    async with aclosing(store.log.follow(0)) as entries:
        return version_of((await anext(entries)).data)
