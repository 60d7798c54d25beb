"""A replica steps on exactly the passes that it then names, and its workers compute at its present weights."""

import asyncio
import random
import weakref
from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.aggregator import lanes
from fleettune.aggregator.stepper import Gathered, Stepper
from fleettune.model.adapter import initial_adapter
from fleettune.model.muon import flatten
from fleettune.model.probe import flat_probe
from fleettune.model.replica import Replica
from fleettune.split.slot import Slot
from fleettune.store.context import running
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.steps import Callee, CountedPass, Outcome, Read, Step
from tests.support.light import CONFIG
from tests.support.states import Script
from tests.support.workers import PlainWorkers


class FlakyWorkers(PlainWorkers):
    """A third of their replies are lost."""

    def __init__(self, count: int = 1, slow_leg: int = 0) -> None:
        super().__init__(CONFIG, count)
        self.slow_leg, self.random = slow_leg, np.random.default_rng(0)
        self.delivered: dict[int, list[int]] = {}
        """For each leg, the steps of those passes that were in a sum when it was collected."""

    async def gather(self, step: Step, callees: list[Callee]) -> list[Outcome]:
        outcomes = await super().gather(step, callees)
        await asyncio.sleep(0.002 * (1 + 10 * step.lane))
        return [each for each in outcomes if self.random.random() > 1 / 3]

    async def call(self, order, callees: list[Callee]) -> Outcome:
        outcome = await super().call(order, callees)
        for leg, step in (each for callee in callees for each in callee.passes if each[0] in outcome.summed):
            self.delivered.setdefault(leg, []).append(step)
        return outcome

    def take_passes(self, step: Step, callee: Callee) -> Outcome:
        assert all(each.counted == len(self.delivered.get(each.leg, [])) for each in callee.legs)
        outcome = super().take_passes(step, callee)
        outcome.turnarounds_s = {each.leg: 1.0 if each.leg == self.slow_leg else 0.01 for each in callee.legs}
        return outcome


async def test_each_snapshot_names_exactly_the_passes_that_have_moved_the_weights():
    script, replica = Script(*"abcd"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    legs = [script.assign(name, server=f"s{index % 2}", answer_tokens=4).number for index, name in enumerate("abcd")]
    workers, named = FlakyWorkers(2, slow_leg=legs[0]), {leg: [] for leg in legs}
    stepper, read = Stepper(script.state, "c1", 1, replica, workers.reached), [([], replica.parameters.copy())]

    async def noting_reads(order, callees, call=workers.call):
        if isinstance(order, Read):
            read.append(([leg for each in workers.applied for leg in each.legs], workers.parameters - workers.lead))
        return await call(order, callees)

    workers.call = noting_reads
    async with running(stepper.run()):
        while len(named[legs[0]]) < 10 or len({each.lane for each in workers.applied}) < 2:
            snapshot = await stepper.snapshot()
            for each in snapshot.legs:
                named[each.leg] += each.steps
            applied, mean = read[-1]
            assert [*map(applied.count, legs)] == [len(steps) for steps in named.values()]
            assert snapshot.tokens == 32 * len(applied) and (flatten(snapshot.upper_layers) == mean).all()
            await asyncio.sleep(0.01)
    assert all(steps == workers.delivered[leg][: len(steps)] for leg, steps in named.items())


async def test_a_pass_that_is_worth_a_fraction_of_a_token_counts_for_just_that():
    script, replica = Script("eve"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    leg, before = script.assign("eve", weight=0.01, answer_tokens=4).number, replica.parameters.copy()
    workers = FlakyWorkers()
    stepper = Stepper(script.state, "c1", 1, replica, workers.reached)
    async with running(stepper.run()):
        while len(workers.delivered.get(leg, [])) < 10:
            await asyncio.sleep(0.01)
        snapshot = await stepper.snapshot()
    assert snapshot.checkpoint.recent_tokens == pytest.approx(0.32 * len(snapshot.legs[0].steps))
    assert (replica.parameters != before).any()


@pytest.mark.parametrize("most_age", [lanes.MOST_AGE, 0])
async def test_a_slow_gradient_is_stepped_on_by_the_replica_that_made_it_unless_that_is_too_old(monkeypatch, most_age):
    script, replica = Script("slow", "b", "c"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    slow_leg, *_ = (script.assign(name, answer_tokens=4).number for name in ("slow", "b", "c"))
    told, overtaken = [], asyncio.Event()

    class Workers(PlainWorkers):
        async def gather(self, step, callees):
            """A slow step lasts until the quick lane has moved on."""
            outcomes, legs = await super().gather(step, callees), [leg for callee in callees for leg in callee.legs]
            if step.lane:
                told.extend(leg.counted for leg in legs)
                while stepper.holders.weights == step.weights:
                    overtaken.clear()
                    await overtaken.wait()
            overtaken.set()
            return [
                *outcomes,
                Outcome(turnarounds_s={each.leg: 1.0 if each.leg == slow_leg else 0.01 for each in legs}),
            ]

    monkeypatch.setattr(lanes, "MOST_AGE", most_age)
    stepper = Stepper(script.state, "c1", 1, replica, (workers := Workers(CONFIG)).reached)
    async with running(stepper.run()):
        while len(told) < 4:
            await asyncio.sleep(0.01)
        snapshot = await stepper.snapshot()
    met = [each for each in workers.applied if each.lane]
    assert all(each.legs == [slow_leg] for each in met)
    if most_age:
        assert len(met) >= len(snapshot.slow_steps) >= 3 and told == sorted(set(told))
        assert all(each.began_after < each.merged_after for each in snapshot.slow_steps)
    else:
        assert not met and not snapshot.slow_steps and len(set(told)) == 1


async def test_a_new_ticket_gains_nothing_from_steps_that_the_ledger_has_yet_to_hear_of():
    script, replica = Script("eve", "ann"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    first, workers = script.assign("eve", examples=400, allowance=400).number, FlakyWorkers()
    async with running(Stepper(script.state, "c1", 1, replica, workers.reached).run()):
        while not replica.tokens:
            await asyncio.sleep(0.001)
        second, honest = (script.assign(name, examples=400, allowance=400).number for name in ("eve", "ann"))
        while len(workers.delivered.get(honest, [])) < 5:
            await asyncio.sleep(0.01)
    assert first in workers.delivered and second not in workers.delivered


async def test_a_stopped_stepper_frees_its_replica_without_the_garbage_collector(no_collector):
    replica = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    stepper = Stepper(Script().state, "c1", 1, replica, FlakyWorkers().reached)
    remaining = weakref.ref(replica)
    async with running(stepper.run()):
        await asyncio.sleep(0.01)
    del replica, stepper
    await asyncio.sleep(0)
    assert remaining() is None


async def test_the_recorded_lead_is_all_that_a_version_leaves_out_whatever_the_replica_says(monkeypatch):
    replica = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    gradient = np.random.default_rng(0).standard_normal(len(replica.parameters), np.float32)
    stepper = Stepper(Script("ann").state, "c1", 1, replica, Mock())
    for _ in range(20):
        replica.step(gradient, 400)
    stale = replica.published()
    replica.step(gradient, 10)
    sound = (await stepper.snapshot()).lead.after
    assert sound == pytest.approx(flat_probe(replica.checkpoint().lead), abs=1e-5) and max(sound) > 1e-3
    left_out = flat_probe(flatten(replica.published()) - flatten(stale))
    monkeypatch.setattr(replica, "published", lambda: stale)
    assert (await stepper.snapshot()).lead.after == pytest.approx(sound + left_out, abs=1e-5)


@pytest.mark.parametrize("dawdlers", [0, 1])
async def test_a_device_that_dawdles_is_called_slow_and_those_whose_times_only_vary_are_not(dawdlers):
    script, dice = Script(*(names := [f"d{number}" for number in range(24)])), random.Random(0)
    slots = {script.assign(name).number: Slot(pb.Ticket()) for name in names}
    dawdling, called_slow = {*[*slots][:dawdlers]}, set()

    def take_passes(step, callee):
        for leg in (legs := [each.leg for each in callee.legs]):
            slots[leg].turnarounds_s.append(2.2 if leg in dawdling else dice.lognormvariate(0, 0.3))
        return Outcome(passes=[CountedPass(x, 1) for x in legs], turnarounds_s={x: slots[x].turnaround_s for x in legs})

    (workers := PlainWorkers(CONFIG)).take_passes = take_passes
    stepper = Stepper(script.state, "c1", 1, Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0), workers.reached)
    stepper._admit_new_legs()
    for _ in range(100):
        await stepper._gather(lane := stepper._lanes[0], Gathered())
        stepper._usual_s = lanes.usual_turnaround_s(stepper._turnarounds_s.values())
        stepper._straggling_s = lanes.straggling_s(stepper._turnarounds_s.values(), stepper._usual_s)
        stepper._sort_again(lane)
        called_slow |= slots.keys() - lane.legs.keys()
    assert called_slow == dawdling
