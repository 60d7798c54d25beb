"""Answers a device's calls: checks what it says, records it, and holds it in the lobby until there is a seat."""

import asyncio
import datetime
import math
import random
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fleettune.coordinator import clustering, pacing, rounds
from fleettune.coordinator.allowance import Allowance
from fleettune.coordinator.lobby import UNCLUSTERED, Caller, Lobby
from fleettune.coordinator.pacing import LONGEST_AWAY_S, Candidate
from fleettune.coordinator.planning import Forecast, Pace, Planner
from fleettune.coordinator.settings import Settings
from fleettune.coordinator.slowdowns import Slowdowns
from fleettune.coordinator.trials import Trials
from fleettune.coordinator.view import ANY_KIND, View
from fleettune.store.errors import StoreUnavailable
from fleettune.store.ledger.records import LineCounts, Sighting, Tick
from fleettune.store.ledger.state import Device
from fleettune.wire import fingerprint
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import CHECK_IN_HOLD_S
from fleettune.wire.refusals import OWN_LIMITS, Reason, Refused, TryAgain

LEAST_PLACES = 96
MAX_EXAMPLES = 10**7
TICK_GATHER_S = 0.05
WASTE_EVERY_S = 2.0


class Desk:
    def __init__(self, view: View, planner: Planner, settings: Settings, lobby: Lobby, trials: Trials) -> None:
        self._view = view
        self._ledger = view.ledger
        self._planner = planner
        self._settings = settings
        self._lobby = lobby
        self._trials = trials
        self._next_tick: asyncio.Task[bool] | None = None
        self._allowance = Allowance(burst=8, every_s=WASTE_EVERY_S)
        self._tick_allowance = Allowance(burst=8, every_s=WASTE_EVERY_S)
        self._slowdowns = Slowdowns()
        self.expecting_until = 0.0
        self.peak_legs = 0
        """The most at once tonight, as the usher has counted them."""

    async def hello(self, name: str, request: pb.HelloRequest) -> pb.HelloReply:
        await self.enrolled(name)
        state, local = self._ledger.state, datetime.datetime.now()
        this, is_due = state.round, rounds.window_to_open(state, self._settings, self._ledger.now(), local)
        again_s = self._settings.idle_call_s if is_due else rounds.idle_call_s(self._settings, local)
        return pb.HelloReply(
            round=this.number,
            open=this.open,
            token_limit=self._planner.token_limit,
            aggregators=self._view.aggregator_addresses(),
            call_again_s=again_s + random.uniform(0, min(again_s, rounds.SPREAD_S)),
            model=state.terms.model if state.terms else "",
            epoch=state.epoch,
            held_back=self._settings.held_back,
        )

    async def check_in(self, name: str, request: pb.CheckInRequest) -> pb.CheckInReply:
        _check(request, self._planner.token_limit)
        device, backlog = await self.enrolled(name), request.backlog
        await self._catch_up_if(name, lambda: self._is_ahead(device, request))
        state = self._ledger.state
        if request.highest_version > state.number:
            raise Refused(Reason.OLDER_VERSION, "the device has trained on a version that this ledger never made")
        if not state.round.open or request.round != state.round.number:
            return pb.CheckInReply(finished="the round has closed")
        if request.pause or request.at_byte_cap:
            return await self._note_stop(name, request)
        if backlog.position != device.position:
            return pb.CheckInReply(position=device.position, bookmark=device.bookmark)
        if device.excuse and device.excuse not in OWN_LIMITS:
            raise Refused(device.excuse, "its updates were refused too often tonight")
        if request.fingerprint:
            self._view.fingerprints.note(name, request.fingerprint)
        if first := self._trials.answer(name, request) or clustering.centres_for(request, state):
            return first
        if backlog.total == backlog.position:
            cluster = self._cluster_of(name, request) or device.cluster
            is_news = not device.done or device.excuse or cluster != device.cluster or _has_new_counts(device, request)
            if is_news and not await self._record(name, request, cluster):
                return self._send_away(2 * WASTE_EVERY_S)
            return pb.CheckInReply(finished="nothing is left to train")
        if backlog.longest > (limit := self._planner.limit_within(request.memory_bytes)):
            return pb.CheckInReply(token_limit=limit)
        self._view.note_pace(name, request)
        try:
            candidate = self.candidate(name, request)
        except Refused as refusal:
            if device.excuse != refusal.reason:
                await self._record(name, request, None, refusal.reason)
            raise
        is_news = _is_news(device, request, candidate.cluster)
        if is_news and not await self._record(name, request, candidate.cluster or None):
            return self._send_away(2 * WASTE_EVERY_S)
        if (cut := self._cut_to_fetch_for(request)) > request.layers:
            self._send_away(LONGEST_AWAY_S)  # the round waits for it as for any device that was asked to come back
            return pb.CheckInReply(fetch_layers=cut)
        # Each of these costs the ledger a record, and no update comes of it.
        is_wasteful = device.leg is not None or request.highest_version > device.highest_version
        if is_wasteful and not self._allowance.take(name, self._ledger.now()):
            return self._send_away(2 * WASTE_EVERY_S)
        return await self._hold(Caller(candidate, request, asyncio.get_running_loop().create_future()))

    async def _note_stop(self, name: str, request: pb.CheckInRequest) -> pb.CheckInReply:
        device, excuse = self._ledger.state.devices[name], Reason.BYTE_CAP if request.at_byte_cap else None
        if seen := device.sighting:
            request.backlog.total, request.lines.unsure = request.backlog.total or seen.total, seen.lines.unsure
        await self._record(name, request, device.cluster, excuse)
        return pb.CheckInReply(finished="the device has stopped")

    def candidate(self, name: str, request: pb.CheckInRequest) -> Candidate:
        forecast = partial(self._forecast, request, request.layers)
        first = forecast()
        work_s = first.steps * first.step_s
        if request.pace.flops_per_s:
            self._slowdowns.note(name, first.step_s / self.usual_forecast(request, request.kind).step_s)
        else:  # it may be among the slowest, and the sooner that shows, the more it gets done
            work_s *= self._slowdowns.worst
        return Candidate(name, self._cluster_of(name, request), request.avoid, work_s, forecast)

    def usual_forecast(self, request: pb.CheckInRequest, kind: str) -> Forecast:
        """For this device, if it had that kind's pace."""
        return self._forecast(request, request.layers, self._view.usual_pace(kind))

    @property
    def places(self) -> int:
        """For each cluster: enough to fill the seats that come free before those who were sent away return."""
        return max(LEAST_PLACES, self.peak_legs // 40)

    def _forecast(self, request: pb.CheckInRequest, layers: int, pace: Pace | None = None) -> Forecast:
        view, left_s = self._view, self._ledger.state.round.last_call - self._ledger.now()
        pace = pace or view.pace_of(request)
        return self._planner.fitted_to(request.backlog).plan(
            request.memory_bytes,
            pace,
            request.backlog,
            left_s,
            view.server_flops_per_s,
            layers,
            view.usual_pace(ANY_KIND) if view.knows_paces else None,
        )

    def _cut_to_fetch_for(self, request: pb.CheckInRequest) -> int:
        """A device downloads more layers before it takes a seat, and only once a leg has shown that it is fit to."""
        may_fetch = request.layers and request.pace.flops_per_s and not request.has_byte_cap
        return self._forecast(request, 0).plan.cut if may_fetch else 0

    def _cluster_of(self, name: str, request: pb.CheckInRequest) -> str:
        state = self._ledger.state
        sizes, last = self._view.census.examples, state.devices[name].cluster
        return clustering.cluster_for(request, state.centres, sizes, last) or UNCLUSTERED

    async def _hold(self, caller: Caller) -> pb.CheckInReply:
        self._lobby.enter(caller, self.places)
        try:
            await asyncio.wait([caller.reply], timeout=CHECK_IN_HOLD_S)
        finally:
            unseated = self._lobby.leave(caller)
        if unseated:
            return self._send_away(0.0)
        return await caller.reply or self._send_away(self._away_s(caller.request))

    def _away_s(self, request: pb.CheckInRequest) -> float:
        view, state, backlog = self._view, self._ledger.state, request.backlog
        # Not just the legs seated so far: in a night's first seconds that would send thousands away for minutes.
        usual = self._forecast(request, request.layers, view.usual_pace(ANY_KIND))
        legs = max(self.peak_legs, len(view.servers) * max(2.0, usual.step_s / usual.server_s))
        leg_s = min(self._planner.recipe.leg_steps, usual.steps) * usual.shared_step_s
        unseated, left_s = view.census.unfinished - self.peak_legs, state.round.last_call - self._ledger.now()
        mean = sum(view.census.remaining(state, name) for name in state.centres) / max(view.census.unfinished, 1)
        size = (backlog.total - backlog.position) / mean if mean else 1.0
        return 1 + random.uniform(0, pacing.longest_away_s(unseated, legs / leg_s, left_s, size))

    def _send_away(self, seconds: float) -> pb.CheckInReply:
        self.expecting_until = max(self.expecting_until, self._ledger.now() + seconds)
        return pb.CheckInReply(call_again_s=seconds)

    def _is_ahead(self, device: Device, request: pb.CheckInRequest) -> bool:
        """The device knows something that this coordinator's copy of the ledger does not."""
        state, backlog = self._ledger.state, request.backlog
        return (
            request.round > state.round.number
            or request.highest_version > state.number
            or backlog.position > device.position
        )

    async def enrolled(self, name: str) -> Device:
        await self._catch_up_if(name, lambda: name not in self._ledger.state.devices)
        if (device := self._ledger.state.devices.get(name)) is None or device.revoked:
            raise Refused(
                Reason.NOT_ENROLLED, "this device is not enrolled, or has been revoked: enroll it with a new token"
            )
        return device

    async def _catch_up_if(self, name: str, lagging: Callable[[], bool]) -> None:
        """Callers share the next tick, and each may ask for few, so that they cannot fill the ledger with them."""
        if lagging():
            await self._ledger.changed(self._ledger.state.sequence, TICK_GATHER_S)
        if lagging():
            if not self._tick_allowance.take(name, self._ledger.now()):
                raise TryAgain("this device is ahead of the ledger too often")
            self._next_tick = self._next_tick or asyncio.create_task(self._tick())
            if not await asyncio.shield(self._next_tick):
                raise TryAgain("the store is unavailable")

    async def _tick(self) -> bool:
        await asyncio.sleep(TICK_GATHER_S)
        self._next_tick = None
        with suppress(StoreUnavailable):
            await self._ledger.propose(Tick())
            return True
        return False

    async def _record(
        self, name: str, request: pb.CheckInRequest, cluster: str | None, excuse: Reason | None = None
    ) -> bool:
        """False if the device has had too much news. An error would only send it straight to the next coordinator."""
        if not self._allowance.take(name, self._ledger.now()):
            return False
        lines = _line_counts(self._ledger.state.devices[name], request)
        sighting = Sighting(
            name,
            request.round,
            request.kind,
            request.backlog.total,
            cluster,
            excuse,
            lines,
            request.pause,
            request.measures,
        )
        try:
            await self._ledger.propose(sighting)
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        return True


def _is_news(device: Device, request: pb.CheckInRequest, cluster: str) -> bool:
    seen, backlog = device.sighting, request.backlog
    return (
        seen is None
        or seen.excuse is not None
        or bool(seen.pause)
        or seen.total != backlog.total
        or _has_new_counts(device, request)
        or (device.cluster is not None and cluster != device.cluster)
    )


def _line_counts(device: Device, request: pb.CheckInRequest) -> LineCounts:
    """The most that it has said in this round: after a restart it no longer counts the lines that it has passed."""
    said = device.sighting.lines if device.sighting else LineCounts()
    most = {name: max(getattr(said, name), getattr(request.lines, name)) for name in LineCounts.__struct_fields__}
    return LineCounts(**most | {"unsure": request.lines.unsure})


def _has_new_counts(device: Device, request: pb.CheckInRequest) -> bool:
    return device.sighting is None or device.sighting.lines != _line_counts(device, request)


def _check(request: pb.CheckInRequest, token_limit: int) -> None:
    backlog, pace = request.backlog, request.pace
    if not request.round or not request.kind:
        raise Refused(Reason.MALFORMED, "a check-in names its round and the device's kind")
    if (
        len(request.kind) > 32
        or max(len(request.avoid), len(request.pause)) > 64
        or not (request.kind + request.pause).isprintable()
    ):
        raise Refused(Reason.MALFORMED, "a label is too long, or cannot be printed")
    if not all(
        math.isfinite(value) and value >= 0 for value in (pace.flops_per_s, pace.round_trip_s, pace.bytes_per_s)
    ):
        raise Refused(Reason.MALFORMED, "a pace must be finite and not negative")
    if not 0 <= backlog.total - backlog.position <= MAX_EXAMPLES:
        raise Refused(Reason.MALFORMED, f"a device has from 0 to {MAX_EXAMPLES} examples left")
    has_examples = backlog.total > backlog.position
    if ((has_examples and not request.pause) or request.fingerprint) and not fingerprint.is_valid(request.fingerprint):
        raise Refused(Reason.MALFORMED, "this is not a fingerprint")
    if has_examples and not 1 <= backlog.mean_answer <= backlog.mean_positions < max(token_limit, backlog.longest):
        raise Refused(Reason.MALFORMED, "the examples' mean lengths are impossible")
