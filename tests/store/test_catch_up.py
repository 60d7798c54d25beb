"""The leader's disk is lost while one node lacks old entries and the other new ones."""

import asyncio
import resource

import pytest

from fleettune.store.errors import Trimmed
from fleettune.store.generation import STREAM_BYTES
from fleettune.store.startup.gate import vouch_for_disk
from tests.support.store import NODES, running_trio
from tests.support.store_disks import assert_every_node_holds, fill, rewrite_disk

LEADER, BEHIND, FETCHING = 0, 1, 2


@pytest.mark.parametrize("disk", ["same", "old", "empty", "vouched for"])
async def test_a_log_that_no_one_node_has_whole_is_pieced_together(tmp_path, disk):
    async with running_trio(tmp_path, relayed=True) as trio:
        await trio.make_leader(LEADER)
        trio.pause(LEADER)
        old = trio.copy_disk(LEADER, tmp_path / "old")
        trio.resume(LEADER)
        entries, store = await fill(trio, 20, 50), await trio.connect()
        trio.cut_off(BEHIND)
        for data in (more := [b"%d" % number for number in range(10)]):  # only the other two ever hold these
            await store.log.append(data)
        trio.kill(LEADER, FETCHING)

        rewrite_disk(trio.nodes[FETCHING], slice(20, None))
        vouch_for_disk(trio.nodes[FETCHING].folder)
        trio.heal(dropping=True)
        trio.start(FETCHING)
        if disk == "vouched for":
            vouch_for_disk(trio.nodes[LEADER].folder)
        elif disk != "same":
            trio.swap_disk(LEADER, old if disk == "old" else None)
        trio.start(LEADER)
        await assert_every_node_holds(trio, entries + more)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_the_leaders_disk_is_lost_before_a_new_node_has_fetched_anything(tmp_path, disk):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(LEADER)
        trio.pause(LEADER)
        old = trio.copy_disk(LEADER, tmp_path / "old")
        trio.resume(LEADER)
        entries = await fill(trio, 10)
        trio.kill(*NODES)
        rewrite_disk(trio.nodes[FETCHING], slice(0))
        trio.swap_disk(LEADER, old if disk == "old" else None)
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)


async def test_a_node_catches_up_on_more_than_the_stream_holds_and_past_a_trim_that_it_missed(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio, 2, 10)
        trio.kill(BEHIND)
        entries = await fill(trio, 4 + STREAM_BYTES // 7_000_000, 7_000_000)
        await (await trio.connect()).log.trim(3)
        trio.start(BEHIND)
        await trio.wait_until_level()
        alone = await trio.connect(only=BEHIND)
        with pytest.raises(Trimmed):
            await anext(alone.log.follow(2))
        following = alone.log.follow(3)
        assert [(await anext(following)).data == data for data in entries[1:]] == [True] * (len(entries) - 1)
        await following.aclose()


async def test_a_node_waits_out_a_disk_that_has_space_but_takes_no_writes(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        node = trio.processes[1]
        limits = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        trio.server(1).kill()
        await asyncio.sleep(15)
        assert node.poll() is None
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, limits)
        await trio.wait_until_level()
