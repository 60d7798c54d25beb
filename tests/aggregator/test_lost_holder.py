"""An owner waits out a worker's silence once, and not for each of its split servers."""

import asyncio
from contextlib import nullcontext
from time import monotonic
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fleettune.aggregator.holders import Collected, ReplicaLost
from fleettune.model.replica import Move
from fleettune.store.presence import Roster
from fleettune.wire.steps import Outcome, Tally
from tests.support.light import CONFIG
from tests.support.states import Script
from tests.support.workers import PlainWorkers


@pytest.mark.parametrize("failed", [[], ["s0"], ["s1"]], ids=["none", "the last to answer", "its sibling"])
async def test_a_holder_that_is_off_the_roster_is_called_only_if_none_of_its_servers_has_failed(failed):
    workers = PlainWorkers(CONFIG, count=2)
    workers.members["s1"] = replace(workers.members["s1"], worker=1)
    holders = workers.new_stepper(Script("ann").state).holders
    await holders.supply([1])
    workers.members, workers.failed_at = {}, dict.fromkeys(failed, monotonic())
    workers.call = AsyncMock(return_value=Outcome(done=[1], tallies=[Tally(0, 0, 0, 0)]))
    with pytest.raises(ReplicaLost) if failed else nullcontext():
        await holders.apply(Collected(1, [], has_gradient=True), Move(0.0, 1.0, 0.0))


@pytest.mark.parametrize(("count", "holder"), [(1, 1), (2, 2)])
async def test_a_draining_split_server_holds_a_new_replica_only_if_there_is_no_other(count, holder):
    workers = PlainWorkers(CONFIG, count=count)
    workers.members["s0"] = replace(workers.members["s0"], draining=True)
    workers.serving = lambda: Roster.serving(workers)
    holders = workers.new_stepper(Script("ann").state).holders
    await holders.supply([1])
    assert [*holders._layers] == [holder] and await holders.read()


async def test_a_call_to_a_silent_holder_ends_once_an_earlier_one_has_given_it_up():
    async def silence(*_) -> None:
        workers.members, workers.failed_at = {}, {"s0": monotonic()}
        await asyncio.Future()

    holders = (workers := PlainWorkers(CONFIG)).new_stepper(Script("ann").state).holders
    await holders.supply([1])
    workers.call = silence
    with pytest.raises(ReplicaLost):
        await asyncio.wait_for(holders.read(), 60)
