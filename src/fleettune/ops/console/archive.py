"""Copies the ledger's records out of the store before they are trimmed, as lines that any release can read."""

import asyncio
import fcntl
import gzip
import os
import re
import zlib
from collections.abc import Iterable, Iterator
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.state import EPOCH, State
from fleettune.ops.transcript.export import transcribe
from fleettune.ops.transcript.lines import Restored, decode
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

    def spans(self, restores: Iterable[Restored]) -> list[tuple[int, int]]:
        """The same, in parts, since the numbers jump at each restore that it holds."""
        jumps = (end for line in restores for end in (line.after, line.epoch * EPOCH))
        ends = [self.after, *jumps, self.last]
        return [(after, last) for after, last in zip(ends[::2], ends[1::2], strict=True) if after < last]


def archived_files(folder: Path) -> list[ArchiveFile]:
    named = ((_FILE_NAME.fullmatch(path.name), path) for path in folder.glob("*"))
    return sorted(ArchiveFile(int(name[1]), int(name[2]), path, name[3]) for name, path in named if name)


class _Held:
    """The numbers of the records that a folder has. A restore may bring back lower ones than its latest."""

    def __init__(self, files: Iterable[ArchiveFile]) -> None:
        self.spans: list[tuple[int, int]] = []
        """Each is of the numbers above its first, up to its second."""
        for after, last in sorted(span for file in files for span in _spans_in(file)):
            if self.spans and after <= self.spans[-1][1]:
                after, last = self.spans[-1][0], max(last, self.spans.pop()[1])
            self.spans.append((after, last))

    def has(self, after: int, last: int) -> bool:
        return any(start <= after and last <= end for start, end in self.spans)


async def archive(store: Store, folder: Path) -> Archived:
    """Adds a file for each stretch of records that the folder lacks. In the order of their names, its files make one
    `ledger.jsonl`."""
    added, has_more = await _add(store, folder)
    while has_more:
        more, has_more = await _add(store, folder)
        added = Archived(more.file or added.file, added.records + more.records, added.gap or more.gap)
    for newest in (await listed(store))[-1:]:  # only now, since the cure for a log that has gone back drops its records
        await check_log_reaches(store, newest)
    return added


async def _add(store: Store, folder: Path) -> tuple[Archived, bool]:
    """Adds the first stretch, and says whether there is another. It checks the files that the store could replace."""
    with _claimed(unfinished := folder / "unfinished") as raw:
        files, trimmed = archived_files(folder), (await store.log.extent()).first - 1
        held = await asyncio.to_thread(_Held, {*files[-1:], *(each for each in files if each.last % EPOCH >= trimmed)})
        state, last = await _state_before_lacking(store, held, trimmed), await store.log.last_sequence()
        after = end = state.number
        gap, has_more = bool(after) and not held.has(after, after), False
        count, encoder = 0, msgspec.json.Encoder()
        with gzip.GzipFile("", "wb", 3, raw) as file:
            async with aclosing(store.log.follow(state.sequence)) as entries:
                while state.sequence < last:
                    before, entry = state.number, await anext(entries)
                    lines = transcribe(state, entry.sequence, entry.time, records.decode(entry.data))
                    if held.has(state.number - 1, state.number):
                        after, end = (after, end) if count else (state.number, state.number)
                    elif before == end:
                        count, end = count + 1, state.number
                        file.write(encoder.encode_lines(lines))
                    else:
                        has_more = True
        origin = state.origin or store.identity
        if any(each.last > state.number or each.origin not in (None, origin) for each in files):
            raise UserError(f"{folder} holds the records of another ledger than this deployment's: name a new folder.")
        if not count:
            return Archived(None, 0, gap), False
        raw.flush()
        os.fsync(raw.fileno())
        finished = unfinished.replace(folder / f"ledger.{end:018}.after-{after}.of-{origin}.jsonl.gz")
    return Archived(str(finished), count, gap), has_more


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


def _spans_in(file: ArchiveFile) -> list[tuple[int, int]]:
    with suppress(gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError), gzip.open(file.path) as texts:
        found = (decode(x) for x in texts if b'"restored"' in x) if file.after // EPOCH < file.last // EPOCH else ()
        spans = file.spans(line for line in found if isinstance(line, Restored))
        texts.seek(0, os.SEEK_END)
        if file.path.stat().st_size:  # gzip reads a file of no bytes as one of no lines
            return spans
    raise UserError(f"{file.path} is damaged: move it away, and run this again before any trim.")


async def _state_before_lacking(store: Store, held: _Held, trimmed: int) -> State:
    """A later one than the oldest only if the folder has all that the log has before it."""

    def nearest(kept: list[Snapshot]) -> list[Snapshot | None]:
        latest = max((last for _, last in held.spans), default=0) % EPOCH
        return [*(each for each in reversed(kept) if each.sequence <= latest), *oldest_first(kept)]

    state = await starting_state(store, nearest)
    if state.sequence <= trimmed or held.has(state.epoch * EPOCH + trimmed, state.number):
        return state
    return await starting_state(store, oldest_first)
