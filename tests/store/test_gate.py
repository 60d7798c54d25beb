"""A node that returns with an old or empty disk, and one that never returns."""

import asyncio
import os
import shutil

import pytest

from fleettune.errors import UserError
from fleettune.store.entries import Stored
from fleettune.store.segments import Segments
from fleettune.store.startup.gate import vouch_for_disk
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_disks import asides, assert_every_node_holds, fill, rewrite_disk, wait_until_said
from tests.support.store_traffic import read_log

KEEPER, FORGETFUL, LAGGARD = 0, 1, 2


async def assert_that_it_waits(trio: Trio) -> None:
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(trio.connect(), 15)


async def append_one(trio: Trio) -> list[bytes]:
    await (await trio.connect()).log.append(entry := os.urandom(10))
    return [entry]


async def forget_confirmed_entries(trio: Trio, disk: str) -> list[bytes]:
    """Two nodes confirm all entries but the first. All stop, and one of the two has a disk without them."""
    await trio.make_leader(KEEPER)
    entries = await fill(trio, 1, 10)
    trio.pause(FORGETFUL)
    old = trio.copy_disk(FORGETFUL, trio.folder / "old")
    trio.resume(FORGETFUL)
    trio.kill(LAGGARD)
    entries += await fill(trio, 100, 10)
    trio.kill(KEEPER, FORGETFUL)
    trio.swap_disk(FORGETFUL, old if disk == "old" else None)
    return entries


async def test_an_old_disk_loses_confirmed_entries_if_the_operator_lets_it_past_the_gate(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await forget_confirmed_entries(trio, "old")
        for index in (FORGETFUL, LAGGARD):
            vouch_for_disk(trio.nodes[index].folder)
        trio.start(FORGETFUL, LAGGARD)
        assert [entry.data for entry in await read_log(await trio.connect())] == entries[:1]


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_node_that_forgot_confirmed_entries_makes_no_majority_with_one_that_missed_them(tmp_path, disk):
    async with running_trio(tmp_path) as trio:
        entries = await forget_confirmed_entries(trio, disk)
        trio.start(FORGETFUL, LAGGARD)
        await assert_that_it_waits(trio)
        trio.start(KEEPER)
        await assert_every_node_holds(trio, entries)


async def test_an_empty_disk_makes_no_majority_with_a_running_peer_that_was_cut_off(tmp_path):
    async with running_trio(tmp_path, relayed=True) as trio:
        await trio.wait_until_level()
        # The one that leads the servers' own group could teach an empty node of the stream.
        laggard = next(node.index for node in trio.nodes if "Self is new JetStream" in node.server_log.read_text())
        keeper, forgetful = (index for index in NODES if index != laggard)
        await trio.make_leader(keeper)
        entries, store = await fill(trio, 1, 10), await trio.connect()
        trio.cut_off(laggard, from_clients=False)
        for data in (more := [b"%d" % number for number in range(100)]):
            await store.log.append(data)
        trio.kill(keeper, forgetful)
        trio.swap_disk(forgetful, None)
        trio.heal(dropping=True)
        trio.start(forgetful)
        await assert_that_it_waits(trio)
        trio.start(keeper)
        await assert_every_node_holds(trio, entries + more)


async def test_a_node_stays_out_while_its_running_peers_cannot_commit(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(KEEPER)
        await trio.wait_until_level()
        trio.kill(FORGETFUL)
        trio.server(LAGGARD).suspend()  # its gate still answers "running", and the leader still believes that it leads
        trio.start(FORGETFUL)
        await asyncio.sleep(8)
        assert trio.server(FORGETFUL) is None
        trio.resume(LAGGARD)
        await trio.wait_until_level()


async def test_servers_that_order_nothing_for_long_are_replaced_by_a_new_generation(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 3, 10)
        async with trio.stream() as stream:
            await stream.call("DELETE", {})
        await assert_every_node_holds(trio, entries)


async def test_any_two_nodes_that_never_stopped_go_on_alone_when_their_servers_order_nothing(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 3, 10)
        async with trio.stream() as stream:
            await stream.call("DELETE", {})
        trio.pause(0)
        entries += await asyncio.wait_for(append_one(trio), 120)
        trio.kill(1)
        trio.resume(0)
        entries += await asyncio.wait_for(append_one(trio), 120)
        trio.start(1)
        await assert_every_node_holds(trio, entries)


@pytest.mark.parametrize("partner", ["stopped", "running", "so new that it has no entry"])
async def test_the_operator_can_go_on_without_a_node_that_will_never_return(tmp_path, partner):
    async with running_trio(tmp_path) as trio:
        entries, store = await fill(trio, 3, 10), await trio.connect()
        key = await store.blobs.put("version.1", b"weights")
        survivors = (1,) if partner == "running" else (1, 2)
        trio.kill(0, *survivors)
        if partner == "so new that it has no entry":
            rewrite_disk(trio.nodes[2], slice(0))
        for index in survivors:
            vouch_for_disk(trio.nodes[index].folder)
        trio.start(*survivors)
        await store.log.append(b"after")
        assert [entry.data for entry in await read_log(store)] == [*entries, b"after"]

        trio.kill(1)  # the operator's word was good for one start only
        trio.start(1)
        await asyncio.sleep(3)
        assert trio.server(1) is None

        trio.swap_disk(0, None)  # a new machine takes the lost one's place
        with pytest.raises(UserError):
            vouch_for_disk(trio.nodes[0].folder)
        trio.start(0)
        await assert_every_node_holds(trio, [*entries, b"after"])
        assert await store.blobs.get(key) == b"weights"


async def test_a_node_that_was_given_up_returns_with_an_entry_that_nobody_confirmed_and_gives_way(tmp_path):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 3, 10)
        trio.kill(*NODES)
        Segments(trio.nodes[0].data_folder).write([Stored(4, 0.0, "lone", b"on one disk only")])
        for index in (1, 2):
            vouch_for_disk(trio.nodes[index].folder)
        trio.start(1, 2)
        entries += await fill(trio, 3, 10)
        trio.start(0)
        await trio.wait_until_level()
        await assert_every_node_holds(trio, entries)
        assert asides(trio) == [1, 0, 0]


@pytest.mark.parametrize("remedy", ["vouch for", "copy"])
async def test_after_two_disks_are_lost_the_store_waits_for_the_operator_to_choose_the_third(tmp_path, capfd, remedy):
    async with running_trio(tmp_path) as trio:
        entries = await fill(trio, 100, 10)
        trio.kill(*NODES)
        trio.swap_disk(0, None)
        trio.swap_disk(1, None)
        trio.start(*NODES)
        await wait_until_said(capfd, *(f"{node.name}: wait: two disks are empty" for node in trio.nodes))
        assert not any(map(trio.server, NODES))
        if remedy == "copy":
            trio.kill(*NODES)
            shutil.copytree(trio.nodes[2].data_folder, trio.nodes[0].data_folder)
            trio.start(*NODES)
        else:
            vouch_for_disk(trio.nodes[2].folder)
        await assert_every_node_holds(trio, entries)
