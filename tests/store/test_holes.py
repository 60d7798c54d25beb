"""NATS takes what a disk has lost for deleted, and as a leader has its peers delete it too."""

import asyncio
import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from fleettune.store.errors import BlobMissing
from fleettune.store.gate import vouch_for_disk
from fleettune.store.positions import messages_folder, raft_path, read_holdings, read_positions
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_traffic import read_log


def change(path: Path, how: Callable[[bytes], bytes]) -> None:
    data = how(path.read_bytes())
    with path.open("r+b") as file:
        file.write(data)
        file.truncate()


def flip(data: bytes, place: int) -> bytes:
    return data[:place] + bytes([data[place] ^ 1]) + data[place + 1 :]


HARMS: dict[str, Callable[[Path], None]] = {
    "a flipped bit": lambda path: change(path, lambda data: flip(data, len(data) // 2)),
    "a sector of zeros": lambda path: change(path, lambda data: bytes(4096) + data[4096:]),
    "cut short": lambda path: change(path, lambda data: data[: len(data) // 2]),
    "emptied": lambda path: change(path, lambda data: b""),
    "deleted": Path.unlink,
}


def blob_file(trio: Trio, index: int, number: int = 2) -> Path:
    return messages_folder(trio.nodes[index].data_folder, "BLOBS") / f"{number}.blk"


def asides(trio: Trio) -> list[int]:
    return [len(list(node.folder.glob("aside-*"))) for node in trio.nodes]


def stop(trio: Trio, *indices: int) -> None:
    """In good order, which leaves a snapshot in place of each Raft log."""
    for index in indices:
        trio.processes[index].terminate()
        trio.processes[index].wait()
    trio.kill(*indices)


async def fill(trio: Trio, count: int = 30) -> dict[str, bytes]:
    """Nine blobs fill a file."""
    store = await trio.connect()
    blobs = {await store.blobs.put("half.1", data): data for data in map(os.urandom, [900_000] * count)}
    await trio.wait_until_level()
    return blobs


async def wait_until_up(trio: Trio) -> None:
    await asyncio.wait_for(trio.connect(), 120)
    await trio.wait_until_level()


async def lacking(trio: Trio, blobs: dict[str, bytes]) -> list[int]:
    await wait_until_up(trio)
    counts = [0, 0, 0]
    for index in NODES:
        alone = await trio.connect(only=index)
        for key in blobs:
            try:
                await alone.blobs.get(key)
            except BlobMissing:
                counts[index] += 1
    return counts


async def let_node_0_bring_the_others_up_to_date(trio: Trio) -> None:
    for index in (1, 2):
        await trio.make_leader(0)
        trio.kill(index)
        store = await trio.connect()
        for _ in range(30):  # enough for a snapshot
            await store.blobs.put("half.2", os.urandom(900_000))
        trio.start(index)
        await trio.wait_until_level()


async def wait_until_set_aside(trio: Trio) -> None:
    async with asyncio.timeout(120):
        while not any(asides(trio)):
            await asyncio.sleep(0.1)


@pytest.mark.parametrize(
    ("harm", "stopped"),
    [("a flipped bit", NODES), ("a sector of zeros", [0]), ("cut short", [0]), ("emptied", [0]), ("deleted", [0])],
)
async def test_a_damaged_file_erases_nothing_from_the_sound_disks(tmp_path, harm, stopped):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio)
        stop(trio, *stopped)
        HARMS[harm](blob_file(trio, 0))
        trio.start(*stopped)
        await wait_until_up(trio)
        await let_node_0_bring_the_others_up_to_date(trio)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [1, 0, 0]


@pytest.mark.parametrize("harm", ["a sector of zeros", "deleted"])
@pytest.mark.parametrize("leader", [0, 1])
async def test_a_node_that_is_damaged_while_it_runs_mends_itself(tmp_path, harm, leader):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio)
        stop(trio, 0)
        trio.start(0)
        await trio.wait_until_level()
        await trio.make_leader(leader)
        HARMS[harm](blob_file(trio, 0))
        await wait_until_set_aside(trio)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [1, 0, 0]


@pytest.mark.parametrize("entry", [b"entry-0025", b"entry-0039"], ids=["in the middle", "at the end"])
async def test_a_flipped_bit_in_a_raft_log_loses_no_entry(tmp_path, entry):
    """Nodes 0 and 1 acknowledge the last entries. Node 1 is still fetching blobs, so 0 and 2 look the better pair."""
    async with running_trio(tmp_path) as trio:
        await fill(trio, 3)
        stop(trio, 1)
        trio.start(1)
        await trio.wait_until_level()
        await trio.make_leader(0)
        store, writes = await trio.connect(), [b"entry-%04d" % number for number in range(40)]
        for data in writes:
            if data == writes[20]:
                await trio.wait_until_level()
                trio.kill(2)
            await store.log.append(data)
        trio.kill(0, 1)
        for path in list(messages_folder(trio.nodes[1].data_folder, "BLOBS").iterdir()):
            path.unlink()
        [log] = [
            path for path in trio.nodes[0].data_folder.glob(raft_path("*/msgs/*.blk")) if entry in path.read_bytes()
        ]
        change(log, lambda data: flip(data, data.index(entry)))
        trio.start(*NODES)
        await (store := await asyncio.wait_for(trio.connect(), 120)).log.append(b"last")
        assert [each.data for each in await read_log(store)] == [*writes, b"last"]


@pytest.mark.parametrize("tail", ["cut", "zeros"])
async def test_what_a_power_cut_tears_on_every_disk_is_no_damage(tmp_path, tail):
    """Any message after a snapshot may be torn, in several files, and so may a Raft log's last entry."""
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 12)
        stop(trio, *NODES)
        trio.start(*NODES)
        blobs |= await fill(trio, 7)
        trio.kill(*NODES)
        for node in trio.nodes:
            for group, holding in read_holdings(node.data_folder).items():
                newest = max((node.data_folder / raft_path(group)).glob("msgs/*.blk"), key=lambda path: int(path.stem))
                change(newest, lambda data: data + (data[:25] if tail == "cut" else bytes(4096)))
                if holding.stream == "BLOBS":
                    assert holding.needed < 18
            for number in (2, 3):
                path = blob_file(trio, node.index, number)
                change(path, lambda data: data[:-5000] + (b"" if tail == "cut" else bytes(5000)))
        trio.start(*NODES)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [0, 0, 0]


@pytest.mark.parametrize("damaged", [(0, 1), NODES], ids=["two", "three"])
async def test_several_damaged_disks_are_kept_until_the_operator_chooses(tmp_path, capfd, damaged):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio)
        stop(trio, *NODES)
        for index in damaged:
            HARMS["a flipped bit"](blob_file(trio, index, index + 1))
        trio.start(*NODES)
        said = ""
        async with asyncio.timeout(60):
            while not all(f"{node.name}: wait: more than one disk is damaged" in said for node in trio.nodes):
                await asyncio.sleep(0.1)
                said += capfd.readouterr().err
        assert asides(trio) == [0, 0, 0] and not any(map(trio.server, NODES))

        trio.kill(*NODES)
        if damaged == NODES:
            for node in trio.nodes:
                vouch_for_disk(node.folder)
        else:
            shutil.rmtree(trio.nodes[0].data_folder)
            shutil.copytree(trio.nodes[2].data_folder, trio.nodes[0].data_folder)
        trio.start(*NODES)
        await wait_until_up(trio)
        store = await trio.connect()
        assert {key: await store.blobs.get(key) for key in blobs} == blobs


async def test_a_raft_log_that_has_lost_a_file_is_damaged(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio, 3)
        stop(trio, 0)
        trio.start(0)
        blobs = await fill(trio, 3)
        trio.kill(*NODES)
        before = read_positions(data := trio.nodes[0].data_folder)
        [group] = [group for group, holding in read_holdings(data).items() if holding.stream == "BLOBS"]
        shutil.rmtree(data / raft_path(group) / "snapshots")
        assert read_positions(data) == before
        trio.start(*NODES)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [1, 0, 0]
