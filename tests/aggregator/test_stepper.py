"""A replica steps on exactly the passes that it then names, and its workers compute at its present weights."""

import asyncio
import weakref

import numpy as np
import pytest

from fleettune.model.adapter import VERSION_CODEC, initial_adapter, of_layers, pack
from fleettune.model.muon import unflatten
from fleettune.model.probe import flat_probe
from fleettune.model.stored_layer import LayerCodec, Probes
from fleettune.store.context import running
from fleettune.wire.steps import Callee, Outcome, Read, Step
from tests.support.light import CONFIG
from tests.support.quorum import OF_A_LARGE_CLUSTER
from tests.support.replica import Replica
from tests.support.states import Script
from tests.support.workers import PlainWorkers

UPPER = of_layers(initial_adapter(CONFIG, 4), range(1, CONFIG.layers))


class FlakyWorkers(PlainWorkers):
    """A third of their replies are lost."""

    def __init__(self, count: int = 1, slow_leg: int = 0) -> None:
        super().__init__(CONFIG, count)
        self.slow_leg, self.random = slow_leg, np.random.default_rng(0)
        self.delivered: dict[int, list[int]] = {}
        """For each leg, the steps of those passes that were in a sum when it was collected."""

    async def gather(self, step: Step, callees: list[Callee]) -> list[Outcome]:
        outcomes = await super().gather(step, callees)
        await asyncio.sleep(0.002)
        return [each for each in outcomes if self.random.random() > 1 / 3]

    async def call(self, order, callees: list[Callee]) -> Outcome:
        outcome = await super().call(order, callees)
        for leg, step in (each for callee in callees for each in callee.passes if each in outcome.summed):
            self.delivered.setdefault(leg, []).append(step)
        return outcome

    def take_passes(self, step: Step, callee: Callee) -> Outcome:
        assert all(each.counted == len(self.delivered.get(each.leg, [])) for each in callee.legs)
        outcome = super().take_passes(step, callee)
        outcome.turnarounds_s = {each.leg: 1.0 if each.leg == self.slow_leg else 0.01 for each in callee.legs}
        return outcome


async def test_each_snapshot_names_exactly_the_passes_that_have_moved_the_weights():
    script = Script(*"abcd")
    legs = [script.assign(name, server=f"s{index % 2}", answer_tokens=4).number for index, name in enumerate("abcd")]
    workers, named = FlakyWorkers(2, slow_leg=legs[0]), {leg: [] for leg in legs}
    stepper, read = workers.new_stepper(script.state), []
    stepper.pace.note_turnarounds(OF_A_LARGE_CLUSTER)

    async def noting_reads(order, callees, call=workers.call):
        if isinstance(order, Read):
            read.append(([leg for step in workers.applied for leg in step], workers.parameters - workers.lead))
        return await call(order, callees)

    workers.call = noting_reads
    async with running(stepper.run()):
        while len(named[legs[0]]) < 10:
            await asyncio.sleep(0.01)
            if not (snapshot := await stepper.snapshot()):
                continue
            for each in snapshot.update.legs:
                named[each.leg] += each.steps
            applied, mean = read[-1]
            assert [*map(applied.count, legs)] == [len(steps) for steps in named.values()]
            assert snapshot.update.tokens == 32 * len(applied)
            assert b"".join(each.mean for each in snapshot.layers) == pack(unflatten(mean, UPPER), VERSION_CODEC)
    assert all(steps == workers.delivered[leg][: len(steps)] for leg, steps in named.items())


async def test_a_pass_that_is_worth_a_fraction_of_a_token_counts_for_just_that():
    script = Script("eve")
    leg = script.assign("eve", weight=0.01, answer_tokens=4).number
    workers = FlakyWorkers()
    stepper = workers.new_stepper(script.state)
    async with running(stepper.run()):
        while len(workers.delivered.get(leg, [])) < 10:
            await asyncio.sleep(0.01)
        snapshot = await stepper.snapshot()
    assert snapshot.checkpoint.recent_tokens == pytest.approx(0.32 * len(snapshot.update.legs[0].steps))
    assert np.frombuffer(snapshot.update.probe, "<f4").any()


async def test_a_new_ticket_gains_nothing_from_steps_that_the_ledger_has_yet_to_hear_of():
    script = Script("eve", "ann")
    first, workers = script.assign("eve", examples=400, allowance=400).number, FlakyWorkers()
    async with running(workers.new_stepper(script.state).run()):
        while not workers.schedule.tokens:
            await asyncio.sleep(0.001)
        second, honest = (script.assign(name, examples=400, allowance=400).number for name in ("eve", "ann"))
        while len(workers.delivered.get(honest, [])) < 5:
            await asyncio.sleep(0.01)
    assert first in workers.delivered and second not in workers.delivered


async def test_a_stopped_stepper_frees_its_replica_without_the_garbage_collector(no_collector):
    stepper = FlakyWorkers().new_stepper(Script().state)
    remaining = weakref.ref(stepper.holders)
    async with running(stepper.run()):
        await asyncio.sleep(0.01)
    del stepper
    await asyncio.sleep(0)
    assert remaining() is None


def test_the_recorded_lead_is_all_that_a_version_leaves_out_whatever_the_replica_says(monkeypatch):
    replica = Replica(CONFIG, initial_adapter(CONFIG, 4), 1, 0)
    gradient = np.random.default_rng(0).standard_normal(len(replica.parameters), np.float32)
    codec = LayerCodec(CONFIG, 1, 4)

    def recorded():
        layers = zip(*(np.split(x, replica.layers) for x in (replica.parameters, replica.lead)), strict=True)
        return np.array(Probes.total([codec.store(layer, *each)[1] for layer, each in enumerate(layers)]).lead)

    for _ in range(20):
        replica.step(gradient, 400)
    assert (sound := recorded()) == pytest.approx(flat_probe(replica.lead), abs=1e-5) and max(sound) > 1e-3
    monkeypatch.setattr("fleettune.model.stored_layer.published", lambda parameters, lead: parameters - 2 * lead)
    assert recorded() == pytest.approx(2 * sound, abs=1e-5)


@pytest.mark.parametrize(("is_rehearsal", "least", "most"), [(True, 0.7, 1), (False, 0.25, 0.5)])
async def test_a_latecomers_lesson_enters_the_version_though_its_rehearsers_have_little_weight(
    is_rehearsal, least, most
):
    script, workers = Script("late", *"abc"), PlainWorkers(CONFIG)
    script.assign("late", weight=0.66, answer_tokens=4)
    for name in "abc":
        script.assign(name, weight=0.13, answer_tokens=4, is_rehearsal=is_rehearsal)
    for _ in range(40):
        workers.schedule.plan_step(80)
    moves, weights, lead = [], np.zeros(1), np.zeros(1)
    workers.schedule.note_taken = lambda move, _: moves.append(move)
    async with running(workers.new_stepper(script.state).run()):
        while len(moves) < 19:
            await asyncio.sleep(0.01)
    for move in moves[:19]:
        move.apply(np.full(1, move.length), weights, lead)
    assert least < 1 - lead[0] / weights[0] < most
