"""A step that has no room for graphs goes on by working them out again, and gives back all that it held."""

import asyncio
import weakref
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from fleettune.split.compute_thread import ComputeThread

from fleettune.model import footprint
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.model.server_half import ServerHalf
from fleettune.split import worker
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.step import WorkerStep
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.steps import LegProgress, Step, Worker
from tests.support.models import random_adapter, random_examples
from tests.support.passes import pass_of, true_gradient

BASE, LEGS = BaseModel(SMALL_MODEL), range(1, 6)


@pytest.mark.parametrize(("room_for_passes", "taken"), [(9, 5), (2, 3)])
async def test_a_step_takes_passes_while_their_inputs_fit(room_for_passes, taken):
    version, batch = random_adapter(BASE.config, 4), Batch.of(random_examples(BASE.config, 2))
    half, work = ServerHalf(BASE, version, 1), pass_of(BASE, version, batch, 1, Codec.EXACT)
    half.group_positions = 1
    pool = SlotPool(BASE.config, Recipe(), Settings(), 192)
    slots = [pool.admit(pb.Ticket(leg=leg, device=f"d{leg}", weight=1)) for leg in LEGS]
    pool.budget_bytes = pool.used_bytes + room_for_passes * footprint.pass_bytes(BASE.config, batch.layout.positions)
    calls = [asyncio.create_task(slot.predict(work)) for slot in slots]
    await asyncio.sleep(0)
    exchanges, workers = [slot.waiting for slot in slots], [Worker("", "", [LegProgress(leg, 0, 0) for leg in LEGS])]
    order = Step("c1", 1, 0, 1, 1, b"", True, 600, 600, workers)
    step = WorkerStep(SimpleNamespace(base=BASE, recipe=Recipe()), ComputeThread(), pool, order)
    running = asyncio.create_task(step.run(half, lambda: None))
    for exchange, reply in zip(exchanges, await asyncio.gather(*calls[:taken]), strict=False):
        exchange.gradient.set_result(true_gradient(BASE, batch, reply, Codec.EXACT))
    assert await running is not None
    assert len(step.passes) == taken
    assert pool.working_bytes == 0
    for call in calls:
        call.cancel()


@pytest.mark.parametrize("is_sound", [True, False])
async def test_a_step_that_is_given_up_is_freed_with_its_graphs(monkeypatch, no_collector, is_sound):
    version, batch = random_adapter(BASE.config, 4), Batch.of(random_examples(BASE.config, 2))
    half, work, held = ServerHalf(BASE, version, 1), pass_of(BASE, version, batch, 1, Codec.EXACT), []

    def forward(*arguments):
        replies, activations = ServerHalf.forward(half, *arguments)
        held.append(weakref.ref(activations[2]))
        return replies, activations

    def new_step(*arguments):
        held.append(weakref.ref(step := WorkerStep(*arguments)))
        return step

    monkeypatch.setattr(half, "forward", forward)
    monkeypatch.setattr(worker, "WorkerStep", new_step)
    monkeypatch.setattr(worker, "Tree", lambda *_: Mock(gather=AsyncMock(return_value=[])))
    pool, thread = SlotPool(BASE.config, Recipe(), Settings(), 192), ComputeThread()
    slots = [pool.admit(pb.Ticket(leg=leg, device=f"d{leg}", weight=1)) for leg in (1, 2)]
    server = worker.Worker(Mock(base=BASE, recipe=Recipe()), thread, pool, lambda *_: half)
    call = asyncio.create_task(slots[0].predict(work if is_sound else work._replace(hidden=b"")))
    workers = [Worker("", "", [LegProgress(leg, 0, 0) for leg in (1, 2)])]
    first = asyncio.create_task(server.step(Step("c1", 0, 0, 1, 0, b"", True, 600, 600, workers)))
    (reply,) = await asyncio.gather(call, return_exceptions=True)
    assert isinstance(reply, Refused) != is_sound
    await server.step(Step("c1", 0, 0, 2, 0, b"", True, 0, 0, workers))
    await first
    await thread.compute(lambda: None)
    assert [each() is None for each in held] == [True] * 3
