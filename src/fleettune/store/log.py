"""The one ordered log: append to it, and follow it from any point through any fault.

A node holds only committed entries, and those never change, so any node may supply any entry. A follower takes
new entries from the leader's echo, which is quick but may drop some, and reads whatever is missing by its number.
"""

import asyncio
import json
import logging
import secrets
from collections import deque
from collections.abc import AsyncGenerator
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import NamedTuple

from nats.aio.msg import Msg

from fleettune.store.errors import StoreUnavailable, Trimmed
from fleettune.store.layout import LARGEST_MESSAGE, LOG_ECHO, LOG_SUBJECT, READ_PREFIX
from fleettune.store.link import Link, NoAnswer, status_of
from fleettune.store.loyalty import Loyalty
from fleettune.store.stream import RETRY_PAUSE_S, SCRUB_TRIES, Stream

logger = logging.getLogger(__name__)

LARGEST_ENTRY = LARGEST_MESSAGE - 4096

_QUIET_S = 0.25  # a follower that hears nothing for this long asks a node whether it has missed something
_ECHOES_KEPT = 4096  # a follower that lags further reads from a node instead
_BATCH = {"batch": 2000, "max_bytes": 4 << 20}
_ORIGINAL_TIME = "Original-Time"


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
        return self.bytes / (self.last - self.first + 1) if self.bytes else 1.0


@dataclass(eq=False)
class _Follower:
    echoes: deque[Entry] = field(default_factory=lambda: deque(maxlen=_ECHOES_KEPT))
    stirred: asyncio.Event = field(default_factory=asyncio.Event)


class Log:
    def __init__(self, stream: Stream, loyalty: Loyalty) -> None:
        self._stream = stream
        self._loyalty = loyalty
        self._followers: set[_Follower] = set()
        self._is_listening = False
        self._node = 0

    async def append(self, data: bytes) -> None:
        """Returns once the entry is synced on two nodes. It lands once, however often it had to be sent."""
        if len(data) > LARGEST_ENTRY:
            raise ValueError(f"an entry of {len(data)} bytes is over the limit of {LARGEST_ENTRY}")
        await self._stream.write(LOG_SUBJECT, data, {"Nats-Msg-Id": secrets.token_urlsafe(12)})

    async def reinstate(self, entry: Entry) -> None:
        """Put an entry from a backup at its old number, with its old time. Waits for the entry before it."""
        headers = {
            "Nats-Msg-Id": f"restored-{entry.sequence}",
            "Nats-Expected-Last-Sequence": str(entry.sequence - 1),
            _ORIGINAL_TIME: repr(entry.time),
        }
        await self._stream.write(LOG_SUBJECT, entry.data, headers)

    async def trim(self, through: int) -> None:
        """Drops every entry up to that one. In a shorter log, the next entry will be the one after it."""
        if through > 0:  # to NATS, a sequence of 1 means all of them
            await self._stream.call("PURGE", {"seq": through + 1})

    async def extent(self) -> Extent:
        """A hint: it is old only if the leader is deposed between the two calls."""
        await self._stream.barrier()
        info = await self._stream.call("INFO", {})
        state = info["state"]
        return Extent(max(1, state["first_seq"]), state["last_seq"], state["bytes"], info["config"]["max_bytes"])

    async def last_sequence(self) -> int:
        return (await self.extent()).last

    async def span(self) -> tuple[int, int]:
        """The first and the last entry that a sound node holds. A damaged leader's own extent may be narrower."""
        extent, quorum = await self.extent(), len(self._stream.links) // 2
        held = [each for each in await asyncio.gather(*map(self._span_of, self._stream.links)) if each]
        firsts, lasts = sorted(first for first, _ in held), sorted((last for _, last in held), reverse=True)
        return min([extent.first, *firsts[quorum : quorum + 1]]), max([extent.last, *lasts[:1]])

    async def follow(self, after: int) -> AsyncGenerator[Entry, None]:
        """Raises `Trimmed` if the next entry is gone."""
        follower = _Follower()
        self._followers.add(follower)
        try:
            await self._listen()
            may_be_behind = True
            while True:
                while follower.echoes and follower.echoes[0].sequence <= after + 1:
                    if (echo := follower.echoes.popleft()).sequence == after + 1:
                        after += 1
                        self._loyalty.has_read(after, echo.data)
                        yield echo
                if may_be_behind or follower.echoes:
                    entries = await self._read(after)
                    for entry in entries:
                        after += 1
                        self._loyalty.has_read(after, entry.data)
                        yield entry
                    may_be_behind = bool(entries)
                    if not entries and follower.echoes and follower.echoes[0].sequence > after + 1:
                        await asyncio.sleep(RETRY_PAUSE_S / 10)  # that node lags: the next is asked in a moment
                else:
                    may_be_behind = not await _stirs(follower)
        finally:
            self._followers.remove(follower)

    async def scrub(self) -> list[str]:
        (first, last), findings = await self.span(), []
        for link in self._stream.links:
            after, failures = first - 1, 0
            while after < last and failures < SCRUB_TRIES:
                if entries := _unbroken(await self._batch(link, after), after):
                    after, failures = after + len(entries), 0
                else:
                    await asyncio.sleep((failures := failures + 1) * _QUIET_S)
                    first, _ = await self.span()
                    after, failures = (first - 1, 0) if first - 1 > after else (after, failures)
            if after < last:
                findings.append(f"{link.address} cannot supply entry {after + 1} of the log")
        return findings

    async def _span_of(self, link: Link) -> tuple[int, int] | None:
        subject, ends = f"{READ_PREFIX}.{self._stream.name}", []
        for request in ({"seq": 1, "next_by_subj": LOG_SUBJECT}, {"last_by_subj": LOG_SUBJECT}):
            with suppress(NoAnswer):
                reply = await link.request(subject, json.dumps(request).encode(), self._stream.attempt_s)
                ends += [_entry(reply).sequence] if status_of(reply) is None else []
        return (ends[0], ends[1]) if len(ends) == 2 else None

    async def _listen(self) -> None:
        if not self._is_listening:
            self._is_listening = True
            for link in self._stream.links:
                await link.listen(LOG_ECHO, self._on_echo)

    def _on_echo(self, message: Msg) -> None:
        entry = _entry(message)
        for follower in self._followers:
            follower.echoes.append(entry)
            follower.stirred.set()

    async def _read(self, after: int) -> list[Entry]:
        """What one node holds straight after `after`. If it has nothing, the next call asks another."""
        self._stream.check_identity()
        entries = await self._read_from(self._stream.links[self._node], after)
        if not entries:
            self._node = (self._node + 1) % len(self._stream.links)
        return entries

    async def _read_from(self, link: Link, after: int) -> list[Entry]:
        entries = _unbroken(batch := await self._batch(link, after), after)
        if len(entries) < len(batch):
            if not entries and await self._is_trimmed(after + 1):
                raise Trimmed(f"The log has been trimmed past entry {after + 1}: start again from a snapshot.")
            logger.warning("store node %s lacks entry %d of the log", link.address, after + len(entries) + 1)
        return entries

    async def _batch(self, link: Link, after: int) -> list[Entry]:
        request = json.dumps({"seq": after + 1, "next_by_subj": LOG_SUBJECT, **_BATCH}).encode()
        batch = await link.request_batch(f"{READ_PREFIX}.{self._stream.name}", request, self._stream.attempt_s)
        return list(map(_entry, batch))

    async def _is_trimmed(self, sequence: int) -> bool:
        """Whether a record was trimmed. Only the leader can tell that from a damaged copy."""
        with suppress(StoreUnavailable):
            return sequence < (await self._stream.call("INFO", {}, patience=0))["state"]["first_seq"]
        return False


async def _stirs(follower: _Follower) -> bool:
    """Wait for an echo; false if none came for a while."""
    follower.stirred.clear()
    timer = asyncio.get_running_loop().call_later(_QUIET_S, follower.stirred.set)
    try:
        await follower.stirred.wait()
    finally:
        timer.cancel()
    return bool(follower.echoes)


def _unbroken(batch: list[Entry], after: int) -> list[Entry]:
    """A batch up to its first gap. Its numbers rise, so none is in its place after one."""
    return [entry for expected, entry in enumerate(batch, after + 1) if entry.sequence == expected]


def _entry(message: Msg) -> Entry:
    headers = message.headers or {}
    original_time = headers.get(_ORIGINAL_TIME)
    time = float(original_time) if original_time else datetime.fromisoformat(headers["Nats-Time-Stamp"]).timestamp()
    return Entry(int(headers["Nats-Sequence"]), time, message.data)
