"""A replica takes no step without its quorum, and none that is only rehearsal."""

import asyncio

import pytest

from fleettune.aggregator import quorum, stepper
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from tests.support.quorum import Cluster
from tests.support.simulation.clock import in_simulated_time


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


@in_simulated_time
async def test_a_device_that_is_too_slow_for_a_busy_cluster_is_in_every_step_once_the_others_only_rehearse():
    cluster = Cluster("slow", "ann", "bob", slow=("slow",))
    cluster.assign("slow", quorum=3)
    for name in "ann", "bob":
        cluster.assign(name, is_rehearsal=True)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: len(cluster.steps) > 10)
    assert {*map(tuple, cluster.steps)} == {("ann", "bob", "slow")}


@in_simulated_time
async def test_a_step_waits_for_the_slowest_devices_if_its_quorum_needs_them():
    cluster = Cluster("eve", "ann", "bob", slow=("ann", "bob"))
    for name in "eve", "ann", "bob":
        cluster.assign(name, quorum=2)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: len(cluster.steps) > 5)
    assert {*map(tuple, cluster.steps)} == {("ann", "bob", "eve")}


@in_simulated_time
async def test_a_slow_devices_pass_in_one_step_is_no_company_for_the_next():
    cluster = Cluster("eve", "ann", "bob", slow=("ann", "bob"))
    cluster.assign("ann", quorum=2), cluster.assign("bob", quorum=2)
    async with running(cluster.stepper.run()):
        await cluster.until(lambda: cluster.steps)
        cluster.silent = {"ann", "bob"}
        cluster.assign("eve", quorum=2)
        calls = cluster.calls
        await cluster.until(lambda: cluster.calls > calls + 5)
    assert ["eve"] not in cluster.steps


@in_simulated_time
async def test_a_long_wait_for_the_slowest_devices_is_given_up_once_newcomers_can_make_a_step():
    async def stuck_for_the_slowest(step, callees):
        if step.patience_s > 35 and callees:
            is_stuck.set()
            await asyncio.Future()
        return await gather(step, callees)

    cluster, is_stuck = Cluster("eve", "ann", slow=("eve",)), asyncio.Event()
    gather, cluster.gather = cluster.gather, stuck_for_the_slowest
    cluster.assign("eve")
    async with running(cluster.stepper.run()):
        await is_stuck.wait()
        cluster.assign("ann")
        await cluster.until(lambda: len(cluster.steps) > 5)
    assert {*map(tuple, cluster.steps)} == {("ann",)}


@in_simulated_time
async def test_a_device_gains_no_lone_step_by_being_slow(monkeypatch):
    monkeypatch.setattr(quorum, "HOLD_S", 0)
    monkeypatch.setattr(stepper.Stepper, "_longest_pass_s", lambda _: 0.1)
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
