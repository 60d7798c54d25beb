"""A disk that takes seconds for each sync."""

import asyncio
import os

import pytest

from tests.support.slow_disks import needs_slow_disks
from tests.support.store import NODES, running_trio
from tests.support.store_traffic import traffic_on

LONG_ENOUGH_TO_NOTICE_S = 15


@needs_slow_disks
async def test_no_append_waits_for_the_leaders_disk(tmp_path):
    async with running_trio(tmp_path, slowable=True) as trio:
        await trio.make_leader(1)
        store = await trio.connect()
        await trio.wait_until_level()
        trio.slow_disk(1, 3600)
        for _ in range(200):
            await store.log.append(os.urandom(150_000))  # enough for NATS to write snapshots of its Raft log
        assert await store.log.last_sequence() == 200


@needs_slow_disks
@pytest.mark.parametrize("slow", [(1,), (2,), NODES], ids=["the leader's", "a follower's", "all"])
async def test_slow_disks_restart_no_server_and_lose_nothing(tmp_path, slow):
    async with running_trio(tmp_path, slowable=True) as trio:
        await trio.make_leader(1)
        servers = [trio.server(index) for index in NODES]
        async with traffic_on(await trio.connect()) as traffic:
            for index in slow:
                trio.slow_disk(index, 1.0)
            await asyncio.sleep(LONG_ENOUGH_TO_NOTICE_S)
            for index in slow:
                trio.slow_disk(index, 0)
        assert all(server.is_running() for server in servers)
        await traffic.check(trio)
