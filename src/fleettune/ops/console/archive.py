"""Copies the ledger's records out of the store before they are trimmed, as lines that any release can read."""

import gzip
import os
import re
from contextlib import aclosing
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.state import EPOCH, State
from fleettune.ops.transcript.export import transcribe
from fleettune.store.client import Store
from fleettune.store.snapshots import Snapshot, oldest_first, starting_state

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
    folder.mkdir(parents=True, exist_ok=True)
    files = archived_files(folder)
    archived = max((file.last for file in files), default=0)
    state, last = await _state_before(store, archived), await store.log.last_sequence()
    after, gap = max(archived, state.number), state.number > archived
    count, encoder, unfinished = 0, msgspec.json.Encoder(), folder / "unfinished"
    with unfinished.open("wb") as raw:
        with gzip.GzipFile("", "wb", 3, raw) as file:
            async with aclosing(store.log.follow(state.sequence)) as entries:
                while state.sequence < last:
                    entry = await anext(entries)
                    lines = transcribe(state, entry.sequence, entry.time, records.decode(entry.data))
                    if state.number > archived:
                        count += 1
                        file.write(encoder.encode_lines(lines))
        raw.flush()
        os.fsync(raw.fileno())
    origin = state.origin or store.identity
    if archived > state.number or any(each.origin not in (None, origin) for each in files):
        unfinished.unlink()
        raise UserError(f"{folder} holds the records of another ledger than this deployment's: name a new folder.")
    if not count:
        unfinished.unlink()
        return Archived(None, 0, gap)
    finished = unfinished.replace(folder / f"ledger.{state.number:018}.after-{after}.of-{origin}.jsonl.gz")
    return Archived(str(finished), count, gap)


async def _state_before(store: Store, number: int) -> State:
    def nearest(kept: list[Snapshot]) -> list[Snapshot | None]:
        return [*(each for each in reversed(kept) if each.sequence <= number % EPOCH), *oldest_first(kept)]

    state = await starting_state(store, nearest)
    # After a restore, a lower sequence may be in a later epoch.
    return state if state.number <= number else await starting_state(store, oldest_first)
