"""The leader dies while one follower is still fetching old messages and the other is behind: neither can lead."""

import asyncio
import os
import resource

import pytest

from fleettune.store.gate import vouch_for_disk
from fleettune.store.positions import messages_folder
from fleettune.store.server import StoreNode
from tests.support.store import running_trio
from tests.support.store_traffic import read_log

LEADER, BEHIND, FETCHING = 0, 1, 2


def lose_messages(node: StoreNode) -> None:
    """As if its snapshot had come from the leader, and the fetch had only just begun."""
    for stream in node.streams:
        for path in list(messages_folder(node.data_folder, stream).iterdir()):
            path.unlink()


@pytest.mark.parametrize("disk", ["same", "old", "empty", "vouched for"])
async def test_the_store_recovers_by_itself_with_all_that_was_acknowledged(tmp_path, disk):
    async with running_trio(tmp_path, relayed=True) as trio:
        store = await trio.connect()
        entries, blobs = [], {}

        async def write() -> None:
            for _ in range(10):
                entries.append(data := os.urandom(50))
                await store.log.append(data)
                blobs[await store.blobs.put("half.1", data * 1000)] = data * 1000
            await store.blobs.delete(blobs.popitem()[0])

        await trio.wait_until_level()
        trio.pause(LEADER)
        old = trio.copy_disk(LEADER, tmp_path / "old")
        trio.resume(LEADER)
        await write()
        await trio.wait_until_level()
        trio.processes[FETCHING].terminate()  # which leaves a snapshot in place of its Raft log
        await asyncio.to_thread(trio.processes[FETCHING].wait)
        trio.kill(FETCHING)
        trio.start(FETCHING)
        await trio.wait_until_level()
        await trio.make_leader(LEADER)
        await write()
        await trio.wait_until_level()
        trio.cut_off(BEHIND)
        await write()  # only the leader and the fetching node ever hold these
        trio.kill(LEADER, FETCHING)

        lose_messages(trio.nodes[FETCHING])
        vouch_for_disk(trio.nodes[FETCHING].folder)
        trio.heal(dropping=True)
        trio.start(FETCHING)
        async with asyncio.timeout(60):
            while "catchup aborted, no leader" not in trio.nodes[FETCHING].server_log.read_text():
                await asyncio.sleep(0.1)
        if disk == "vouched for":  # no stall, but NATS leaves the fetching node deaf to reads until it restarts
            vouch_for_disk(trio.nodes[LEADER].folder)
        elif disk != "same":
            trio.swap_disk(LEADER, old if disk == "old" else None)
        trio.start(LEADER)

        await (await asyncio.wait_for(trio.connect(), 120)).log.append(b"last")
        await trio.wait_until_level()
        for index in range(3):
            alone = await trio.connect(only=index)
            assert [entry.data for entry in await read_log(alone, len(entries) + 1)] == [*entries, b"last"]
            assert {key: await alone.blobs.get(key) for key in blobs} == blobs
        assert sorted(await store.blobs.keys()) == sorted(blobs)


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
