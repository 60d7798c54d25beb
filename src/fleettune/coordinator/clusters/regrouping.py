"""The leading coordinator's loop that proposes centres, founds clusters and retires empty ones."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.clusters import founding, lone_devices, proposing
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.ledger.records import Regroup, Retire
from fleettune.ledger.state import State
from fleettune.store.errors import StoreUnavailable

log = logging.getLogger(__name__)

REGROUP_EVERY_S = 1.0
"""The pause between regroupings, in which devices see new centres before those are judged."""
MOST_FOUNDINGS = 3
"""The clusters that one device's word counts towards in a night, so that a few liars cannot use up the centres."""
EMPTY_ROUNDS = 3


class Regrouper:
    """Chooses the next change to the clusters. It remembers who has founded one tonight.

    A founding is put off once if more centres can be proposed first, since its own may be a blend of two tasks.
    """

    def __init__(self, discovers: bool = True) -> None:
        self._discovers, self._has_put_off = discovers, False
        self._night, self._foundings, self._lone_proposals = 0, Counter[str](), Counter[str]()

    def next_record(self, state: State, reports: Mapping[str, Report]) -> Regroup | Retire | None:
        if state.round.number != self._night:
            self._night, self._foundings, self._lone_proposals = state.round.number, Counter(), Counter()
        members = Counter(each.cluster for each in state.devices.values() if each.cluster and not each.revoked)
        in_use = {
            name
            for each in state.devices.values()
            if not each.revoked
            for name, own in each.adapters.items()
            if own.is_in_use
        }
        for name in state.centres.keys() - members.keys() - in_use:
            if not (cluster := state.clusters[name]).label and self._night - cluster.used_in > EMPTY_ROUNDS:
                return Retire(name, f"it has had no devices for {EMPTY_ROUNDS} rounds")
        fleet_size, fingerprints = max(len(reports), members.total()), [each.fingerprint for each in reports.values()]
        if self._discovers and state.proposed and state.centres:
            heard = {name: each.sighting for name, each in reports.items() if each.sighting}
            trusted = {name: each for name, each in heard.items() if self._foundings[name] < MOST_FOUNDINGS}
            if verdict := founding.judge(state, trusted, proposing.quorum(fleet_size)):
                may_wait = verdict.founders and not self._has_put_off
                sharper = proposing.propose(state, fingerprints, fleet_size) if may_wait else None
                self._has_put_off = bool(sharper)
                if sharper:
                    return sharper
                self._foundings.update(verdict.founders)
                return verdict.record
        proposal = proposing.propose(state, fingerprints, fleet_size, self._discovers) if reports else None
        if proposal or not self._discovers:
            return proposal
        return lone_devices.next_record(state, reports, self._lone_proposals)


async def keep_clusters(view: FleetView, discovers: bool, leads: Callable[[], bool]) -> NoReturn:
    ledger, state, regrouper, seen = view.ledger, view.ledger.state, Regrouper(discovers), None
    while True:
        await asyncio.sleep(0.05)
        seeing = view.fingerprints.changes, state.grouping, state.round.number
        if seeing == seen or not state.round.open or not leads():
            continue
        if timing.may_regroup(state, view.census, ledger.now()):
            started, reports = time.monotonic(), view.fingerprints.of_enrolled(state)
            record = await asyncio.to_thread(regrouper.next_record, state.steady_copy(), reports)
            pause_s = max(REGROUP_EVERY_S, 5 * (time.monotonic() - started))
            if record:
                log.info("regrouping: %s", record.why)
                with suppress(StoreUnavailable):
                    await ledger.propose(record)
            else:
                seen = seeing
            if state.centres:
                await asyncio.sleep(pause_s)
