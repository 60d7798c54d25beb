"""Opens each cluster's round with a roll call, as soon as enough of its devices have called."""

import asyncio
from contextlib import suppress

from fleettune.coordinator.clusters.clustering import LONGEST_STRAY_WAIT_S, STRAY_WAIT_S
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import RollCall
from fleettune.ledger.state import Device
from fleettune.store.errors import StoreUnavailable

REPEATS_PER_S = 500
"""The most calls of all those who wait for a roll call. More would keep out the first calls for which it waits."""


class Opener:
    def __init__(self, view: FleetView, settings: Settings) -> None:
        self._view, self._ledger, self._settings = view, view.ledger, settings
        self._proposing = asyncio.Lock()

    async def open(self, cluster: str, caller: Device) -> bool:
        """Whether the cluster has its allowance, which this fixes if it is time."""
        state = self._ledger.state
        own = state.clusters[cluster]
        if not (own.allowance or self._proposing.locked()) and self._is_due(cluster, caller):
            async with self._proposing:
                with suppress(StoreUnavailable):
                    await self._ledger.propose(RollCall(cluster, state.round.number))
        return bool(own.allowance)

    def again_s(self) -> float:
        """Returns when a device that waits for the roll call should call again."""
        elapsed_s = self._ledger.now() - self._ledger.state.round.opened_at
        return max(STRAY_WAIT_S, elapsed_s / 10, self._view.census.reported / REPEATS_PER_S)

    def _is_due(self, cluster: str, caller: Device) -> bool:
        """Absent devices have until they should have heard of the round, and callers a little longer to choose.

        A new fleet has models to download, so it is also waited for while more of it keeps calling.
        """
        if (usual := self._view.usual(cluster)).is_settled:
            return True
        state, census, now = self._ledger.state, self._view.census, self._ledger.now()
        latest = state.round.opened_at + timing.LONGEST_WAIT_SHARE * state.round.window_s
        is_growing = usual.is_outvoted and now < min(census.grew_at + self._settings.idle_call_s, latest)
        is_choosing = census.strays and now < caller.heard_at + LONGEST_STRAY_WAIT_S
        return not (is_growing or is_choosing or timing.awaits_callers(state, census, self._settings, now))
