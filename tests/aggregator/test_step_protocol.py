"""Whatever befalls its orders, a replica's layers have each pass that its versions name once, and it steps on."""

import asyncio

import pytest

from fleettune.aggregator import holders
from fleettune.wire.steps import Apply, Collect, Fork, Found, Read, Share, Step
from tests.support.simulation.clock import in_simulated_time
from tests.support.simulation.fleet import OF_THE_NETWORK, RESTARTS, Fleet


@pytest.fixture(params=["one holder", "three holders"], autouse=True)
def sharding(request, monkeypatch):
    monkeypatch.setattr(holders, "LEAST_SHARD_BYTES", 1 << 40 if request.param == "one holder" else 1)


@pytest.mark.parametrize("fault", OF_THE_NETWORK + RESTARTS)
@in_simulated_time
async def test_named_passes_are_in_the_weights_once_after_a_fault_in_each_phase(fault):
    async with Fleet(seed=0).running() as fleet:
        for phase in Found, Share, Step, Collect, Apply, Read, Fork, Step:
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
