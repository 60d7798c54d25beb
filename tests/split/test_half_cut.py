"""A worker that its caller reaches, but that cannot reach those below it, does not keep them out of steps."""

import asyncio
import socket
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.recipe import Recipe
from fleettune.split import worker
from fleettune.wire import tree
from fleettune.wire.identity import Authority
from fleettune.wire.steps import Step, Sum, Worker
from tests.support.store import reserve_ports


@pytest.mark.parametrize(("half_cut", "fault"), [(0, "refused"), (4, "refused"), (2, "silent")])
async def test_every_worker_that_the_owner_can_reach_is_soon_in_its_steps(tmp_path, monkeypatch, half_cut, fault):
    monkeypatch.setattr(tree, "FAN_OUT", 2)
    monkeypatch.setattr(worker.Worker, "_own_part", AsyncMock(side_effect=lambda _: (Sum(workers=1), None)))
    authority, base = Authority.create(tmp_path / "keys"), BaseModel(SMALL_MODEL)
    async with AsyncExitStack() as stack:
        dead = stack.enter_context(socket.socket())
        dead.bind(("127.0.0.1", 0))
        if fault == "silent":
            dead.listen()
        workers = [Worker(f"split-{place}", f"127.0.0.1:{reserve_ports(stack)}", [], place) for place in range(8)]
        for each in workers:
            route = (lambda _: f"127.0.0.1:{dead.getsockname()[1]}") if each.place == half_cut else str
            context = Mock(credentials=authority.issue("split", each.name), route=route, base=base, recipe=Recipe())
            step = worker.Worker(context, Mock(), Mock(), Mock()).step
            await stack.enter_async_context(tree.serving_steps(each.address, context.credentials, step))
        owner, step = tree.Tree(authority.issue("aggregator", "owner")), Step("c1", 1, 0, 1, 0, b"", True, 1, 1)
        assert sum(each.workers for each in await owner.gather(step, workers)) < len(workers)
        async with asyncio.timeout(30):
            while sum(each.workers for each in await owner.gather(step, workers)) < len(workers):
                pass
