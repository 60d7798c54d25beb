"""A replica steps on exactly the passes that it then names, and its workers compute at its present weights."""

import asyncio
import random
import weakref
from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.aggregator import lanes
from fleettune.aggregator.stepper import Gathered, Stepper, Workers
from fleettune.model.adapter import initial_adapter
from fleettune.model.codec import encode_flat
from fleettune.model.muon import flatten
from fleettune.model.probe import flat_probe
from fleettune.model.replica import Replica
from fleettune.split.slot import Slot
from fleettune.store.context import running
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.steps import CountedPass, Step, Sum, Worker
from tests.support.light import CONFIG
from tests.support.states import Script


class FlakyWorkers:
    """A third of their sums are lost. A pass's gradient is a mark at its leg's number, which outlasts any codec."""

    def __init__(self, replica: Replica, slow_leg: int) -> None:
        self.replica, self.slow_leg, self.random = replica, slow_leg, np.random.default_rng(0)
        self.copies: dict[tuple[str, int], tuple[int, bytes]] = {}
        self.delivered: dict[int, list[int]] = {}

    async def gather(self, step: Step, workers: list[Worker]) -> list[Sum]:
        sums = [self._part(step, worker) for worker in workers if self.random.random() > 1 / 3]
        await asyncio.sleep(0.002 * (1 + 10 * step.lane))
        for each in (each for total in sums for each in total.passes):
            self.delivered.setdefault(each.leg, []).append(step.number)
        return sums

    def _part(self, step: Step, worker: Worker) -> Sum:
        if step.parameters:
            self.copies[worker.name, step.lane] = step.weights, step.parameters
        name, parameters = self.copies[worker.name, step.lane]
        assert name == step.weights
        assert step.lane or parameters == encode_flat(self.replica.parameters, step.exact)
        assert all(each.counted == len(self.delivered.get(each.leg, [])) for each in worker.legs)
        gradient, legs = np.zeros_like(self.replica.parameters), [each.leg for each in worker.legs]
        gradient[legs] = 1
        turnarounds_s = {leg: 1.0 if leg == self.slow_leg else 0.01 for leg in legs}
        return Sum(encode_flat(gradient, step.exact), [CountedPass(leg, 8) for leg in legs], turnarounds_s, 1)


async def test_each_snapshot_names_exactly_the_passes_that_have_moved_the_weights(monkeypatch):
    script, replica = Script(*"abcd"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    legs = [script.assign(name, server=f"s{index % 2}", answer_tokens=4).number for index, name in enumerate("abcd")]
    applied, lanes_used = np.zeros_like(replica.parameters), set()
    for method in Replica.step, Replica.add_slow_step:

        def spy(replica, gradient, tokens, method=method, **slow):
            assert tokens == 32 * round(gradient.sum())
            applied[:] += gradient
            lanes_used.add(method)
            method(replica, gradient, tokens, **slow)

        monkeypatch.setattr(Replica, method.__name__, spy)
    workers, members = FlakyWorkers(replica, legs[0]), [Member("split", f"s{index}", "", 1) for index in range(2)]
    stepper = Stepper(script.state, "c1", 1, replica, Workers(Mock(alive=lambda: members), workers))
    named = {leg: [] for leg in legs}
    async with running(stepper.run()):
        while len(named[legs[0]]) < 10 or len(lanes_used) < 2:
            snapshot = await stepper.snapshot()
            for each in snapshot.legs:
                named[each.leg] += each.steps
            assert applied[legs].round().tolist() == [len(steps) for steps in named.values()]
            assert snapshot.tokens == 32 * sum(map(len, named.values()))
            await asyncio.sleep(0.01)
    assert all(steps == workers.delivered[leg][: len(steps)] for leg, steps in named.items())


async def test_a_pass_that_is_worth_a_fraction_of_a_token_counts_for_just_that():
    script, replica = Script("eve"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    leg, before = script.assign("eve", weight=0.01, answer_tokens=4).number, replica.parameters.copy()
    workers, members = FlakyWorkers(replica, 0), [Member("split", "s0", "", 1)]
    stepper = Stepper(script.state, "c1", 1, replica, Workers(Mock(alive=lambda: members), workers))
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
    add_slow_step, sent, met, overtaken = Replica.add_slow_step, {}, [], asyncio.Event()
    told = []

    async def gather(step, workers):
        """A slow step lasts until the quick lane has moved on."""
        sent[step.lane] = step.parameters or sent[step.lane]
        legs = [leg for worker in workers for leg in worker.legs]
        if step.lane:
            told.extend(leg.counted for leg in legs)
            while stepper._weights == step.weights:
                overtaken.clear()
                await overtaken.wait()
        overtaken.set()
        gradient = encode_flat(np.ones_like(replica.parameters), step.exact)
        turnarounds_s = {each.leg: 1.0 if each.leg == slow_leg else 0.01 for each in legs}
        return [Sum(gradient, [CountedPass(each.leg, 8) for each in legs], turnarounds_s, 1)]

    def spy(replica, gradient, tokens, slow=None):
        met.append(encode_flat((slow or replica).parameters, False) == sent[1])
        add_slow_step(replica, gradient, tokens, *filter(None, [slow]))

    monkeypatch.setattr(Replica, "add_slow_step", spy)
    monkeypatch.setattr(lanes, "MOST_AGE", most_age)
    workers = Workers(Mock(alive=lambda: [Member("split", "s0", "", 1)]), Mock(gather=gather))
    stepper = Stepper(script.state, "c1", 1, replica, workers)
    async with running(stepper.run()):
        while len(told) < 4:
            await asyncio.sleep(0.01)
        snapshot = await stepper.snapshot()
    assert all(met)
    if most_age:
        assert len(snapshot.slow_steps) >= 3 and told == sorted(set(told))
        assert all(each.began_after < each.merged_after for each in snapshot.slow_steps)
    else:
        assert not met and not snapshot.slow_steps and len(set(told)) == 1


async def test_a_new_ticket_gains_nothing_from_steps_that_the_ledger_has_yet_to_hear_of():
    script, replica = Script("eve", "ann"), Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    first, workers = script.assign("eve", examples=400, allowance=400).number, FlakyWorkers(replica, 0)
    members = [Member("split", "s0", "", 1)]
    async with running(Stepper(script.state, "c1", 1, replica, Workers(Mock(alive=lambda: members), workers)).run()):
        while not replica.tokens:
            await asyncio.sleep(0.001)
        second, honest = (script.assign(name, examples=400, allowance=400).number for name in ("eve", "ann"))
        while len(workers.delivered.get(honest, [])) < 5:
            await asyncio.sleep(0.01)
    assert first in workers.delivered and second not in workers.delivered


async def test_a_stopped_stepper_frees_its_replica_without_the_garbage_collector(no_collector):
    replica = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    stepper = Stepper(Script().state, "c1", 1, replica, Workers(Mock(), FlakyWorkers(Mock(), 0)))
    remaining = weakref.ref(replica)
    async with running(stepper.run()):
        await asyncio.sleep(0.01)
    del replica, stepper
    await asyncio.sleep(0)
    assert remaining() is None


async def test_the_recorded_lead_is_all_that_a_version_leaves_out_whatever_the_replica_says(monkeypatch):
    replica = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    gradient = np.random.default_rng(0).standard_normal(len(replica.parameters), np.float32)
    stepper = Stepper(Script("ann").state, "c1", 1, replica, Workers(Mock(), Mock()))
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

    async def gather(step, workers):
        for leg in (legs := [each.leg for each in workers[0].legs]):
            slots[leg].turnarounds_s.append(2.2 if leg in dawdling else dice.lognormvariate(0, 0.3))
        return [Sum(b"", [CountedPass(leg, 1) for leg in legs], {leg: slots[leg].turnaround_s for leg in legs}, 1)]

    workers = Workers(Mock(alive=lambda: [Member("split", "s0", "", 1)]), Mock(gather=gather))
    stepper = Stepper(script.state, "c1", 1, Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0), workers)
    stepper._admit_new_legs()
    for _ in range(100):
        await stepper._gather(lane := stepper._lanes[0], Gathered())
        stepper._usual_s = lanes.usual_turnaround_s(stepper._turnarounds_s.values())
        stepper._straggling_s = lanes.straggling_s(stepper._turnarounds_s.values(), stepper._usual_s)
        stepper._sort_again(lane)
        called_slow |= slots.keys() - lane.legs.keys()
    assert called_slow == dawdling
