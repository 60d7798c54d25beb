"""Asks a group's nodes until enough of them have answered."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from fleettune.store.blobs.calls import Peer, Reply, Status
from fleettune.store.errors import StoreFull, StoreUnavailable

PATIENCE_S = 30.0
_RETRY_S = 0.2
HEDGE_S = 1.0
"""After this long with no progress, the next node is asked as well."""

Attempt = Callable[[Peer, Callable[[], None]], Awaitable[Reply]]
"""Takes a node, and what to call at each sign of progress."""


class Poll:
    """One question to a group. Its attempts go on until it is closed, or they have failed for `PATIENCE_S`."""

    def __init__(self, peers: Sequence[Peer], attempt: Attempt) -> None:
        self.replies: dict[Peer, Reply] = {}
        self._waiting, self._attempt = sorted(peers, key=lambda peer: peer.troubled_at), attempt
        self._asking: dict[Peer, asyncio.Task[None]] = {}
        self._began = self._moved_at = time.monotonic()
        self._changed, self._retries_until = asyncio.Event(), self._began + PATIENCE_S

    def count(self, *statuses: Status) -> int:
        counts = Counter(reply.status for reply in self.replies.values())
        return sum(counts[status] for status in statuses)

    async def until(self, is_enough: Callable[["Poll"], object], at_once: int) -> None:
        """Asks `at_once` nodes, and another for each that says no or falls silent."""
        while not is_enough(self):
            is_silent = time.monotonic() >= self._moved_at + HEDGE_S
            if self._waiting and (len(self._asking) - len(self.replies) < at_once or is_silent):
                for peer in self._asking.keys() - self.replies.keys() if is_silent else ():
                    peer.troubled_at = time.monotonic()
                self._ask(self._waiting.pop(0))
            elif not self._waiting and all(task.done() for task in self._asking.values()):
                for task in self._asking.values():
                    task.result()
                raise self._failure()
            else:
                self._changed.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(HEDGE_S / 4):
                        await self._changed.wait()

    async def finish(self) -> None:
        """Gives the attempts that are under way as long again as the poll has taken, and then closes it."""
        self._retries_until = 0.0  # a node that has restarted may belong to another store
        try:
            if under_way := [task for peer, task in self._asking.items() if peer not in self.replies]:
                await asyncio.wait(under_way, timeout=max(HEDGE_S, time.monotonic() - self._began))
        finally:
            self.close()

    def close(self) -> None:
        for task in self._asking.values():
            task.cancel()

    def _ask(self, peer: Peer) -> None:
        async def insist() -> None:
            while True:
                self.replies[peer] = reply = await self._attempt(peer, self._note_progress)
                self._changed.set()
                if reply.status in (Status.OK, Status.MISSING) or time.monotonic() > self._retries_until:
                    return
                await asyncio.sleep(_RETRY_S)

        self._asking[peer] = asyncio.create_task(insist())
        self._note_progress()

    def _note_progress(self) -> None:
        self._moved_at = time.monotonic()

    def _failure(self) -> StoreUnavailable:
        troubles = "; ".join(f"{peer.address}: {reply.text}" for peer, reply in self.replies.items() if reply.text)
        kind = StoreFull if self.count(Status.FULL) else StoreUnavailable
        return kind(f"The store's blobs are unavailable. {troubles}.")
