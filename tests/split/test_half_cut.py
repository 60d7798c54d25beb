"""A split server that its caller reaches, but that cannot reach those below it, does not keep them out of steps."""

import asyncio
import socket
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.split.orders import Orders
from fleettune.wire import tree
from fleettune.wire.identity import Authority
from fleettune.wire.steps import Callee, Outcome
from tests.support.orders import a_share
from tests.support.store import reserve_ports


@pytest.mark.parametrize(("half_cut", "fault"), [(0, "refused"), (4, "refused"), (2, "silent")])
async def test_every_worker_that_the_owner_can_reach_is_soon_in_its_steps(tmp_path, monkeypatch, half_cut, fault):
    monkeypatch.setattr(tree, "FAN_OUT", 2)
    authority, worker = Authority.create(tmp_path / "keys"), Mock(call=AsyncMock(return_value=Outcome(done=[1])))
    async with AsyncExitStack() as stack:
        dead = stack.enter_context(socket.socket())
        dead.bind(("127.0.0.1", 0))
        if fault == "silent":
            dead.listen()
        workers = [Callee(f"split-{place}", f"127.0.0.1:{reserve_ports(stack)}", [], place) for place in range(8)]
        for each in workers:
            route = (lambda _: f"127.0.0.1:{dead.getsockname()[1]}") if each.place == half_cut else str
            context = Mock(credentials=authority.issue("split", each.name), route=route)
            obey = Orders(context, worker, Mock()).obey
            await stack.enter_async_context(tree.serving_steps(each.address, context.credentials, obey))
        owner, order = tree.Tree(authority.issue("aggregator", "owner")), a_share(b"weights")
        assert sum(len(each.done) for each in await owner.gather(order, workers)) < len(workers)
        async with asyncio.timeout(30):
            while sum(len(each.done) for each in await owner.gather(order, workers)) < len(workers):
                pass
