"""One node's disk has a flipped bit."""

import asyncio
import os
from pathlib import Path

import pytest

from fleettune.store.client import Store
from fleettune.store.gate import vouch_for_disk
from fleettune.store.node import StoreNode, check_place
from fleettune.store.positions import raft_path
from tests.support.store import running_trio
from tests.support.store_traffic import read_log


def flip_a_bit(folder: Path, marker: bytes, offset: int) -> None:
    """In every file that holds the marker: the stream's, and the Raft log's."""
    places = [(path, path.read_bytes().find(marker)) for path in folder.rglob("*.blk")]
    assert any(place >= 0 for _, place in places)
    for path, place in places:
        if place >= 0:
            with path.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, place + offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 4]), place + offset)


@pytest.mark.parametrize("moment", ["while it runs", "after a crash", "after a clean stop", "after all crash"])
@pytest.mark.parametrize("offset", [3, -58], ids=["in the data", "in the framing"])
async def test_a_flipped_bit_is_never_read_and_hides_nothing(tmp_path, moment, offset):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        store = await trio.connect()
        writes = [b"entry-%04d-" % number + bytes(50) for number in range(200)]
        for data in writes:
            await store.log.append(data)
        blobs = [b"blob-%04d-" % number + os.urandom(30_000) for number in range(10)]
        keys = [await store.blobs.put("half.1", data) for data in blobs]
        await trio.wait_until_level()

        stopped = {"while it runs": [], "after all crash": [0, 1, 2]}.get(moment, [0])
        if moment == "after a clean stop":
            trio.processes[0].terminate()
            trio.processes[0].wait()
        trio.kill(*stopped)
        for marker in (b"entry-0100-", b"blob-0005-"):
            flip_a_bit(trio.nodes[0].data_folder, marker, offset)
        trio.start(*stopped)
        await asyncio.sleep(2 if stopped else 12)  # a running server must first drop the block from its cache
        await trio.make_leader(0)

        await store.log.append(b"last")
        keys.append(await store.blobs.put("half.2", b"last"))
        for _ in range(6):  # each client begins at a node of its own choosing
            reader = await trio.connect()
            assert [entry.data for entry in await read_log(reader)] == [*writes, b"last"]
            assert [await reader.blobs.get(key) for key in keys] == [*blobs, b"last"]
        for index in (1, 2):
            sound = await trio.connect(only=index)
            assert [entry.data for entry in await read_log(sound)] == [*writes, b"last"]


async def test_a_scrub_finds_the_damaged_node_and_emptying_it_mends_it(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        for number in range(20):
            await store.log.append(b"entry-%04d" % number)
        key = await store.blobs.put("version.1", b"blob-" + bytes(1000))
        await store.blobs.put("version.2", b"another")
        await trio.wait_until_level()
        trio.processes[1].terminate()
        trio.processes[1].wait()
        for marker in (b"entry-0010", b"blob-"):
            flip_a_bit(trio.nodes[1].data_folder, marker, 3)
        vouch_for_disk(trio.nodes[1].folder)  # or its gate would find the damage first
        trio.start(1)
        damaged = trio.addresses[1]
        await scrub_until(
            store, [f"{damaged} cannot supply entry 11 of the log", f"{damaged} cannot supply the blob {key}"]
        )

        trio.kill(1)
        trio.swap_disk(1, None)
        trio.start(1)
        await scrub_until(store, [])


async def test_a_node_with_a_flipped_bit_in_the_log_mends_itself_if_nobody_vouches_for_it(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        for number in range(20):
            await store.log.append(b"entry-%04d" % number)
        await trio.wait_until_level()
        trio.processes[1].terminate()
        trio.processes[1].wait()
        flip_a_bit(trio.nodes[1].data_folder, b"entry-0010", 3)
        trio.start(1)
        await scrub_until(store, [])
        assert any(trio.nodes[1].folder.glob("aside-*"))


async def test_a_disk_lost_while_no_other_is_whole_loses_nothing(tmp_path):
    """The leader commits with a node that is still fetching old entries, the third being down. Then its disk dies."""
    leader, behind, fetching = 0, 1, 2
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        writes = [b"entry-%04d" % number for number in range(40)]
        for data in writes[:20]:
            await store.log.append(data)
        await trio.wait_until_level()
        for index in (fetching, behind, leader):
            trio.processes[index].terminate()
            trio.processes[index].wait()
        trio.kill(0, 1, 2)
        flip_a_bit(trio.nodes[leader].data_folder, b"entry-0010", 3)  # so that the fetch cannot finish
        for index in (leader, behind):
            vouch_for_disk(trio.nodes[index].folder)
        trio.start(leader, behind)
        while await trio.leader("LOG") != leader:
            await trio.call("LOG", "LEADER.STEPDOWN", {})
            await asyncio.sleep(2)
        trio.swap_disk(fetching, None)
        trio.start(fetching)
        async with asyncio.timeout(60):
            while "loading message for catchup" not in trio.nodes[leader].server_log.read_text():
                await asyncio.sleep(0.1)
        trio.kill(behind)
        for data in writes[20:]:
            await store.log.append(data)
        trio.kill(leader, fetching)
        trio.swap_disk(leader, None)
        trio.start(0, 1, 2)
        await asyncio.wait_for(trio.connect(), 90)
        assert [entry.data for entry in await read_log(store)] == writes


@pytest.mark.parametrize("group", ["S-*", "_meta_"], ids=["a stream's", "the servers'"])
async def test_two_sound_disks_start_without_one_whose_raft_snapshot_is_damaged(tmp_path, group):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await store.log.append(b"kept")
        await trio.wait_until_level()
        for index in (2, 1, 0):  # a clean stop leaves snapshots, and the last to stop is among the first to start
            trio.processes[index].terminate()
            trio.processes[index].wait()
        trio.kill(0, 1, 2)
        snapshots = list(trio.nodes[0].data_folder.glob(f"{raft_path(group)}/snapshots/snap.*"))
        assert snapshots
        for path in snapshots:
            path.write_bytes((data := path.read_bytes())[:-1] + bytes([data[-1] ^ 4]))
        trio.start(0, 1, 2)
        await trio.wait_until_level()
        assert [entry.data for entry in await read_log(await trio.connect(only=0))] == [b"kept"]


@pytest.mark.parametrize("damaged", [b"", b"node \xb1 of group 1 of 1"])
def test_a_damaged_note_of_its_place_does_not_keep_a_node_down(tmp_path, damaged):
    node = StoreNode("store", tmp_path, tmp_path, 0, 0, ("a:1", "b:1", "c:1"), "", 0)
    node.data_folder.mkdir()
    (tmp_path / "place").write_bytes(damaged)
    check_place(node)


async def scrub_until(store: Store, findings: list[str]) -> None:
    """A node that is still on its way back supplies nothing at all."""
    async with asyncio.timeout(90):
        while await store.scrub() != findings:
            await asyncio.sleep(0.5)
