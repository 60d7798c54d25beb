"""Copies the ledger's records out of the store before they are trimmed, as lines that any release can read."""

import asyncio
import fcntl
import gzip
import os
import re
import zlib
from collections.abc import Iterator
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.state import EPOCH, State
from fleettune.ops.transcript.export import transcribe
from fleettune.store.client import Store
from fleettune.store.snapshots import Snapshot, check_log_reaches, listed, oldest_first, starting_state
from fleettune.wire.files import sync_folder_of

_FILE_NAME = re.compile(r"ledger\.(\d+)\.after-(\d+)(?:\.of-([\w-]+))?\.jsonl\.gz")


@dataclass(frozen=True)
class Archived:
    file: str | None
    records: int
    gap: bool
    """Some records since the folder's last had been trimmed already, or were written under other rules."""


class ArchiveFile(NamedTuple):
    """A file of the records whose numbers are above `after`, up to `last`."""

    last: int
    after: int
    path: Path
    origin: str | None
    """The identity of the store in which its ledger began."""


def archived_files(folder: Path) -> list[ArchiveFile]:
    named = ((_FILE_NAME.fullmatch(path.name), path) for path in folder.glob("*"))
    return sorted(ArchiveFile(int(name[1]), int(name[2]), path, name[3]) for name, path in named if name)


async def archive(store: Store, folder: Path) -> Archived:
    """Adds one file of all that the folder lacks. In the order of their names, its files make one `ledger.jsonl`."""
    added = await _add(store, folder)
    for newest in (await listed(store))[-1:]:  # only now, since the cure for a log that has gone back drops its records
        await check_log_reaches(store, newest)
    return added


async def _add(store: Store, folder: Path) -> Archived:
    with _claimed(unfinished := folder / "unfinished") as raw:
        if files := archived_files(folder):
            await asyncio.to_thread(_check_is_whole, files[-1].path)
        archived = max((file.last for file in files), default=0)
        state, last = await _state_before(store, archived), await store.log.last_sequence()
        after, gap = max(archived, state.number), state.number > archived
        count, encoder = 0, msgspec.json.Encoder()
        with gzip.GzipFile("", "wb", 3, raw) as file:
            async with aclosing(store.log.follow(state.sequence)) as entries:
                while state.sequence < last:
                    entry = await anext(entries)
                    lines = transcribe(state, entry.sequence, entry.time, records.decode(entry.data))
                    if state.number > archived:
                        count += 1
                        file.write(encoder.encode_lines(lines))
        origin = state.origin or store.identity
        if archived > state.number or any(each.origin not in (None, origin) for each in files):
            raise UserError(f"{folder} holds the records of another ledger than this deployment's: name a new folder.")
        if not count:
            return Archived(None, 0, gap)
        raw.flush()
        os.fsync(raw.fileno())
        finished = unfinished.replace(folder / f"ledger.{state.number:018}.after-{after}.of-{origin}.jsonl.gz")
    return Archived(str(finished), count, gap)


@contextmanager
def _claimed(path: Path) -> Iterator[BinaryIO]:
    """An empty file that no other command writes. It goes unless the block renames it, and the folder is synced."""

    def is_at_path() -> bool:
        with suppress(FileNotFoundError):
            return os.path.samestat(path.stat(), os.fstat(file.fileno()))
        return False

    for folder in reversed([each for each in path.parents if not each.exists()]):
        folder.mkdir(exist_ok=True)
        sync_folder_of(folder)
    with path.open("ab") as file:
        is_claimed = False
        with suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_claimed = is_at_path()  # or the other command has just finished this very file
        if not is_claimed:
            raise UserError(f"Another `fleettune archive` is writing into {path.parent}: run this again once it ends.")
        try:
            file.truncate(0)
            yield file
        finally:
            if is_at_path():
                path.unlink()
    sync_folder_of(path)


def _check_is_whole(path: Path) -> None:
    with suppress(gzip.BadGzipFile, EOFError, zlib.error), gzip.open(path) as file:
        file.seek(0, os.SEEK_END)
        if path.stat().st_size:  # gzip reads a file of no bytes as one of no lines
            return
    raise UserError(f"{path} is damaged: move it away, and run this again before any trim.")


async def _state_before(store: Store, number: int) -> State:
    def nearest(kept: list[Snapshot]) -> list[Snapshot | None]:
        return [*(each for each in reversed(kept) if each.sequence <= number % EPOCH), *oldest_first(kept)]

    state = await starting_state(store, nearest)
    # After a restore, a lower sequence may be in a later epoch.
    return state if state.number <= number else await starting_state(store, oldest_first)
