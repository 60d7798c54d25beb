"""The log's leader fails under load. That may cost time, and nothing else."""

import asyncio
import resource

import pytest

from fleettune.store.segments import Segments
from tests.support.store import NODES, running_trio
from tests.support.store_traffic import crash_at_random, read_log, strike_without_waiting, traffic_on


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
            assert await trio.leader() != 1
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
            servers, nodes = [trio.server(index) for index in full], [trio.processes[index].pid for index in full]
            limits = resource.prlimit(nodes[0], resource.RLIMIT_FSIZE)
            for process in (*nodes, *(server.pid for server in servers)):
                resource.prlimit(process, resource.RLIMIT_FSIZE, (0, limits[1]))
            async with asyncio.timeout(60):
                while any(server.is_running() for server in servers):
                    await asyncio.sleep(0.1)
            if len(full) == 1:
                await traffic.wait_for_progress()
            for node in nodes:
                resource.prlimit(node, resource.RLIMIT_FSIZE, limits)
            await traffic.wait_for_progress()
            await trio.wait_until_level()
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


async def test_appends_in_flight_when_all_three_die_land_once_in_the_next_generation(tmp_path):
    """The writer hears nothing, so it cannot know which of them the disks have."""
    async with running_trio(tmp_path, relayed=True) as trio:
        await trio.wait_until_level()
        store, writes = await trio.connect(), [b"%d" % number for number in range(2000)]
        await store.log.append(b"first")
        trio.delay_clients(0.5)
        appends = []
        while Segments(trio.nodes[0].data_folder).marks.last < 100 and len(appends) < len(writes):
            appends += [asyncio.create_task(store.log.append(data)) for data in writes[len(appends) :][:10]]
            await asyncio.sleep(0.01)
        trio.kill(*NODES)
        trio.delay_clients(0)
        trio.start(*NODES)
        await asyncio.gather(*appends)
        assert sorted(entry.data for entry in await read_log(store)) == sorted([b"first", *writes[: len(appends)]])


async def test_random_crashes_with_old_and_empty_disks_lose_nothing(tmp_path):
    async with running_trio(tmp_path) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            await crash_at_random(trio, traffic, seed=1, crashes=4)
        await traffic.check(trio)


async def test_faults_while_a_generation_begins_lose_nothing(tmp_path):
    async with running_trio(tmp_path, relayed=True) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            await strike_without_waiting(trio, seed=1, blows=8)
        await traffic.check(trio)
