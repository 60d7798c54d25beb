"""Steps a cluster's one replica: decides which passes make each step, and has the workers take it.

The ledger says which legs there are and where, so it also says who the workers are. A step counts for the workers whose
sum arrived. The others learn that from the next step, and have their devices take those passes again. A step stays
open until it has its quorum, and has one pass of each leg at most.
"""

import asyncio
import itertools
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Iterable, Mapping
from contextlib import suppress
from copy import copy
from dataclasses import dataclass, field
from functools import partial
from statistics import median_low
from typing import NamedTuple, NoReturn

import numpy as np

from fleettune.aggregator import lanes, quorum
from fleettune.aggregator.holders import Collected, Holders, ReplicaLost, Start
from fleettune.aggregator.workers import Workers
from fleettune.ledger.allowance import LEAST_WEIGHT, overdraws
from fleettune.ledger.records import Assignment, Lead, LegSteps, Plan, ReplicaUpdate, SlowStep
from fleettune.ledger.state import Leg, State
from fleettune.model.codec import Codec
from fleettune.model.recipe import MIXED_DEVICES
from fleettune.model.replica import Checkpoint, Move, Schedule
from fleettune.model.stored_layer import Probes, StoredLayer
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from fleettune.wire import steps
from fleettune.wire.steps import Callee, CountedPass, LegProgress, Step

IDLE_S = 0.05
ROLL_CALL_S = 3.0


@dataclass(eq=False)
class SteppingLeg:
    leg: Leg
    counted: int
    """The number of its passes in this replica, and in the version that this began from."""
    examples: int
    """Those in these passes."""
    is_slow: bool = False
    called_at: float = 0.0
    worker: int = 0
    """By its server's heartbeat, so it only says where to send weights. A pass itself says whose sum it is in."""

    def tokens_for(self, counted: CountedPass) -> float:
        """A step's length goes by its tokens, so they come from nothing that the device can inflate."""
        return (counted.examples + counted.repeats) * self.leg.assignment.weight * self.leg.assignment.answer_tokens

    def discounted(self, counted: CountedPass) -> float:
        """The tokens that a rehearsal's weight takes from it."""
        return self.tokens_for(counted) * (1 / self.leg.assignment.weight - 1) * self.leg.assignment.is_rehearsal


class Fork(NamedTuple):
    """The cluster's replica when a slow lane's was made from it: its schedule, and how many changes it had had."""

    schedule: Schedule
    weights: int


@dataclass
class Gathered:
    """Passes at the same weights, each with its step's number. The workers have their sum."""

    sum: int = 0
    passes: list[tuple[SteppingLeg, CountedPass, int]] = field(default_factory=list)

    @property
    def legs(self) -> set[SteppingLeg]:
        return {each for each, _, _ in self.passes}

    @property
    def assignments(self) -> list[Assignment]:
        return [each.leg.assignment for each, _, _ in self.passes]

    def drop(self, but: Container[int] = ()) -> None:
        """As a sum that is lost: its devices take those passes again."""
        for each, _, _ in self.passes:
            each.counted -= each.leg.number not in but
        self.passes = [each for each in self.passes if each[1].leg in but]


@dataclass
class Lane:
    number: int
    legs: dict[int, SteppingLeg] = field(default_factory=dict)
    gathered: Gathered = field(default_factory=Gathered)
    """Its open step."""
    beside: dict[str, Assignment] = field(default_factory=dict)
    """The devices whose passes on other lanes are company for its next step. Each such pass serves it once."""
    fork: Fork | None = None
    """A slow lane's own replica."""
    lacking: set[int] = field(default_factory=set)
    """The workers that lacked its weights at the last call, by their own word. Heartbeats may name others."""


class Snapshot(NamedTuple):
    """What a version gets from the replica."""

    layers: list[StoredLayer]
    probe: list[float]
    """Of their means."""
    update: ReplicaUpdate
    rate: float
    checkpoint: Checkpoint


class Stepper:
    def __init__(
        self, state: State, cluster: str, number: int, *, schedule: Schedule, start: Start, workers: Workers
    ) -> None:
        self.id = number
        self.is_refused = False
        """Whether the store has failed to take the latest version."""
        self._state, self._cluster, self._schedule, self._workers = state, cluster, schedule, workers
        self.is_lost = False
        """Whether a holder has failed, so that the cluster must begin again from its last version."""
        lineage = state.clusters[cluster].head.lineage
        self.holders = Holders(start, workers, cluster=cluster, number=number, lineage=lineage)
        self._lanes = [Lane(number) for number in range(steps.LAST_LANE + 1)]
        self._latest_leg = state.round.opened_in
        self._open = asyncio.Lock()
        """Held while lane 0 has a step open, and by a slow lane that moves the weights."""
        self._fixed = asyncio.Lock()
        """Held by whoever moves or reads the weights."""
        self._stepped = asyncio.Event()
        self._dismissed: set[SteppingLeg] = set()
        """Legs that found no company. They end once their earlier passes are stored."""
        self._numbers: dict[str, list[int]] = defaultdict(list)
        """Those of each device's legs."""
        self._settled = Counter[str]()
        """For each device, the number through which it has given up its legs."""
        self._to_tell: asyncio.Queue[Container[int]] = asyncio.Queue()
        self._unstored: dict[SteppingLeg, list[tuple[CountedPass, int]]] = defaultdict(list)
        self._slow_steps: list[SlowStep] = []
        self._turns: list[list[int]] = []
        self._idle_turns: list[int] = []
        self._had_gradient = False
        self._pulls: dict[str, float] = {}
        """Each device's pull on this cluster, with the steps that the ledger has yet to hear of."""
        self._plans: dict[str, Plan] = {}
        self._turnarounds_s: dict[str, float] = {}
        self._usual_s, self._overheads_s = lanes.LEAST_TURNAROUND_S, deque([0.0], maxlen=9)
        self._straggling_s, self._strikes, self._judge_at = math.inf, Counter[str](), 0.0

    @property
    def unstored_legs(self) -> int:
        """How many have passes that are in no snapshot yet."""
        return len(self._unstored)

    @property
    def unstored_steps(self) -> int:
        return len(self._turns)

    def count_waiting(self, asking: Mapping[int, Wait]) -> int:
        """How many of those a snapshot would free now: they have found no company, or want a receipt and have no pass
        still on its way. A pass that has not come by the leg's next call is lost. Rehearsal alone makes no step."""
        in_open_steps = {each for lane in self._lanes for each in lane.gathered.legs}

        def is_waiting(each: SteppingLeg) -> bool:
            if self._is_given_up(each):
                return True
            wait = asking.get(each.leg.number)
            return bool(wait and (each.counted >= wait.steps or each.called_at > wait.since))

        waiting = {*filter(is_waiting, self._unstored), *self._unstored.keys() & self._dismissed} - in_open_steps
        is_at_a_stand = waiting and all(each.leg.assignment.is_rehearsal for each in self._unstored.keys() - waiting)
        return len(self._unstored if is_at_a_stand else waiting)

    def settle(self, device: str, through: int) -> bool:
        """Takes no more passes of its legs up to that number. Returns whether the ledger has all that were taken."""
        self._settled[device] = max(self._settled[device], through)
        legs = (lane.legs[each] for lane in self._lanes for each in self._numbers[device] if each in lane.legs)
        if through > self._state.number or any(map(self._is_given_up, legs)):
            return False
        stored = self._state.devices[device].pulls.get(self._cluster, 0.0)
        return self._pulls.get(device, 0.0) < stored + LEAST_WEIGHT / 2

    def _is_given_up(self, each: SteppingLeg) -> bool:
        return each.leg.number <= self._settled[each.leg.assignment.device]

    def note_stored(self, asking: Container[int]) -> None:
        """A version is published. Those legs hear so at once, and not only with their next step."""
        self._to_tell.put_nowait(asking)

    async def wait_for_step(self, timeout_s: float) -> None:
        """As one ends, its closing legs begin to wait for a version, and the engines are free to encode it."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._stepped.wait()
        self._stepped.clear()

    async def run(self) -> None:
        """A bare task group, once cancelled, would leave the replica in a cycle of references (Python 3.11)."""
        lanes = self._run_usual_lane(), *map(self._run_slow_lane, self._lanes[1:])
        try:
            async with running(*lanes, self._call_rolls(), self._tell_of_versions()):
                await asyncio.Future()
        except* ReplicaLost:
            self.is_lost = True

    async def end_legs(self, night: int) -> None:
        """Once that round has closed, lets its legs have receipts for all their passes that are stored."""
        legs = [each for each in self._legs() if each.leg.assignment.round == night]
        with suppress(TimeoutError):
            async with asyncio.timeout(ROLL_CALL_S):
                await self._call_roll(legs, is_last=True)

    async def snapshot(self) -> Snapshot | None:
        """The weights to publish, with exactly the passes that have moved them since the last.

        None if there are no such passes, or if the replica is lost.
        """
        async with self._fixed:
            if self.is_lost or not (self._unstored and (before := self.holders.probes)):
                return None
            try:
                return await asyncio.to_thread(self._take_snapshot, before, await self.holders.read())
            except ReplicaLost:
                self.is_lost = True
                return None

    def _take_snapshot(self, before: Probes, layers: list[StoredLayer]) -> Snapshot:
        schedule, after = self._schedule, self.holders.probes or before
        update = ReplicaUpdate(
            replica=self.id,
            legs=[*map(_leg_steps, self._unstored.items())],
            tokens=round(schedule.tokens),
            probe=np.subtract(after.mean, before.mean).astype("<f4").tobytes(),
            lead=Lead(before.lead, after.lead, math.exp(-schedule.faded), schedule.travelled, self._had_gradient),
            slow_steps=self._slow_steps,
            turns=self._turns,
            tallies=[*self.holders.take_tallies()],
            idle_turns=self._idle_turns,
        )
        self._unstored, self._had_gradient = defaultdict(list), False
        self._slow_steps, self._turns, self._idle_turns = [], [], []
        schedule.faded = schedule.travelled = 0.0
        return Snapshot(
            layers=layers, probe=after.mean, update=update, rate=schedule.rate, checkpoint=schedule.checkpoint()
        )

    async def _run_usual_lane(self) -> NoReturn:
        lane = self._lanes[0]
        while True:
            async with self._open:
                started, waited_s = time.monotonic(), await self._fill_step(lane)
                if collected := await self._collect(lane):
                    discounted = sum(each.discounted(counted) for each, counted, _ in lane.gathered.passes)
                    await self._take_step(lane, collected, partial(self._schedule.plan_step, discounted=discounted))
                    self._overheads_s.append(time.monotonic() - started - waited_s)
            if not collected:
                await asyncio.sleep(IDLE_S)

    async def _fill_step(self, lane: Lane) -> float:
        """Adds up passes at the same weights until the step is mixed and no more are about to come, or drops it.

        Returns the time that was not overhead.
        """
        gathered, waited_s, opened_at = lane.gathered, 0.0, None
        while True:
            self._admit_new_legs()
            self._sort_again(lane)
            before, waited_s = len(gathered.passes), waited_s + await self._gather(lane, gathered)
            self._judge_pace()
            for other in self._lanes[1:]:
                if other.legs and other is not lane:
                    other.beside |= {each.device: each for each in gathered.assignments[before:]}
            if not (count := len(gathered.passes)):
                return waited_s
            opened_at = opened_at or time.monotonic()
            open_s, patience_s = time.monotonic() - opened_at, lanes.patience_s(lane.number, self._usual_s)
            if quorum.is_mixed(gathered.assignments, self._beside(lane)):
                if lane.number or count == before or count >= min(MIXED_DEVICES, len(lane.legs)) or open_s > patience_s:
                    return waited_s
            elif any(each.leg.number not in self._state.legs or self._is_given_up(each) for each in gathered.legs):
                gathered.drop()
            elif open_s > quorum.HOLD_S + self._longest_turn_s(lane):
                self._dismissed |= {lane.legs.pop(each.leg.number) for each in gathered.legs}
                gathered.drop()
                await self._end_dismissed_legs()
            elif count == before:
                waited_s += await asyncio.sleep(IDLE_S, IDLE_S)
            if not gathered.passes:
                return waited_s

    def _beside(self, lane: Lane) -> list[Assignment]:
        return [*lane.beside.values(), *(self._lanes[0].gathered.assignments if lane.number else ())]

    def _longest_turn_s(self, lane: Lane) -> float:
        """Of the lane, or if its step is only rehearsal, of the slowest that this may be for."""
        is_rehearsal = all(each.is_rehearsal for each in lane.gathered.assignments)
        slowest = max(each.number for each in self._lanes if each is lane or (is_rehearsal and each.legs))
        return lanes.patience_s(slowest, self._usual_s)

    def _judge_pace(self) -> None:
        """This sorts the cluster's devices, so it gets a hundredth of the time."""
        if (began := time.monotonic()) > self._judge_at:
            self._usual_s = lanes.usual_turnaround_s(self._turnarounds_s.values())
            self._straggling_s = lanes.straggling_s(self._turnarounds_s.values(), self._usual_s)
            self._judge_at = began + 100 * (time.monotonic() - began)

    async def _collect(self, lane: Lane) -> Collected | None:
        """Closes the lane's open step. Without the passes that its workers have lost it must still be mixed."""
        gathered, beside, passes = lane.gathered, self._beside(lane), defaultdict(list)
        for _, counted, number in gathered.passes:
            passes[counted.worker].append((counted.leg, number))
        if passes:
            collected = await self.holders.collect(lane.number, gathered.sum, passes)
            gathered.drop(but=collected.legs)
            if gathered.passes and quorum.is_mixed(gathered.assignments, beside):
                return collected
        gathered.drop()
        return None

    async def _take_step(self, lane: Lane, collected: Collected, plan: Callable[[float], Move]) -> None:
        passes = lane.gathered.passes
        async with self._fixed:
            self._turns.append(turns := sorted({number for _, _, number in passes}))
            if lane.fork:
                self._slow_steps += [SlowStep(number, lane.fork.weights, self.holders.weights) for number in turns]
            for each, counted, number in passes:
                self._unstored[each].append((counted, number))
                self._pulls[each.leg.assignment.device] += each.leg.assignment.weight * counted.examples
                each.examples += counted.examples
            is_due = collected.has_gradient or self._schedule.deviation  # noise must hide that a sum is zero
            if is_due and (tokens := sum(each.tokens_for(counted) for each, counted, _ in passes)):
                self._had_gradient = True
                try:
                    probe = await self.holders.apply(lane.number, collected, move := plan(tokens))
                except BaseException:  # it may have been taken in part, so no snapshot may follow
                    self.is_lost = True
                    raise
                self._schedule.note_taken(move, probe)
            else:
                self._idle_turns += turns
        lane.gathered, lane.beside = Gathered(), {}
        self._stepped.set()

    async def _run_slow_lane(self, lane: Lane) -> NoReturn:
        while True:
            self._sort_again(lane)
            if lane.legs:
                await self._take_slow_step(lane)
                continue
            if lane.fork:
                lane.fork, lane.beside = None, {}
                await self.holders.drop(lane.number)
            await asyncio.sleep(IDLE_S)

    async def _take_slow_step(self, lane: Lane) -> None:
        """By a replica of the lane's own, which begins as a copy of the cluster's."""
        if lane.fork is None or lane.fork.weights != self.holders.weights:
            async with self._fixed:
                await self.holders.fork(lane.number)
                lane.fork = Fork(copy(self._schedule), self.holders.weights)
        await self._fill_step(lane)
        if not (collected := await self._collect(lane)):
            return await asyncio.sleep(IDLE_S)
        self._lanes[0].beside |= {each.device: each for each in lane.gathered.assignments}
        async with self._open:
            self._lanes[0].beside = {}  # they were company only for the step that was open
            if self.holders.weights - lane.fork.weights > lanes.MOST_AGE:
                return lane.gathered.drop()
            await self._take_step(lane, collected, partial(self._schedule.plan_slow_step, slow=lane.fork.schedule))

    async def _call_rolls(self) -> NoReturn:
        """Keeps legs alive while their step is long in ending: on any worker, for its quorum or in the optimizer."""
        while True:
            await asyncio.sleep(ROLL_CALL_S)
            self._admit_new_legs()
            await self._end_dismissed_legs()
            await self._call_roll(each for each in self._legs() if time.monotonic() > each.called_at + ROLL_CALL_S)

    async def _tell_of_versions(self) -> NoReturn:
        while True:
            asking = await self._to_tell.get()
            await self._call_roll(each for each in self._legs() if each.leg.number in asking)
            await self._end_dismissed_legs()

    async def _end_dismissed_legs(self) -> None:
        self._dismissed = {each for each in self._dismissed if each.leg.number in self._state.legs}
        stored = {each for each in self._dismissed if each.leg.stored_steps >= each.counted}
        self._dismissed -= stored
        await self._call_roll(stored, is_last=True)

    def _legs(self) -> list[SteppingLeg]:
        return [*self._dismissed, *(each for lane in self._lanes for each in lane.legs.values())]

    async def _call_roll(self, legs: Iterable[SteppingLeg], is_last: bool = False) -> None:
        going_on = {each.leg.number: each for each in legs if is_last or each.leg.number in self._state.legs}
        if callees := self._callees_of(going_on):
            await self._workers.tree.gather(Step(**self.holders.heading(), is_roll_call=True, is_last=is_last), callees)

    def _admit_new_legs(self) -> None:
        """The ledger keeps its legs in the order of their numbers."""
        legs = self._state.legs
        new = [*itertools.takewhile(lambda number: number > self._latest_leg, reversed(legs))]
        self._latest_leg = max([self._latest_leg, *new])
        for leg in (legs[number] for number in new if legs[number].assignment.cluster == self._cluster):
            self._numbers[leg.assignment.device].append(leg.number)
            self._expect(leg.assignment.device, leg.assignment.plan)
            self._place(SteppingLeg(leg, leg.stored_steps, leg.stored_examples))
            if self.holders.is_exact is None:
                self.holders.is_exact = leg.assignment.plan.codec == Codec.EXACT

    def _expect(self, device: str, plan: Plan) -> None:
        """A slow device's light plan has far larger passes, of half the bits, than those that it was timed on."""
        before, self._plans[device] = self._plans.get(device, plan), plan
        if (before.codec, plan.codec) == (Codec.INT8, Codec.INT4) and device in self._turnarounds_s:
            self._turnarounds_s[device] *= max(plan.batch / before.batch / 2, 1)

    def _sort_again(self, lane: Lane) -> None:
        """Moves legs to other lanes. Those in the open step stay, so a leg's stored passes are always its first."""
        legs, lane.legs, stepping = lane.legs, {}, lane.gathered.legs
        for number, each in legs.items():
            if each in stepping:
                lane.legs[number] = each
            elif number in self._state.legs:
                self._place(each)

    def _place(self, each: SteppingLeg) -> None:
        """Leaves out a leg whose room an earlier one's last steps have taken. The ledger ends it once it has those."""
        assignment, device = each.leg.assignment, self._state.devices[each.leg.assignment.device]
        pull = self._pulls.setdefault(assignment.device, device.pulls.get(self._cluster, 0.0))
        if overdraws(assignment, pull, each.examples) or self._is_given_up(each):
            return
        turnaround_s = self._turnarounds_s.get(assignment.device, 0.0)
        lane = lanes.lane_for(turnaround_s, self._usual_s, self._strikes[assignment.device])
        self._lanes[lane].legs[each.leg.number], each.is_slow = each, lane > 0

    async def _gather(self, lane: Lane, gathered: Gathered) -> float:
        """One call of the lane's workers. Returns the time that was not overhead."""
        stepping, started = gathered.legs, time.monotonic()
        legs = {number: each for number, each in lane.legs.items() if each not in stepping}
        callees, weights = self._callees_of(legs), (lane.fork or self.holders).weights
        for each in legs.values():
            each.called_at = started
        workers = {legs[callee.legs[0].leg].worker for callee in callees} | lane.lacking - self._workers.left_out
        await self.holders.supply(lane.number, weights, workers)
        if time.monotonic() > started + ROLL_CALL_S:  # it may have waited out a lost worker, and once is enough
            callees = self._callees_of(legs)
        heading = self.holders.heading(lane.number, weights)
        gathered.sum = gathered.sum if gathered.passes else heading["number"]
        step = Step(
            **heading,
            sum=gathered.sum,
            window_s=lanes.window_s(lane.number, self._usual_s, median_low(self._overheads_s)),
            patience_s=lanes.patience_s(lane.number, self._usual_s),
        )
        total = steps.combined(await self._workers.tree.gather(step, callees if self.holders.probes else []))
        self.holders.doubt(lane.number, workers.difference(total.done))
        lane.lacking = set(total.lacking)
        for number in {*total.absent} - {counted.leg for counted in total.passes}:
            if legs[number].counted:  # so it has ended, and costs no more steps anything while its update waits
                lane.legs.pop(number, None)
        for counted in total.passes:
            legs[counted.leg].counted += 1
            if legs[counted.leg].leg.assignment.is_replay:  # it adds nothing, so it is no company and waits for none
                async with self._fixed:
                    self._unstored[legs[counted.leg]].append((counted, step.number))
            else:
                gathered.passes.append((legs[counted.leg], counted, step.number))
            device, turnaround_s = legs[counted.leg].leg.assignment.device, total.turnarounds_s.get(counted.leg, 0.0)
            self._strikes[device] = lanes.strikes_after(self._strikes[device], turnaround_s > self._straggling_s)
        self._turnarounds_s |= {legs[number].leg.assignment.device: s for number, s in total.turnarounds_s.items()}
        return total.seconds if total.passes else time.monotonic() - started

    def _callees_of(self, legs: dict[int, SteppingLeg]) -> list[Callee]:
        """There are none while no step could be stored, nor on a worker that is left out.

        The legs then end, and their devices try elsewhere.
        """
        if self.is_refused or not self._workers.is_store_in_reach():
            return []
        by_server, named = defaultdict(list), Counter[int]()
        for each in legs.values():
            by_server[each.leg.assignment.server, each.leg.assignment.server_boot].append(each)
        alive = self._workers.roster.alive() if by_server else []
        for server in alive:
            for each in by_server[server.name, server.boot]:
                each.worker = server.worker
                named[server.worker] += 1
        return [
            Callee(
                name=server.name,
                address=server.peer_address,
                legs=[LegProgress(each.leg.number, each.counted, each.leg.stored_steps) for each in own],
                place=place,
                expected=named[server.worker],
            )
            for place, server in enumerate(alive)
            if (own := by_server[server.name, server.boot]) and server.worker not in self._workers.left_out
        ]


def _leg_steps(unstored: tuple[SteppingLeg, list[tuple[CountedPass, int]]]) -> LegSteps:
    each, passes = unstored
    assignment, examples = each.leg.assignment, sum(counted.examples for counted, _ in passes)
    numbers = tuple(number for _, number in passes)
    tokens = sum(counted.tokens for counted, _ in passes), sum(counted.answer_tokens for counted, _ in passes)
    pull = assignment.replica_weight * examples
    return LegSteps(
        leg=each.leg.number,
        device=assignment.device,
        examples=examples,
        steps=numbers,
        pull=pull,
        is_slow=each.is_slow,
        tokens=tokens[0],
        answer_tokens=tokens[1],
        is_rehearsal=assignment.is_rehearsal,
        last_pass=next(((last.examples, last.tokens, last.answer_tokens) for last, _ in passes[-1:]), None),
    )
