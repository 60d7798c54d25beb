"""Blobs as files in a folder. A file appears whole and synced, or not at all, so several nodes may share the folder."""

import asyncio
import errno
import os
import secrets
import shutil
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from fleettune.errors import UserError
from fleettune.store.blobs.calls import BATCH_BYTES, PIECE_BYTES, is_snapshot, is_store
from fleettune.store.disk_probe import LEAST_ROOM
from fleettune.wire.files import sync_folder_of

T = TypeVar("T")

_FORMAT, _FORMAT_PREFIX = "1", "format-"
_DRAFTS = "drafts"
_KEPT_FREE, _KEPT_FREE_BY_A_SNAPSHOT = 2 * LEAST_ROOM, LEAST_ROOM + (4 << 20)
"""The ledger may share the disk, and its node stops at `LEAST_ROOM`."""


def holds_blobs(root: Path) -> bool:
    return any(root.glob(f"{_FORMAT_PREFIX}*"))


class Folder:
    def __init__(self, root: Path, writer: str) -> None:
        """`writer` names the node, whose unfinished files no other may touch."""
        self.root, self._drafts, self._mark = root, root / _DRAFTS / writer, root / f"{_FORMAT_PREFIX}{_FORMAT}"
        # Apart, so that a read never waits for a slow sync, and the gate never waits for either.
        self._writers, self._readers = ThreadPoolExecutor(16), ThreadPoolExecutor(8)
        self._synced: set[Path] = set()
        formats = {path.name.removeprefix(_FORMAT_PREFIX) for path in root.glob(f"{_FORMAT_PREFIX}*")}
        if newer := formats - {_FORMAT}:
            raise UserError(f"{root} has blobs of format {max(newer)}, from a later release: run that release.")
        shutil.rmtree(self._drafts, ignore_errors=True)

    @property
    def is_marked(self) -> bool:
        return self._mark.exists()

    def create(self) -> None:
        if not self.is_marked:
            self.root.mkdir(0o700, exist_ok=True)
            self._mark.touch()
            sync_folder_of(self._mark)
            sync_folder_of(self.root)

    async def put(self, name: str, size: int, pieces: AsyncIterator[bytes]) -> None:
        draft = self._drafts / secrets.token_hex(8)
        kept_free = _KEPT_FREE_BY_A_SNAPSHOT if is_snapshot(name) else _KEPT_FREE
        file = await self.write(self._begin, draft, size + kept_free)
        try:
            batch: list[bytes] = []
            async for piece in pieces:
                batch.append(piece)
                if sum(map(len, batch)) >= PIECE_BYTES:
                    await self.write(file.writelines, batch)
                    batch = []
            await self.write(self._commit, file, batch, draft, name, kept_free)
        except BaseException:
            self._writers.submit(_discard, file, draft)
            raise

    async def put_all(self, blobs: Mapping[str, bytes]) -> None:
        """Writes several small blobs of one store. If it raises, some of them may be there."""
        await self.write(self._write_all, blobs)

    async def get_all(self, names: Iterable[str]) -> dict[str, bytes]:
        """Reads those that it can, up to `BATCH_BYTES` in all."""
        return await self._read(self._read_all, names)

    async def get(self, name: str) -> tuple[int, AsyncGenerator[bytes, None]]:
        file = await self._read(self._open, name)
        size = os.fstat(file.fileno()).st_size

        async def pieces() -> AsyncGenerator[bytes, None]:
            with file:
                for start in range(0, size, PIECE_BYTES):
                    yield await self._read(_piece_of, file, min(PIECE_BYTES, size - start))

        return size, pieces()

    async def stores(self) -> list[str]:
        return await self._read(self._stores)

    async def sizes(self, start: str, but: str = "") -> dict[str, int]:
        return await self._read(self._scan, start, but)

    async def delete(self, names: Iterable[str]) -> None:
        await self.write(self._unlink, [self.root / name for name in names])

    async def is_full(self) -> bool:
        return (await self._read(shutil.disk_usage, self.root)).free < LEAST_ROOM

    async def write(self, work: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._writers, work, *arguments)

    async def _read(self, work: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._readers, work, *arguments)

    def _check_is_there(self) -> None:
        """By its mark, since a disk that is not mounted leaves an empty folder."""
        if not self.is_marked:
            raise OSError(f"{self.root} is gone")

    def _check_room(self, room: int) -> None:
        if shutil.disk_usage(self.root).free < room:
            raise OSError(errno.ENOSPC, f"the disk of {self.root.resolve()} is full; free space on it")

    def _prepare(self, room: int) -> None:
        self._check_is_there()
        self._check_room(room)
        self._drafts.mkdir(parents=True, exist_ok=True)

    def _begin(self, draft: Path, room: int) -> BinaryIO:
        self._prepare(room)
        return draft.open("xb")

    def _commit(self, file: BinaryIO, rest: list[bytes], draft: Path, name: str, kept_free: int) -> None:
        with file:
            file.writelines(rest)
            file.flush()
            os.fsync(file.fileno())
        self._give_names({name: draft}, kept_free)

    def _write_all(self, blobs: Mapping[str, bytes]) -> None:
        """Sends every file to the disk before it waits for any, so that they share the file system's commit."""
        self._prepare(sum(map(len, blobs.values())) + _KEPT_FREE)
        drafts = {name: self._drafts / secrets.token_hex(8) for name in blobs}
        try:
            with ExitStack() as stack:
                files = [stack.enter_context(draft.open("xb")) for draft in drafts.values()]
                for file, data in zip(files, blobs.values(), strict=True):
                    file.write(data)
                    file.flush()
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                for file in files:
                    os.fsync(file.fileno())
            self._give_names(drafts, _KEPT_FREE)
        except OSError:
            for draft in drafts.values():
                draft.unlink(missing_ok=True)
            raise

    def _give_names(self, drafts: Mapping[str, Path], kept_free: int) -> None:
        """Moves synced drafts to their names, which are of one store."""
        self._check_room(kept_free)  # other nodes on this disk may have counted on the same room
        first = self.root / next(iter(drafts))
        if first.parent not in self._synced or not first.parent.exists():
            first.parent.mkdir(exist_ok=True)
            sync_folder_of(first.parent)
            self._synced.add(first.parent)
        for name, draft in drafts.items():
            draft.replace(self.root / name)
        sync_folder_of(first)

    def _read_all(self, names: Iterable[str]) -> dict[str, bytes]:
        found, room = {}, BATCH_BYTES
        for name in names:
            with suppress(OSError), (self.root / name).open("rb", buffering=0) as file:
                if os.fstat(file.fileno()).st_size <= room:
                    found[name] = file.read()
                    room -= len(found[name])
        return found

    def _open(self, name: str) -> BinaryIO:
        self._check_is_there()
        try:
            return (self.root / name).open("rb")
        except OSError as error:
            raise OSError(error.errno, f"it cannot read {self.root / name} ({error.strerror})") from None

    def _stores(self) -> list[str]:
        self._check_is_there()
        names = [each.name for each in os.scandir(self.root) if is_store(each.name) and each.is_dir()]
        return [name for name in names if name != _DRAFTS]

    def _scan(self, start: str, but: str) -> dict[str, int]:
        sizes = {}
        for store in self._stores():
            for file in os.scandir(self.root / store) if f"{store}/".startswith(start[: len(store) + 1]) else ():
                name = f"{store}/{file.name}"
                if name.startswith(start) and not (but and name.startswith(but)):
                    with suppress(FileNotFoundError):
                        sizes[name] = file.stat().st_size
        return sizes

    def _unlink(self, paths: list[Path]) -> None:
        for path in paths:
            path.unlink(missing_ok=True)
        for folder, path in {path.parent: path for path in paths}.items():
            if folder.exists():
                sync_folder_of(path)


def _piece_of(file: BinaryIO, size: int) -> bytes:
    """A bad sector reads as zeros, so the hash shows it like any other damage."""
    try:
        return file.read(size).ljust(size, b"\0")
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return bytes(size)


def _discard(file: BinaryIO, draft: Path) -> None:
    draft.unlink(missing_ok=True)
    with suppress(OSError):
        file.close()
