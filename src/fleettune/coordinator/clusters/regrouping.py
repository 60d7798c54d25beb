"""The census: the leading coordinator proposes centres, hears the strays, and founds their clusters in one record."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

from msgspec.structs import replace

from fleettune.coordinator.clusters import checking, founding, proposing
from fleettune.coordinator.clusters.clustering import (
    is_census_due,
    is_checking,
    is_small,
    must_declare,
    takes_census,
)
from fleettune.coordinator.clusters.fingerprints import Report, Witness
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.company import HERE_IN_A_LEG_S
from fleettune.ledger.records import Regroup, Retire
from fleettune.ledger.rules import Rejected
from fleettune.ledger.state import State
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import LOST_AFTER_S
from fleettune.wire.fingerprint import BLANK, decode_evidence

log = logging.getLogger(__name__)

ENOUGH_CALLERS = 2000
"""A census waits for no more devices than this. A later one takes in the rest."""
HEARING_S = 20.0
"""The longest wait for a stray to say what it makes of the centres. It calls at least every few seconds."""
CENSUS_EVERY_S = 1.0
NEW_STRAYS = 0.1
"""The share of the strays that must be new for centres to be proposed again, since every caller is then sent them."""
MOST_FOUNDINGS = 3
"""The clusters that one device's word counts towards in a night, so that a few liars cannot use up the centres."""
EMPTY_ROUNDS = 3


def awaits_callers(state: State, census: FleetCensus, settings: Settings, now: float) -> bool:
    """Whether a census now might miss a device that is switched on.

    The first clusters also wait while new devices keep calling, since a fleet's first night has models to download,
    and until half of a large fleet has called. They wait a tenth of the window at most.
    """
    if census.round != state.round.number:
        return True
    if census.reported >= ENOUGH_CALLERS or not takes_census(state, settings.discover_tasks):
        return False
    is_invited = any(len(each.used_by) < each.uses for each in state.invitations.values())
    is_growing = (census.reported < census.enrolled or is_invited) and now < census.grew_at + settings.idle_call_s
    lacks_half = 2 * census.reported < census.enrolled - census.unexpected and not is_small(state)
    may_wait = not state.centres and now < state.round.opened_at + state.round.window_s / 10
    return (may_wait and (is_growing or lacks_half)) or timing.awaits_callers(state, census, settings, now)


@dataclass
class _Census:
    began_in: int
    """The number of the ledger's last record then."""
    strays: set[str]
    """Those that it waits to hear: all that had asked for it, and all for which it has proposed centres."""
    deadline: float
    latest: float
    """Nothing puts the deadline off beyond this, since a liar could dawdle in a rehearsal."""
    has_proposed: bool = False
    fingerprints: Set[bytes] = frozenset()
    """Of the strays for which it has proposed centres."""
    hearings: int = 1
    groups: list[list[str]] = field(default_factory=list)
    """In a check: the devices of which each proposed centre is the mean."""
    awaits_roster: bool = False
    """Whether its check has left a doubt, and it waits for the devices that have not called."""

    def hear_anew(self, now: float) -> None:
        self.deadline = max(self.deadline, min(now + HEARING_S, self.latest))

    def has_missed(self, report: Report) -> bool:
        """Whether a stray came too late to have a centre proposed, and doubts all that were.

        It is no witness of its nearest, which may be another task's. The next census hears it.
        """
        if not (self.fingerprints and report.is_stray and report.sighting) or report.fingerprint in self.fingerprints:
            return False
        return not (decode_evidence(report.sighting.evidence) > 0).any()


class Regrouper:
    """Chooses the next change to the clusters. It remembers the census under way, and who has founded one tonight."""

    def __init__(self, discover_tasks: bool | None = True, close_at_share: float = 1.0) -> None:
        self._close_at_share = close_at_share
        self._discover_tasks, self._night, self._foundings = discover_tasks, 0, Counter[str]()
        self._silent: dict[str, int] = {}
        """The strays that missed a hearing, each with its `stray_since`. No later one waits for them."""
        self._missed: set[str] = set()
        """Those that have been allowed to ask again tonight. Each may once, or it could keep the round open."""
        self._weighed: Set[bytes] = frozenset()
        """The fingerprints for which a census has founded nothing, among these clusters on this night."""
        self._among: object = None
        self._doubted_in = 0
        """The round in which a first census has waited for the roster. It does so once."""
        self.census: _Census | None = None

    def next_record(self, state: State, reports: Mapping[str, Report], now: float) -> Regroup | Retire | None:
        """Takes a census one step further, or begins one. Set `census` to None if the record does not land."""
        if state.round.number != self._night:
            self._night, self._foundings, self._silent, self.census = state.round.number, Counter(), {}, None
            self._missed = set()
        if self._among != (among := (self._night, [*state.centres])):
            self._among, self._weighed = among, frozenset()
        if not self.census:
            if retirement := _retirement(state):
                return retirement
            strays = {name for name, each in state.devices.items() if each.stray_since > state.round.opened_in}
            if any(state.devices[name].stray_since != self._silent[name] for name in strays & self._silent.keys()):
                self._silent = {}  # one is back, and those that it needs for a quorum may be too
            self.census = _Census(state.number, strays, now + HEARING_S, now + state.round.window_s / 10)
        if self.census.awaits_roster:
            if self._may_hear_more(state, now):
                return None
            self.census = None  # the next begins afresh, with all who have called meanwhile
            return self.next_record(state, reports, now)
        census, heard = self.census, {name: each for name, each in reports.items() if each.grouping == state.grouping}
        since = {name: state.devices[name].stray_since for name in census.strays if name not in heard}
        if any(_is_rehearsing(state, name, now) for name in since):
            census.hear_anew(now)
        if now < census.deadline and not since.items() <= self._silent.items():
            return None
        self._silent |= since
        placed = sum(bool(each.cluster) and not each.revoked for each in state.devices.values())
        fleet_size = max(len(reports), placed)
        quorum = proposing.quorum(fleet_size) if _needs_company(state) else 1
        trusted = {name: each for name, each in reports.items() if self._foundings[name] < MOST_FOUNDINGS}
        is_awaited, discovers = is_census_due(state), takes_census(state, self._discover_tasks)
        if discovers and is_awaited and not census.has_proposed:
            census.has_proposed, census.deadline = True, now + HEARING_S
            strays = {name for name, each in trusted.items() if name in heard and each.is_stray}
            unplaced = {reports[name].fingerprint for name in strays} - {BLANK}
            is_news = len(unplaced - self._weighed) >= NEW_STRAYS * len(unplaced)
            if len(unplaced) >= (quorum if state.centres else 1) and is_news:
                census.fingerprints, census.strays = unplaced, census.strays | strays
                why = "some devices' work may be of no cluster"
                is_check = not state.centres and not is_small(state)
                return Regroup(state.grouping, {}, [], why, proposing.propose(unplaced), is_check=is_check)
        witnesses = {
            name: Witness(each.fingerprint, each.sighting)
            for name, each in trusted.items()
            if discovers and name in heard and each.sighting and not census.has_missed(each)
            if each.fingerprint != BLANK
        }
        if is_checking(state) and census.hearings < checking.HEARINGS:
            census.groups = checking.groups_of(witnesses, len(state.proposed))
            if census.groups:
                census.hearings, census.deadline = census.hearings + 1, now + HEARING_S
                centres = [checking.even_centre(checking.points_of(each, witnesses)) for each in census.groups]
                return Regroup(state.grouping, {}, [], "a census checks its groups", centres, is_check=True)
        if is_checking(state) and self._doubted_in != self._night and self._may_hear_more(state, now):
            census.awaits_roster = not all(each.is_settled for each in checking.tasks_of(census.groups, witnesses))
            if census.awaits_roster:
                self._doubted_in = self._night
                return Regroup(state.grouping, {}, [], "a census is in doubt, and waits for more devices to call")
        self.census = None
        fingerprints = [] if must_declare(state, self._discover_tasks) else [x.fingerprint for x in reports.values()]
        record, founders = founding.judge(state, witnesses, fingerprints, quorum, census.groups)
        self._foundings.update(founders)
        unheard = {each.fingerprint for name, each in reports.items() if name not in heard}
        self._weighed = frozenset() if record.founded else (self._weighed | census.fingerprints) - unheard
        if not (is_awaited or record.founded or state.proposed):
            return None
        missed = sorted(since.keys() - self._missed)
        self._missed.update(missed)
        return replace(record, counted=census.began_in, missed=missed)

    def _may_hear_more(self, state: State, now: float) -> bool:
        """Whether a first census may still wait for devices without which the round would not close."""
        if state.centres or now >= state.round.opened_at + state.round.window_s / 10:
            return False
        count = FleetCensus.of(state)
        return count.reported < min(ENOUGH_CALLERS, self._close_at_share * (count.enrolled - count.unexpected))


def _is_rehearsing(state: State, name: str, now: float) -> bool:
    """A stray may have begun a leg while it waited for founders, and makes no call until that ends."""
    leg = state.legs.get(state.devices[name].leg or 0)
    return bool(leg and leg.assignment.is_rehearsal and now < leg.heard_at + HERE_IN_A_LEG_S)


def _needs_company(state: State) -> bool:
    """In a small fleet a task may well have one device. An operator who declares the tasks is left to declare it."""
    is_small = sum(not each.revoked for each in state.devices.values()) <= proposing.SMALL_FLEET
    return not is_small or any(state.clusters[name].is_declared for name in state.centres)


def _retirement(state: State) -> Retire | None:
    enrolled = [each for each in state.devices.values() if not each.revoked]
    in_use = {each.cluster for each in enrolled}
    in_use.update(each.linked_cluster for each in enrolled)
    for name in state.centres.keys() - in_use:
        if not (cluster := state.clusters[name]).label and state.round.number - cluster.used_in > EMPTY_ROUNDS:
            return Retire(name, f"it has had no devices for {EMPTY_ROUNDS} rounds")
    return None


async def keep_clusters(view: FleetView, settings: Settings, leads: Callable[[], bool]) -> NoReturn:
    """Takes a census whenever a stray waits for one, or the fingerprints have changed."""
    ledger, state, seen = view.ledger, view.ledger.state, None
    regrouper = Regrouper(settings.discover_tasks, settings.close_at_share)
    while True:
        await asyncio.sleep(0.05)
        if not (state.round.open and leads()):
            regrouper.census = None
            continue
        if not view.centres.has_proposed(state):
            regrouper.census = seen = None
            await _lands(view, Regroup(state.grouping, {}, [], "a census begins again, since its centres were lost"))
            continue
        seeing = view.fingerprints.changes, state.grouping, state.round.number, state.latest_stray
        if not regrouper.census and (seeing == seen or awaits_callers(state, view.census, settings, ledger.now())):
            continue
        seen = seen if regrouper.census else seeing
        started, reports = time.monotonic(), view.fingerprints.of_enrolled(state)
        steady = view.centres.restored(state.steady_copy())
        record = await asyncio.to_thread(regrouper.next_record, steady, reports, ledger.now())
        pause_s, asked_at = 5 * (time.monotonic() - started), ledger.now()
        if record and not await _lands(view, record):
            regrouper.census = seen = None
        if regrouper.census and not record:
            with suppress(StoreUnavailable):
                await ledger.latest()
        if regrouper.census and ledger.now() > asked_at + LOST_AFTER_S:  # no stray is heard while the store is out
            regrouper.census.hear_anew(ledger.now())
        is_pressing = not regrouper.census.awaits_roster if regrouper.census else not state.centres
        await asyncio.sleep(pause_s if is_pressing else max(pause_s, CENSUS_EVERY_S))


async def _lands(view: FleetView, record: Regroup | Retire) -> bool:
    log.info("regrouping: %s", record.why)
    if isinstance(record, Regroup):
        record = view.centres.to_store(record, view.ledger.state)
    try:
        return not isinstance(await view.ledger.propose(record), Rejected)
    except StoreUnavailable:
        return False
