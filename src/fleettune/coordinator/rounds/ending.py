"""Holds a small fleet's calls open as a night ends, so that devices hear of each stage without polling for it."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.holds import Holds
from fleettune.store.follower import Ledger

HOLD_S = 2.0
MOST_DEVICES, LONGEST_S = 512, 300.0
"""A larger fleet, or one that has waited longer, calls again instead. That costs it little time, and no open line."""


class NightsEnd:
    def __init__(self, ledger: Ledger, holds: Holds) -> None:
        self._ledger, self._holds, self._next_stage = ledger, holds, asyncio.Event()

    async def watch(self) -> NoReturn:
        """A stage is the close, or a cluster's last version, or its verdict."""
        state, before = self._ledger.state, None
        while True:
            await self._ledger.changed(state.sequence, HOLD_S)
            stage = state.round.open, [state.is_unfinished(each) for each in state.clusters.values() if each.measuring]
            if before != (before := (stage, state.reviewed)):
                self._next_stage.set()
                self._next_stage.clear()

    async def hold(self, name: str) -> bool:
        """Waits a little for the next stage. False, at once, if none is due or the call may not be held."""
        state, this = self._ledger.state, self._ledger.state.round
        waited_s = self._ledger.now() - (this.opened_at if this.open else this.closed_at)
        if state.reviewed or len(state.devices) > MOST_DEVICES or waited_s > LONGEST_S:
            return False
        with self._holds.take(name) as is_held, suppress(TimeoutError):
            async with asyncio.timeout(HOLD_S if is_held else 0):
                await self._next_stage.wait()
        return is_held
