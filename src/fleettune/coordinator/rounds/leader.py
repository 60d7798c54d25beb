"""The leader is the first live coordinator. It opens and closes rounds here, and regroups in `regrouping.py`.

Two coordinators that both believe they lead do no harm, since the ledger accepts only the first of their proposals.
"""

import asyncio
import datetime
import logging
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import CloseRound, OpenRound, Tick
from fleettune.store.errors import StoreUnavailable

log = logging.getLogger(__name__)

QUIET_TICK_S = 15.0
"""An idle ledger gets a `Tick` this often, so that a starting server learns the time without the store's wall clock."""


class Leader:
    """Opens and closes rounds, and keeps the ledger's clock going, while this coordinator is the leader."""

    def __init__(self, name: str, view: FleetView, settings: Settings) -> None:
        self._name = name
        self._view = view
        self._ledger = view.ledger
        self._settings = settings

    async def keep_time(self) -> NoReturn:
        ledger, state = self._ledger, self._ledger.state
        busy_until = looked_at = ledger.now()
        while True:
            await asyncio.sleep(0.1)
            now = ledger.now()
            was_away, looked_at = now > looked_at + 2, now
            busy_until = max(busy_until, now if was_away else self._busy_until(now))
            if not self.leads():
                continue
            with suppress(StoreUnavailable):
                if timing.why_close(state, self._view.census, now, busy_until, self._settings.grace_s):
                    await self._close(busy_until)
                elif window_s := timing.window_to_open(state, self._settings, now, datetime.datetime.now()):
                    waking_s = timing.waking_s(self._settings, by_hand=False)
                    await ledger.propose(OpenRound(state.round.number + 1, window_s, waking_s))
                elif now > state.time + QUIET_TICK_S:
                    await ledger.propose(Tick())

    def leads(self) -> bool:
        return [member.name for member in self._view.coordinators.serving()[:1]] == [self._name]

    def _busy_until(self, now: float) -> float:
        """Silence does not count while a device waits for a slot, or while a missing server or store may explain it."""
        view = self._view
        coordinators = view.coordinators.alive()
        if not (coordinators and view.servers and view.aggregators.serving()):
            return now
        return max(now if member.waiting else member.expecting_until for member in coordinators)

    async def _close(self, busy_until: float) -> None:
        """Decides again on a ledger that is known to be current, since closing cannot be undone."""
        ledger, state = self._ledger, self._ledger.state
        asked_at = ledger.now()
        await ledger.propose(Tick())
        if why := timing.why_close(state, FleetCensus.of(state), asked_at, busy_until, self._settings.grace_s):
            log.info("closing round %d: %s", state.round.number, why)
            await ledger.propose(CloseRound(state.round.number, why))
            await ledger.save_snapshot()
