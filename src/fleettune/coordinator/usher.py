"""Takes callers from the lobby to their seats: proposes each seating to the ledger, and signs the ticket."""

import asyncio
import time
from contextlib import suppress
from itertools import islice
from statistics import median_low
from typing import NoReturn

from fleettune.coordinator import cycles, pacing
from fleettune.coordinator.cycles import Traffic
from fleettune.coordinator.desk import Desk
from fleettune.coordinator.lobby import UNCLUSTERED, Caller, Lobby
from fleettune.coordinator.pacing import Choice, Demand, Floor
from fleettune.coordinator.settings import Settings
from fleettune.coordinator.view import ANY_KIND, View
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.ledger.records import Republish, Seating
from fleettune.store.ledger.rules import BEHIND, Verdict
from fleettune.store.ledger.state import Leg
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.tensors import update_codec

AT_ONCE = 128
SLOW_TIMES = 3
FIRST_LEG_S = 1.0
"""Until some device has measured its pace, a cycle's length is a guess, and probably far too short."""
LEAST_PATIENCE_S = 15.0
ASK_AGAIN = pb.CheckInReply(call_again_s=0.05)


class Usher:
    def __init__(self, context: Context, view: View, settings: Settings, lobby: Lobby, desk: Desk) -> None:
        self._context = context
        self._recipe = context.recipe
        self._view = view
        self._ledger = view.ledger
        self._settings = settings
        self._lobby = lobby
        self._desk = desk
        config, codec = context.base.config, update_codec(Codec[settings.codec.upper()])
        self._update_bytes = packed_size(config, range(config.layers), 2 * context.recipe.server_rank, codec)

    async def run(self) -> NoReturn:
        state, grouping, night = self._ledger.state, 0, 0
        while True:
            if not self._lobby.callers:
                self._lobby.entered.clear()
                await self._lobby.entered.wait()
            if state.round.number != night:
                night, self._desk.peak_legs = state.round.number, 0
            if state.grouping != grouping:
                grouping = state.grouping
                self._sort_again()
            self._dismiss_if_over()
            started, sequence = time.perf_counter(), state.sequence
            proposals = self._choose()
            thinking_s = time.perf_counter() - started
            # A pass reads every leg, so a large fleet gets fewer and fuller passes.
            await asyncio.gather(*(self._seat(*proposal) for proposal in proposals), asyncio.sleep(8 * thinking_s))
            if not proposals:
                await self._wait_for_news(sequence)

    async def _wait_for_news(self, sequence: int) -> None:
        """A seat comes free with a record, or with the passing of time. A new caller matters only in an empty hall."""
        await self._ledger.changed(sequence, 0.1 if len(self._lobby.callers) > 8 else 0.02)

    def _sort_again(self) -> None:
        for caller in self._lobby.empty():
            caller.candidate = self._desk.candidate(caller.candidate.device, caller.request)
            self._lobby.enter(caller, self._desk.places)

    def _dismiss_if_over(self) -> None:
        this = self._ledger.state.round
        if not this.open or self._ledger.now() >= this.last_call:
            for caller in self._lobby.empty():
                caller.answer(pb.CheckInReply(finished="the round has closed"))

    def _choose(self) -> list[tuple[Caller, Choice, Seating]]:
        view, state, now = self._view, self._ledger.state, self._ledger.now()
        floor = Floor.of(state, view.servers, self._lobby.callers, now)
        self._desk.peak_legs = max(self._desk.peak_legs, floor.legs)
        traffic = Traffic(floor.legs, self._update_bytes, self._settings.store_mb_s, self._desk.peak_legs)
        if traffic.is_staggered:
            peers = [peer.name for peer in view.coordinators.serving() if peer.waiting]
            floor.leave_to_peers(self._context.name, peers, self._settings.load)
        demands = {
            name: Demand(
                queue,
                view.census.remaining(state, name),
                cycles.most_legs(state.clusters[name], view.census.examples.get(name, 0), self._recipe, traffic, now),
            )
            for name, queue in self._lobby.queues.items()
            if name != UNCLUSTERED
        }
        choices = list(islice(pacing.choose(floor, demands, self._settings.load), AT_ONCE))
        traffic = traffic._replace(legs=floor.legs)
        names = {choice.candidate.cluster for choice in choices}
        lengths = {name: self._cycle_s(name, choices, floor.counted[name], traffic) for name in names}
        proposals = []
        for choice in choices:
            caller = self._lobby.callers[choice.candidate.device]
            self._lobby.leave(caller)
            proposals.append(
                (caller, choice, self._seating(caller.request, choice, lengths[choice.candidate.cluster], traffic))
            )
        return proposals

    def _cycle_s(self, name: str, choices: list[Choice], legs: int, traffic: Traffic) -> float:
        state = self._ledger.state
        forecast_s = median_low(self._believed_s(choice) for choice in choices if choice.candidate.cluster == name)
        # The last cycle is the best guide, unless it held only slow devices.
        step_s = min(state.clusters[name].step_s or self._settings.load * forecast_s, 4 * forecast_s)
        # Nor may a few quick devices, which take most of the steps, make a cycle too short for the usual one.
        first = next(choice.candidate.device for choice in choices if choice.candidate.cluster == name)
        step_s = max(step_s, self._desk.usual_step_s(self._lobby.callers[first].request, ANY_KIND))
        examples = self._view.census.examples.get(name, 0)
        return cycles.cycle_s(examples, legs, step_s, self._recipe, traffic, state.round.window_s)

    def _believed_s(self, choice: Choice) -> float:
        """A device may open a cycle alone, and must not stretch it for all by being slow or by claiming to be."""
        request = self._lobby.callers[choice.candidate.device].request
        return min(choice.forecast.step_s, 2 * self._desk.usual_step_s(request, request.kind))

    def _seating(self, request: pb.CheckInRequest, choice: Choice, cycle_s: float, traffic: Traffic) -> Seating:
        state, forecast = self._ledger.state, choice.forecast
        guessing_s = 0.0 if request.pace.flops_per_s or self._view.knows_paces else FIRST_LEG_S
        return Seating(
            device=choice.candidate.device,
            round=request.round,
            cluster=choice.candidate.cluster,
            position=request.backlog.position,
            floor=request.highest_version,
            plan=forecast.plan,
            server=choice.server.name,
            server_boot=choice.server.boot,
            duty=forecast.server_s / forecast.step_s,
            cycle_s=cycle_s,
            at_least_s=max(guessing_s, cycles.shortest_leg_s(forecast, cycle_s, self._recipe, traffic)),
            patience_s=_patience_s(request, forecast.step_s),
            coordinator=self._context.name,
            seen=state.sequence,
            progress=self._view.census.progress(state, choice.candidate.cluster, self._ledger.now()),
            is_slow=forecast.step_s > SLOW_TIMES * self._desk.usual_step_s(request, ANY_KIND),
        )

    async def _seat(self, caller: Caller, choice: Choice, seating: Seating) -> None:
        verdict: Verdict = None
        with suppress(StoreUnavailable):
            verdict = await self._ledger.propose(seating)
            if verdict == BEHIND:
                head = self._ledger.state.clusters[seating.cluster].head
                await self._ledger.propose(Republish(seating.cluster, head.number))
        caller.answer(self._ticket(verdict, caller.request, choice) if isinstance(verdict, Leg) else ASK_AGAIN)

    def _ticket(self, leg: Leg, request: pb.CheckInRequest, choice: Choice) -> pb.CheckInReply:
        seating, plan, recipe = leg.seating, leg.seating.plan, self._recipe
        cluster = self._ledger.state.clusters[seating.cluster]
        ticket = pb.Ticket(
            leg=leg.number,
            device=seating.device,
            cluster=seating.cluster,
            version=leg.version.number,
            weights=leg.version.weights,
            version_rank=leg.version.rank or recipe.version_rank,
            server=seating.server,
            server_address=choice.server.address,
            server_boot=seating.server_boot,
            cut=plan.cut,
            rank=plan.rank,
            batch=plan.batch,
            max_positions=plan.max_positions,
            codec=plan.codec,
            rate=recipe.rate(seating.progress, cluster.earlier_nights + 1, self._context.base.config.width),
            max_examples=request.backlog.total - seating.position,
            seconds=max(0.0, leg.ends - self._ledger.now()),
            patience_s=seating.patience_s,
            expires_at=leg.ends + seating.patience_s,
        )
        aggregators = self._view.aggregator_addresses(cluster.owner)
        return pb.CheckInReply(ticket=self._context.seal.sign(ticket), aggregators=aggregators, why=plan.why)


def _patience_s(request: pb.CheckInRequest, step_s: float) -> float:
    """Only a finished leg measures a pace. So a device whose first leg failed may be far slower than was guessed."""
    steps = 40 if request.avoid and not request.pace.flops_per_s else 10
    return min(max(LEAST_PATIENCE_S, steps * step_s), 600)
