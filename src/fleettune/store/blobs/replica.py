"""One node's share of three copies, and its repair from the other two.

A copy has an ID, which is never used again once it is deleted. A node removes a copy only when it is told of that very
deletion. What a peer merely lacks is therefore never taken for deleted.
"""

import asyncio
import hashlib
import logging
import os
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import aclosing, suppress
from itertools import islice
from pathlib import Path
from typing import NoReturn

from fleettune.store.blobs.calls import NODES, OWED, Peer, Reply, Request, Status, is_copy
from fleettune.store.blobs.folder import Folder
from fleettune.store.blobs.inventory import Inventory, store_of
from fleettune.wire.files import replace_file

logger = logging.getLogger(__name__)

REMEMBERED_DELETIONS = 250_000
"""A night of 40,000 devices. A copy whose deletion all three nodes have forgotten is left to the sweep."""
_ID_BYTES = 8
_COMPARE_S, _FIRST_COMPARE_S = 2.0, 0.2
_FETCHES = 2
_REST_S_A_COPY = 0.001
"""Between two readings of the folder. A file takes some 10 µs, so they get a hundredth of the time."""
_ALL = "*"


class Replica:
    def __init__(self, folder: Folder, peers: Sequence[Peer], is_vouched: Callable[[], bool]) -> None:
        self.is_sure = False
        """Whether it knows of all that it has ever confirmed. A node cannot tell that its disk is old, so at each start
        it must first hear both peers' lists, unless the operator has vouched for it."""
        self.is_behind = False
        """Whether it has lacked a peer's copy since it started, or at two comparisons in a row."""
        self.stores_in_use: set[str] = set()
        """Those that clients have named, here or to a peer. It fetches no other's blobs, or an old disk would bring
        back a store that has been replaced."""
        self._folder, self._peers, self._is_vouched = folder, peers, is_vouched
        self.inventory = Inventory()
        self._arriving: set[str] = set()
        self._lacked: set[str] = set()
        """The copies that a peer had at the last comparison, and this node had not."""
        self._unreadable: dict[str, str] = {}
        """Why a store's folder could not be listed at the last look. Under `_ALL`, why none could."""
        self._deleted: dict[bytes, None] = {}
        self._deletions_file, self._noting = folder.root / "deleted", asyncio.Lock()

    async def load(self) -> None:
        with suppress(OSError):
            ids = self._deletions_file.read_bytes()
            self._deleted = dict.fromkeys(ids[at : at + _ID_BYTES] for at in range(0, len(ids), _ID_BYTES))
        await self._read_folder()

    def check_can_read(self, name: str) -> None:
        """Raises `OSError` unless it knows what its disk holds of the store with which the name begins."""
        if why := self._unreadable.get(_ALL) or self._unreadable.get(store_of(name)):
            raise OSError(why)

    def has(self, copy: str) -> bool:
        return self.inventory.size_of(copy) != OWED or _id_of(copy) in self._deleted

    def knows_of(self, name: str) -> bool:
        return bool(self.inventory.copies_of(name))

    def deleted_among(self, copies: Iterable[str]) -> list[str]:
        return [copy for copy in copies if _id_of(copy) in self._deleted]

    async def put(self, name: str, size: int, pieces: AsyncIterator[bytes]) -> None:
        await self._take_in({name: size}, self._folder.put(name, size, pieces))

    async def put_all(self, blobs: Mapping[str, bytes]) -> None:
        await self._take_in({name: len(data) for name, data in blobs.items()}, self._folder.put_all(blobs))

    async def get(self, name: str) -> tuple[int, AsyncGenerator[bytes, None]]:
        for copy in self._held_copies_of(name):
            with suppress(FileNotFoundError):
                return await self._folder.get(copy)
            self._note(copy, OWED)
        raise FileNotFoundError(name)

    async def get_all(self, names: Iterable[str]) -> dict[str, bytes]:
        found = await self._folder.get_all([copy for name in names for copy in self._held_copies_of(name)[:1]])
        return {copy.partition("@")[0]: data for copy, data in found.items()}

    async def check(self, name: str) -> bool:
        """Reads every copy of the blob, and says whether any is sound."""
        await self._folder.write(self._folder.create)
        return any([await self.check_copy(copy) for copy in self.inventory.copies_of(name)])

    async def check_copy(self, copy: str) -> bool:
        """Whether it is sound. One that is damaged stays on the disk until a sound one takes its place."""
        size = OWED
        try:
            found, pieces = await self._folder.get(copy)
            size = found if await has_hash(copy.partition("@")[0], pieces) else OWED
        except FileNotFoundError:
            pass
        except OSError:  # it may be sound, so it is not noted as owed
            if (data := await self._from_a_peer(copy)) is None:
                raise
            await self.put(copy, size := len(data), whole(data))
        if size == OWED and self.inventory.size_of(copy) != OWED:
            logger.error("The copy %s is damaged or gone, and will be fetched from a peer.", copy)
        self._note(copy, size)
        return self.inventory.size_of(copy) != OWED

    async def sizes(self, start: str, but: str = "") -> dict[str, int]:
        return self.inventory.sizes(start, but)

    async def delete(self, names: Iterable[str]) -> None:
        for copy in (copies := list(names)):
            self._deleted[_id_of(copy)] = None
            self._note(copy, OWED)
        try:
            async with self._noting:
                if is_too_long := len(self._deleted) > 2 * REMEMBERED_DELETIONS:
                    self._deleted = dict.fromkeys(
                        islice(self._deleted, len(self._deleted) - REMEMBERED_DELETIONS, None)
                    )
                write, ids = (replace_file, self._deleted) if is_too_long else (_append, map(_id_of, copies))
                await self._folder.write(write, self._deletions_file, b"".join(ids))
        finally:
            await self._folder.delete(copies)

    async def keep_repairing(self) -> NoReturn:
        """Compares lists apart from fetching, so that a long fetch keeps no node unsure."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_fetching())
            tasks.create_task(self._keep_reading_folder())
            while True:
                self.is_sure |= self._is_vouched()
                await self._compare()
                await asyncio.sleep(_COMPARE_S if self.is_sure else _FIRST_COMPARE_S)

    async def _take_in(self, sizes: Mapping[str, int], writing: Awaitable[None]) -> None:
        self._arriving.update(sizes)
        try:
            await writing
        finally:
            self._arriving.difference_update(sizes)
        for copy, size in sizes.items():
            self._note(copy, size)
        if deleted := self.deleted_among(sizes):
            await self._folder.delete(deleted)

    async def _compare(self) -> None:
        """Learns of each copy and each deletion that a peer knows of. Peers list only the shards that differ."""
        request = Request("compare", NODES, digests=dict(self.inventory.digests))
        listings = _answered(await asyncio.gather(*(peer.call(request) for peer in self._peers)))
        self.stores_in_use.update(*(reply.stores for reply in listings))
        differences = (self.inventory.sizes_in(reply.shards).keys() ^ reply.sizes.keys() for reply in listings)
        disputed = sorted(set[str]().union(*differences))
        request = Request("deleted", NODES, names=disputed)
        answers = _answered(await asyncio.gather(*(peer.call(request) for peer in self._peers if disputed)))
        if deleted := {copy for reply in answers for copy in reply.sizes}.difference(self.deleted_among(disputed)):
            with suppress(OSError):
                await self.delete(deleted)
        for copy in disputed:
            self._note(copy, self.inventory.size_of(copy))
        held = {copy for reply in listings for copy, size in reply.sizes.items() if size != OWED}
        lacked = {copy for copy in held if not self.has(copy) and self._is_wanted(copy)} - self._arriving
        self.is_behind, self._lacked = bool(lacked & self._lacked if self.is_sure else lacked), lacked
        if len(listings) == len(self._peers) and (len(answers) == len(self._peers) or not disputed):
            self.is_sure = True

    async def _keep_fetching(self) -> NoReturn:
        while True:
            owed = filter(self._is_wanted, list(self.inventory.owed))
            await asyncio.gather(*(self._fetch(owed) for _ in range(_FETCHES)))
            await asyncio.sleep(_COMPARE_S / 2)

    async def _keep_reading_folder(self) -> NoReturn:
        while True:
            with suppress(OSError):
                await self._folder.write(self._folder.create)
            await self._read_folder()
            await asyncio.sleep(_COMPARE_S / 2 + _REST_S_A_COPY * len(self.inventory))

    async def _read_folder(self) -> None:
        """Notes the files that have come and gone. A folder that cannot be listed says nothing of its own."""
        known, found, unreadable = self.inventory.sizes(), dict[str, int](), dict[str, str]()
        try:
            for store in await self._folder.stores():
                try:
                    found |= await self._folder.sizes(f"{store}/")
                except OSError as error:
                    unreadable[store] = _cannot_read(self._folder.root / store, error)
        except OSError as error:
            unreadable[_ALL] = _cannot_read(self._folder.root, error)
        for store in unreadable.keys() - self._unreadable.keys():
            logger.error("This node leaves some blobs out, since %s.", unreadable[store])
        for copy in known.keys() - found.keys():
            if known[copy] != OWED and unreadable.keys().isdisjoint({_ALL, store_of(copy)}):
                self._note(copy, OWED)
        unseen = found.keys() - known.keys()
        if self._unreadable:
            unseen |= {copy for copy in found if self._unreadable.keys() & {_ALL, store_of(copy)}}
        for copy in (new := set(filter(is_copy, unseen)) - self._arriving):
            self._note(copy, found[copy])
        self._unreadable = unreadable
        if deleted := self.deleted_among(new):
            with suppress(OSError):
                await self._folder.delete(deleted)

    async def _fetch(self, copies: Iterable[str]) -> None:
        for copy in copies:
            if not (self.has(copy) or copy in self._arriving) and (data := await self._from_a_peer(copy)) is not None:
                try:
                    await self.put(copy, len(data), whole(data))
                except OSError:  # its disk is full, or takes no writes, which its probe reports
                    return

    async def _from_a_peer(self, copy: str) -> bytes | None:
        for peer in sorted(self._peers, key=lambda peer: peer.troubled_at):
            reply = await peer.call(Request("get", NODES, name := copy.partition("@")[0]))
            if reply.status is Status.OK and await has_hash(name, whole(reply.data)):
                return reply.data
            if reply.status is Status.OK:
                await peer.call(Request("check", NODES, name))
        return None

    def _is_wanted(self, copy: str) -> bool:
        return store_of(copy) in self.stores_in_use

    def _held_copies_of(self, name: str) -> list[str]:
        return [copy for copy, size in self.inventory.copies_of(name).items() if size != OWED]

    def _note(self, copy: str, size: int) -> None:
        if _id_of(copy) in self._deleted:
            self.inventory.forget(copy)
        else:
            self.inventory.note(copy, size)


async def has_hash(name: str, pieces: AsyncGenerator[bytes, None]) -> bool:
    digest = hashlib.sha256()
    async with aclosing(pieces):
        async for piece in pieces:
            await asyncio.to_thread(digest.update, piece)
    return digest.hexdigest() == name[-64:]


async def whole(data: bytes) -> AsyncGenerator[bytes, None]:
    yield data


def _answered(replies: Iterable[Reply]) -> list[Reply]:
    return [reply for reply in replies if reply.status is not Status.FAILED]


def _cannot_read(folder: Path, error: OSError) -> str:
    return f"it cannot read {folder} ({error.strerror or error})"


def _id_of(copy: str) -> bytes:
    return bytes.fromhex(copy.partition("@")[2])


def _append(path: Path, ids: bytes) -> None:
    with path.open("ab") as file:
        file.truncate(file.tell() - file.tell() % _ID_BYTES)  # a crash may have torn the last
        file.write(ids)
        file.flush()
        os.fsync(file.fileno())
