"""The one ordered log: append to it, and follow it from any point through any fault.

A node supplies only confirmed entries, and those never change, so any node may supply any entry. New ones come with
the nodes' echoes, which are quick but may drop some, and whatever is missing is read by its number.
"""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from nats.aio.msg import Msg

from fleettune.store import layout
from fleettune.store.entries import Batch, Note, Status, Stored, decode_batch, encode, room_for
from fleettune.store.errors import StoreFull, StoreUnavailable, Trimmed
from fleettune.store.link import Link, NoAnswer
from fleettune.store.loyalty import Loyalty
from fleettune.store.stream import PATIENCE_S, RETRY_PAUSE_S, Stream, is_set_within

LARGEST_ENTRY = layout.LARGEST_MESSAGE - 4096

_QUIET_S = 0.25
_MOMENT_S = 0.01
_ECHOES_KEPT = 4096  # a follower that lags further reads from a node instead
_SCRUB_TRIES = 3  # a sound copy may be slow, or a moment behind
_UNCONFIRMED = "The log is unavailable: two store nodes have not synced its last entries."


class Entry(NamedTuple):
    sequence: int
    time: float
    data: bytes


class Extent(NamedTuple):
    first: int
    last: int
    """One less than `first` if the log is empty."""
    bytes: int
    quota_bytes: int

    @property
    def entry_bytes(self) -> float:
        """The mean."""
        return self.bytes / (self.last - self.first + 1) if self.bytes and self.last >= self.first else 1.0


@dataclass(eq=False)
class _Follower:
    echoes: deque[Stored] = field(default_factory=lambda: deque(maxlen=_ECHOES_KEPT))
    stirred: asyncio.Event = field(default_factory=asyncio.Event)


class Log:
    def __init__(self, stream: Stream, loyalty: Loyalty) -> None:
        self._stream = stream
        self._loyalty = loyalty
        self._status = Status()  # the furthest that any node has given
        self._followers: set[_Follower] = set()
        self._appends: dict[str, asyncio.Event] = {}
        self._echoed = 0
        self._is_listening = False
        self._node = 0

    async def append(self, data: bytes) -> None:
        """Returns once the entry is synced on two nodes. It lands once, however often it had to be sent."""
        if len(data) > LARGEST_ENTRY:
            raise ValueError(f"an entry of {len(data)} bytes is over the limit of {LARGEST_ENTRY}")
        await self._submit(data, secrets.token_urlsafe(12), {})

    async def reinstate(self, entry: Entry) -> None:
        """Puts an entry from a backup at its old number, with its old time. Waits for the entry before it."""
        headers = {"Nats-Expected-Last-Sequence": str(entry.sequence - 1), layout.ORIGINAL_TIME: repr(entry.time)}
        await self._submit(entry.data, f"restored-{entry.sequence}", headers)

    async def trim(self, through: int) -> None:
        """Drops every entry up to that one. In a shorter log, the next entry will be the one after it."""
        if through > await self.last_sequence():
            await self._stream.call("PURGE", {"seq": through + 1})
        await self._note(Note(trimmed=through))

    async def replace(self, stores: Iterable[str]) -> None:
        """From now on, a disk of one of those stores gives way to this one's."""
        await self._note(note := Note(replaces=frozenset(stores)))
        await self._note(note)  # the first to answer may have lost its disk, and rejoined, before any peer had heard

    async def replaced(self) -> frozenset[str]:
        await self.extent()
        batches = await asyncio.gather(*(self._ask(link, layout.READ) for link in self._stream.links))
        return self._status.replaces.union(*(each.status.replaces for each in batches if each))

    async def extent(self) -> Extent:
        """It covers every entry that was confirmed before this call, unless the leader is deposed during it."""
        give_up_at, end, pause = time.monotonic() + PATIENCE_S, await self._stream.end(), _MOMENT_S
        while not (await self._read(None) and self._status.confirmed >= end):
            if time.monotonic() > give_up_at:
                raise StoreUnavailable(_UNCONFIRMED)
            await asyncio.sleep(pause := min(2 * pause, _QUIET_S))
            self._node += 1
            end = min(end, await self._stream.end())  # a new generation drops what no disk had
        status = self._status
        return Extent(status.trimmed + 1, max(status.confirmed, status.trimmed), status.bytes, status.quota_bytes)

    async def last_sequence(self) -> int:
        return (await self.extent()).last

    async def check_writes(self) -> None:
        """Returns once two nodes have synced a write that adds nothing. A hint needs no disk, and shows less."""
        await self._note(Note())

    async def follow(self, after: int) -> AsyncGenerator[Entry, None]:
        """Raises `Trimmed` if the next entry is gone."""
        async with aclosing(self._follow(after)) as entries:
            async for each in entries:
                yield Entry(each.sequence, each.time, each.data)

    async def scrub(self) -> list[str]:
        """Has each node read all of its copy, and says where one cannot. A node mends the damage that it meets."""
        last, findings = await self.last_sequence(), []
        for link in self._stream.links:
            after, failures = 0, 0
            while (after := max(after, self._status.trimmed)) < last and failures < _SCRUB_TRIES:
                if (batch := await self._ask(link, layout.READ, b"%d" % after)) and batch.entries:
                    after, failures = batch.entries[-1].sequence, 0
                else:
                    await asyncio.sleep((failures := failures + 1) * _QUIET_S)
            if after < last:
                findings.append(f"{link.address} cannot supply entry {after + 1} of the log")
            elif not await self._is_whole_at(link):  # a log that is just trimmed has no entry to ask for
                findings.append(f"{link.address} does not answer, or has yet to catch up with the log")
        return findings

    async def _is_whole_at(self, link: Link) -> bool:
        for failures in range(_SCRUB_TRIES + 1):
            await asyncio.sleep(failures * _QUIET_S)
            if (batch := await self._ask(link, layout.READ)) and batch.status.is_whole:
                return True
        return False

    async def _submit(self, data: bytes, word: str, headers: dict[str, str]) -> None:
        """Sends the entry until it is seen in the confirmed log. NATS's own yes only says where to look."""
        give_up_at = time.monotonic() + PATIENCE_S
        await self._listen()
        if self._status.bytes + room_for(data) > self._status.quota_bytes:  # as it is before any node has spoken
            extent = await self.extent()
            if extent.bytes + room_for(data) > extent.quota_bytes:
                raise StoreFull(f"The store's log is full, at {extent.bytes:,} bytes.")
        echoed = self._appends[word] = asyncio.Event()
        try:
            while not await self._try_in_this_generation(data, headers | {layout.ENTRY_ID: word}, echoed, give_up_at):
                if time.monotonic() > give_up_at:
                    raise StoreUnavailable(_UNCONFIRMED)
        finally:
            del self._appends[word]

    async def _try_in_this_generation(
        self, data: bytes, headers: dict[str, str], echoed: asyncio.Event, give_up_at: float
    ) -> bool:
        """False if the entry is not in the log, and no copy that was sent can land any more."""
        generation, after = self._status.generation, max(self._status.confirmed, self._status.base)

        def is_over() -> bool:
            return self._status.generation != generation

        subject, patience = layout.log_subject(generation), give_up_at - time.monotonic()
        answer = await self._stream.write(subject, data, headers, patience, is_needless=is_over)
        try:
            async with asyncio.timeout(max(give_up_at - time.monotonic(), self._stream.attempt_s)):
                while not await is_set_within(echoed, _QUIET_S):
                    self._stream.check_identity()
                    if is_over():
                        return await self._has(headers[layout.ENTRY_ID], after, self._status.base)
                    if self._status.confirmed >= answer["seq"]:
                        return await self._has(headers[layout.ENTRY_ID], answer["seq"] - 1, answer["seq"])
        except TimeoutError:
            raise StoreUnavailable(_UNCONFIRMED) from None
        return True

    async def _has(self, word: str, after: int, through: int) -> bool:
        async with aclosing(self._follow(after)) as entries:
            for _ in range(after, through):
                if (await anext(entries)).id == word:
                    return True
        return False

    async def _note(self, note: Note) -> None:
        """Returns once two nodes have synced it. They tell the third."""

        async def tell(link: Link) -> None:
            while not await self._ask(link, layout.NOTE, encode(note)):
                await asyncio.sleep(RETRY_PAUSE_S)

        tellings = [asyncio.create_task(tell(link)) for link in self._stream.links]
        try:
            for told in islice(asyncio.as_completed(tellings, timeout=PATIENCE_S), 2):
                await told
        except TimeoutError:
            raise StoreUnavailable("The log is unavailable: two store nodes do not take a write.") from None
        finally:
            for each in tellings:
                each.cancel()

    async def _follow(self, after: int) -> AsyncGenerator[Stored, None]:
        self._followers.add(follower := _Follower())
        try:
            await self._listen()
            await self._read(None)
            while True:
                while follower.echoes and follower.echoes[0].sequence <= after + 1:
                    if (echo := follower.echoes.popleft()).sequence == after + 1:
                        after += 1
                        yield echo
                if after < self._status.trimmed:
                    raise Trimmed(f"The log has been trimmed past entry {after + 1}: start again from a snapshot.")
                if after >= self._status.confirmed:
                    self._stream.check_identity()
                    follower.stirred.clear()
                    await is_set_within(follower.stirred, _QUIET_S)
                elif (batch := await self._read(after)) and batch.entries:
                    for entry in batch.entries:
                        after += 1
                        yield entry
                else:
                    await asyncio.sleep(_MOMENT_S)  # that node lags, or is mending a hole: the next is asked
        finally:
            self._followers.remove(follower)

    async def _listen(self) -> None:
        if not self._is_listening:
            self._is_listening = True
            for link in self._stream.links:
                await link.listen(layout.ECHO, self._on_echo)

    def _on_echo(self, message: Msg) -> None:
        self._hear(batch := decode_batch(message.data))
        if fresh := [each for each in batch.entries if each.sequence > self._echoed]:  # every node sends them
            self._echoed = fresh[-1].sequence
            for follower in self._followers:
                follower.echoes.extend(fresh)
                follower.stirred.set()
        for entry in batch.entries:
            if echoed := self._appends.get(entry.id):
                echoed.set()

    def _hear(self, batch: Batch) -> None:
        self._status = max(batch.status, self._status, key=lambda each: (each.generation, each.trimmed, each.confirmed))
        if batch.entries:
            self._loyalty.has_read(batch.entries[-1])

    async def _read(self, after: int | None) -> Batch | None:
        """One node's status, and what it holds straight after `after`. If it fails, the next call asks another."""
        link = self._stream.links[self._node % len(self._stream.links)]
        batch = await self._ask(link, layout.READ, b"" if after is None else b"%d" % after)
        if not batch or (after is not None and not batch.entries):
            self._node = self._stream.links.index(link) + 1
        return batch

    async def _ask(self, link: Link, subject: str, request: bytes = b"") -> Batch | None:
        self._stream.check_identity()
        with suppress(NoAnswer):
            self._hear(batch := decode_batch((await link.request(subject, request, self._stream.attempt_s)).data))
            return batch
        return None


async def status_of_node(link: Link, timeout_s: float) -> Status:
    """Raises `StoreUnavailable` unless the node runs."""
    try:
        return decode_batch((await link.request(layout.READ, b"", timeout_s)).data).status
    except NoAnswer as error:
        raise StoreUnavailable(str(error)) from None
