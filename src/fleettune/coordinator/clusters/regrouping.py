"""The leading coordinator's loop that keeps the ledger's clusters in step with the fleet's fingerprints."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.ledger.records import Regroup
from fleettune.ledger.state import State
from fleettune.store.errors import StoreUnavailable

log = logging.getLogger(__name__)

REGROUP_EVERY_S = 2.0


async def keep_clusters(view: FleetView, leads: Callable[[], bool]) -> NoReturn:
    ledger, state, seen = view.ledger, view.ledger.state, 0
    while True:
        await asyncio.sleep(0.05)
        if view.fingerprints.changes == seen or not state.round.open or not leads():
            continue
        if timing.may_regroup(state, view.census, ledger.now()):
            started, seeing = time.monotonic(), view.fingerprints.changes
            with suppress(StoreUnavailable):
                if record := await _regrouping(state, view.fingerprints.of_enrolled(state)):
                    log.info("regrouping: %s", record.why)
                    await ledger.propose(record)
                else:
                    seen = seeing
            if state.centres:
                await asyncio.sleep(max(REGROUP_EVERY_S, 5 * (time.monotonic() - started)))


async def _regrouping(state: State, fingerprints: dict[str, bytes]) -> Regroup | None:
    grouping, centres = state.grouping, {name: own for name, own in state.centres.items() if own}
    if not fingerprints or not (
        change := await asyncio.to_thread(clustering.regroup, [*fingerprints.values()], centres)
    ):
        return None
    why = "some devices' fingerprints are far from every centre" if change.founded else "the centres have moved"
    return Regroup(grouping, change.kept, change.founded, why)
