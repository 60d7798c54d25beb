"""A running node's part in the log: it syncs what NATS has ordered, and supplies what two nodes have synced.

An entry that NATS has committed never changes, so it may be taken from anywhere: the leader's repeat of it, the stream,
or a peer's disk. Nothing is concluded from an absence. Entries go only by a trim, which is a recorded fact.
"""

import asyncio
import json
import logging
import time
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from typing import Any, NoReturn, TypeVar

import msgspec
from nats.aio.msg import Msg

from fleettune.store import layout
from fleettune.store.entries import Batch, Note, Status, Stored, decode_batch, encode, room_for, unbroken
from fleettune.store.generation import Generation
from fleettune.store.identity import join_store
from fleettune.store.link import Link, NoAnswer
from fleettune.store.segments import SEGMENT_BYTES, Marks, Segments
from fleettune.store.server import StoreNode
from fleettune.store.stream import is_set_within

logger = logging.getLogger(__name__)

T = TypeVar("T")

BEAT_S = 0.25
_HEARD_WITHIN_S = 1.5
_INSPECT_S = 2.0
_FETCH_S = 2.0
_WAITING_KEPT = 4096  # a node that lags further fetches instead


class Disk:
    """A node's segments, with the one thread that changes them. So a write never outlasts a later `open`."""

    def __init__(self, node: StoreNode) -> None:
        self.segments: Segments
        self._node = node
        self._thread = ThreadPoolExecutor(1)

    async def open(self, after_each_file: Callable[[], None] = lambda: None) -> None:
        self.segments = await self.run(Segments, self._node.data_folder, after_each_file)

    async def start_empty(self, identity: str) -> None:
        """Makes it an empty disk of that store. What it holds now is kept aside."""
        if aside := await self.run(join_store, self._node.data_folder, identity):
            logger.warning("%s: its data was not of this store's history, and is now in %s", self._node.name, aside)
        await self.open()

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, function, *arguments)


class Replica:
    def __init__(self, node: StoreNode, disk: Disk, generation: Generation, link: Link) -> None:
        self.confirmed = 0
        """The newest entry that is known to be synced on two nodes."""
        self._node, self._disk, self._generation, self._link = node, disk, generation, link
        self._peers: dict[int, tuple[float, Status]] = {}
        self._noted, self._owes_a_sync = Marks(), False
        self._ordered: deque[Stored] = deque(maxlen=_WAITING_KEPT)
        self._unconfirmed: deque[Stored] = deque(maxlen=_WAITING_KEPT)
        self._lately_confirmed = deque([0], maxlen=round(_HEARD_WITHIN_S / BEAT_S))
        self._to_write, self._to_tell, self._written = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def run(self) -> NoReturn:
        """Ends only with `OSError`, in a group, if the disk fails."""
        for peer in set(self._generation.members) - {self._node.index}:
            await self._link.listen(layout.status_subject(peer), self._on_status)
        async with asyncio.TaskGroup() as tasks:

            def answering(answer: Callable[[bytes], Coroutine[Any, Any, list[Stored]]]) -> Callable[[Msg], None]:
                async def reply(request: Msg) -> None:
                    entries = await answer(request.data)
                    await self._send(request.reply, Batch(self._status(), entries))

                def on_request(request: Msg) -> None:
                    with suppress(RuntimeError):  # the replica is ending
                        tasks.create_task(reply(request))

                return on_request

            await self._link.listen(layout.COMMITTED, self._on_committed)
            await self._link.listen(layout.READ, answering(self._read_confirmed))
            await self._link.listen(layout.NOTE, answering(self._note))
            await self._link.listen(layout.copy_subject(self._node.index), answering(self._read))
            for duty in (self._keep_writing(), self._keep_telling(), self._keep_beating(), self._keep_mending()):
                tasks.create_task(duty)
        raise AssertionError

    @property
    def _marks(self) -> Marks:
        return self._disk.segments.marks

    def _status(self) -> Status:
        marks, segments, generation = self._marks, self._disk.segments, self._generation
        is_whole = marks.level == generation.number and not segments.holes
        lasts = {each.node: each.last for each in self._heard() if each.is_whole}
        lasts |= {self._node.index: marks.last} if is_whole else {}
        return Status(
            node=self._node.index,
            generation=generation.number,
            base=generation.base,
            trimmed=marks.trimmed,
            last=marks.last,
            confirmed=min(self.confirmed, marks.last),
            bytes=segments.room,
            quota_bytes=self._node.log_bytes,
            is_level=marks.level == generation.number,
            is_whole=is_whole,
            current=tuple(node for node, last in lasts.items() if last >= self._lately_confirmed[0]),
            replaces=marks.replaces,
        )

    def _heard(self) -> list[Status]:
        return [status for heard_at, status in self._peers.values() if heard_at > time.monotonic() - _HEARD_WITHIN_S]

    def _on_committed(self, message: Msg) -> None:
        self._ordered.append(_entry(message))
        self._to_write.set()

    def _on_status(self, message: Msg) -> None:
        status = decode_batch(message.data).status
        self._peers[status.node] = time.monotonic(), status
        self._take(Note(status.trimmed, status.replaces))
        self._confirm()

    def _take(self, note: Note) -> None:
        if note.trimmed > self._noted.trimmed or not note.replaces <= self._noted.replaces:
            self._noted = self._noted.merged(Marks(trimmed=note.trimmed, replaces=note.replaces))
            self._to_write.set()

    def _confirm(self) -> None:
        lasts = [status.last for _, status in self._peers.values() if status.is_level]
        lasts += [self._marks.last] if self._marks.level == self._generation.number else []
        if (confirmed := sorted([0, 0, *lasts])[-2]) > self.confirmed:
            self.confirmed = confirmed
            self._to_tell.set()

    async def _keep_writing(self) -> NoReturn:
        may_be_behind = True
        while True:
            self._to_write.clear()
            last = max(self._marks.last, self._noted.trimmed)
            repeated = self._next_ordered(last)
            entries = repeated or (await self._fetch(last) if may_be_behind or self._ordered else [])
            marks = self._marks.merged(self._noted).merged(Marks(last=last + len(entries)))
            marks = self._generation.credited(marks, sum(status.is_level for _, status in self._peers.values()))
            if marks != self._marks:
                await self._disk.run(self._disk.segments.write, entries, marks)
                self._unconfirmed.extend(repeated)
                await self._send(layout.status_subject(self._node.index), Batch(self._status(), []))
                self._confirm()
                self._to_tell.set()
                self._after_sync()
                may_be_behind = not repeated
            elif self._owes_a_sync:
                await self._disk.run(self._disk.segments.copy_marks)
                self._after_sync()
            else:
                may_be_behind = not await is_set_within(self._to_write, BEAT_S)

    def _after_sync(self) -> None:
        self._owes_a_sync = False
        self._written.set()
        self._written.clear()

    def _next_ordered(self, last: int) -> list[Stored]:
        entries: list[Stored] = []
        room = 0
        while self._ordered and self._ordered[0].sequence <= last + len(entries) + 1 and room < SEGMENT_BYTES:
            if (entry := self._ordered.popleft()).sequence > last + len(entries):
                entries.append(entry)
                room += room_for(entry.data)
        return entries

    async def _fetch(self, after: int) -> list[Stored]:
        """Some of the entries straight after that one, from a peer or else from the stream."""
        for peer in (each for each in self._heard() if each.trimmed <= after < each.last):
            with suppress(NoAnswer):
                reply = await self._link.request(layout.copy_subject(peer.node), b"%d" % after, _FETCH_S)
                if entries := decode_batch(reply.data).entries:
                    return entries
        if after < self._generation.base:
            return []
        request = json.dumps({"seq": after + 1, "next_by_subj": ">", "batch": 2000, "max_bytes": SEGMENT_BYTES})
        return unbroken(
            map(_entry, await self._link.request_batch(layout.STREAM_READ, request.encode(), _FETCH_S)), after
        )

    async def _keep_telling(self) -> NoReturn:
        """Gives this node's clients each new entry, as soon as it is confirmed."""
        told = 0
        while True:
            await self._to_tell.wait()
            self._to_tell.clear()
            while told < (status := self._status()).confirmed:
                entries = []
                while self._unconfirmed and self._unconfirmed[0].sequence <= status.confirmed:
                    entries.append(self._unconfirmed.popleft())
                fits = sum(room_for(each.data) for each in entries) <= layout.LARGEST_MESSAGE // 2
                await self._send(layout.ECHO, Batch(status, entries if fits else []))
                told = status.confirmed

    async def _keep_beating(self) -> NoReturn:
        while True:
            for subject in (layout.status_subject(self._node.index), layout.ECHO):
                await self._send(subject, Batch(self._status(), []))
            self._lately_confirmed.append(self.confirmed)
            await asyncio.sleep(BEAT_S)

    async def _keep_mending(self) -> NoReturn:
        segments, known = self._disk.segments, None
        while True:
            await self._disk.run(segments.inspect)
            if segments.holes and segments.holes != known:
                logger.error("%s: its disk is damaged, and lacks entries %d to %d", self._node.name, *segments.holes[0])
            for first, last in segments.holes:
                while first <= last and (entries := (await self._fetch(first - 1))[: last + 1 - first]):
                    await self._disk.run(segments.write, entries)
                    first += len(entries)
            known = segments.holes
            await asyncio.sleep(_INSPECT_S)

    async def _read(self, request: bytes) -> list[Stored]:
        return await asyncio.to_thread(self._disk.segments.read, int(request)) if request.isdigit() else []

    async def _read_confirmed(self, request: bytes) -> list[Stored]:
        is_known = request.isdigit() and self._marks.trimmed <= int(request) < self.confirmed
        return [each for each in await self._read(request) if each.sequence <= self.confirmed] if is_known else []

    async def _note(self, request: bytes) -> list[Stored]:
        """Answers once the disk has the note, and has synced a write since it came."""
        self._take(note := msgspec.msgpack.decode(request, type=Note))
        self._owes_a_sync = True
        self._to_write.set()
        await self._written.wait()
        while note.trimmed > self._marks.trimmed or not note.replaces <= self._marks.replaces:
            await self._written.wait()
        return []

    async def _send(self, subject: str, batch: Batch) -> None:
        with suppress(NoAnswer):  # the next beat says it again
            await self._link.send(subject, encode(batch))


def _entry(message: Msg) -> Stored:
    headers = message.headers or {}
    given = headers.get(layout.ORIGINAL_TIME)
    at = float(given) if given else datetime.fromisoformat(headers["Nats-Time-Stamp"]).timestamp()
    return Stored(int(headers["Nats-Sequence"]), at, headers.get(layout.ENTRY_ID, ""), message.data)
