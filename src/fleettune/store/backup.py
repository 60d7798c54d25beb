"""Copy the log and the blobs into a folder, and from there into an empty store, with the same numbers and times."""

import asyncio
import hashlib
import json
import os
import struct
from collections.abc import Iterator
from contextlib import aclosing, suppress
from dataclasses import asdict, dataclass
from itertools import islice
from pathlib import Path

from fleettune.errors import UserError
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing, Trimmed
from fleettune.store.log import Entry, Extent

_MANIFEST, _LOG, _BLOBS = "manifest.json", "log.bin", "blobs"
_HEADER = struct.Struct("<QdI")  # sequence, time, length
_PASSES = 5
_ENTRIES_IN_FLIGHT = 128


@dataclass(frozen=True)
class Backup:
    last_sequence: int
    last_time: float  # of that entry: whatever the store acknowledged later is not in the backup
    log_sha256: str
    blobs: list[str]
    missing: list[str]  # listed but not readable: half written, damaged, or deleted while the backup ran
    first_sequence: int = 1  # the log had been trimmed of those before it


async def back_up(store: Store, folder: Path) -> Backup:
    """Safe while the store is in use. The manifest is written last, so a folder without one is not a backup."""
    if (folder / _MANIFEST).exists():
        raise UserError(f"{folder} already holds a backup: choose another folder.")
    (folder / _BLOBS).mkdir(parents=True, exist_ok=True)
    copied: set[str] = set()
    while True:
        extent, wanted = await _copy_blobs(store, folder, copied)
        with suppress(Trimmed):
            last_time = await _copy_log(store, extent, folder / _LOG)
            break
    for key in copied - wanted:
        (folder / _BLOBS / key).unlink()
    blobs, missing = sorted(wanted & copied), sorted(wanted - copied)
    backup = Backup(extent.last, last_time, _sha256(folder / _LOG), blobs, missing, extent.first)
    await asyncio.to_thread(os.sync)
    with (folder / _MANIFEST).open("w") as manifest:
        json.dump(asdict(backup), manifest, indent=1)
        manifest.flush()
        os.fsync(manifest.fileno())
    return backup


async def restore(store: Store, folder: Path) -> Backup:
    """Run it before any other server uses the store. If it is interrupted, run it again."""
    backup = await asyncio.to_thread(verified, folder)
    entries, present = entries_in(folder), await store.log.extent()
    another_log = UserError("The store already holds another log: restore into nodes with empty folders.")
    if present.last and present.first != backup.first_sequence:
        raise another_log
    async with aclosing(store.log.follow(present.first - 1)) as stored:
        for _ in range(present.first, present.last + 1):
            if await anext(stored) != next(entries, None):
                raise another_log
    await store.log.trim(backup.first_sequence - 1)
    for key in backup.blobs:
        await store.blobs.put(key.rpartition(".")[0], blob_in(folder, key))
    while window := list(islice(entries, _ENTRIES_IN_FLIGHT)):
        await asyncio.gather(*map(store.log.reinstate, window))
    return backup


async def _copy_blobs(store: Store, folder: Path, copied: set[str]) -> tuple[Extent, set[str]]:
    """Adds to `copied`. Returns a moment of the log, and the blobs that existed then."""
    for _ in range(_PASSES):
        # A blob that the log needs at that moment is in one of the two lists. If one vanishes, try a later moment.
        wanted = set(await store.blobs.keys())
        extent = await store.log.extent()
        wanted.update(await store.blobs.keys())
        copied.update([key for key in sorted(wanted - copied) if await _copy_blob(store, key, folder)])
        if wanted - copied <= set(await store.blobs.keys()):
            break
    return extent, wanted


def blob_in(folder: Path, key: str) -> bytes:
    return (folder / _BLOBS / key).read_bytes()


async def _copy_blob(store: Store, key: str, folder: Path) -> bool:
    try:
        data = await store.blobs.get(key)
    except BlobMissing:
        return False
    (folder / _BLOBS / key).write_bytes(data)
    return True


async def _copy_log(store: Store, extent: Extent, path: Path) -> float:
    last_time = 0.0
    with path.open("wb") as file:
        async with aclosing(store.log.follow(extent.first - 1)) as entries:
            for _ in range(extent.first, extent.last + 1):
                sequence, last_time, data = await anext(entries)
                file.write(_HEADER.pack(sequence, last_time, len(data)) + data)
    return last_time


def entries_in(folder: Path) -> Iterator[Entry]:
    with (folder / _LOG).open("rb") as file:
        while header := file.read(_HEADER.size):
            sequence, time, length = _HEADER.unpack(header)
            yield Entry(sequence, time, file.read(length))


def verified(folder: Path) -> Backup:
    try:
        backup = Backup(**json.loads((folder / _MANIFEST).read_text()))
    except (OSError, ValueError, TypeError):
        raise UserError(f"{folder} has no readable {_MANIFEST}: name the folder of a finished backup.") from None
    hashes = {folder / _LOG: backup.log_sha256} | {folder / _BLOBS / key: key[-64:] for key in backup.blobs}
    for path, expected in hashes.items():
        if not path.is_file() or _sha256(path) != expected:
            raise UserError(f"{path} is missing or damaged: restore from another copy of the backup.")
    return backup


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
