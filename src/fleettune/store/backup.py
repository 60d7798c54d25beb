"""Copy the log and the blobs into a folder, and from there into an empty store, with the same numbers and times."""

import asyncio
import fcntl
import hashlib
import json
import os
import shutil
import struct
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing, contextmanager, suppress
from dataclasses import asdict, dataclass, field, fields, replace
from itertools import islice, zip_longest
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.store.blobs import key_of
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing, StoreFull
from fleettune.store.labels import RESTORING, SNAPSHOT, Label
from fleettune.store.log import Entry, Extent
from fleettune.store.snapshots import restore_marks
from fleettune.wire.files import replace_file

MANIFEST = "manifest.json"
_LOG, _BLOBS, _UNFINISHED = "log.bin", "blobs", "unfinished-backup"
_SPARE = "spare-"
_HEADER = struct.Struct("<QdI")  # sequence, time, length
_ENTRIES_IN_FLIGHT = 128
_PRIVATE = 0o600


@dataclass(frozen=True)
class Backup:
    last_sequence: int
    last_time: float  # of that entry: whatever the store acknowledged later is not in the backup
    log_sha256: str
    blobs: list[str]
    missing: list[str]  # wanted, but no node could supply them
    first_sequence: int  # the log had been trimmed of those before it
    store: str  # the identity of the store that it was taken from
    history: list[str] = field(default_factory=list)  # those of all its groups, and of the stores that it replaced

    @property
    def span(self) -> range:
        """The numbers of its log's entries."""
        return range(self.first_sequence, self.last_sequence + 1)

    @property
    def checksum(self) -> str:
        return hashlib.sha256(json.dumps(asdict(self)).encode()).hexdigest()


class LogDoesNotFit(StoreFull):
    """A restore has put its mark and all blobs into the store, which has no room for the log."""


class Draft:
    """A backup that is being written."""

    def __init__(self, store: Store, folder: Path) -> None:
        self.store, self.folder = store, folder
        self.first, self.last, self.last_time = 1, 0, 0.0
        self.copied: set[str] = set()
        self.wanted: set[str] = set()
        """The blobs of the finished backup. Any other that was copied on the way is dropped."""

    def begin_log(self, first: int) -> None:
        self.first, self.last = first, first - 1
        replace_file(self.folder / _LOG, b"", _PRIVATE)

    async def copy_log(self, through: int) -> AsyncIterator[Entry]:
        """Goes on from the last entry that it has, and yields each as it is written."""
        with (self.folder / _LOG).open("ab") as file:
            async with aclosing(self.store.log.follow(self.last)) as entries:
                while self.last < through:
                    self.last, self.last_time, data = entry = await anext(entries)
                    file.write(_HEADER.pack(self.last, self.last_time, len(data)) + data)
                    yield entry

    async def copy_blobs(self, keys: Iterable[str]) -> None:
        """Leaves out those that no node supplies."""
        for key in sorted(set(keys) - self.copied):
            try:
                data = await self.store.blobs.get(key)
            except BlobMissing:
                continue
            (path := self.folder / _BLOBS / key).touch(_PRIVATE)
            await asyncio.to_thread(path.write_bytes, data)
            self.copied.add(key)

    async def keep_spare(self, label: str, data: bytes) -> None:
        """Keeps a snapshot of the log's end, outside the manifest. It is restored only in place of a damaged log."""
        log_sha256 = await asyncio.to_thread(_sha256, self.folder / _LOG)
        (path := self.folder / _BLOBS / f"{_SPARE}{log_sha256}-{await key_of(label, data)}").touch(_PRIVATE)
        await asyncio.to_thread(path.write_bytes, data)


async def back_up(store: Store, folder: Path, copy: Callable[[Draft], Awaitable[None]]) -> Backup:
    """Safe while the store is in use. The manifest is written last, so a folder without one is not a backup."""
    with _claimed(folder):
        await copy(draft := Draft(store, folder))
        for key in draft.copied - draft.wanted:
            (folder / _BLOBS / key).unlink()
        blobs, missing = sorted(draft.wanted & draft.copied), sorted(draft.wanted - draft.copied)
        log_sha256 = await asyncio.to_thread(_sha256, folder / _LOG)
        source = store.identity, sorted(await store.history())
        backup = Backup(draft.last, draft.last_time, log_sha256, blobs, missing, draft.first, *source)
        await asyncio.to_thread(_sync, [*folder.rglob("*"), folder])
        write_manifest(folder, backup)
    return backup


def write_manifest(folder: Path, backup: Backup) -> None:
    manifest = asdict(backup) | {"checksum": backup.checksum}
    replace_file(folder / MANIFEST, json.dumps(manifest, indent=1).encode(), _PRIVATE)


@contextmanager
def _claimed(folder: Path) -> Iterator[None]:
    """Takes a new or empty folder, or one that a killed backup has left, and empties it again if the block fails."""
    if (folder / MANIFEST).exists():
        raise UserError(f"{folder} already holds a backup: choose another folder.")
    new = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(0o700, parents=True, exist_ok=True)
    with suppress(PermissionError):  # a folder may take files and yet not be readable
        _sync(each.parent for each in new)
    if any(folder.iterdir()) and not (folder / _UNFINISHED).exists():
        raise UserError(f"{folder} holds other files: choose a new or empty folder.")
    with (folder / _UNFINISHED).open("ab") as mark:
        try:
            fcntl.flock(mark, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UserError(f"Another backup is being written into {folder}: choose another folder.") from None
        shutil.rmtree(folder / _BLOBS, ignore_errors=True)
        try:
            (folder / _BLOBS).mkdir(0o700)
            yield
        except BaseException:
            for name in (MANIFEST, _LOG):
                (folder / name).unlink(missing_ok=True)
                (folder / name).with_suffix(".draft").unlink(missing_ok=True)
            shutil.rmtree(folder / _BLOBS, ignore_errors=True)
            raise
        finally:
            (folder / _UNFINISHED).unlink()


async def reserve_for_restore(store: Store) -> str | None:
    """Marks a store that is empty, so that no server begins a new ledger in it, and returns the mark's key."""
    if not await store.log.last_sequence() and not await store.blobs.keys():
        return await store.blobs.put(str(Label(RESTORING, 0)), b"")
    return None


async def restore(
    store: Store, folder: Path, closing_entry: bytes | None = None, earlier: Iterable[str] = ()
) -> Backup:
    """Fills an empty store, and appends `closing_entry`. If it is interrupted, run it again.

    Until it is done the store holds a mark, at which every reader of the ledger stops. It replaces the backup's
    store, and the `earlier` ones.
    """
    backup = await asyncio.to_thread(verified, folder)
    label, content = str(Label(RESTORING, backup.last_sequence + 1)), json.dumps(asdict(backup)).encode()
    mark, present = await key_of(label, content), await store.log.extent()
    keys = {key for key in await store.blobs.keys() if Label.of(key).kind != RESTORING}
    is_untrimmed = present.first == backup.first_sequence or not present.last
    has_no_more = is_untrimmed and present.last <= backup.last_sequence and keys <= set(backup.blobs)
    is_resumed = mark in await restore_marks(store)
    if not ((is_resumed or has_no_more) and await _agrees_with(store, present, folder)):
        raise UserError(
            "The store already holds another log, or this backup in full: restore into nodes with empty folders."
        )
    has_blobs = is_resumed and present.last >= backup.first_sequence  # an earlier run has come to the log
    try:
        await store.blobs.put(label, content)
        await store.replace([*backup.history, *earlier])
        await store.log.trim(backup.first_sequence - 1)
        for key in backup.blobs:
            await store.blobs.put(key.rpartition(".")[0], blob_in(folder, key))
        entries, has_blobs = (entry for entry in entries_in(folder) if entry.sequence > present.last), True
        while window := list(islice(entries, _ENTRIES_IN_FLIGHT)):
            await asyncio.gather(*map(store.log.reinstate, window))
        if closing_entry is not None:
            await store.log.append(closing_entry)
    except StoreFull as error:
        if has_blobs:
            raise LogDoesNotFit(*error.args) from None
        raise
    await store.blobs.delete(*await store.blobs.keys(RESTORING))
    return backup


async def _agrees_with(store: Store, present: Extent, folder: Path) -> bool:
    """Whether the store's entries are the backup's. A process that began just before the mark may have put one in."""
    async with aclosing(store.log.follow(present.first - 1)) as stored:
        for entry in entries_in(folder):
            if present.first <= entry.sequence <= present.last and await anext(stored) != entry:
                return False
    return True


def blob_in(folder: Path, key: str) -> bytes:
    return (folder / _BLOBS / key).read_bytes()


def entries_in(folder: Path) -> Iterator[Entry]:
    with (folder / _LOG).open("rb") as file:
        while header := file.read(_HEADER.size):
            sequence, time, length = _HEADER.unpack(header)
            yield Entry(sequence, time, file.read(length))


def write_as_links(folder: Path, backup: Backup, source: Path, more_blobs: dict[str, bytes]) -> None:
    """Makes a backup in `folder`, of `more_blobs` and links to another's files. It has all of that log, or none.

    It is for immediate use, and has no checksum, since an earlier release may have to read it.
    """
    (folder / _BLOBS).mkdir()
    for key in backup.blobs:
        (folder / _BLOBS / key).symlink_to((source / _BLOBS / key).absolute())
    for key, data in more_blobs.items():
        (folder / _BLOBS / key).write_bytes(data)
    if backup.first_sequence <= backup.last_sequence:
        (folder / _LOG).symlink_to((source / _LOG).absolute())
    else:
        (folder / _LOG).touch()
    backup = replace(backup, log_sha256=_sha256(folder / _LOG), blobs=[*backup.blobs, *more_blobs])
    (folder / MANIFEST).write_text(json.dumps(asdict(backup)))


def manifest_in(folder: Path) -> Backup:
    """Returns what the manifest says, whether or not it matches its checksum."""
    try:
        stored = _stored_manifest(folder)
        return Backup(**{each.name: stored[each.name] for each in fields(Backup) if each.name in stored})
    except (OSError, ValueError, TypeError):
        raise UserError(f"{folder} has no readable {MANIFEST}: name the folder of a finished backup.") from None


def _stored_manifest(folder: Path) -> dict[str, Any]:
    return dict(json.loads((folder / MANIFEST).read_text()))


def _matches_checksum(folder: Path, backup: Backup) -> bool:
    """A manifest from before release 0.4.0 has none, and passes. An unknown field may be the checksum, misspelt."""
    stored = _stored_manifest(folder)
    checksum = stored.pop("checksum", backup.checksum)
    return checksum == backup.checksum and stored.keys() <= asdict(backup).keys()


def verified(folder: Path) -> Backup:
    backup = manifest_in(folder)
    for path in _damaged_files(folder, backup):
        raise UserError(f"{path} is missing or damaged: restore from another copy of the backup.")
    logged = (each.sequence for each in entries_in(folder))
    has_its_log = all(expected == number for expected, number in zip_longest(backup.span, logged))
    if not (has_its_log and _matches_checksum(folder, backup)):
        raise UserError(f"{folder / MANIFEST} is damaged: restore from another copy of the backup.")
    return backup


@contextmanager
def sound_part(folder: Path) -> Iterator[tuple[Path, list[Path]]]:
    """Yields a backup without the damaged files, and those. A snapshot stands in for a log that is of no use.

    That is the spare one, of the log's end. Without it, the backup ends at its newest other snapshot. A damaged
    manifest is mended from the files as far as they tell, and is among the damaged ones unless that makes it whole.
    """
    backup = manifest_in(folder)
    damaged = _damaged_files(folder, backup)
    if not damaged and _matches_checksum(folder, backup):
        yield folder, []
        return
    listed = [key for key in backup.blobs if folder / _BLOBS / key not in damaged]
    as_listed, backup = backup, replace(backup, blobs=sorted([*listed, *_unlisted_blobs(folder, backup)]))
    if folder / _LOG not in damaged:
        backup = _with_span_of_log(folder, backup)
    if not (_matches_checksum(folder, as_listed) or _matches_checksum(folder, backup)):
        damaged.append(folder / MANIFEST)
    newest = max((label.number for label in map(Label.of, backup.blobs) if label.kind == SNAPSHOT), default=0)
    spare: dict[str, bytes] = {}
    if folder / _LOG in damaged or (not newest and backup.first_sequence > 1):
        spare = _sound_spare(folder, backup)
        if not (end := backup.last_sequence if spare else newest):
            path = next((each for each in damaged if each.name.startswith((_LOG, SNAPSHOT))), damaged[0])
            raise UserError(
                f"{path} is missing or damaged, and no sound snapshot is left: restore from another backup."
            )
        backup = replace(backup, first_sequence=end + 1, last_sequence=end)
    with tempfile.TemporaryDirectory() as scratch:
        write_as_links(Path(scratch), backup, folder, spare)
        yield Path(scratch), damaged


def _with_span_of_log(folder: Path, backup: Backup) -> Backup:
    numbers = [each.sequence for each in entries_in(folder)]
    return replace(backup, first_sequence=numbers[0], last_sequence=numbers[-1]) if numbers else backup


def _unlisted_blobs(folder: Path, backup: Backup) -> list[str]:
    """The damage may be in the manifest's spelling of a key. No snapshot is taken, since it may be another log's."""
    names = {path.name for path in (folder / _BLOBS).glob("*")} - set(backup.blobs)
    return sorted(name for name in names if not name.startswith((_SPARE, SNAPSHOT)) and has_sound_blob(folder, name))


def _sound_spare(folder: Path, backup: Backup) -> dict[str, bytes]:
    """By its key. A folder that was copied over another backup's may have that one's too, so the manifest decides."""
    paths = sorted((folder / _BLOBS).glob(f"{_SPARE}{backup.log_sha256}-{SNAPSHOT}.{backup.last_sequence}.*"))
    sound = [path for path in paths if has_sound_blob(folder, path.name)]
    return {path.name.rpartition("-")[2]: path.read_bytes() for path in sound[:1]}


def sound_snapshots(folder: Path) -> Iterator[tuple[str, bytes]]:
    """Each with its key, the spare one last."""
    for key in (backup := manifest_in(folder)).blobs:
        if Label.of(key).kind == SNAPSHOT and has_sound_blob(folder, key):
            yield key, blob_in(folder, key)
    yield from _sound_spare(folder, backup).items()


def has_sound_blob(folder: Path, key: str) -> bool:
    return _has_hash(folder / _BLOBS / key, key[-64:])


def _damaged_files(folder: Path, backup: Backup) -> list[Path]:
    hashes = {folder / _LOG: backup.log_sha256} | {folder / _BLOBS / key: key[-64:] for key in backup.blobs}
    return [path for path, expected in hashes.items() if not _has_hash(path, expected)]


def _has_hash(path: Path, expected: str) -> bool:
    with suppress(OSError):
        return _sha256(path) == expected
    return False


def _sync(paths: Iterable[Path]) -> None:
    """One by one, since `os.sync` reports no error, and waits for every disk of the machine."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
