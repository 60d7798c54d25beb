"""A replica takes no step without its quorum, and none that is only rehearsal."""

import asyncio

import pytest

from fleettune.aggregator import lanes, quorum
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from fleettune.wire.steps import CountedPass, Outcome
from tests.support.light import CONFIG
from tests.support.states import Script
from tests.support.workers import PlainWorkers


class Cluster(Script, PlainWorkers):
    """A real stepper, whose one worker has a pass ready for each leg of a device that is not `silent`."""

    def __init__(self, *devices: str, silent: tuple[str, ...] = (), slow: tuple[str, ...] = ()) -> None:
        Script.__init__(self, *devices)
        PlainWorkers.__init__(self, CONFIG)
        self.silent, self.calls, self.ended = set(silent), 0, set()
        self.stepper = self.new_stepper(self.state)
        self.stepper._turnarounds_s = {name: 1.0 if name in slow else 0.01 for name in devices}

    @property
    def steps(self) -> list[list[str]]:
        """The devices in each sum that has moved the weights."""
        return [sorted(self.state.legs[leg].assignment.device for leg in each.legs) for each in self.applied]

    async def gather(self, step, callees):
        self.calls += 1
        if step.is_last:
            self.ended |= {self.state.legs[each.leg].assignment.device for callee in callees for each in callee.legs}
        return await super().gather(step, callees)

    def take_passes(self, step, callee):
        legs = (each.leg for each in callee.legs if self.state.legs[each.leg].assignment.device not in self.silent)
        return Outcome(passes=[CountedPass(leg, 8) for leg in legs])

    def has_weight(self, leg):
        return not self.state.legs[leg].assignment.is_replay

    async def until(self, condition) -> None:
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)


async def test_a_step_stays_open_until_its_quorum_has_come_and_has_one_pass_of_each():
    cluster = Cluster("eve", "ann", "bob", silent=("ann",))
    for name in "eve", "ann":
        cluster.assign(name, quorum=2)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.calls > 5)
        assert not cluster.steps and not await cluster.stepper.snapshot()
        cluster.assign("bob", quorum=2)
        await cluster.until(lambda: len(cluster.steps) > 5)
    assert {*map(tuple, cluster.steps)} == {("bob", "eve")}


@pytest.mark.parametrize("terms", [{"quorum": 3}, {"is_rehearsal": True}], ids=["too few", "only rehearsal"])
async def test_a_step_that_finds_no_company_is_dropped_and_its_legs_are_ended(monkeypatch, terms):
    monkeypatch.setattr(quorum, "HOLD_S", 0)
    cluster = Cluster("ann", "bob")
    for name in "ann", "bob":
        cluster.assign(name, **terms)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.ended == {"ann", "bob"})
    assert not cluster.steps and not cluster.schedule.tokens


async def test_a_slow_device_takes_turns_with_those_that_rehearse():
    cluster = Cluster("slow", "ann", "bob", slow=("slow",))
    cluster.assign("slow", quorum=3)
    for name in "ann", "bob":
        cluster.assign(name, is_rehearsal=True)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.steps.count(["slow"]) > 10)
    slow, rehearsed = cluster.steps.count(["slow"]), cluster.steps.count(["ann", "bob"])
    assert slow + rehearsed == len(cluster.steps) and abs(slow - rehearsed) <= 1


async def test_a_slow_step_that_is_long_in_ending_lets_no_quick_device_step_alone_meanwhile():
    cluster = Cluster("eve", "ann", "bob", "cat", "dan", slow=("ann", "bob"))
    gather, is_stuck = cluster.gather, asyncio.Event()

    async def first_only(step, workers):
        if step.lane and cluster.stepper._lanes[step.lane].gathered.passes:
            is_stuck.set()
            await asyncio.Future()
        return await gather(step, workers)

    cluster.gather, cluster.silent = first_only, {"bob"}
    cluster.assign("eve", quorum=2), cluster.assign("ann", quorum=3), cluster.assign("bob", quorum=3)
    async with running(cluster.stepper.run()):
        await is_stuck.wait()
        calls = cluster.calls
        await cluster.until(lambda: cluster.calls > calls + 5)
    assert not cluster.steps


async def test_a_slow_step_that_has_been_taken_is_no_company_for_a_later_quick_one():
    cluster = Cluster("eve", "ann", "bob", slow=("ann", "bob"))
    cluster.assign("ann", quorum=2), cluster.assign("bob", quorum=2)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.steps)
        cluster.silent = {"ann", "bob"}
        await cluster.until(lambda: not cluster.stepper._lanes[1].gathered.passes)
        cluster.assign("eve", quorum=2)
        await cluster.until(lambda: cluster.stepper._lanes[0].gathered.passes)
        calls = cluster.calls
        await cluster.until(lambda: cluster.calls > calls + 5)
    assert ["eve"] not in cluster.steps


async def test_a_device_gains_no_lone_step_by_being_slow(monkeypatch):
    monkeypatch.setattr(quorum, "HOLD_S", 0)
    monkeypatch.setattr(lanes, "MOST_PATIENCE_S", 0.1)
    cluster = Cluster("eve", "ann", "bob", slow=("eve",))
    cluster.assign("eve", quorum=2)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.ended)
    assert not cluster.steps


@pytest.mark.parametrize("terms", [{"quorum": 2}, {"is_rehearsal": True}], ids=["too few", "only rehearsal"])
async def test_a_replay_is_no_company_and_goes_on_beside_a_step_that_lacks_it(terms):
    cluster = Cluster("ann", "bob")
    cluster.write(cluster.replica_update(cluster.assign("ann")))
    replay = cluster.assign("ann", is_replay=True)
    cluster.assign("bob", **terms)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.calls > 5)
        (stored,) = (await cluster.stepper.snapshot()).update.legs
    assert not cluster.steps and (stored.leg, stored.pull) == (replay.number, 0) and len(stored.steps) > 1


async def test_rehearsers_wait_with_the_last_leg_that_has_new_examples():
    cluster = Cluster("ann", "bob", "cat")
    for name in "ann", "bob", "cat":
        cluster.assign(name, is_rehearsal=name != "ann")
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.steps)
        cluster.silent, calls = {"ann", "bob"}, cluster.calls
        await cluster.until(lambda: cluster.calls > calls + 2)
        ann, bob, _ = ({number: Wait(steps=1, since=0.0)} for number in cluster.state.legs)
        assert [cluster.stepper.count_waiting(asking) for asking in ({}, bob, ann)] == [0, 1, 3]
