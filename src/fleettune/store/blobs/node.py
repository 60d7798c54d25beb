"""The half of a store node that serves blobs. It does so whether or not the node's gate lets NATS run."""

import asyncio
import errno
import logging
import math
import time
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Coroutine, Iterable, Mapping
from contextlib import aclosing, asynccontextmanager, closing, suppress
from dataclasses import dataclass
from pathlib import Path
from string import digits
from typing import Any, NoReturn, Protocol

import msgspec

from fleettune.errors import UserError
from fleettune.store.blobs import calls
from fleettune.store.blobs.calls import FOLDER, NODES, OWED, Peer, Reply, Request, Status
from fleettune.store.blobs.claim import ClaimedBucket
from fleettune.store.blobs.folder import Folder, holds_blobs
from fleettune.store.blobs.inventory import store_of
from fleettune.store.blobs.quorum import PATIENCE_S
from fleettune.store.blobs.replica import Replica, has_hash, whole
from fleettune.store.disk_probe import IS_FULL, in_time
from fleettune.store.identity import identity_of
from fleettune.store.server import BLOBS_FOLDER, BLOBS_VOUCHED_FILE, DATA_FOLDER, LOG_VOUCHED_FILE, StoreNode
from fleettune.wire.files import replace_file

logger = logging.getLogger(__name__)

_PLACE_FILE = "blobs-place"
_SHARE_OF_QUOTA = 0.75
"""The rest of a node's quota is the ledger's."""
_SNAPSHOTS_SHARE = 0.25
"""Snapshots may take this much of the blobs' quota, however much the other blobs have taken."""
_BEAT_S, _HEALTH_S, _RECOUNT_S = 0.4, 2.0, 5.0
_REST_S_A_BLOB = 0.0005
"""A large folder or bucket is counted less often."""
_IDLE_S = 600.0
"""For a caller's next call, for its reading one piece, for hashing a blob, and for many calls to a bucket."""
_SLOWEST_BYTES_PER_S = 1e6
"""A disk or a bucket that is slower than this, after `PATIENCE_S`, is taken to have hung."""
_UNSURE = "it has not heard both of its peers since it started"
_BEHIND = "it is fetching blobs from its peers"
_READS = "get", "gather"
_OF_BLOBS = *_READS, "check", "copies"
"""The calls that name blobs, and not their copies."""
_MOST_PUTS = 128
"""Each holds about 2 MB. Beyond these, a node with a slow disk falls behind, and catches up by repair."""


class FolderGone(UserError):
    """The blobs' one folder is not there. Its disk may yet be mounted."""


class Shelf(Protocol):
    """Where a node keeps blobs. Each call raises `OSError`, and `get` raises `FileNotFoundError` for one it lacks."""

    async def put(self, name: str, size: int, pieces: AsyncIterator[bytes]) -> None: ...
    async def put_all(self, blobs: Mapping[str, bytes]) -> None: ...
    async def get(self, name: str) -> tuple[int, AsyncGenerator[bytes, None]]: ...
    async def get_all(self, names: Iterable[str]) -> dict[str, bytes]: ...
    async def sizes(self, start: str, but: str = "") -> dict[str, int]: ...
    async def delete(self, names: Iterable[str]) -> None: ...


@dataclass
class _Usage:
    counted_at: float = -math.inf
    bytes: int = 0
    blobs: int = 0
    counting: asyncio.Task[None] | None = None

    @property
    def is_stale(self) -> bool:
        return time.monotonic() > self.counted_at + _RECOUNT_S + _REST_S_A_BLOB * self.blobs


class BlobNode:
    def __init__(self, place: str, shelf: Shelf, max_bytes: int, folder: Folder | None) -> None:
        """`folder` is where the shelf keeps its files, unless it is a bucket."""
        self._folder = folder
        self._place, self._shelf, self._quota = place, shelf, int(_SHARE_OF_QUOTA * max_bytes)
        self._replica = shelf if isinstance(shelf, Replica) else None
        self._bucket = shelf if isinstance(shelf, ClaimedBucket) else None
        self._usage: dict[str, _Usage] = {}
        self._arriving: Counter[str] = Counter()
        self._puts = 0
        self._last_named = ""
        """How the names in the latest call began. Outside the first group, only so does a node know its store."""
        self.report: Callable[[], object] = lambda: None
        """The start gate's, which peers ask for on the same connections."""
        self.upgrading_from = ""
        """The earlier release, for as long as `fleettune upgrade` runs this node."""

    def use(self, store: str) -> None:
        """Repairs that store's copies from now on, without waiting for a client to name it."""
        if self._replica:
            self._replica.stores_in_use.add(store)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Answers one connection's calls, until it ends or falls silent."""
        loop = asyncio.get_running_loop()
        with closing(writer), suppress(OSError, EOFError, RuntimeError, msgspec.DecodeError):
            async with asyncio.timeout(None) as silence:

                def allow(seconds: float) -> None:
                    if not silence.expired():
                        silence.reschedule(loop.time() + seconds)

                while True:
                    allow(_IDLE_S)
                    request = await calls.read_frame(reader, Request, lambda: allow(_IDLE_S))
                    await self._call(request, reader, writer, allow)
        writer.transport.abort()

    async def _call(
        self,
        request: Request,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        allow: Callable[[float], None],
    ) -> None:
        is_long = request.verb == "check" or (self._bucket and request.verb in ("list", "delete"))
        work_s = _IDLE_S if is_long else PATIENCE_S + request.size / _SLOWEST_BYTES_PER_S

        async def arriving() -> AsyncIterator[bytes]:
            allow(calls.SILENCE_S)
            async for piece in calls.pieces_of(reader, request.size, lambda: allow(work_s)):
                yield piece
                allow(calls.SILENCE_S)
            allow(work_s)

        async def beat() -> None:
            with suppress(RuntimeError):
                while request.verb not in _READS and not writer.is_closing():  # a reader had better ask another node
                    await asyncio.sleep(_BEAT_S)
                    writer.write(calls.BEAT)

        allow(work_s)
        pieces, beating, content = arriving(), asyncio.create_task(beat()), None
        try:
            reply, content = await self._answer(request, pieces)
        except OSError as error:
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            reply = Reply(Status.FULL if is_full else Status.FAILED, error.strerror or str(error))
        finally:
            beating.cancel()
        writer.write(calls.frame(reply))
        async for _ in pieces:  # those of a put that was refused
            pass
        if content is not None:
            async with aclosing(content):
                async for piece in content:
                    allow(_IDLE_S)
                    writer.write(piece)
                    await writer.drain()

    async def _answer(
        self, request: Request, pieces: AsyncIterator[bytes]
    ) -> tuple[Reply, AsyncGenerator[bytes, None] | None]:
        if request.verb == "report":
            return Reply(text=msgspec.json.encode(self.report()).decode()), None
        if request.verb == "upgrading":
            return Reply(text=self.upgrading_from), None
        if request.verb == "claim":
            return Reply(await self._bucket.standing() if self._bucket else Status.UNSURE), None
        if request.verb == "place":
            if self.upgrading_from and request.name != calls.THE_UPGRADE:
                raise OSError(calls.UPGRADING)
            return Reply(text=self._place), None
        if request.verb == "health":
            return await self._health(request.name or self._last_named), None
        first = request.name or next(iter(request.names), "")
        is_of_a_store = bool(first) and request.verb not in ("deleted", "delete")
        if self._replica and is_of_a_store:  # peers name no store, and learn what it knows, as from an empty disk
            self._replica.check_can_read(first)
        if request.place != self._place:
            raise OSError(f"its store.blobs is {self._place!r}, and others' is {request.place!r}: make them the same")
        is_valid = calls.is_copy if self._replica and request.verb not in _OF_BLOBS else calls.is_blob
        if request.verb not in ("list", "compare") and not all(map(is_valid, request.names or [request.name])):
            raise OSError("that is no blob's name")
        if is_of_a_store and request.verb not in _READS:
            self.use(store_of(first))
            self._last_named = f"{store_of(first)}/"
        if request.verb == "gather":
            found = await self._shelf.get_all(request.names)
            data = b"".join(found.values())
            return Reply(sizes={name: len(each) for name, each in found.items()}, size=len(data)), whole(data)
        if request.verb != "get":
            return await self._reply_to(request, pieces), None
        try:
            size, content = await self._shelf.get(request.name)
        except FileNotFoundError:
            return self._lack_of(request.name), None
        return Reply(size=size), content

    async def _reply_to(self, request: Request, pieces: AsyncIterator[bytes]) -> Reply:
        shelf, replica, name = self._shelf, self._replica, request.name
        match request.verb:
            case "put":
                await self._put(dict(zip(request.names, request.sizes, strict=False)), pieces)
            case "delete":
                await shelf.delete(request.names)
            case "has" if replica and not all(map(replica.has, request.names)):
                return Reply(Status.UNSURE, "it has yet to get the blob")
            case "check":
                with suppress(FileNotFoundError):
                    if await (replica.check(name) if replica else has_hash(name, (await shelf.get(name))[1])):
                        return Reply()
                return self._lack_of(name)
            case "list" | "copies" | "compare" | "deleted":
                return await self._listing(request)
        return Reply()

    async def _listing(self, request: Request) -> Reply:
        replica = self._replica
        if replica is None:
            return Reply(sizes=await self._shelf.sizes(request.name, request.but), quota=self._quota)
        reply = Reply() if replica.is_sure else Reply(Status.UNSURE, _UNSURE)
        reply.quota, reply.stores = self._quota, sorted(replica.stores_in_use)
        match request.verb:
            case "deleted":
                reply.sizes = dict.fromkeys(replica.deleted_among(request.names), 0)
            case "copies":
                for name in request.names:
                    reply.sizes |= replica.inventory.copies_of(name)
            case "compare":
                reply.shards = replica.inventory.shards_unlike(request.digests)
                reply.sizes = replica.inventory.sizes_in(reply.shards)
            case _:
                reply.sizes = await replica.sizes(request.name, request.but)
        return reply

    async def _health(self, start: str) -> Reply:
        if self._bucket:
            return Reply(text=await self._bucket.trouble(), quota=self._quota, used=self._usage_of(start).bytes)
        if replica := self._replica:
            replica.check_can_read(start)
            used = replica.inventory.bytes_in(store_of(start))
        else:
            used = sum((await self._shelf.sizes(start)).values())
        trouble = "" if not replica else _UNSURE if not replica.is_sure else _BEHIND if replica.is_behind else ""
        if self._folder and await self._folder.is_full():  # it may be on another disk than the node's own folder
            trouble = f"{IS_FULL}: free space under {self._folder.root}" + (trouble and f" ({trouble})")
        return Reply(text=trouble, quota=self._quota, used=used)

    def _lack_of(self, name: str) -> Reply:
        if self._replica and self._replica.knows_of(name):
            return Reply(Status.UNSURE, "it has yet to fetch a sound copy")
        return Reply(Status.UNSURE, _UNSURE) if self._replica and not self._replica.is_sure else Reply(Status.MISSING)

    async def _put(self, sizes: dict[str, int], pieces: AsyncIterator[bytes]) -> None:
        """Stores those of the blobs that it lacks. Their bytes follow one another in `pieces`."""
        is_too_large = len(sizes) > 1 and sum(sizes.values()) > calls.BATCH_BYTES
        if is_too_large or len(set(map(store_of, sizes))) != 1:
            raise OSError("those blobs cannot be put together")
        lacking = {name: size for name, size in sizes.items() if not await self._has_sound_copy(name)}
        if not lacking:
            return
        async with self._room_for(lacking):
            if len(sizes) == 1:
                await self._shelf.put(*next(iter(sizes.items())), pieces)
            else:
                parts = calls.cut_up(b"".join([each async for each in pieces]), sizes.values())
                await self._shelf.put_all({name: x for name, x in zip(sizes, parts, strict=True) if name in lacking})

    async def _has_sound_copy(self, copy: str) -> bool:
        with suppress(OSError):  # a copy that cannot be read is written anew
            return bool(self._replica and self._replica.has(copy) and await self._replica.check_copy(copy))
        return False

    @asynccontextmanager
    async def _room_for(self, blobs: dict[str, int]) -> AsyncIterator[None]:
        """In a folder or a bucket, what other nodes have put since the last count is not counted yet."""
        store, size = store_of(next(iter(blobs))), sum(blobs.values())
        if self._puts >= _MOST_PUTS:
            raise OSError("it is busy")
        self._puts += 1
        self._arriving[store] += size
        try:
            usage = self._usage_of(f"{store}/")
            if usage.bytes + self._arriving[store] > self._quota or (usage.is_stale and not self._bucket):
                await self._count_for(blobs, store, usage)
            yield
            usage.bytes += size
        finally:
            self._puts -= 1
            self._arriving[store] -= size

    async def _count_for(self, blobs: dict[str, int], store: str, usage: _Usage) -> None:
        """Counts the store's blobs anew, and raises `OSError` unless those that are arriving fit beside them."""
        if usage.blobs:  # puts that come meanwhile go by the last count
            usage.counted_at = time.monotonic()
        sizes = await self._shelf.sizes(f"{store}/")
        usage.counted_at = time.monotonic()
        usage.bytes = sum(each for other, each in sizes.items() if each != OWED and other not in blobs)
        usage.blobs, size = len(sizes), sum(blobs.values())
        if not size or usage.bytes + self._arriving[store] <= self._quota:
            return
        snapshots = size + sum(each for other, each in sizes.items() if calls.is_snapshot(other))
        if not (all(map(calls.is_snapshot, blobs)) and snapshots <= _SNAPSHOTS_SHARE * self._quota):
            raise OSError(errno.EDQUOT, "the quota is used up; raise store.max_gb")

    def _usage_of(self, start: str) -> _Usage:
        """Returns the latest count of the names that begin so.

        A bucket lists a thousand names a call, so it is counted in the background, and nobody waits for that.
        """
        if self._replica:
            return _Usage(counted_at=math.inf, bytes=self._replica.inventory.bytes_in(store_of(start)))
        usage = self._usage.setdefault(start, _Usage())
        if self._bucket and usage.is_stale and not usage.counting:
            usage.counting = asyncio.create_task(self._recount(start, usage, usage.bytes))
        return usage

    async def _recount(self, start: str, usage: _Usage, bytes_before: int) -> None:
        """What is put meanwhile may be counted twice, which only makes a put near the quota count again."""
        counted_at = usage.counted_at
        try:
            sizes = await self._shelf.sizes(start)
        except OSError as error:
            logger.warning("The blobs in %s were not counted: %s", self._place, error)
        else:
            if usage.counted_at == counted_at:  # or a put has counted since
                usage.bytes += sum(sizes.values()) - bytes_before
                usage.blobs = len(sizes)
        usage.counted_at = time.monotonic()
        usage.counting = None


@asynccontextmanager
async def running_blob_node(node: StoreNode) -> AsyncIterator[BlobNode]:
    """Call `check_blobs_place` first."""
    peers = [Peer(address, calls.tls_for(node.credentials_folder)) for address in node.peers]
    shelf: Shelf
    folder: Folder | None = None
    duties: list[Callable[[], Coroutine[Any, Any, NoReturn]]] = []
    if node.blobs == FOLDER:
        shelf = folder = await _shared_folder(node)
    elif node.blobs == NODES:
        folder = Folder(node.folder / BLOBS_FOLDER, node.name)
        with suppress(OSError):  # the node reports a disk that takes no writes, and waits
            folder.create()
        await (replica := Replica(folder, peers, lambda: _is_vouched(node))).load()
        shelf, duties = replica, [replica.keep_repairing]
    else:
        from fleettune.store.blobs.bucket import Bucket

        bucket = Bucket.at(node.blobs, node.s3_endpoint, node.s3_region, node.s3_credentials_file)
        claimed = ClaimedBucket(bucket, node, peers)
        shelf, duties = claimed, [claimed.keep_renewing]
    _note_place(node)
    try:
        async with asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(duty()) for duty in duties]
            yield BlobNode(node.blobs, shelf, node.max_bytes, folder)
            for task in running:
                task.cancel()
    finally:
        for peer in peers:
            peer.hang_up()


async def blobs_health(node: StoreNode, patience_s: float = _HEALTH_S) -> Reply:
    """Of a node on this machine. The reply's text is its trouble, if it has any."""
    peer = Peer(node.local_address, calls.tls_for(node.credentials_folder))
    store = "" if node.group else identity_of(node.data_folder)
    try:
        async with asyncio.timeout(patience_s):
            return await peer.call(Request("health", name=store and f"{store}/"))
    except TimeoutError:
        return Reply(Status.FAILED, f"it is slow to list its blobs, in {node.blobs!r}")
    finally:
        peer.hang_up()


def check_blobs_place(node: StoreNode) -> None:
    """Refuses to start on a place that would lack the store's blobs."""
    try:
        place = _noted_place(node.folder)
    except (OSError, ValueError):
        return
    if not place and node.blobs == FOLDER and not holds_blobs(node.shared_blobs_folder) and _peer_used_folder(node):
        place = FOLDER  # or it would mark the empty mount point, and its peers would start on that
    if place != node.blobs and calls.is_place(place):
        raise UserError(
            f"{node.name} has kept its blobs in {place!r}, and the deployment file says {node.blobs!r}: set "
            f'store.blobs = "{place}". To move them, back up, and restore into nodes with empty folders.'
        )
    if place == FOLDER and not holds_blobs(node.shared_blobs_folder):
        raise FolderGone(
            f"The store's blobs were in {node.shared_blobs_folder}, which is gone: mount it or put it back, or restore "
            "a backup into nodes with empty folders."
        )


def _noted_place(folder: Path) -> str:
    return (folder / _PLACE_FILE).read_text() if identity_of(folder / DATA_FOLDER) else ""


def _peer_used_folder(node: StoreNode) -> bool:
    """Of those on its machine, whose folders' names differ from its own only in their number."""
    for folder in node.folder.parent.glob("*"):
        with suppress(OSError, ValueError):
            is_peer = folder.name.rstrip(digits) == node.folder.name.rstrip(digits)
            if is_peer and in_time(_noted_place, folder) == FOLDER:
                return True
    return False


async def _shared_folder(node: StoreNode) -> Folder:
    folder = Folder(node.shared_blobs_folder, node.name)
    while not folder.is_marked:
        try:
            folder.create()
        except OSError as error:
            logger.error("%s: the disk takes no writes (%s); mend %s", node.name, error.strerror, folder.root)
            await asyncio.sleep(_RECOUNT_S)
    return folder


def _is_vouched(node: StoreNode) -> bool:
    """The operator's word is for one start, so on a node that keeps the log it lasts until the log has started too."""
    is_given = False
    with suppress(OSError):
        is_given = (word := node.folder / BLOBS_VOUCHED_FILE).exists()
        if is_given and (node.group or not (node.folder / LOG_VOUCHED_FILE).exists()):
            word.unlink()
    return is_given


def _note_place(node: StoreNode) -> None:
    with suppress(OSError):
        replace_file(node.folder / _PLACE_FILE, node.blobs.encode())
