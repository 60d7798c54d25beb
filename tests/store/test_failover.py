"""The leader of both streams fails under load. That may cost time, and nothing else."""

import asyncio

import psutil
import pytest

from tests.support.store import running_trio
from tests.support.store_traffic import crash_at_random, read_log, traffic_on


@pytest.mark.parametrize("fault", ["killed", "paused", "cut off", "cut from its peers"])
async def test_everything_goes_on_without_the_leader(tmp_path, fault):
    async with running_trio(tmp_path, relayed="cut" in fault) as trio:
        await trio.make_leader(1)
        async with traffic_on(await trio.connect()) as traffic:
            match fault:
                case "killed":
                    trio.kill(1)
                case "paused":
                    trio.pause(1)
                case _:
                    trio.cut_off(1, from_clients=fault == "cut off")
            await asyncio.sleep(0.5)
            await traffic.wait_for_progress()
            assert await trio.leader("LOG") != 1
            match fault:
                case "killed":
                    trio.start(1)
                case "paused":
                    trio.resume(1)
                case _:
                    trio.heal()
            await trio.wait_until_level()
        print("longest pauses:", {kind: round(pause, 1) for kind, pause in traffic.longest_pauses().items()})
        await traffic.check(trio)


@pytest.mark.parametrize("full", [(1,), (0, 1, 2)], ids=["the leader's", "all"])
async def test_a_disk_that_refuses_writes_acknowledges_nothing_false_and_its_node_recovers(tmp_path, full):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(1)
        async with traffic_on(await trio.connect()) as traffic:
            servers = [trio.server(index) for index in full]
            for server in servers:
                server.rlimit(psutil.RLIMIT_FSIZE, (0, 0))
            await asyncio.sleep(1)
            await traffic.wait_for_progress()
            await trio.wait_until_level()
            assert not any(server.is_running() for server in servers)
        await traffic.check(trio)


async def test_a_store_that_always_answers_after_the_clients_timeout_is_slow_and_not_down(tmp_path):
    async with running_trio(tmp_path, relayed=True) as trio:
        writer, reader = await trio.connect(), await trio.connect()
        await trio.wait_until_level()
        trio.delay_clients(0.6)
        writes = [b"first", b"second", b"third"]
        for data in writes:
            await writer.log.append(data)
        assert [entry.data for entry in await read_log(reader, len(writes))] == writes
        assert await writer.log.last_sequence() == len(writes)


async def test_random_crashes_with_old_and_empty_disks_lose_nothing(tmp_path):
    async with running_trio(tmp_path) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            await crash_at_random(trio, traffic, seed=1, crashes=4)
        await traffic.check(trio)
