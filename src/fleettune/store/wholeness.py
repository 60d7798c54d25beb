"""A mark that a disk has had all of a snapshot's messages, synced. What it lacks of them later, it was not fetching."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from fleettune.store.blocks import oldest_first
from fleettune.store.positions import Holding, messages_folder, read_holdings
from fleettune.wire.files import sync_folder_of

_PREFIX = "whole-"
_POLL_S = 3.0

_Version = tuple[Path, int, int]  # of a file: its size and time


def was_whole(data_folder: Path, group: str, holding: Holding) -> bool:
    return _mark(data_folder, group, holding).exists()


async def keep_marks(data_folder: Path) -> NoReturn:
    """Call while the server runs. No thread makes a mark, since one may outlast the server, and its disk."""
    synced: dict[str, set[_Version]] = {}
    while True:
        with suppress(OSError):  # a mark that is missing proves nothing
            holdings = await asyncio.to_thread(read_holdings, data_folder)
            due = {_mark(data_folder, group, each): each.stream for group, each in holdings.items() if each.is_whole}
            present = set(data_folder.glob(f"{_PREFIX}*"))
            for mark in present - due.keys():
                mark.unlink()
            for mark in due.keys() - present:
                folder = messages_folder(data_folder, stream := due[mark])
                synced[stream] = await asyncio.to_thread(_sync, folder, synced.get(stream, set()))
                mark.touch()
                await asyncio.to_thread(sync_folder_of, mark)
        await asyncio.sleep(_POLL_S)


def _mark(data_folder: Path, group: str, holding: Holding) -> Path:
    term, index = holding.snapshot
    return data_folder / f"{_PREFIX}{group}-{term}-{index}-{holding.needed}"


def _sync(folder: Path, already: set[_Version]) -> set[_Version]:
    synced = set()
    for path in oldest_first(folder):
        with suppress(FileNotFoundError):  # a running server removes files
            synced.add(version := (path, (status := path.stat()).st_size, status.st_mtime_ns))
            if version not in already:
                with path.open("rb") as file:
                    os.fsync(file.fileno())
    sync_folder_of(folder / "any")
    return synced
