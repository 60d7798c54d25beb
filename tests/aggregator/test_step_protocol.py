"""Whatever befalls its orders, a replica's layers have each pass that its versions name once, and it steps on."""

import asyncio
from itertools import permutations

import msgspec
import pytest

from fleettune.aggregator import holders, sizing
from fleettune.aggregator.naming import Naming
from fleettune.model.recipe import PASSES_A_STEP
from fleettune.split.orders import Orders
from fleettune.split.slot import UNLISTED_S
from fleettune.split.worker.head import Head
from fleettune.wire.steps import AnyOrder, Apply, Callee, Collect, Found, Outcome, Read, Share, Step
from tests.support.simulation.clock import in_simulated_time
from tests.support.simulation.fleet import HABITS, OF_THE_NETWORK, RESTARTS, Fleet


@pytest.fixture(params=["one holder", "three holders"], autouse=True)
def sharding(request, monkeypatch):
    monkeypatch.setattr(holders, "LEAST_SHARD_BYTES", 1 << 40 if request.param == "one holder" else 1)


@pytest.mark.parametrize("fault", OF_THE_NETWORK + RESTARTS)
@in_simulated_time
async def test_named_passes_are_in_the_weights_once_after_a_fault_in_each_phase(fault):
    async with Fleet(seed=0).running() as fleet:
        for phase in Found, Share, Step, Collect, Apply, Read, Step:
            await fleet.strike(fault, phase)
            await fleet.until_every_device_stores(within_s=15)


@pytest.mark.parametrize("seed", range(3))
@in_simulated_time
async def test_named_passes_are_in_the_weights_once_when_orders_are_lost_doubled_and_late(seed):
    async with Fleet(seed).running() as fleet:
        fleet.faults, fleet.fault_share = 10 * OF_THE_NETWORK + RESTARTS, 0.1
        await asyncio.sleep(15)
        assert fleet.stored.total() > 50
        fleet.fault_share = 0
        await fleet.until_every_device_stores(within_s=15)


@pytest.mark.parametrize("devices", [4, 12])
@pytest.mark.parametrize("seed", range(2))
@in_simulated_time
async def test_named_passes_are_in_the_weights_once_beside_late_silent_and_dawdling_devices(seed, devices):
    async with Fleet(seed, devices).running() as fleet:
        names = [*fleet.script.state.devices]
        fleet.fault_share = 0.05
        for _ in range(4):
            fleet.habits = {name: fleet.dice.choice([*HABITS]) for name in fleet.dice.sample(names, devices // 2)}
            await asyncio.sleep(8)
        assert fleet.stored.total() > 10
        fleet.habits, fleet.fault_share = {}, 0
        await fleet.until_every_device_stores(within_s=60)


@pytest.mark.parametrize("habit", HABITS)
@in_simulated_time
async def test_one_late_silent_or_dawdling_device_leaves_a_large_clusters_others_most_of_their_passes(habit):
    async def passes_of_the_others() -> int:
        before = fleet.stored.copy()
        await asyncio.sleep(10)
        return (fleet.stored - before).total() - (fleet.stored["d1"] - before["d1"])

    async with Fleet(seed=0).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        usual = await passes_of_the_others()
        fleet.habits = {"d1": habit}
        assert await passes_of_the_others() > usual / 2
    assert fleet.replicas == 1


@in_simulated_time
async def test_a_slow_devices_passes_are_in_the_same_steps_as_quick_ones():
    """Bug 2170. The simulated engines also check that each pass moves the weights that it met."""
    async with Fleet(seed=0).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        fleet.steps.clear()
        await asyncio.sleep(20)
    with_slow = [step for step in fleet.steps if "d0" in step]
    assert len(with_slow) >= 3
    assert all(len(step) > 8 for step in with_slow)


@pytest.mark.parametrize("seed", range(3))
@in_simulated_time
async def test_a_legs_first_passes_are_in_the_weights_once_when_a_step_has_several_and_engines_fail(seed, monkeypatch):
    monkeypatch.setattr("fleettune.aggregator.stepper.size_of_step", lambda **_: sizing.Size(turns=4))
    async with Fleet(seed).running() as fleet:
        fleet.slow_s = {"d0": 1.3, "d1": 1.3, "d2": 1.3}
        fleet.faults, fleet.fault_share = [*OF_THE_NETWORK, "engine restarts", "engine restarts"], 0.1
        fleet.habits = {"d3": "late", "d4": "silent in mid-step", "d5": "answers just in time"}
        await asyncio.sleep(30)
        fleet.habits, fleet.fault_share = {}, 0
        await fleet.until_every_device_stores(within_s=60)
    assert max(max(step.values()) for step in fleet.steps) == 4


@in_simulated_time
async def test_a_large_clusters_steps_close_at_their_quota_and_every_device_has_its_turns():
    async with Fleet(seed=0, devices=200).running() as fleet:
        await fleet.until_every_device_stores(within_s=15, passes=4)
    sizes = [step.total() for step in fleet.steps[-10:] if "d0" not in step]
    assert PASSES_A_STEP - len(fleet.servers) <= min(sizes) <= max(sizes) <= PASSES_A_STEP + 1


@pytest.mark.parametrize("fault_share", [0, 0.1])
@in_simulated_time
async def test_a_split_server_knows_each_legs_progress_though_orders_name_only_what_has_changed(
    fault_share, monkeypatch
):
    def naming(own: Naming, legs, changed, for_step=Naming.for_step) -> list[Callee]:
        truth.clear()
        truth.update({number: (each.counted, each.leg.stored_steps) for number, each in legs.items()})
        return for_step(own, legs, changed)

    def completing(orders: Orders, step: Step, with_all_legs=Orders._with_all_legs) -> Step:
        own, whole = step.callees[0], with_all_legs(orders, step)
        if own.since:
            known = {each.leg: (each.counted, each.stored) for each in whole.callees[0].legs}
            checks.append(len(known) == own.named and known.items() <= truth.items())
            spared.append(own.named - len(own.legs))
        return whole

    truth, checks, spared = {}, [], []
    monkeypatch.setattr(Naming, "for_step", naming)
    monkeypatch.setattr(Orders, "_with_all_legs", completing)
    monkeypatch.setattr("fleettune.aggregator.stepper.size_of_step", lambda **_: sizing.Size(quota=24))
    async with Fleet(seed=0, devices=60).running() as fleet:
        fleet.faults, fleet.fault_share = ["lost", "unanswered", "engine restarts"], fault_share
        await asyncio.sleep(10)
    assert len(checks) > 100 and all(checks) and sum(spared) > 100


@in_simulated_time
async def test_orders_that_come_twice_cost_no_replica():
    async with Fleet(seed=0).running() as fleet:
        fleet.faults, fleet.fault_share = ["doubled"], 0.3
        await fleet.until_every_device_stores(within_s=30, passes=6)
    assert fleet.replicas == 1


@pytest.mark.parametrize("said", [0, 10**6], ids=["no worker", "a former worker"])
@in_simulated_time
async def test_named_passes_are_in_the_weights_once_whichever_worker_a_heartbeat_names(said):
    async with Fleet(seed=0).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        fleet.said = {name: said for name in fleet.servers if not name.endswith("0")}
        await fleet.until_every_device_stores(within_s=15, passes=4)


@pytest.mark.parametrize("cut", ["ab ba", "ac", "cb", "ab ba ac ca", "ab ba ac ca bc cb"])
@in_simulated_time
async def test_every_device_trains_on_when_links_between_workers_break(cut):
    async with Fleet(seed=0, devices=8).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        fleet.cut = {(caller, called) for caller, called in cut.split()}
        await fleet.until_every_device_stores(within_s=60, passes=10)


@in_simulated_time
async def test_every_device_trains_on_when_links_between_workers_become_slow(monkeypatch):
    """Bug 1643."""

    async def carry_slowly(machine: str, name: str, data: bytes) -> bytes:
        if machine not in ("owner", name[0]) and not isinstance(msgspec.msgpack.decode(data, type=AnyOrder), Step):
            await asyncio.sleep(40)  # weights or a sum, with signs of life throughout
        return await carry(machine, name, data)

    async with Fleet(seed=0, devices=8).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        carry = fleet._carry
        monkeypatch.setattr(fleet, "_carry", carry_slowly)
        await asyncio.sleep(3 * 40)  # each of the three links shows its rate only once something has crossed it
        await fleet.until_every_device_stores(within_s=60, passes=10)
    assert fleet.workers.broken_links()


@in_simulated_time
async def test_a_link_is_not_called_slow_for_the_time_that_a_worker_takes_to_add_up_its_sum(monkeypatch):
    async def obey_slowly(worker: Head, order: AnyOrder, below: list[Outcome], obey=Head.obey) -> Outcome:
        if isinstance(order, Collect):
            await asyncio.sleep(12)
        return await obey(worker, order, below)

    monkeypatch.setattr(Head, "obey", obey_slowly)
    async with Fleet(seed=0, devices=8).running() as fleet:
        await fleet.until_every_device_stores(within_s=150)
    assert fleet.replicas == 1 and not fleet.workers.broken_links()


@in_simulated_time
async def test_a_worker_that_was_left_out_gets_work_again_once_its_link_is_mended(monkeypatch):
    monkeypatch.setattr("fleettune.aggregator.workers.SHUNNED_S", 15)
    async with Fleet(seed=0, devices=8).running() as fleet:
        fleet.cut = {*permutations(fleet.machines, 2)}
        await asyncio.sleep(45)
        assert fleet.workers.unanswering()
        fleet.cut = set()
        await asyncio.sleep(25)
        assert not fleet.workers.unanswering()


@in_simulated_time
async def test_a_machine_that_nobody_reaches_has_no_sound_one_left_out():
    async with Fleet(seed=0, devices=8).running() as fleet:
        await fleet.until_every_device_stores(within_s=15)
        fleet.cut = {(each, "a") for each in ("owner", "b", "c")}
        await asyncio.sleep(1)
        await fleet.until_every_device_stores(within_s=60)
        assert {each.name[0] for each in fleet.workers.unanswering()} == {"a"}


@pytest.mark.parametrize("failing", "abc")
@in_simulated_time
async def test_a_replica_begins_again_without_a_holder_whose_engines_keep_dying(failing):
    async with Fleet(seed=0, devices=4).running() as fleet:
        for engine in fleet.machines[failing].engines.ready:
            engine.is_gone = True
        await asyncio.sleep(UNLISTED_S + 10)
        assert fleet.stored.total()
