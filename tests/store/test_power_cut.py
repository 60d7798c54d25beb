"""A power cut loses what was not synced, which killing a process does not."""

import asyncio
import os
from dataclasses import replace

import pytest

from fleettune.store.blocks import oldest_first
from fleettune.store.damage import find_damage
from fleettune.store.gate_rules import Report, Step, decide
from fleettune.store.positions import Holding, messages_folder, read_holdings, stream_path
from fleettune.store.shortening import find_shortened
from fleettune.store.wholeness import keep_marks, was_whole
from tests.store.test_gate_rules import stopped
from tests.store.test_gate_stall import BEHIND, FETCHING, LEADER, lose_messages
from tests.store.test_holes import asides, blob_file, change, fill, lacking, stop, wait_until_up
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_traffic import read_log


async def restart(trio: Trio, *indices: int) -> None:
    """Which leaves a snapshot."""
    await trio.wait_until_level()
    stop(trio, *indices)
    trio.start(*indices)
    await wait_until_up(trio)


async def delete(trio: Trio, blobs: dict[str, bytes], which: slice) -> None:
    store = await trio.connect()
    for key in list(blobs)[which]:
        await store.blobs.delete(key)
        del blobs[key]


async def cut_the_power_once_the_newest_file_is_gone(trio: Trio, stream: str = "BLOBS", files=("1.blk", "3.blk")):
    """NATS has then begun another file, and has not synced it."""
    folders = [messages_folder(node.data_folder, stream) for node in trio.nodes]
    async with asyncio.timeout(60):
        while any(tuple(path.name for path in oldest_first(folder)) != files for folder in folders):
            await asyncio.sleep(0.1)
    trio.kill(*NODES)
    for folder in folders:
        (folder / files[-1]).write_bytes(b"")


async def start_with_no_alarm(trio: Trio, capfd) -> None:
    capfd.readouterr()
    trio.start(*NODES)
    starting, said = asyncio.create_task(wait_until_up(trio)), ""
    try:
        while not (await asyncio.wait([starting], timeout=0.2))[0]:
            said += capfd.readouterr().err
            assert "is damaged" not in said and "no peer has them all" not in said
    finally:
        starting.cancel()
    starting.result()
    assert asides(trio) == [0, 0, 0]


@pytest.mark.parametrize("third", ["likewise", "with a later snapshot"])
async def test_the_store_starts_after_a_power_cut_just_after_its_newest_blobs_were_deleted(tmp_path, capfd, third):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 12)
        await restart(trio, *NODES)
        if third == "with a later snapshot":
            blobs |= await fill(trio, 1)
            await restart(trio, 0)
        await delete(trio, blobs, slice(9, None))
        blobs |= await fill(trio, 2)
        await cut_the_power_once_the_newest_file_is_gone(trio)

        await start_with_no_alarm(trio, capfd)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert await (await trio.connect()).blobs.keys() == sorted(blobs)


async def wait_until_marked_whole(trio: Trio, *indices: int) -> None:
    async with asyncio.timeout(120):
        for data in (trio.nodes[index].data_folder for index in indices):
            while not all(was_whole(data, *each) for each in read_holdings(data).items()):
                await asyncio.sleep(0.1)


@pytest.mark.parametrize("third", ["empty", "far behind"])
async def test_so_it_does_if_the_third_disk_is(tmp_path, capfd, third):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 2)
        trio.pause(2)
        old = trio.copy_disk(2, tmp_path / "old")
        trio.resume(2)
        blobs |= await fill(trio, 10)
        await restart(trio, *NODES)
        await wait_until_marked_whole(trio, 0, 1)
        await delete(trio, blobs, slice(9, None))
        blobs |= await fill(trio, 2)
        await wait_until_marked_whole(trio, 0, 1)
        await cut_the_power_once_the_newest_file_is_gone(trio)
        trio.swap_disk(2, old if third == "far behind" else None)

        await start_with_no_alarm(trio, capfd)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert await (await trio.connect()).blobs.keys() == sorted(blobs)


async def test_a_disk_that_is_fetching_gets_no_mark_of_wholeness_and_keeps_none(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio, 2)
        await (await trio.connect()).log.append(b"entry")
        await restart(trio, *NODES)
        await wait_until_marked_whole(trio, FETCHING)
        trio.kill(*NODES)
        lose_messages(node := trio.nodes[FETCHING])
        holdings, keeping = read_holdings(node.data_folder), asyncio.create_task(keep_marks(node.data_folder))
        async with asyncio.timeout(60):
            while any(was_whole(node.data_folder, *each) for each in holdings.items() if not each[1].is_whole):
                await asyncio.sleep(0.1)
        keeping.cancel()
        assert not all(each.is_whole for each in holdings.values())


async def test_so_it_does_just_after_the_log_was_trimmed_past_its_snapshot(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        store, entries = await trio.connect(), [os.urandom(900_000) for _ in range(11)]
        for data in entries[:8]:
            await store.log.append(data)
        await restart(trio, *NODES)
        for data in entries[8:]:
            await store.log.append(data)
        await store.log.trim(9)
        await cut_the_power_once_the_newest_file_is_gone(trio, "LOG", ("2.blk",))

        await start_with_no_alarm(trio, capfd)
        for index in NODES:
            following = (await trio.connect(only=index)).log.follow(9)
            assert [(await anext(following)).data for _ in range(2)] == entries[9:]
            await following.aclose()


async def test_zeros_after_a_streams_first_messages_are_no_damage(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        await restart(trio, *NODES)
        await (await trio.connect()).log.append(b"first")
        await trio.wait_until_level()
        trio.kill(*NODES)
        for node in trio.nodes:
            change(messages_folder(node.data_folder, "LOG") / "1.blk", lambda data: data + bytes(81))

        await start_with_no_alarm(trio, capfd)
        assert [each.data for each in await read_log(await trio.connect())] == [b"first"]


async def test_a_newest_file_that_is_really_lost_is_not_taken_for_deleted(tmp_path):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 12)
        await restart(trio, 0)
        await restart(trio, 1)
        await (store := await trio.connect()).blobs.keys()  # a purge, of nothing
        await trio.wait_until_level()
        trio.kill(0)
        await store.blobs.delete(next(iter(blobs)))
        trio.kill(1, 2)
        blob_file(trio, 0).write_bytes(b"")  # with no deletion in its log
        blob_file(trio, 1).unlink()  # with no newer file
        for node in trio.nodes[:2]:
            assert not find_shortened(node.data_folder) and find_damage(node.data_folder)


async def test_one_that_is_lost_beside_a_deletion_comes_back_from_the_peers(tmp_path):
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 12)
        await restart(trio, *NODES)
        await delete(trio, blobs, slice(1))
        await trio.wait_until_level()
        trio.kill(*NODES)
        for index in (0, 1):
            blob_file(trio, index).write_bytes(b"")
            assert find_shortened(trio.nodes[index].data_folder)
        trio.start(*NODES)
        assert await lacking(trio, blobs) == [0, 0, 0]


async def test_a_peers_files_are_not_copied_as_they_are_if_the_cut_has_left_a_hole_in_them(tmp_path):
    """The end of one file is lost, and the next was written out. The peer's own Raft log makes up for that."""
    async with running_trio(tmp_path) as trio:
        blobs = await fill(trio, 6)
        await restart(trio, *NODES)
        synced = blob_file(trio, BEHIND, 1).stat().st_size
        blobs |= await fill(trio, 4)
        await restart(trio, FETCHING)
        await trio.make_leader(LEADER)
        trio.kill(BEHIND)
        blobs[await (await trio.connect()).blobs.put("half.1", b"last")] = b"last"
        trio.kill(LEADER, FETCHING)
        os.truncate(blob_file(trio, BEHIND, 1), synced)
        lose_messages(trio.nodes[FETCHING])
        trio.swap_disk(LEADER, None)
        trio.start(*NODES)
        assert await lacking(trio, blobs) == [0, 0, 0]


def shortened(index: int, last: int, needed: int) -> Report:
    report = stopped(index, blobs=(9, last, needed), log=(1, 0, 0))
    holdings = report.holdings | {"blobs": Holding("blobs", last, needed, snapshot=(1, needed))}
    return replace(report, holdings=holdings, shortened=("blobs",))


def steps(*reports: Report) -> list[Step]:
    return [decide(me, [peer for peer in reports if peer is not me], 2).step for me in reports]


def test_the_end_is_marked_at_the_earliest_snapshot_whose_log_has_all_that_came_later():
    assert steps(shortened(0, 4, 8), shortened(1, 4, 7), shortened(2, 4, 8)) == [Step.WAIT, Step.MARK_END, Step.WAIT]


def test_a_node_first_copies_the_messages_that_another_shortened_disk_still_has():
    source = shortened(0, 6, 8)
    copy = decide(shortened(1, 4, 7), [source, shortened(2, 4, 8)], 2).copy
    assert copy and (copy.source, copy.paths) == (source, (stream_path("blobs"),))


def test_one_shortened_disk_proves_nothing():
    fetching = stopped(1, blobs=(9, 4, 8), log=(1, 0, 0))
    assert Step.MARK_END not in steps(shortened(0, 4, 8), fetching, stopped(2))


EMPTY, OLD = stopped(2), stopped(2, blobs=(2, 3, 0), log=(1, 0, 0))


@pytest.mark.parametrize("third", [EMPTY, OLD], ids=["empty", "old"])
def test_nor_do_two_beside_an_empty_or_old_one_since_both_may_have_been_fetching_from_it(third):
    assert Step.MARK_END not in steps(shortened(0, 4, 8), shortened(1, 4, 7), third)


@pytest.mark.parametrize("third", [EMPTY, OLD], ids=["empty", "old"])
def test_unless_both_were_once_whole(third):
    first, second = (replace(shortened(index, 4, 8 - index), once_whole=("blobs",)) for index in (0, 1))
    assert Step.MARK_END in steps(first, second, third)
    assert Step.MARK_END not in steps(first, shortened(1, 4, 7), third)
