"""The leader is the first live coordinator. It opens and closes rounds here, and regroups in `regrouping.py`.

Two coordinators that both believe they lead do no harm, since the ledger accepts only the first of their proposals.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import CloseRound, OpenRound, ServerTerm, Tick
from fleettune.store.errors import StoreUnavailable

log = logging.getLogger(__name__)

QUIET_TICK_S = 15.0
"""An idle ledger gets a `Tick` this often, so that a starting server learns the time without the store's wall clock."""


class Leader:
    """Opens and closes rounds, and keeps the ledger's clock going, while this coordinator is the leader."""

    def __init__(
        self,
        name: str,
        view: FleetView,
        settings: Settings,
        may_open: Callable[[], bool],
        term: ServerTerm | None = None,
    ) -> None:
        self._name, self._term = name, term or ServerTerm()
        self._view = view
        self._ledger = view.ledger
        self._settings = settings
        self._may_open = may_open

    async def keep_time(self) -> NoReturn:
        ledger, state = self._ledger, self._ledger.state
        while True:
            await asyncio.sleep(0.1)
            now, local = ledger.now(), timing.local_now()
            if not self.leads():
                continue
            with suppress(StoreUnavailable):
                if timing.why_close(state, self._view.census, now, self._settings):
                    await self._close()
                elif (window_s := timing.window_to_open(state, self._settings, now, local)) and self._may_open():
                    await ledger.latest()
                    if not self.leads():  # it was replaced while it was frozen
                        continue
                    await ledger.propose(
                        OpenRound(state.round.number + 1, window_s, timing.due_at(self._settings, local))
                    )
                elif now > state.time + QUIET_TICK_S:
                    await ledger.propose(Tick())

    def leads(self) -> bool:
        has_replaced = self._ledger.state.has_replaced
        names = [each.name for each in self._view.coordinators.serving() if not has_replaced(each.name, each.term)]
        return names[:1] == [self._name] and not has_replaced(self._name, self._term)

    async def _close(self) -> None:
        """Decides again on a ledger that is known to be current, since closing cannot be undone."""
        ledger, state = self._ledger, self._ledger.state
        await ledger.propose(Tick())
        census = self._view.census = FleetCensus.of(state, self._view.census)
        if self.leads() and (why := timing.why_close(state, census, ledger.now(), self._settings)):
            log.info("closing round %d: %s", state.round.number, why)
            await ledger.propose(CloseRound(state.round.number, why))
            await ledger.save_snapshot()
