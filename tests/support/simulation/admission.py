"""A night of a small fleet in simulated time: the real admission, scheduler, rules and close.

The devices, their steps and the census are models. A step is taken only if the real rule finds it mixed.
"""

import asyncio
import random
import time
from collections import Counter
from unittest.mock import Mock

from fleettune.aggregator import quorum
from fleettune.coordinator.admission.check_in import CheckInService
from fleettune.coordinator.admission.legs import rehearsal_share
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.scheduler import Scheduler
from fleettune.coordinator.admission.wait_queue import WaitQueue
from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds import timing
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.store.context import running
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import BLANK
from fleettune.wire.refusals import Reason, Refused
from tests.support.light import CONFIG
from tests.support.states import Script


class _Roster(list):
    alive = serving = list.copy


class Night(Script):
    def __init__(self, work: dict[str, list[list]], seed: int = 0) -> None:
        """`work` has each device's clusters, each with a count of examples. A blank one is work like no cluster's."""
        super().__init__(*work)
        self.state.round.window_s = Settings.window_s
        self.write(r.Regroup(self.state.grouping, {}, [r.NewCluster(b"3", None)], ""))
        self.refusals, self.reasons, self.got_on_at = {}, set(), [0.0]
        self._work, self._dice, self._began, self._stepping = work, random.Random(seed), time.monotonic(), {}
        split = _Roster([Member("split", "s", "", 1, slots=24, wants=24)])
        aggregators, queue = _Roster([Member("aggregator", "a", "", 1)]), WaitQueue()
        self._view = view = FleetView(self, _Roster(), split, aggregators, fingerprints=Mock())
        view._count = self._count
        context = Mock(recipe=Recipe(), token_limit=192)
        context.name, context.seal.sign = "k", lambda ticket: pb.Sealed(body=ticket.SerializeToString())
        self._scheduler, planner = Scheduler(context, view, queue), Planner(CONFIG, Recipe(), 192, Codec.INT8)
        self._service = CheckInService(
            view, planner, Settings(), queue, self._scheduler, LedgerCatchUp(self), tuple, None
        )

    def now(self) -> float:
        return time.monotonic() - self._began

    async def propose(self, record):
        return rules.apply(self.state, self.state.sequence + 1, 0.0, r.Envelope(record, 0, self.now()))

    def _count(self) -> None:
        """The real one rests by the processor's clock, which no seed repeats."""
        if self._view._counted != self.state.sequence:
            self._view.census, self._view._counted = FleetCensus.of(self.state, self._view.census), self.state.sequence

    async def run(self, longest_stall_s: float) -> None:
        """Returns when the round would close."""
        async with (
            running(self._view.refresh(), self._view.keep_census(), self._scheduler.run()),
            asyncio.TaskGroup() as tasks,
        ):
            for name, runs in self._work.items():
                tasks.create_task(self._device(name, runs))
            while not timing.why_close(self.state, FleetCensus.of(self.state), self.now(), Settings()):
                await asyncio.sleep(1)
                assert self.now() < self.got_on_at[-1] + longest_stall_s, f"nobody gets on: {self._work}"
                if clustering.is_census_due(self.state):
                    await self.propose(r.Regroup(self.state.grouping, {}, [], "", counted=self.state.number))
                for cluster in self.state.centres:
                    await self._step(cluster)
            await self.propose(r.CloseRound(1, ""))

    async def _step(self, cluster: str) -> None:
        legs = [leg for leg in self._stepping.values() if leg.assignment.cluster == cluster]
        if quorum.is_mixed([leg.assignment for leg in legs]):
            version = self.replica_update(*legs)
            for index, leg in enumerate(legs):
                terms, steps = leg.assignment, (self.state.sequence,)
                size = min(self._pass_size(leg), terms.examples - leg.stored_examples)
                version.replica.legs[index] = r.LegSteps(
                    leg.number, terms.device, size, steps, pull=terms.weight * size, is_rehearsal=terms.is_rehearsal
                )
            await self.propose(version)

    def _pass_size(self, leg) -> int:
        return 8

    async def _device(self, name: str, runs: list[list]) -> None:
        await asyncio.sleep(self._dice.uniform(0, 2 * Settings.idle_call_s))
        trained, put_off, has_waited = Counter(), set(), False
        while True:
            (cluster, count), left = runs[0] if runs else ("", 0), sum(count for _, count in runs)
            try:
                reply = await self._call(
                    name,
                    left,
                    cluster=cluster,
                    is_stray=bool(left and not cluster),
                    is_surely_stray=bool(left and not cluster),
                    has_waited=has_waited,
                    for_other_clusters=left - count,
                    can_put_off=any(each not in put_off for each, _ in runs[1:]),
                )
            except Refused as refusal:
                self.refusals[name] = refusal.reason
                if refusal.reason == Reason.TOO_LATE:
                    self._check_that_too_few_can_rehearse(name, cluster)
                return self.got_on_at.append(self.now())
            if reply.finished:
                return await self._rehearse(name, trained, stays=True)
            if reply.put_off:
                put_off.add(cluster), runs.append(runs.pop(0)), self.got_on_at.append(self.now())
            elif reply.HasField("ticket"):
                leg = await self._train(reply, count)
                if saved := min(leg.stored_examples, count):
                    assert not (await self.propose(self.update(leg, saved))).reason
                    trained[cluster] += saved
                    runs[:1] = [[cluster, count - saved]] * (saved < count)
                    self.got_on_at.append(self.now())
            else:
                has_waited |= reply.HasField("stray_wait_s")
                if reply.may_rehearse:
                    await self._rehearse(name, trained.keys() - {cluster})
                await asyncio.sleep(reply.call_again_s + reply.stray_wait_s)

    def _check_that_too_few_can_rehearse(self, refused: str, cluster: str) -> None:
        able = [
            name
            for name, each in self.state.devices.items()
            if name != refused
            and each.pulls.get(cluster)
            and not each.excuse
            and rehearsal_share(each, cluster, self._view.allowance(cluster)).most_examples
        ]
        company = self._view.company(cluster)
        needs = 2 * company.trained // 3 if company.is_ending else 0  # what a latecomer may need
        assert len(able) < max(needs, Settings.quorum - 1), (
            f"{able} could have rehearsed for {refused} in {cluster}: {self._work}"
        )

    async def _call(self, name: str, left: int, **more) -> pb.CheckInReply:
        await asyncio.sleep(0.01)
        position = self.state.devices[name].position
        backlog = pb.Backlog(position=position, total=position + left, mean_positions=20, mean_answer=4)
        more.setdefault("memory_bytes", 1 << 25)
        request = pb.CheckInRequest(round=1, kind="van", backlog=backlog, fingerprint=BLANK, **more)
        reply = await self._service.check_in(name, request)
        if reply.WhichOneof("answer") in ("call_again_s", "stray_wait_s"):
            self.reasons.add(reply.why)
        return reply

    async def _rehearse(self, name: str, clusters, stays: bool = False) -> None:
        while clusters and not (reply := await self._call(name, 0, rehearses=[*clusters], stays=stays)).finished:
            await (self._train(reply) if reply.HasField("ticket") else asyncio.sleep(reply.call_again_s))

    async def _train(self, reply: pb.CheckInReply, most: int = 10**6):
        leg, idle_s = self.state.legs[pb.Ticket.FromString(reply.ticket.body).leg], 0
        self._stepping[leg.number] = leg
        while (stored := leg.stored_examples) < min(most, leg.assignment.examples) and idle_s < quorum.HOLD_S:
            await asyncio.sleep(1)
            idle_s = idle_s + 1 if stored == leg.stored_examples else 0
        return self._stepping.pop(leg.number)
