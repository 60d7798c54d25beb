"""A file of the log is damaged or lost. Nothing wrong is read, the loss spreads to no other disk, and it is mended."""

import asyncio

import pytest
from msgspec.structs import replace

from fleettune.store.generation import STREAM_BYTES
from fleettune.store.node import StoreNode, check_place
from fleettune.store.segments import MARKS_FILE, Segments
from fleettune.store.startup.gate import vouch_for_disk
from tests.support.store import NODES, running_trio
from tests.support.store_disks import (
    HARMS,
    assert_every_node_holds,
    entries_on,
    file_with,
    fill,
    flip_a_bit,
    wait_until_said,
)
from tests.support.store_traffic import read_log


@pytest.mark.parametrize("stopped", [(), (0,), NODES], ids=["while it runs", "after a crash", "after all crash"])
async def test_damaged_files_on_the_leader_erase_nothing_from_the_peers_that_catch_up_from_it(tmp_path, stopped):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        entries = await fill(trio, 3 * len(HARMS) + 1)
        trio.kill(*stopped)
        for harm, path in [(harm, file_with(trio.nodes[0], entries[3 * n])) for n, harm in enumerate(HARMS.values())]:
            harm(path)
        trio.start(*stopped)
        for index in (1, 2):
            await trio.make_leader(0)
            trio.kill(index)
            entries += await fill(trio, 30, 900_000)
            trio.start(index)
            await trio.wait_until_level()
        await assert_every_node_holds(trio, entries)


async def test_a_follower_that_is_damaged_while_it_runs_mends_itself_unasked(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(1)
        entries, node = await fill(trio, 3 * len(HARMS)), trio.nodes[0]
        for harm, path in [(harm, file_with(node, entries[3 * n])) for n, harm in enumerate(HARMS.values())]:
            harm(path)
        async with asyncio.timeout(60):
            while [each.data for each in entries_on(Segments(node.data_folder))] != entries:
                await asyncio.sleep(0.2)
        await assert_every_node_holds(trio, entries)


async def test_running_nodes_that_lose_every_file_in_turn_keep_the_log_through_a_restart(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 20, 60)
        for node in trio.nodes:
            trio.pause(node.index)
            for path in node.data_folder.iterdir():
                path.unlink()
            trio.resume(node.index)
            async with asyncio.timeout(60):
                while [each.data for each in entries_on(Segments(node.data_folder))] != entries:
                    await asyncio.sleep(0.2)
        trio.kill(*NODES)
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)


async def test_a_leader_that_has_not_noticed_a_lost_file_spreads_nothing(tmp_path):
    """Its own process is frozen while its server leads, and each peer in turn falls far behind and catches up."""
    async with running_trio(tmp_path, relayed=True) as trio:
        await trio.make_leader(0)
        entries, store = await fill(trio, 9), await trio.connect()
        for index in (1, 2):
            trio.cut_off(index)
            for _ in range(1 + STREAM_BYTES // 8_000_000):  # so that NATS no longer has them either
                await store.log.append(data := bytes(8_000_000))
                entries.append(data)
            trio.pause(0)
            file_with(trio.nodes[0], entries[3 * index]).unlink()
            trio.server(0).resume()
            trio.heal(dropping=True)
            await asyncio.sleep(5)
            for node in trio.nodes[1:]:
                assert [each.data for each in entries_on(Segments(node.data_folder))[:9]] == entries[:9]
            trio.resume(0)
            await trio.wait_until_level()
        await assert_every_node_holds(trio, entries)


@pytest.mark.parametrize("stopped", [(), (0,), NODES], ids=["while it runs", "after a crash", "after all crash"])
async def test_a_flipped_bit_is_never_read_and_hides_nothing(tmp_path, stopped):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        entries = await fill(trio, 200, 60)
        trio.kill(*stopped)
        flip_a_bit(trio.nodes[0], entries[50])
        flip_a_bit(trio.nodes[0], entries[100], -58)  # in the framing
        flip_a_bit(trio.nodes[0], entries[-1])
        trio.start(*stopped)
        await trio.make_leader(0)
        for _ in range(3):
            assert [entry.data for entry in await read_log(await trio.connect())] == entries
        await assert_every_node_holds(trio, entries)


@pytest.mark.parametrize("place", [25, 39], ids=["in the middle", "at the end"])
async def test_a_flipped_bit_in_an_entry_that_only_two_nodes_have_loses_nothing(tmp_path, place):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        entries = await fill(trio, 20, 60)
        trio.kill(2)
        entries += await fill(trio, 20, 60)
        trio.kill(0, 1)
        flip_a_bit(trio.nodes[0], entries[place])
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)


async def test_a_disk_that_crashed_as_a_generation_began_still_mends_the_one_that_got_further(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        entries = await fill(trio, 3, 60)
        trio.kill(2)
        entries += await fill(trio, 1, 60)
        trio.kill(0, 1)
        before = [trio.copy_disk(index, tmp_path / f"before{index}") for index in NODES]
        trio.start(*NODES)
        await trio.wait_until_level()
        trio.kill(*NODES)
        for node in trio.nodes[1:]:  # as if they had crashed once the gate had let them in
            entered = replace(Segments(node.data_folder).marks, level=0, last=0)
            trio.swap_disk(node.index, before[node.index])
            Segments(node.data_folder).write((), entered)
        flip_a_bit(trio.nodes[0], entries[-1])
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)


async def test_three_disks_that_are_damaged_in_different_places_mend_each_other(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 12)
        trio.kill(*NODES)
        for node in trio.nodes:
            file_with(node, entries[3 * node.index]).unlink()
        trio.start(*NODES)
        await assert_every_node_holds(trio, entries)


async def test_an_entry_that_is_on_no_disk_stops_the_store_until_the_operator_goes_on_without_it(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 20, 60)
        trio.kill(*NODES)
        for node in trio.nodes:
            flip_a_bit(node, entries[10])
        trio.start(*NODES)
        await wait_until_said(capfd, *(f"{node.name}: wait: more than one disk is bad" for node in trio.nodes))
        assert not any(map(trio.server, NODES))

        for node in trio.nodes:
            vouch_for_disk(node.folder)
        await (store := await trio.connect()).log.append(b"last")
        async with asyncio.timeout(90):  # a node that is still on its way back supplies nothing at all
            while await store.log.scrub() != [f"{each} cannot supply entry 11 of the log" for each in trio.addresses]:
                await asyncio.sleep(0.5)
        await store.log.trim(11)
        await trio.wait_until_level()
        assert await store.log.scrub() == [] and await store.log.last_sequence() == 21


async def test_the_store_waits_if_both_nodes_that_had_the_last_entries_have_lost_their_newest_file(tmp_path, capfd):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        await fill(trio, 3)
        trio.kill(2)
        [entry] = await fill(trio, 1)
        paths = [file_with(node, entry) for node in trio.nodes[:2]]
        async with asyncio.timeout(60):
            while any((path.parent / MARKS_FILE).stat().st_mtime <= path.stat().st_mtime for path in paths):
                await asyncio.sleep(0.1)
        trio.kill(0, 1)
        for path in paths:
            path.unlink()
        trio.start(*NODES)
        await wait_until_said(capfd, *(f"{node.name}: wait: more than one disk is bad" for node in trio.nodes))


async def test_a_scrub_finds_a_flipped_bit_that_nothing_else_has_read_and_the_node_mends_it(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries, store = await fill(trio, 20, 60), await trio.connect()
        flip_a_bit(trio.nodes[1], entries[10])
        holes = Segments(trio.nodes[1].data_folder).holes  # a node that was behind has several entries in one frame
        assert all(first <= 11 <= last for first, last in holes)
        found = [f"{trio.addresses[1]} cannot supply entry {first} of the log" for first, _ in holes]
        assert await store.log.scrub() in ([], found)
        async with asyncio.timeout(60):
            while Segments(trio.nodes[1].data_folder).holes:
                await asyncio.sleep(0.1)
        assert await store.log.scrub() == []


@pytest.mark.parametrize("damaged", [b"", b"node \xb1 of group 1 of 1"])
def test_a_damaged_note_of_its_place_does_not_keep_a_node_down(tmp_path, damaged):
    node = StoreNode("store", tmp_path, tmp_path, 0, 0, ("a:1", "b:1", "c:1"), "", 0)
    node.data_folder.mkdir()
    (tmp_path / "place").write_bytes(damaged)
    check_place(node)
