"""Sends a server's devices on to its peers for as long as it cannot reach the store.

Such a server could answer only from an old ledger, or after a long wait. Its peers may well be in touch.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from typing import NoReturn

from fleettune.store.client import Store
from fleettune.wire.calls import Call
from fleettune.wire.refusals import TryAgain
from fleettune.wire.serving import Admission

LOOK_EVERY_S = 0.25
CUT_OFF = "this server cannot reach the store"


class StoreReach:
    def __init__(self, store: Store, admit: Admission = lambda device, call: nullcontext()) -> None:
        self._store = store
        self._admit = admit
        self._calls: set[asyncio.Timeout] = set()

    @asynccontextmanager
    async def admit(self, device: str, call: Call) -> AsyncIterator[None]:
        if not self._store.is_in_reach:
            raise TryAgain(CUT_OFF)
        try:
            async with asyncio.timeout(None) as interruption, self._admit(device, call):
                self._calls.add(interruption)
                try:
                    yield
                finally:
                    self._calls.discard(interruption)
        except TimeoutError:
            if not interruption.expired():
                raise
            raise TryAgain(CUT_OFF) from None

    async def watch(self) -> NoReturn:
        """Interrupts the calls that were admitted before the store was lost."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            while self._calls and not self._store.is_in_reach:
                self._calls.pop().reschedule(0)
