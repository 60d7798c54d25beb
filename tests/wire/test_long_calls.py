"""A long step's call outlives short ones to the same worker, and no duty ends unseen."""

import asyncio
import ssl
from contextlib import ExitStack

import pytest

from fleettune.store.context import running
from fleettune.store.layout import Address
from fleettune.store.link import Link
from fleettune.wire import tree
from fleettune.wire.identity import Authority
from fleettune.wire.steps import Callee, Outcome, Step
from tests.support.orders import a_step
from tests.support.store import reserve_ports


async def test_a_channel_is_not_closed_under_a_call(tmp_path, monkeypatch):
    authority, began, may_end = Authority.create(tmp_path / "keys"), asyncio.Event(), asyncio.Event()

    async def work(step: Step) -> Outcome:
        if step.window_s:
            began.set()
            await may_end.wait()
        return Outcome(done=[1])

    with ExitStack() as claims:
        workers = [Callee("split-1", f"127.0.0.1:{reserve_ports(claims)}", [])]
        async with tree.serving_steps(workers[0].address, authority.issue("split", "split-1"), work):
            caller = tree.Tree(authority.issue("aggregator", "owner"))
            long = asyncio.create_task(caller.gather(a_step(number=1, window_s=600, patience_s=600), workers))
            await began.wait()
            await caller.gather(a_step(number=2, window_s=0, patience_s=0), workers)
            monkeypatch.setattr(tree, "IDLE_S", -tree.HUNG_S - 1)
            await caller.gather(a_step(number=3, window_s=0, patience_s=0), [])
            may_end.set()
            await asyncio.wait([long])
    assert not long.cancelled() and long.result()[0].done == [1]


async def test_a_duty_that_is_cancelled_from_within_takes_its_server_down():
    async def duty() -> None:
        (awaited := asyncio.Future()).cancel()
        await awaited

    with pytest.raises(ExceptionGroup, match="unhandled"):
        async with running(duty()):
            await asyncio.sleep(5)


async def test_a_link_to_the_store_is_dialled_again_after_any_failure(monkeypatch):
    tries = []

    async def dial(*_):
        tries.append(True)
        raise KeyError("nobody foresaw this")

    monkeypatch.setattr(Link, "_dial", dial)
    link = Link(Address("127.0.0.1", 1), ssl.create_default_context())
    async with asyncio.timeout(10):
        while len(tries) < 2:
            await asyncio.sleep(0.01)
    await link.close()
