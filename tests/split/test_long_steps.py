"""A step that is only long ends no leg. One that is stuck, or can never be stored, holds no device."""

import asyncio
import hashlib
import json
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest

from fleettune import threads
from fleettune.aggregator import owner, stepper
from fleettune.device.limits import Limits
from fleettune.model.replica import Replica
from fleettune.model.server_half import ServerHalf
from fleettune.split import slot
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from tests.support.servers import Servers, running_servers, sums

UNLISTED_S = 3.0


@pytest.fixture
def short_memory(monkeypatch):
    monkeypatch.setattr(slot, "UNLISTED_S", UNLISTED_S)
    monkeypatch.setattr(stepper, "ROLL_CALL_S", 0.2)


@asynccontextmanager
async def training(servers: Servers, names: list[str], examples: int) -> AsyncIterator[None]:
    await servers.open_round(names)
    limits = {name: Limits() for name in names}
    devices = [servers.device(name, sums(examples), limits=limits[name]) for name in names]
    nights = asyncio.gather(*(asyncio.to_thread(each.night, 0) for each in devices), return_exceptions=True)
    try:
        yield
    finally:
        for each in limits.values():
            each.stopping.set()
        await nights


@pytest.mark.parametrize(("kind", "method"), [(ServerHalf, "forward"), (Replica, "step")])
async def test_a_leg_outlives_steps_that_are_longer_than_a_slot_is_remembered(
    tmp_path, monkeypatch, short_memory, kind, method
):
    def slowly(*arguments, work=getattr(kind, method)):  # noqa: B008
        time.sleep(1.5 * UNLISTED_S)
        return work(*arguments)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        monkeypatch.setattr(kind, method, slowly)
        async with training(servers, ["anna"], 2):
            await servers.until(lambda: servers.ledger.state.devices["anna"].position == 2)
    history = [*map(json.loads, (tmp_path / "anna" / "history.jsonl").read_text().splitlines())]
    trained, sent = (sum(line["steps"] for line in history if line["event"] == each) for each in ("trained", "sent"))
    assert trained == sent


@pytest.mark.parametrize("spins", [False, True], ids=["waits", "spins"])
async def test_a_cluster_goes_on_without_a_worker_whose_thread_is_stuck(tmp_path, monkeypatch, spins):
    forward, mended, stuck = ServerHalf.forward, threading.Event(), []

    def stick_once(*arguments):
        if not stuck:
            stuck.append(True)
            while not mended.wait(0 if spins else None):
                hashlib.sha256(bytes(1 << 20))  # without the interpreter's lock, as a kernel would
        return forward(*arguments)

    monkeypatch.setattr(threads, "STUCK_S", 2.0)
    async with running_servers(tmp_path) as servers:
        await asyncio.gather(servers.start_all(discover_tasks=False), servers.start("split", "other"))
        monkeypatch.setattr(ServerHalf, "forward", stick_once)
        state, splits = servers.ledger.state, [servers.contexts[name].vitals for name in ("split", "other")]
        async with training(servers, names := ["a", "b", "c"], 24):
            try:
                await servers.until(lambda: all(state.devices[name].position == 24 for name in names))
                await servers.until(
                    lambda: any(each.member.is_stuck and not each.member.slots_taken for each in splits)
                )
                assert [each.member.wants for each in splits if each.member.is_stuck] == [0]
            finally:
                mended.set()
        await servers.until(lambda: not any(each.member.is_stuck for each in splits))


async def test_a_worker_is_not_stuck_in_the_attention_of_a_very_long_example(tmp_path, monkeypatch):
    """That is one piece of arithmetic, which grows with the square of the length: 23 s for 16,384 tokens at 1B."""
    forward, attended = ServerHalf.forward, []

    def attend_at_length(*arguments):
        until = time.thread_time() + 2 * threads.STUCK_S
        while time.thread_time() < until and not attended:
            hashlib.sha256(bytes(1 << 20))
        attended.append(servers.contexts["split"].vitals.member.is_stuck)
        return forward(*arguments)

    monkeypatch.setattr(threads, "STUCK_S", 2.0)
    async with running_servers(tmp_path) as servers:
        servers.token_limit = 16_384
        await servers.start_all()
        monkeypatch.setattr(ServerHalf, "forward", attend_at_length)
        async with training(servers, ["anna"], 2):
            await servers.until(lambda: servers.ledger.state.devices["anna"].position == 2)
    assert "abandoned" not in (tmp_path / "anna" / "history.jsonl").read_text() and not any(attended)


@pytest.mark.parametrize("fault", ["out of reach", "full"])
async def test_an_owner_that_cannot_store_versions_lets_its_devices_go(tmp_path, monkeypatch, short_memory, fault):
    async def write_version(*_):
        if fault == "full":
            raise StoreUnavailable("it is full")
        failing.setattr(Store, "is_in_reach", False)
        await asyncio.Future()

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        history, failing = tmp_path / "anna" / "history.jsonl", pytest.MonkeyPatch()
        monkeypatch.setattr(owner, "write_version", write_version)
        async with training(servers, ["anna"], 8):
            try:
                await servers.until(lambda: history.exists() and "abandoned" in history.read_text())
            finally:
                failing.undo()
                servers.tasks["aggregator"].cancel()
