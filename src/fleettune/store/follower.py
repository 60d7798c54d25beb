"""One process's copy of the ledger's state, and its way to propose a record and learn the verdict."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.store import compaction, snapshots
from fleettune.store.client import Store
from fleettune.store.errors import StoreFull, StoreUnavailable
from fleettune.wire.refusals import TryAgain

log = logging.getLogger(__name__)

T = TypeVar("T")

VERDICT_TIMEOUT_S = 30
RETRY_S = 1.0
GATHER_S, UP_TO_DATE_S = 0.05, 3.0


class Ledger:
    """`state` may lag. That is safe, because a decision made on it takes effect only through `propose`."""

    def __init__(self, store: Store, state: State) -> None:
        self.state = state
        self.apply: Callable[[State, int, float, records.Envelope], rules.Verdict] = rules.apply
        """May be replaced by a function that does the same, and also takes note of what each record did."""
        self.check: Callable[[], None] = lambda: None
        """Called after each record. If it raises, nobody is told of that record, and `following` ends."""
        self._store = store
        self._verdicts: dict[int, asyncio.Future[rules.Verdict]] = {}
        self._changed = asyncio.Event()
        self._clock_offset = -math.inf
        self._caught_up = False
        self._next_read: asyncio.Task[bool] | None = None

    @classmethod
    @asynccontextmanager
    async def following(cls, store: Store, patience_s: float = math.inf) -> AsyncIterator["Ledger"]:
        """A ledger that has read everything written before this call, and keeps reading.

        The block ends with `OtherRules` at a record that this release cannot judge, and with `Trimmed` if the reader
        falls behind the log's start. A server is then started afresh, from a snapshot.
        """
        ledger = cls(store, await patiently(lambda: snapshots.starting_state(store), patience_s))
        async with asyncio.TaskGroup() as tasks:
            follower = tasks.create_task(ledger._follow())
            await patiently(ledger._catch_up, patience_s)
            yield ledger
            follower.cancel()

    def now(self) -> float:
        """The ledger's time, which no wall clock's error can move."""
        return time.monotonic() + self._clock_offset

    async def propose(self, record: records.AnyRecord, nonce: int = 0) -> rules.Verdict:
        """Returns once the record is durable and `state` includes it. After `StoreUnavailable` it may still land."""
        envelope = records.Envelope(record, nonce or secrets.randbits(63), self.now() if self._caught_up else None)
        verdict = self._verdicts[envelope.nonce] = asyncio.get_running_loop().create_future()
        try:
            await self._store.log.append(records.encode(envelope))
            async with asyncio.timeout(VERDICT_TIMEOUT_S):
                return await verdict
        except TimeoutError:
            raise StoreUnavailable("the record was written but could not be read back") from None
        finally:
            del self._verdicts[envelope.nonce]

    async def changed(self, since: int, timeout_s: float) -> None:
        """Waits until the state is past that sequence, or the time is up."""
        if self.state.sequence <= since:
            with suppress(TimeoutError):
                # Not `wait_for`: in Python 3.11 that swallows a cancellation which comes with the change.
                async with asyncio.timeout(timeout_s):
                    await self._changed.wait()

    async def latest(self) -> State:
        """`state`, once it includes all that was written before this call. It needs no room in the log."""
        last = await self._store.log.last_sequence()
        while self.state.sequence < last:
            await self.changed(self.state.sequence, RETRY_S)
        return self.state

    async def up_to_date(self) -> None:
        """As `latest`, for a server that is about to refuse a caller. Raises `TryAgain` if it cannot be sure soon.

        Callers that come together share one read, so a flood of them costs the store little.
        """
        self._next_read = self._next_read or asyncio.create_task(self._read_to_the_end())
        if not await asyncio.shield(self._next_read):
            raise TryAgain("this server is behind the ledger")

    async def _read_to_the_end(self) -> bool:
        await asyncio.sleep(GATHER_S)
        self._next_read = None
        with suppress(StoreUnavailable, TimeoutError):
            async with asyncio.timeout(UP_TO_DATE_S):
                await self.latest()
            return True
        return False

    async def save_snapshot(self) -> None:
        """Saves a snapshot, so that servers which start later need not read the log up to here."""
        await snapshots.save(self._store, self.state)

    async def _catch_up(self) -> None:
        try:
            await self.propose(records.Tick())
        except StoreFull as error:
            log.warning("%s Trimming it behind a new snapshot.", error)
            await compaction.compact(self._store, await self.latest(), rounds=None)
            await self.propose(records.Tick())
        self._caught_up = True

    async def _follow(self) -> None:
        async for entry in self._store.log.follow(self.state.sequence):
            envelope = records.decode(entry.data)
            verdict = self.apply(self.state, entry.sequence, entry.time, envelope)
            self.check()
            self._clock_offset = max(self._clock_offset, self.state.time - time.monotonic())
            if (waiting := self._verdicts.get(envelope.nonce)) and not waiting.done():
                waiting.set_result(verdict)
            self._changed.set()
            self._changed.clear()


async def patiently(attempt: Callable[[], Awaitable[T]], patience_s: float = math.inf) -> T:
    """Waits out an outage, and says why. A store that stays full needs the operator, so that error is raised."""
    give_up_at = time.monotonic() + patience_s
    while True:
        try:
            return await attempt()
        except StoreFull:
            raise
        except StoreUnavailable as error:
            if time.monotonic() >= give_up_at:
                raise
            log.warning("Cannot read the ledger yet. %s", error)
            await asyncio.sleep(RETRY_S)
