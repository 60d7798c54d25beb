"""A worker is given up for its silence, and never for a slow link."""

import asyncio
import os
from contextlib import AsyncExitStack

import grpc
import msgspec
import pytest

from fleettune.wire import tree
from fleettune.wire.identity import Authority
from fleettune.wire.steps import Callee, Outcome, Share
from tests.support.relay import Relay
from tests.support.slow_link import slow_link
from tests.support.store import reserve_ports


async def echo(order: Share) -> Outcome:
    await asyncio.sleep(order.number)
    return Outcome(layers=order.layers, done=[1])


@pytest.fixture
async def ends(tmp_path, monkeypatch):
    """A caller, the port for a relay, and the worker's."""
    monkeypatch.setattr(tree, "BEAT_S", 0.4)
    authority = Authority.create(tmp_path / "keys")
    async with AsyncExitStack() as stack:
        port = reserve_ports(stack)
        await stack.enter_async_context(tree.serving_steps(f"127.0.0.1:{port}", authority.issue("split", "s"), echo))
        yield tree.Tree(authority.issue("aggregator", "owner")), port + 1, port


def order(weights: bytes, seconds: int = 0) -> Share:
    return Share(cluster="c1", replica=1, number=seconds, layers=[weights] if weights else [])


async def test_a_long_transfer_a_long_step_and_a_call_that_waits_behind_them_all_end(ends):
    (caller, near, far), weights = ends, os.urandom(3_000_000)
    workers = [Callee("s", f"127.0.0.1:{near}", [])]
    async with slow_link({near: far}, 1_000_000):
        long = asyncio.create_task(caller.gather(order(weights, 3), workers))
        while not long.done():
            assert await caller.gather(order(b""), workers) == [Outcome(done=[1])]
            await asyncio.wait([long], timeout=0.3)
    assert long.result() == [Outcome(layers=[weights], done=[1])]


async def test_a_worker_that_is_cut_off_is_left_out_and_then_dialled_anew(ends):
    caller, near, far = ends
    workers, relay = [Callee("s", f"127.0.0.1:{near}", [])], Relay(near, far)
    await relay.start()
    assert await caller.gather(order(b""), workers) == [Outcome(done=[1])]
    relay.cut()
    assert await caller.gather(order(bytes(1 << 20)), workers) == [Outcome(unreached=["s"])]
    relay.heal(dropping=True)
    assert await caller.gather(order(b""), workers) == [Outcome(done=[1])]
    await relay.close()


async def test_a_worker_without_heartbeats_is_given_up_early_only_if_it_is_silent_too(ends, monkeypatch):
    monkeypatch.setattr(tree, "SILENT_BEATS", 10**6)
    monkeypatch.setattr(tree, "DOUBTED_BEATS", 5)
    caller, near, far = ends
    caller._is_lost = lambda address: True
    workers, relay = [Callee("s", f"127.0.0.1:{near}", [])], Relay(near, far)
    await relay.start()
    assert await caller.gather(order(b"", seconds=3), workers) == [Outcome(done=[1])]
    relay.cut()
    async with asyncio.timeout(60):
        assert await caller.gather(order(b""), workers) == [Outcome(unreached=["s"])]
    await relay.close()


@pytest.mark.parametrize("is_arriving", [True, False], ids=["as it arrives", "as its sum goes back"])
async def test_a_step_whose_caller_is_lost_ends_without_an_error(ends, caplog, is_arriving):
    caller, near, far = ends
    workers = [Callee("s", f"127.0.0.1:{near}", [])]
    for _ in range(3):
        async with slow_link({near: far}, 2_000_000):
            while await caller.gather(order(b""), workers) != [Outcome(done=[1])]:
                await asyncio.sleep(0.1)
            calling = asyncio.create_task(
                caller.gather(order(bytes(20_000_000 if is_arriving else 1_000_000)), workers)
            )
            await asyncio.sleep(0.7)
        await calling
    await caller.gather(order(b""), [Callee("s", f"127.0.0.1:{far}", [])])
    assert [each.getMessage() for each in caplog.records if each.levelname == "ERROR"] == []


@pytest.mark.parametrize("error", [asyncio.CancelledError, grpc.aio.InternalError, msgspec.DecodeError])
async def test_a_call_whose_work_is_broken_off_ends_while_others_are_answered(tmp_path, monkeypatch, error):
    """Silence is judged by the connection, on which roll calls go on."""

    async def work(order: Share) -> Outcome:
        if order.layers:
            raise error
        return Outcome(done=[1])

    monkeypatch.setattr(tree, "BEAT_S", 0.2)
    authority = Authority.create(tmp_path / "keys")
    async with AsyncExitStack() as stack, asyncio.timeout(30):
        address, caller = f"127.0.0.1:{reserve_ports(stack)}", tree.Tree(authority.issue("aggregator", "owner"))
        await stack.enter_async_context(tree.serving_steps(address, authority.issue("split", "s"), work))
        broken = asyncio.create_task(caller.call(order(b"weights"), [Callee("s", address, [])]))
        while not (await asyncio.wait([broken], timeout=0.1))[0]:
            await caller.call(order(b""), [Callee("s", address, [])])
    assert broken.result() is None
