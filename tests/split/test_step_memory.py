"""A step takes no more passes at once than it has room for, and gives back all that it held."""

import asyncio
import weakref

import numpy as np
import pytest

from fleettune.model import footprint
from fleettune.split import orders, server
from fleettune.split.step import ServerStep
from fleettune.wire import calls
from fleettune.wire.refusals import Refused
from tests.split.test_leg import bench  # noqa: F401
from tests.support.servers import memory_of, worker_processes
from tests.support.split_bench import Bench, backward, forward

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_a_step_takes_passes_while_their_inputs_fit(bench: Bench, monkeypatch):  # noqa: F811
    pool = server.pool_for(bench.split, server.Settings())
    monkeypatch.setattr(server, "pool_for", lambda *_: pool)
    owner, names = bench.owner(split := await bench.servers.start("split", "tight")), [f"d{at}" for at in range(5)]
    for room_for_passes, taken in (9, 5), (2, 3):
        legs = [await bench.opened(name, split=split) for name in names]
        asking = [
            asyncio.create_task(bench.call(leg.ticket.device, calls.FORWARD, forward(leg), at=split)) for leg in legs
        ]
        await bench.servers.until(lambda: all(slot.waiting for slot in pool.slots.values()))
        pool.budget_bytes = pool.used_bytes + room_for_passes * footprint.pass_bytes(bench.servers.base.config, 5)
        step = asyncio.create_task(owner.step(legs))
        await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
        assert sum(not slot.waiting for slot in pool.slots.values()) == taken

        async def answer(name: str, prediction: asyncio.Task) -> None:
            await bench.call(name, calls.BACKWARD, backward(await prediction), at=split)

        await asyncio.gather(*map(answer, names, asking))
        assert (len((await step).passes), pool.working_bytes) == (5, 0)


@pytest.mark.parametrize("is_sound", [True, False])
async def test_a_step_that_is_given_up_is_freed(bench: Bench, monkeypatch, no_collector, is_sound):  # noqa: F811
    def new_step(*arguments):
        held.append(weakref.ref(step := ServerStep(*arguments)))
        return step

    monkeypatch.setattr(orders, "ServerStep", new_step)
    owner, legs, held = bench.owner(), [await bench.opened(name) for name in ("asks", "silent")], []
    first, request = asyncio.create_task(owner.step(legs)), forward(legs[0], fill=0.5 if is_sound else np.nan)
    (reply,) = await asyncio.gather(bench.call("asks", calls.FORWARD, request), return_exceptions=True)
    assert isinstance(reply, Refused) != is_sound
    await owner.step(legs, patience_s=0, window_s=0)
    await first
    assert [each() for each in held] == [None] * 2


async def test_a_worker_keeps_no_graph_of_a_step_that_was_given_up(bench: Bench):  # noqa: F811
    owner, sizes = bench.owner(), []
    for _ in range(40):
        step = asyncio.create_task(owner.step([leg := await bench.opened("given-up")]))
        await bench.call("given-up", calls.FORWARD, forward(leg, lengths=(180,)))
        await owner.step([], window_s=0)
        await step
        sizes.append(memory_of(worker_processes()))
    assert min(sizes[-3:]) - sizes[9] < 5 * footprint.graph_bytes(bench.servers.base.config, 1, 180)


async def test_shards_count_against_the_budget_and_graphs_give_way_to_them(bench: Bench):  # noqa: F811
    split = await bench.servers.start("split", "frugal", "frugal", budget_mb=200)
    names, at_rest = [f"long-{at}" for at in range(30)], memory_of(worker_processes("frugal"))
    while memory_of(worker_processes("frugal")) < at_rest + (120 << 20):
        await (owner := bench.owner(split)).supply()
    await bench.servers.until(lambda: split.vitals.member.used_bytes > 120 << 20)
    step = asyncio.create_task(owner.step(legs := [await bench.opened(name, split=split) for name in names]))
    for name, leg in zip(names, legs, strict=True):
        await bench.call(name, calls.FORWARD, forward(leg, lengths=(180,)), at=split)
    assert memory_of(worker_processes("frugal")) < at_rest + (160 << 20)  # the rest is for slots
    await owner.step([], window_s=0)
    await step
