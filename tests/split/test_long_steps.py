"""A step that is only long ends no leg. One that is stuck, or can never be stored, holds no device."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest

from fleettune.aggregator import owner, stepper
from fleettune.device.limits import Limits
from fleettune.split import slot
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from tests.support.light import CONFIG
from tests.support.mishaps import Mishaps
from tests.support.servers import Servers, running_servers, sums, worker_processes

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


@pytest.mark.parametrize("point", ["forward", "applying"])
async def test_a_leg_outlives_steps_that_are_longer_than_a_slot_is_remembered(
    tmp_path, monkeypatch, short_memory, point
):
    calls_a_step = 1 if point == "forward" else CONFIG.layers - 1
    mishaps = Mishaps(tmp_path, monkeypatch)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        mishaps.plan(point, "waits", 1.5 * UNLISTED_S / calls_a_step, times=100)
        async with training(servers, ["anna"], 2):
            await servers.until(lambda: servers.ledger.state.devices["anna"].position == 2)
    history = [*map(json.loads, (tmp_path / "anna" / "history.jsonl").read_text().splitlines())]
    trained, sent = (sum(line["steps"] for line in history if line["event"] == each) for each in ("trained", "sent"))
    assert trained == sent and mishaps.to_come < 100


@pytest.mark.parametrize("mishap", ["waits", "spins"])
async def test_a_cluster_goes_on_after_its_only_engine_has_stuck(tmp_path, monkeypatch, capfd, mishap):
    mishaps = Mishaps(tmp_path, monkeypatch, stuck_s=2.0)
    async with running_servers(tmp_path) as servers:
        await servers.start_all(discover_tasks=False)
        mishaps.plan("forward", mishap)
        state, split = servers.ledger.state, servers.contexts["split"].vitals
        async with training(servers, names := ["a", "b", "c"], 24):
            await servers.until(lambda: all(state.devices[name].position == 24 for name in names))
        await servers.until(lambda: not (split.member.is_stuck or mishaps.to_come))
    assert "an engine has ended" in capfd.readouterr().err


async def test_a_cluster_goes_on_without_a_holder_that_is_lost_and_whose_successor_sticks(tmp_path, monkeypatch):
    mishaps = Mishaps(tmp_path, monkeypatch)
    async with running_servers(tmp_path) as servers:
        await asyncio.gather(servers.start_all(discover_tasks=False), servers.start("split", "large", "large", cores=2))
        state, large = servers.ledger.state, servers.contexts["large"].vitals
        mishaps.plan("applying", "waits")
        async with training(servers, names := ["a", "b", "c"], 24):
            await servers.until(lambda: not mishaps.to_come)
            mishaps.plan("starting", "waits", 600)
            worker_processes("large")[0].kill()
            try:
                await servers.until(lambda: all(state.devices[name].position == 24 for name in names))
                await servers.until(lambda: large.member.is_stuck and not large.member.slots_taken)
                assert large.member.wants == 0
            finally:
                mishaps.call_off()
                worker_processes("large")[0].kill()
        await servers.until(lambda: not large.member.is_stuck)


async def test_an_engine_is_not_stuck_in_the_attention_of_a_very_long_example(tmp_path, monkeypatch, capfd):
    """That is one piece of arithmetic, which grows with the square of the length: 23 s for 16,384 tokens at 1B."""
    mishaps = Mishaps(tmp_path, monkeypatch, stuck_s=2.0)
    async with running_servers(tmp_path) as servers:
        servers.token_limit = 16_384
        await servers.start_all()
        mishaps.plan("forward", "spins", 4.0)
        async with training(servers, ["anna"], 2):
            await servers.until(lambda: servers.ledger.state.devices["anna"].position == 2)
    assert "abandoned" not in (tmp_path / "anna" / "history.jsonl").read_text()
    assert not mishaps.to_come and "an engine has ended" not in capfd.readouterr().err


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
