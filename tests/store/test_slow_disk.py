"""A disk that takes a second for each sync. The lead leaves it if, and only if, that helps."""

import asyncio

import pytest

from fleettune.store.gate_rules import is_slow_alone
from tests.support.slow_disks import needs_slow_disks
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_traffic import traffic_on

LONG_ENOUGH_TO_NOTICE_S = 15


async def lead_leaves(trio: Trio, index: int) -> None:
    async with asyncio.timeout(120):
        while index in [await trio.leader(name) for name in trio.nodes[0].streams]:
            await asyncio.sleep(0.5)


@needs_slow_disks
async def test_the_lead_leaves_a_slow_disk_each_time_that_it_comes_to_one(tmp_path):
    async with running_trio(tmp_path, slowable=True) as trio:
        store = await trio.connect()
        await trio.make_leader(1)
        async with traffic_on(store) as traffic:
            trio.slow_disk(1, 1.0)
            await lead_leaves(trio, 1)
            await traffic.wait_for_progress()
            trio.slow_disk(1, 0)
        await trio.make_leader(1)
        trio.slow_disk(1, 1.0)
        await lead_leaves(trio, 1)
        trio.slow_disk(1, 0)
        await traffic.check(trio)


@needs_slow_disks
@pytest.mark.parametrize("slow", [(2,), NODES], ids=["a follower's", "all"])
async def test_no_server_restarts_if_that_would_not_help(tmp_path, slow):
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


@pytest.mark.parametrize(
    ("sync_s", "peers", "expected"),
    [
        (1.0, [0.002, 0.02], True),
        (0.04, [0.001, 0.001], False),
        (1.0, [0.002, 0.5], False),
        (1.0, [0.002, None], False),
    ],
    ids=["alone", "quick enough", "a peer is slow too", "a peer is down"],
)
def test_a_disk_counts_as_slow_only_beside_two_quick_peers(sync_s, peers, expected):
    assert is_slow_alone(sync_s, peers) is expected
