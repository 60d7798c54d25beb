"""Steps a cluster's one replica: decides which passes make each step, and has the workers take it.

A step counts for the workers whose sum arrived. The others learn that from the next step, and have their devices take
those passes again. A step stays open until it has its quorum. All its passes, slow or quick, meet the weights that it
then moves.
"""

import asyncio
import math
import time
from collections.abc import Container, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple, NoReturn

import numpy as np

from fleettune.aggregator import quorum
from fleettune.aggregator.holders import Collected, Holders, ReplicaLost, Start
from fleettune.aggregator.legs import Legs, SteppingLeg
from fleettune.aggregator.naming import Naming
from fleettune.aggregator.pace import LONGEST_HOLD_S, SLOW_TIMES, Pace, filled_s
from fleettune.aggregator.passes import OpenStep, TakenPass, Unstored
from fleettune.aggregator.sizing import Size, share_out, size_of_step
from fleettune.aggregator.workers import Workers
from fleettune.ledger.records import Lead, ReplicaUpdate
from fleettune.ledger.state import State
from fleettune.model.codec import Codec
from fleettune.model.recipe import MIXED_DEVICES
from fleettune.model.replica import Checkpoint, Schedule
from fleettune.model.stored_layer import Probes, StoredLayer
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from fleettune.wire.steps import MOST_PATIENCE_S, SLACK, Callee, Outcome, Step, combined

IDLE_S = 0.05
ROLL_CALL_S = 3.0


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
        self.is_lost = False
        """Whether a holder has failed, so that the cluster must begin again from its last version."""
        lineage = state.clusters[cluster].head.lineage
        self.holders = Holders(start, workers, cluster=cluster, number=number, lineage=lineage)
        self.legs, self.pace, self.unstored = Legs(state, cluster), Pace(), Unstored()
        self._state, self._schedule, self._workers = state, schedule, workers
        self._naming = Naming(workers, self.pace)
        self._open = OpenStep()
        self._fixed = asyncio.Lock()
        """Held by whoever moves or reads the weights."""
        self._stepped = asyncio.Event()
        self._to_tell: asyncio.Queue[Container[int]] = asyncio.Queue()
        self._example_tokens, self._answered_at = 1.0, time.monotonic()
        self._lacking: set[int] = set()
        """The workers that lacked the weights at the last call, by their own word. Heartbeats may name others."""

    async def run(self) -> None:
        """A bare task group, once cancelled, would leave the replica in a cycle of references (Python 3.11)."""
        try:
            async with running(self._keep_stepping(), self._call_rolls(), self._tell_of_versions()):
                await asyncio.Future()
        except* ReplicaLost:
            self.is_lost = True

    def count_waiting(self, asking: Mapping[int, Wait]) -> int:
        """Counts the legs that a snapshot would free now.

        They have found no company, or want a receipt and have no pass still on its way. A pass that has not come by
        the leg's next call is lost. Rehearsal alone makes no step.
        """

        def is_waiting(each: SteppingLeg) -> bool:
            if self.legs.is_given_up(each) or each in self.legs.dismissed:
                return True
            wait = asking.get(each.leg.number)
            return bool(wait and (each.counted >= wait.steps or each.called_at > wait.since))

        unstored = self.unstored.passes.keys()
        waiting = {*filter(is_waiting, unstored)} - self._open.legs
        is_at_a_stand = waiting and all(each.assignment.is_rehearsal for each in unstored - waiting)
        return len(unstored if is_at_a_stand else waiting)

    def note_stored(self, asking: Container[int]) -> None:
        """A version is published. Those legs hear so at once, and not only with their next step."""
        self._to_tell.put_nowait(asking)

    async def wait_for_step(self, timeout_s: float) -> None:
        """As one ends, its closing legs begin to wait for a version, and the engines are free to encode it."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._stepped.wait()
        self._stepped.clear()

    async def end_legs(self, night: int) -> None:
        """Once that round has closed, lets its legs have receipts for all their passes that are stored."""
        legs = [each for each in self.legs.all() if each.assignment.round == night]
        with suppress(TimeoutError):
            async with asyncio.timeout(ROLL_CALL_S):
                await self._call_roll(legs, is_last=True)

    async def snapshot(self) -> Snapshot | None:
        """Returns the weights to publish, with exactly the passes that have moved them since the last.

        None if there are no such passes, or if the replica is lost.
        """
        async with self._fixed:
            before = self.holders.probes
            if self.is_lost or not (self.unstored.passes and before):
                return None
            self.legs.note_snapshot(self.unstored.passes)
            try:
                return await asyncio.to_thread(self._take_snapshot, before, await self.holders.read())
            except ReplicaLost:
                self.is_lost = True
                return None

    def _take_snapshot(self, before: Probes, layers: list[StoredLayer]) -> Snapshot:
        schedule, after, unstored = self._schedule, self.holders.probes or before, self.unstored
        update = ReplicaUpdate(
            replica=self.id,
            legs=[unstored.steps_of(each, self.pace.is_slow(each.assignment.device)) for each in unstored.passes],
            tokens=round(schedule.tokens),
            probe=np.subtract(after.mean, before.mean).astype("<f4").tobytes(),
            lead=Lead(before.lead, after.lead, math.exp(-schedule.faded), schedule.travelled, unstored.had_gradient),
            turns=unstored.turns,
            tallies=[*self.holders.take_tallies()],
            idle_turns=unstored.idle_turns,
        )
        self.unstored = Unstored()
        schedule.faded = schedule.travelled = 0.0
        return Snapshot(
            layers=layers, probe=after.mean, update=update, rate=schedule.rate, checkpoint=schedule.checkpoint()
        )

    async def _keep_stepping(self) -> NoReturn:
        while True:
            await self._fill_step()
            if collected := await self._collect():
                await self._take_step(collected)
            else:
                await asyncio.sleep(IDLE_S)

    async def _fill_step(self) -> None:
        """Adds up passes at the same weights until the step is mixed and no more are about to come, or drops it."""
        step, has_grown = self._open, await self._gather()
        opened_at = time.monotonic()
        while step.passes:
            open_s, legs = time.monotonic() - opened_at, step.legs
            if quorum.is_mixed(step.assignments):
                is_full = len(legs) >= min(MIXED_DEVICES, len(self.legs.stepping))
                if is_full or not has_grown or open_s > self.pace.quick_s:
                    return
            elif any(map(self.legs.has_ended, legs)):
                return step.drop()
            elif open_s > quorum.HOLD_S + self._longest_pass_s():
                self.legs.dismiss(legs)
                step.drop()
                return await self._call_roll(self.legs.take_stored_dismissed(), is_last=True)
            elif not has_grown:
                await asyncio.sleep(IDLE_S)
            has_grown = await self._gather()

    def _longest_pass_s(self) -> float:
        """How long the slowest leg may need to send a pass and its gradient."""
        turnarounds_s = (self.pace.turnaround_s(each.assignment.device) for each in self.legs.stepping.values())
        return min(SLACK * max(self.pace.quick_s, SLOW_TIMES * max(turnarounds_s, default=0.0)), MOST_PATIENCE_S)

    async def _gather(self) -> bool:
        """Calls the workers once, for the legs that have no pass in the open step. Returns whether it has grown."""
        started, in_step = time.monotonic(), self._open.legs
        self._admit_new_legs()
        self.legs.drop_ended(but=in_step)
        legs = {number: each for number, each in self.legs.stepping.items() if each not in in_step}
        for each in legs.values():
            each.called_at = started
        if legs and self.holders.is_exact is None:
            self.holders.is_exact = next(iter(legs.values())).assignment.plan.codec == Codec.EXACT
        self.legs.note_news(in_step)
        callees = self._callees_of(legs, self.legs.take_news())
        self.legs.note_news(in_step)  # a later order names them again
        named = {each.name for each in callees}
        workers = {each.worker for each in self._workers.roster.alive() if each.name in named}
        workers |= self._lacking - self._workers.left_out
        await self.holders.supply(workers)
        if time.monotonic() > started + ROLL_CALL_S:  # it may have waited out a lost worker, and once is enough
            callees = self._callees_of(legs, ())
        size = self._size()
        share_out(size.quota, callees)
        step = self._next_order(size)
        total = await self._call(step, callees if self.holders.probes else [])
        self._naming.note_answers(step.number, total.informed)
        self.holders.doubt(workers.difference(total.done))
        self._lacking = set(total.lacking)
        self._note_times(step, legs, total)
        await self._take_in(step, legs, total)
        return self._open.legs != in_step

    def _size(self) -> Size:
        legs = self.legs.stepping.values()
        return size_of_step(
            legs=len(legs),
            has_rehearsal=any(each.assignment.is_rehearsal for each in legs),
            night_examples=self.legs.night_examples,
            example_tokens=self._example_tokens,
        )

    def _next_order(self, size: Size) -> Step:
        heading, pace = self.holders.heading(size.turns), self.pace
        slow_s = pace.slow_s(is_opening=not self._open.passes, growth=size.growth)
        if not self._open.passes:
            self._open.sum = heading["number"]
        return Step(
            **heading,
            sum=self._open.sum,
            window_s=pace.window_s,
            patience_s=pace.patience_s(slow_s),
            quick_s=pace.quick_s,
            slow_s=slow_s,
            fill_s=pace.fill_s(slow_s) if size.turns > 1 else 0.0,
            turns=size.turns,
            stretch=size.stretch,
        )

    def _admit_new_legs(self) -> None:
        if not all(each.is_rehearsal or self.pace.is_slow(each.device) for each in self.legs.admit_new()):
            self.pace.note_busy()

    async def _call(self, step: Step, callees: list[Callee]) -> Outcome:
        """A call that waits long for the slowest legs is given up, with its step, if a quicker leg has begun."""
        call = asyncio.ensure_future(self._workers.tree.gather(step, callees))
        try:
            while not (await asyncio.wait([call], timeout=LONGEST_HOLD_S))[0]:
                self._admit_new_legs()
                if step.slow_s > max(self.pace.slow_s(), LONGEST_HOLD_S / SLACK):
                    self._open.drop()
                    return Outcome(waited_s=LONGEST_HOLD_S)
            return combined(call.result())
        finally:
            call.cancel()

    def _note_times(self, step: Step, legs: dict[int, SteppingLeg], total: Outcome) -> None:
        took_s = time.monotonic() - self._answered_at
        self._answered_at += took_s
        served = {counted.leg for counted in total.passes}
        kept_out_s = [s for number, s in total.turnarounds_s.items() if not (step.admits(s) or number in served)]
        self.pace.note_turnarounds({legs[number].assignment.device: s for number, s in total.turnarounds_s.items()})
        busy_s, is_usual = filled_s(total.passes), step.sum == step.number and not step.fill_s
        self.pace.note_call(took_s, busy_s if is_usual else None, max(total.waited_s - busy_s, 0.0), kept_out_s)

    async def _take_in(self, step: Step, legs: dict[int, SteppingLeg], total: Outcome) -> None:
        served = [counted.leg for counted in total.passes]
        absent = [legs[number] for number in {*total.absent}.difference(served)]
        self.legs.remove([each for each in absent if each.counted])  # so it has ended, and only its update waits
        self.legs.note_news(legs[number] for number in served)
        for counted in total.passes:
            taken = TakenPass(legs[counted.leg], counted, turn=step.number + counted.turn)
            taken.leg.counted += 1
            if taken.leg.assignment.is_replay:  # it adds nothing, so it is no company and waits for none
                async with self._fixed:
                    self.unstored.passes[taken.leg].append(taken)
            else:
                self._open.passes.append(taken)

    async def _collect(self) -> Collected | None:
        """Closes the open step. Without the passes that its workers have lost it must still be mixed."""
        step = self._open
        if step.passes:
            collected = await self.holders.collect(step.sum, step.by_worker())
            step.drop(but=collected.passes)
            if quorum.is_mixed(step.assignments):
                return collected
        step.drop()
        return None

    async def _take_step(self, collected: Collected) -> None:
        step, schedule = self._open, self._schedule
        has_sum = collected.has_gradient or schedule.deviation > 0  # noise must hide that a sum is zero
        is_due = has_sum and step.tokens > 0
        async with self._fixed:
            self.unstored.add_step(step.passes, has_moved=is_due)
            for each in step.passes:
                self.legs.note_stepped(each.leg, each.counted.examples)
            if is_due:
                try:
                    move = schedule.plan_step(step.tokens, step.discounted_tokens)
                    schedule.note_taken(move, await self.holders.apply(collected, move))
                except BaseException:  # it may have been taken in part, so no snapshot may follow
                    self.is_lost = True
                    raise
        if quorum.is_mixed([each for each in step.assignments if not self.pace.is_slow(each.device)]):
            self.pace.note_busy()
        self._example_tokens = step.example_tokens or self._example_tokens
        self._open = OpenStep()
        self._stepped.set()

    async def _call_rolls(self) -> NoReturn:
        """Keeps legs alive while their step is long in ending: on any worker, for its quorum or in the optimizer."""
        while True:
            await asyncio.sleep(ROLL_CALL_S)
            self._admit_new_legs()
            await self._call_roll(self.legs.take_stored_dismissed(), is_last=True)
            since = time.monotonic() - ROLL_CALL_S
            await self._call_roll(each for each in self.legs.all() if each.called_at < since)

    async def _tell_of_versions(self) -> NoReturn:
        while True:
            asking = await self._to_tell.get()
            await self._call_roll(each for each in self.legs.all() if each.leg.number in asking)
            await self._call_roll(self.legs.take_stored_dismissed(), is_last=True)

    async def _call_roll(self, legs: Iterable[SteppingLeg], is_last: bool = False) -> None:
        going_on = (each for each in legs if is_last or each.leg.number in self._state.legs)
        if self._can_store and (callees := self._naming.for_roll_call(going_on)):
            await self._workers.tree.gather(Step(**self.holders.heading(), is_roll_call=True, is_last=is_last), callees)

    def _callees_of(self, legs: Mapping[int, SteppingLeg], changed: Iterable[SteppingLeg]) -> list[Callee]:
        callees = self._naming.for_step(legs, changed)
        return callees if self._can_store else []

    @property
    def _can_store(self) -> bool:
        """While no step could be stored, no leg is named. The legs then end, and their devices try elsewhere."""
        return not self.is_refused and self._workers.is_store_in_reach()
