"""Limits how many legs may be uploading at once, since a request's size is not known until all of it has been read."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from fleettune.split.slot import Slot


class Uploads:
    """Legs take turns in the order that they came. A leg's calls share one turn, so no device can take several."""

    def __init__(self, most: int) -> None:
        self.most = most
        self._turns = asyncio.Semaphore(max(most, 0))
        self._calls: dict[Slot, set[asyncio.Task[object] | None]] = {}

    def __len__(self) -> int:
        return len(self._calls)

    @asynccontextmanager
    async def turn(self, slot: Slot) -> AsyncIterator[None]:
        """Waits until the current call may be read. Its turn ends with `note_read`, or with the call."""
        if slot not in self._calls:
            await self._turns.acquire()
            if slot in self._calls:  # another of its calls was given a turn meanwhile
                self._turns.release()
        self._calls.setdefault(slot, set()).add(asyncio.current_task())
        try:
            yield
        finally:
            self.note_read(slot)

    def note_read(self, slot: Slot) -> None:
        """The current call's request has arrived whole."""
        if slot in self._calls:
            self._calls[slot].discard(asyncio.current_task())
            if not self._calls[slot]:
                self.end(slot)

    def end(self, slot: Slot) -> None:
        """Takes back a leg's turn, if it has one."""
        if self._calls.pop(slot, None) is not None:
            self._turns.release()
