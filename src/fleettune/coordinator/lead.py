"""The duties of the first coordinator alive: the round's clock, and the clusters.

Two that both believe they lead do no harm, since the ledger takes only the first of their proposals.
"""

import asyncio
import datetime
import logging
import time
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator import clustering, rounds
from fleettune.coordinator.census import Census
from fleettune.coordinator.settings import Settings
from fleettune.coordinator.view import View
from fleettune.store.errors import StoreUnavailable
from fleettune.store.ledger.records import CloseRound, Founding, OpenRound, Regroup, Tick

log = logging.getLogger(__name__)

REGROUP_EVERY_S = 2.0
QUIET_TICK_S = 15.0
"""A quiet ledger is told the time this often, so that whoever starts next has it without the store's wall clock."""


class Lead:
    def __init__(self, name: str, view: View, settings: Settings) -> None:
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
                if rounds.why_close(state, self._view.census, now, busy_until, self._settings.grace_s):
                    await self._close(busy_until)
                elif window_s := rounds.window_to_open(state, self._settings, now, datetime.datetime.now()):
                    waking_s = rounds.waking_s(self._settings, by_hand=False)
                    await ledger.propose(OpenRound(state.round.number + 1, window_s, waking_s))
                elif now > state.time + QUIET_TICK_S:
                    await ledger.propose(Tick())

    async def keep_clusters(self) -> NoReturn:
        state, seen = self._ledger.state, -1
        while True:
            await asyncio.sleep(0.05)
            if state.fingerprints_seen == seen or not state.round.open or not self.leads():
                continue
            if rounds.may_regroup(state, self._view.census, self._ledger.now()):
                started, seeing = time.monotonic(), state.fingerprints_seen
                with suppress(StoreUnavailable):
                    await self._regroup()
                    seen = seeing
                if state.centres:
                    await asyncio.sleep(max(REGROUP_EVERY_S, 5 * (time.monotonic() - started)))

    def leads(self) -> bool:
        return [member.name for member in self._view.coordinators.serving()[:1]] == [self._name]

    def _busy_until(self, now: float) -> float:
        """A device is not unheard while it waits, nor while a missing server or store may be what keeps it away."""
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
        if why := rounds.why_close(state, Census.of(state), asked_at, busy_until, self._settings.grace_s):
            log.info("closing round %d: %s", state.round.number, why)
            await ledger.propose(CloseRound(state.round.number, why))
            await ledger.save_snapshot()

    async def _regroup(self) -> None:
        state = self._ledger.state
        fingerprints = [
            device.fingerprint for device in state.devices.values() if device.fingerprint and not device.revoked
        ]
        grouping = state.grouping
        if fingerprints and (change := await asyncio.to_thread(clustering.regroup, fingerprints, state.centres)):
            log.info("regrouping: %s", change.reason)
            founded = [Founding(new.centre, new.parent) for new in change.founded]
            await self._ledger.propose(Regroup(grouping, change.kept, founded, change.ended, change.reason))
