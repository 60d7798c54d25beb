"""Gives waiting devices slots on split servers: proposes each assignment to the ledger, and signs the ticket."""

import asyncio
import math
import time
from contextlib import suppress
from itertools import islice
from typing import NoReturn

from fleettune.coordinator.admission import cycles, pacing
from fleettune.coordinator.admission.cycles import StoreTraffic
from fleettune.coordinator.admission.forecaster import Forecaster
from fleettune.coordinator.admission.pacing import Candidate, ClusterDemand, FleetLoad, Placement
from fleettune.coordinator.admission.planning import LegForecast
from fleettune.coordinator.admission.wait_queue import UNCLUSTERED, WaitingDevice, WaitQueue
from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.fleet_view import ANY_KIND, FleetView
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Assignment, Republish
from fleettune.ledger.rules import BEHIND, Verdict
from fleettune.ledger.state import Leg
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.recipe import WARM_FROM
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.tensors import update_codec

AT_ONCE = 128
MANY_LEGS = 256
"""Above this many legs, each coordinator schedules on its own servers, or they would race for the same free slots."""
FIRST_LEG_S = 1.0
"""Until some device has measured its pace, a leg's length is a guess, and probably far too short."""
LEAST_PATIENCE_S = 15.0
ASK_AGAIN = pb.CheckInReply(call_again_s=0.05)


class Scheduler:
    def __init__(
        self, context: Context, view: FleetView, settings: Settings, queue: WaitQueue, forecaster: Forecaster
    ) -> None:
        self._context = context
        self._recipe = context.recipe
        self._view = view
        self._ledger = view.ledger
        self._settings = settings
        self._queue = queue
        self._forecaster = forecaster
        self._update_codec = update_codec(Codec[settings.codec.upper()])

    async def run(self) -> NoReturn:
        state, grouping, night = self._ledger.state, 0, 0
        while True:
            await self._queue.wait_for_devices()
            if state.round.number != night:
                night = state.round.number
                self._queue.begin_round()
            if state.grouping != grouping:
                grouping = state.grouping
                self._sort_again()
            self._dismiss_if_over()
            started, sequence = time.perf_counter(), state.sequence
            proposals = self._choose()
            thinking_s = time.perf_counter() - started
            # A pass reads every leg, so a large fleet gets fewer and fuller passes.
            await asyncio.gather(*(self._assign(*proposal) for proposal in proposals), asyncio.sleep(8 * thinking_s))
            if not proposals:
                await self._wait_for_news(sequence)

    async def _wait_for_news(self, sequence: int) -> None:
        """A slot comes free with a record, with a heartbeat, or with the passing of time."""
        await self._ledger.changed(sequence, 0.025)

    def _sort_again(self) -> None:
        for waiting in self._queue.empty():
            if centres := clustering.centres_for(waiting.request, self._ledger.state):
                waiting.answer(centres)
            else:
                waiting.reconsider(self._forecaster.candidate(waiting.candidate.device, waiting.request))
                self._queue.enter(waiting)

    def _dismiss_if_over(self) -> None:
        this = self._ledger.state.round
        if not this.open or self._ledger.now() >= this.last_call:
            for waiting in self._queue.empty():
                waiting.answer(pb.CheckInReply(finished="the round has closed"))

    def _choose(self) -> list[tuple[WaitingDevice, Placement, Assignment, pb.Schedule]]:
        view, state, now = self._view, self._ledger.state, self._ledger.now()
        fleet = FleetLoad.of(state, view.split_servers.serving(), self._queue.devices, now)
        self._queue.note_legs(fleet.legs)
        if self._queue.peak_legs > MANY_LEGS:
            peers = [peer.name for peer in view.coordinators.serving() if peer.waiting]
            fleet.leave_to_peers(self._context.name, peers, self._settings.load)
        queues = {name: queue for name, queue in self._queue.queues.items() if name != UNCLUSTERED}
        usual = {name: self._usual(queue[len(queue) // 2].device) for name, queue in queues.items()}
        demands = {name: self._demand(name, queue, usual[name].shared_step_s) for name, queue in queues.items()}
        remaining = {name: view.census.remaining(state, name) for name in state.centres}
        choices = list(islice(pacing.choose(fleet, demands, remaining, self._settings.load), AT_ONCE))
        traffic = self._traffic(fleet)
        schedules = {name: self._schedule(name, fleet) for name in {choice.candidate.cluster for choice in choices}}
        proposals = []
        for choice in choices:
            waiting, name = self._queue.devices[choice.candidate.device], choice.candidate.cluster
            self._queue.leave(waiting)
            cycle_s = cycles.cycle_s(usual[name].shared_step_s, usual[name].server_s, traffic, state.round.window_s)
            rate = schedules[name].peak_rate * self._recipe.share_of_peak(max(schedules[name].progress, WARM_FROM))
            assignment = self._assignment(waiting.request, choice, fleet, traffic, cycle_s, rate)
            proposals.append((waiting, choice, assignment, schedules[name]))
        return proposals

    def _demand(self, name: str, queue: list[Candidate], step_s: float) -> ClusterDemand:
        state, census = self._ledger.state, self._view.census
        clock = self._ledger.now() - state.round.opened_at, state.round.window_s
        in_time = cycles.legs_for_window(census.remaining(state, name), step_s, *clock, self._recipe)
        return ClusterDemand(queue, max(cycles.most_legs(census.examples.get(name, 0), self._recipe), in_time), step_s)

    def _usual(self, device: str) -> LegForecast:
        """The forecast for this device's examples at the fleet's usual pace, so that no one device can stretch a
        cycle."""
        return self._forecaster.usual_forecast(self._queue.devices[device].request, ANY_KIND)

    def _examples(self, name: str) -> float:
        census = self._view.census
        return census.examples.get(name, 0.0) if census.round == self._ledger.state.round.number else 0.0

    def _schedule(self, name: str, fleet: FleetLoad) -> pb.Schedule:
        state, servers = self._ledger.state, fleet.concurrency(name).replicas
        night, width = state.clusters[name].earlier_nights + 1, self._context.base.config.width
        return pb.Schedule(
            peak_rate=self._recipe.peak(
                night, width, self._examples(name), max(servers, state.clusters[name].concurrency.replicas)
            ),
            progress=state.progress(name, self._ledger.now()),
            progress_per_example=servers / (self._examples(name) or math.inf),
        )

    def _traffic(self, fleet: FleetLoad) -> StoreTraffic:
        config, rank = self._context.base.config, self._recipe.version_rank

        def size(layers: int, rank: int) -> int:
            return packed_size(config, range(layers), 2 * rank, self._update_codec)

        leg_bytes = sum(legs * size(*plan) for plan, legs in fleet.plans.items())
        replicas = sum(len(server.clusters) for server in fleet.servers.values())
        return StoreTraffic(fleet.legs, leg_bytes, replicas * size(config.layers - 1, rank), self._settings.store_mb_s)

    def _assignment(
        self,
        request: pb.CheckInRequest,
        choice: Placement,
        fleet: FleetLoad,
        traffic: StoreTraffic,
        cycle_s: float,
        rate: float,
    ) -> Assignment:
        state, forecast, name = self._ledger.state, choice.forecast, choice.candidate.cluster
        guessing_s = 0.0 if request.pace.flops_per_s or self._view.knows_paces else FIRST_LEG_S
        last = state.legs.get(state.devices[choice.candidate.device].leg or 0)
        last_server = fleet.servers.get(last.assignment.server) if last else None
        return Assignment(
            device=choice.candidate.device,
            round=request.round,
            cluster=name,
            position=request.backlog.position,
            floor=request.highest_version,
            plan=forecast.plan,
            server=choice.server.name,
            server_boot=choice.server.boot,
            duty=forecast.server_s / choice.step_s,
            cycle_s=cycle_s,
            leg_s=max(guessing_s, cycles.leg_s(choice.step_s, forecast.steps, cycle_s, self._recipe, traffic)),
            patience_s=_patience_s(request, choice.step_s),
            coordinator=self._context.name,
            seen=state.sequence,
            examples=self._examples(name),
            rate=rate,
            concurrency=fleet.concurrency(name),
            gave_up=bool(last and last_server and last_server.member.boot == last.assignment.server_boot),
            is_slow=choice.is_slow,
        )

    async def _assign(
        self, waiting: WaitingDevice, choice: Placement, assignment: Assignment, schedule: pb.Schedule
    ) -> None:
        verdict: Verdict = None
        with suppress(StoreUnavailable):
            verdict = await self._ledger.propose(assignment)
            if verdict == BEHIND:
                head = self._ledger.state.clusters[assignment.cluster].head
                await self._ledger.propose(Republish(assignment.cluster, head.number))
        waiting.answer(
            self._ticket(verdict, waiting.request, choice, schedule) if isinstance(verdict, Leg) else ASK_AGAIN
        )

    def _ticket(
        self, leg: Leg, request: pb.CheckInRequest, choice: Placement, schedule: pb.Schedule
    ) -> pb.CheckInReply:
        assignment, plan, recipe = leg.assignment, leg.assignment.plan, self._recipe
        cluster = self._ledger.state.clusters[assignment.cluster]
        ticket = pb.Ticket(
            leg=leg.number,
            device=assignment.device,
            cluster=assignment.cluster,
            version=leg.version.number,
            weights=leg.version.weights,
            version_rank=leg.version.rank or recipe.version_rank,
            server=assignment.server,
            server_address=choice.server.address,
            server_boot=assignment.server_boot,
            cut=plan.cut,
            rank=plan.rank,
            batch=plan.batch,
            max_positions=plan.max_positions,
            codec=plan.codec,
            skips=plan.skips,
            rate=assignment.rate,
            max_examples=request.backlog.total - assignment.position,
            seconds=max(0.0, leg.ends - self._ledger.now()),
            patience_s=assignment.patience_s,
            expires_at=leg.ends + assignment.patience_s,
            round=assignment.round,
            lineage=leg.version.lineage,
            schedule=schedule,
            cycle_ends=cluster.cycle_ends,
            cycle_s=cluster.cycle_s,
            turnaround_s=choice.forecast.turnaround_s if request.pace.flops_per_s else 0.0,
        )
        aggregators = self._view.aggregator_addresses(cluster.owner)
        return pb.CheckInReply(ticket=self._context.seal.sign(ticket), aggregators=aggregators, why=plan.why)


def _patience_s(request: pb.CheckInRequest, step_s: float) -> float:
    """How long a server waits for a silent device. One with no finished leg has no measured pace, and may be far
    slower."""
    steps = 40 if request.avoid and not request.pace.flops_per_s else 10
    return min(max(LEAST_PATIENCE_S, steps * step_s), 600)
