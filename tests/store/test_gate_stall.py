"""The leader dies while one follower is still fetching old messages and the other is behind: neither can lead."""

import asyncio
import os
import resource
import shutil

import pytest

from fleettune.store.gate import vouch_for_disk
from fleettune.store.positions import messages_folder, raft_path, read_holdings, stream_path
from fleettune.store.server import StoreNode
from tests.support.store import Trio, running_trio
from tests.support.store_traffic import read_log

LEADER, BEHIND, FETCHING = 0, 1, 2


def lose_messages(node: StoreNode) -> None:
    """As if its snapshot had come from the leader, and the fetch had only just begun."""
    for stream in node.streams:
        for path in list(messages_folder(node.data_folder, stream).iterdir()):
            path.unlink()


def lose_stream(node: StoreNode, stream: str, keep_folders: bool) -> None:
    """As if the node had joined with an empty disk, and had yet to hear from this stream's leader."""
    [group] = [group for group, holding in read_holdings(node.data_folder).items() if holding.stream == stream]
    for folder in (node.data_folder / stream_path(stream), node.data_folder / raft_path(group)):
        for part in [folder / "msgs", *folder.glob("snapshots")] if keep_folders else [folder]:
            shutil.rmtree(part)


async def check_recovery(trio: Trio, entries: list[bytes], blobs: dict[str, bytes]) -> None:
    store = await asyncio.wait_for(trio.connect(), 120)
    await store.log.append(b"last")
    await trio.wait_until_level()
    for index in range(3):
        alone = await trio.connect(only=index)
        assert [entry.data for entry in await read_log(alone, len(entries) + 1)] == [*entries, b"last"]
        assert {key: await alone.blobs.get(key) for key in blobs} == blobs
    assert sorted(await store.blobs.keys()) == sorted(blobs)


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

        await check_recovery(trio, entries, blobs)


@pytest.mark.parametrize("stream", ["LOG", "BLOBS"])
@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("got", ["folders", "nothing"])
async def test_the_leaders_disk_is_lost_before_a_new_node_has_any_log_of_one_stream(tmp_path, got, disk, stream):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        entries, blobs = [], {}

        async def write(name: str) -> None:
            for _ in range(10):
                data = os.urandom(50)
                if name == "LOG":
                    entries.append(data)
                    await store.log.append(data)
                else:
                    blobs[await store.blobs.put("half.1", data * 1000)] = data * 1000

        await trio.wait_until_level()
        trio.pause(LEADER)
        old = trio.copy_disk(LEADER, tmp_path / "old")
        trio.resume(LEADER)
        await write("LOG")
        await write("BLOBS")
        await trio.make_leader(LEADER)
        await trio.wait_until_level()
        trio.kill(BEHIND)
        await write("BLOBS" if stream == "LOG" else "LOG")  # so the new node is needed for the other stream
        trio.kill(LEADER, FETCHING)

        lose_stream(trio.nodes[FETCHING], stream, keep_folders=got == "folders")
        trio.swap_disk(LEADER, old if disk == "old" else None)
        trio.start(LEADER, BEHIND, FETCHING)
        await check_recovery(trio, entries, blobs)


async def test_the_leaders_disk_is_lost_before_a_new_node_has_any_log_at_all(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await store.log.append(b"first")
        blobs = {await store.blobs.put("half.1", b"blob"): b"blob"}
        await trio.wait_until_level()
        trio.kill(LEADER, BEHIND, FETCHING)
        for stream in trio.nodes[FETCHING].streams:
            lose_stream(trio.nodes[FETCHING], stream, keep_folders=True)
        trio.swap_disk(LEADER, None)
        trio.start(LEADER, BEHIND, FETCHING)
        await check_recovery(trio, [b"first"], blobs)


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
