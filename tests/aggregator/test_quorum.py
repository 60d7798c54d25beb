"""A replica takes no step without its quorum, and none that is only rehearsal."""

import asyncio

import pytest

from fleettune.aggregator import lanes, quorum
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from tests.support.quorum import Cluster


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
