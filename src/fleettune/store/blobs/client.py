"""Blobs as servers and commands use them. Every call goes to the store's nodes, wherever those keep the bytes."""

import asyncio
import hashlib
import logging
import random
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from pathlib import Path

from fleettune.errors import UserError
from fleettune.store.blobs.calls import (
    FOLDER,
    KEY,
    LABEL,
    NODES,
    PIECE_BYTES,
    THE_UPGRADE,
    UPGRADING,
    Peer,
    Reply,
    Request,
    Status,
    cut_up,
    tls_for,
)
from fleettune.store.blobs.quorum import HEDGE_S, Poll
from fleettune.store.errors import BlobMissing, StoreFull
from fleettune.store.layout import NODES_PER_GROUP, Address

logger = logging.getLogger(__name__)

_LONGEST_LABEL = 160  # with the hash and a copy's ID, it must fit a file's name
_MAJORITY = NODES_PER_GROUP // 2 + 1
_TRANSFERS, _MISSES_KEPT, _UNCONFIRMED_KEPT = 16, 16, 4096
_ANSWERS = Status.OK, Status.MISSING, Status.UNSURE
_SCRUB_PAUSES_S = (0, 2, 3)  # a node that lacks a copy fetches it within seconds


class Blobs:
    """Each call raises `StoreUnavailable` once too few nodes have answered it for 30 s. A transfer that moves has no
    time limit."""

    def __init__(
        self,
        groups: Sequence[Sequence[Address]],
        credentials_folder: Path,
        identity: Callable[[], str],
        confirm: Callable[[], Awaitable[object]],
    ) -> None:
        """`identity` gives the name of the store whose blobs these are. `confirm` must raise if that store has been
        replaced or has gone back."""
        tls = tls_for(credentials_folder)
        self._groups = [[Peer(address, tls) for address in random.sample(group, len(group))] for group in groups]
        self._identity, self._confirm = identity, confirm
        self.missed: deque[str] = deque(maxlen=_MISSES_KEPT)
        """The latest keys of which this client found no sound copy, and has read none since."""
        self._place = ""
        self._unconfirmed: dict[str, str] = {}
        """The copy of each blob whose put has failed or is under way. Only one node may know of it yet."""
        self._writing, self._reading = asyncio.Semaphore(_TRANSFERS), asyncio.Semaphore(_TRANSFERS)
        self._finishing: set[asyncio.Task[None]] = set()

    async def put(self, label: str, data: bytes) -> str:
        """Returns the key once the blob is synced: in the folder, in the bucket, or on two nodes.

        Putting a blob again takes no more room, whether the earlier put failed or not.
        """
        return (await self.put_all([(label, data)]))[0]

    async def put_all(self, blobs: Sequence[tuple[str, bytes]]) -> list[str]:
        """As `put` for each label and its bytes, in about the calls of one. Several may have `BATCH_BYTES` in all."""
        keys, place = [await key_of(*each) for each in blobs], await self.place()
        contents = {key: data for key, (_, data) in zip(keys, blobs, strict=True)}
        shares = [(group, [key for key in contents if self._writers_of(key) is group]) for group in self._groups]

        async def put_share(group: list[Peer], own: list[str]) -> None:
            async with self._writing:
                names = await self._copies_for(group, own) if place == NODES else [*map(self._name, own)]
                request = Request("put", place, names=names, sizes=[len(contents[key]) for key in own])
                await self._write(group, request, b"".join(contents[key] for key in own))
            if place == NODES:  # the first could have lost its disk, and compared lists, before any peer had the blob
                await self._write(group, Request("has", place, names=names))

        await asyncio.gather(*(put_share(group, own) for group, own in shares if own))
        for key in contents:
            self._unconfirmed.pop(key, None)
        return keys

    async def secure(self, key: str) -> bool:
        """Makes a listed blob as safe as one whose put has just returned, or says False if it finds no sound copy.

        Each copy is hashed where it lies. A blob that only one node has is put again, which may raise `StoreFull`.
        """
        place = await self.place()

        def is_settled(poll: Poll) -> bool:
            return poll.count(Status.OK) >= self._quorum or len(poll.replies) == NODES_PER_GROUP

        poll = await self._ask(self._group_of(key), Request("check", place, self._name(key)), is_settled, self._at_once)
        if 0 < (copies := poll.count(Status.OK)) < self._quorum:
            await self.put(key.rpartition(".")[0], await self.get(key))
        return copies > 0

    async def get(self, key: str) -> bytes:
        """The bytes that have the key's hash. Raises `BlobMissing` only if no node can have them."""
        if not KEY.fullmatch(key):
            raise BlobMissing(f"{key[:200]!r} is not the key of a blob.")
        place, name = await self.place(), self._name(key)

        async def attempt(peer: Peer, moved: Callable[[], None]) -> Reply:
            reply = await peer.call(Request("get", place, name), b"", moved)
            if reply.status is not Status.OK or await _digest(reply.data) == key[-64:]:
                return reply
            logger.warning("store node %s has sent a damaged copy of %s", peer.address, key)
            reply = await peer.call(Request("check", place, name))
            return Reply(Status.FAILED, "its copy arrived damaged") if reply.status is Status.OK else reply

        def is_settled(poll: Poll) -> bool:
            lacking = poll.count(Status.MISSING, Status.UNSURE)
            return poll.count(Status.OK) > 0 or poll.count(Status.MISSING) >= self._quorum or lacking == NODES_PER_GROUP

        async with self._reading:
            with closing(poll := Poll(self._group_of(key), attempt)):
                await poll.until(is_settled, at_once=1)
        if key in self.missed:
            self.missed.remove(key)
        for reply in poll.replies.values():
            if reply.status is Status.OK:
                return reply.data
        self.missed.append(key)
        raise BlobMissing(f"The store has no sound copy of {key}.")

    async def get_some(self, keys: Sequence[str]) -> dict[str, bytes]:
        """Returns those of these small blobs that one node of each group supplies at once. `get` finds any other."""
        place, found = await self.place(), {}
        for group in self._groups:
            own = {self._name(key): key for key in keys if KEY.fullmatch(key) and self._group_of(key) is group}
            if len(own) < 2 or place not in (NODES, FOLDER):
                continue
            peer = min(group, key=lambda each: each.troubled_at)
            async with self._reading:
                reply = await peer.call(Request("gather", place, names=list(own)), silence_s=HEDGE_S)
            for name, data in zip(reply.sizes, cut_up(reply.data, reply.sizes.values()), strict=True):
                if name in own and await _digest(data) == name[-64:]:
                    found[own[name]] = data
        return found

    async def delete(self, *keys: str) -> None:
        """Nothing else removes a blob. In a folder or a bucket, a paused node may repeat this when it wakes."""
        if not (names := {self._name(key): key for key in keys if KEY.fullmatch(key)}):
            return
        await self._confirm()
        place = await self.place()
        for group in self._groups:
            doomed = [name for name in names if self._writers_of(names[name]) is group]
            if doomed and place == NODES:
                copies, _ = await self._list(group, Request("copies", place, names=doomed))
                doomed = list(copies)
            if doomed:
                await self._write(group, Request("delete", place, names=doomed))

    async def keys(self, label_start: str = "", but: str = "") -> list[str]:
        """Every key, or each whose label begins with those words, and not with `but`.

        A blob whose put failed may be among them.
        """
        start, unwanted = self._name(f"{label_start}." if label_start else ""), self._name(f"{but}.") if but else ""
        request = Request("list", await self.place(), start, but=unwanted)
        listings = await asyncio.gather(*(self._list(group, request) for group in self._groups))
        keys = {name.partition("@")[0].partition("/")[2] for sizes, _ in listings for name in sizes}
        return sorted(filter(KEY.fullmatch, keys))  # a folder or a bucket may hold other files

    async def share_used(self) -> float:
        """Of the quota, in the group that is fullest."""
        return max(await asyncio.gather(*map(self._share_used_in, self._groups)))

    async def scrub(self, needed: Callable[[], Awaitable[set[str]]] | None = None) -> list[str]:
        """Has every copy read and hashed where it lies, and names what is still lacking after a moment for repair.

        `needed` gives the keys that must be there, and is asked again at the end, since a blob may be deleted
        meanwhile. With it, a blob that nothing needs and no node has is left out.
        """
        keys, place = {*(await needed() if needed else ()), *await self.keys()}, await self.place()
        suspects = [(peer, key) for key in sorted(keys) for peer in self._holders_of(key)]
        silent: set[Peer | None] = set()

        async def supplies(peer: Peer | None, key: str) -> bool:
            request = Request("check", place, self._name(key))
            if peer is None:
                poll = await self._ask(self._group_of(key), request, lambda poll: poll.count(*_ANSWERS) > 0, 1)
                return poll.count(Status.OK) > 0
            if peer not in silent and (status := (await peer.call(request)).status) is not Status.FAILED:
                return status is Status.OK
            silent.add(peer)
            return False

        for pause_s in _SCRUB_PAUSES_S:
            await asyncio.sleep(pause_s if suspects else 0)
            silent.clear()
            suspects = [(peer, key) for peer, key in suspects if not await supplies(peer, key)]
            kept = set(await self.keys())
            if needed:
                lacking = set(suspects)
                lost = {key for _, key in suspects if all((peer, key) in lacking for peer in self._holders_of(key))}
                kept = (kept - lost) | await needed()
            suspects = [(peer, key) for peer, key in suspects if key in kept]
        shared = "The blobs' folder" if place == FOLDER else place
        return [f"{peer.address if peer else shared} cannot supply the blob {key}" for peer, key in suspects]

    async def place(self, is_the_upgrade: bool = False) -> str:
        """Where the nodes keep blobs, as two of them agree: `NODES`, `FOLDER` or a bucket's URL."""

        def agreed(poll: Poll) -> str:
            places = [reply.text for reply in poll.replies.values() if reply.status is Status.OK]
            return next((place for place in places if places.count(place) >= _MAJORITY), "")

        def is_settled(poll: Poll) -> bool:
            return bool(agreed(poll)) or sum(reply.text == UPGRADING for reply in poll.replies.values()) >= _MAJORITY

        if not self._place:
            request = Request("place", name=THE_UPGRADE * is_the_upgrade)
            if not (place := agreed(await self._ask(self._groups[0], request, is_settled, NODES_PER_GROUP))):
                raise UserError(UPGRADING)
            self._place = place
        return self._place

    async def answering(self, first_group: int) -> set[str]:
        """The addresses of the nodes that answer at once, from that group on."""
        peers = [peer for group in self._groups[first_group:] for peer in group]
        replies = await asyncio.gather(*(peer.call(Request("place"), silence_s=1) for peer in peers))
        return {str(peer.address) for peer, reply in zip(peers, replies, strict=True) if reply.status is Status.OK}

    async def close(self) -> None:
        """Lets third copies that are on their way arrive."""
        await asyncio.gather(*self._finishing)
        for group in self._groups:
            for peer in group:
                peer.hang_up()

    @property
    def _quorum(self) -> int:
        return _MAJORITY if self._place == NODES else 1

    @property
    def _at_once(self) -> int:
        return NODES_PER_GROUP if self._place == NODES else 1

    def _name(self, key: str) -> str:
        return f"{self._identity() or 'unnamed'}/{key}"

    def _group_of(self, key: str) -> list[Peer]:
        return self._groups[int(key[-8:], 16) % len(self._groups)]

    def _writers_of(self, key: str) -> list[Peer]:
        """Call once the place is known. Only the first group's claims on a bucket are under the store's name, so only
        there can a node with an empty disk tell that it is a clone's."""
        return self._group_of(key) if self._place in (NODES, FOLDER) else self._groups[0]

    def _holders_of(self, key: str) -> Sequence[Peer | None]:
        """None stands for a folder or a bucket, which any node reads."""
        return self._group_of(key) if self._place == NODES else [None]

    async def _share_used_in(self, group: list[Peer]) -> float:
        if await self.place() != NODES:
            sizes, quota = await self._list(group, Request("list", self._place, self._name("")))
            return sum(sizes.values()) / quota
        request = Request("health", name=self._name(""))
        poll = await self._ask(group, request, lambda poll: poll.count(Status.OK) >= _MAJORITY, NODES_PER_GROUP)
        return max(reply.used / reply.quota for reply in poll.replies.values() if reply.status is Status.OK)

    async def _copies_for(self, group: list[Peer], keys: list[str]) -> list[str]:
        """The names under which to put blobs on the nodes: those of earlier puts, unless these copies are deleted."""
        request = Request("copies", NODES, names=[*map(self._name, keys)])
        poll = await self._ask(group, request, lambda poll: poll.count(*_ANSWERS) >= _MAJORITY, NODES_PER_GROUP)
        earlier = {copy for reply in poll.replies.values() for copy in reply.sizes}
        earlier |= {self._unconfirmed[key] for key in keys if key in self._unconfirmed}
        earlier -= await self._deleted_among(group, sorted(earlier))
        copies = []
        for key in keys:
            start = f"{self._name(key)}@"
            own = (copy for copy in earlier if copy.startswith(start))
            self._unconfirmed[key] = min(own, default=start + secrets.token_hex(8))
            copies.append(self._unconfirmed[key])
        while len(self._unconfirmed) > _UNCONFIRMED_KEPT:
            del self._unconfirmed[next(iter(self._unconfirmed))]
        return copies

    async def _write(self, group: list[Peer], request: Request, data: bytes = b"") -> None:
        def is_settled(poll: Poll) -> bool:
            return max(poll.count(Status.OK), poll.count(Status.FULL)) >= self._quorum

        poll = await self._ask(group, request, is_settled, self._at_once, data)
        if poll.count(Status.OK) < self._quorum:
            full = [
                f"at {peer.address}, {each.text}" for peer, each in poll.replies.items() if each.status is Status.FULL
            ]
            raise StoreFull(f"The store has no room for a blob: {', and '.join(sorted(full))}.")

    async def _list(self, group: list[Peer], request: Request) -> tuple[dict[str, int], int]:
        """The size of each copy that the request asks for, and the quota."""
        poll = await self._ask(group, request, self._is_whole, self._at_once)
        listings = [reply for reply in poll.replies.values() if reply.status in _ANSWERS]
        sizes: dict[str, int] = {}
        for reply in listings:
            sizes |= reply.sizes
        if request.place == NODES:
            disputed = sorted({name for each in listings for name in sizes.keys() - each.sizes.keys()})
            for name in await self._deleted_among(group, disputed):
                del sizes[name]
        return sizes, min(reply.quota for reply in listings)

    async def _deleted_among(self, group: list[Peer], copies: list[str]) -> set[str]:
        if not copies:
            return set()
        poll = await self._ask(group, Request("deleted", NODES, names=copies), self._is_whole, NODES_PER_GROUP)
        return {copy for reply in poll.replies.values() for copy in reply.sizes}

    def _is_whole(self, poll: Poll) -> bool:
        """Whatever is confirmed is known to two nodes. So it is known to one of any two that are sure of their disks,
        and, with one bad disk, to one of all three."""
        return poll.count(Status.OK) >= self._quorum or poll.count(Status.OK, Status.UNSURE) == NODES_PER_GROUP

    async def _ask(
        self, group: list[Peer], request: Request, is_enough: Callable[[Poll], object], at_once: int, data: bytes = b""
    ) -> Poll:
        """The nodes that have yet to answer get a little longer, in the background."""
        poll = Poll(group, lambda peer, moved: peer.call(request, data, moved))
        try:
            await poll.until(is_enough, at_once)
        except BaseException:
            poll.close()
            raise
        self._finishing.add(task := asyncio.create_task(poll.finish()))
        task.add_done_callback(self._finishing.discard)
        return poll


async def key_of(label: str, data: bytes) -> str:
    if not LABEL.fullmatch(label) or len(label) > _LONGEST_LABEL:
        raise ValueError(f"a blob's label is words joined by dots, of {_LONGEST_LABEL} letters at most, not {label!r}")
    return f"{label}.{await _digest(data)}"


async def _digest(data: bytes) -> str:
    """A large blob is hashed on a thread, so that the event loop keeps turning."""
    digest = await asyncio.to_thread(hashlib.sha256, data) if len(data) > 4 * PIECE_BYTES else hashlib.sha256(data)
    return digest.hexdigest()
