"""A store that was emptied for a restore is another store, to an old disk and to a client that slept."""

import asyncio
import os
import time
from collections.abc import Iterable
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.store.backup import restore
from fleettune.store.generation import Generation
from fleettune.store.identity import identity_of, join_store, new_stamp
from fleettune.store.replica import Disk
from fleettune.store.segments import Marks, Segments
from fleettune.store.startup.gate import Gate
from fleettune.store.startup.rules import Report, Step, decide, must_stop
from tests.support.store import NODES, Trio, is_whole, running_trio
from tests.support.store_traffic import back_up, get_when_served, read_log


def begin_anew(trio: Trio) -> None:
    for index in NODES:
        trio.swap_disk(index, None)
    trio.start(*NODES)


@pytest.mark.parametrize(
    ("restarted", "is_restored"),
    [((1,), True), ((1,), False), (NODES, True)],
    ids=["beside running peers", "beside running peers that were only emptied", "as all three start"],
)
async def test_a_disk_of_an_earlier_store_is_kept_aside_and_overwrites_nothing(tmp_path, restarted, is_restored):
    async with running_trio(tmp_path) as trio:
        await back_up(store := await trio.connect(), tmp_path / "backup")
        await store.log.append(b"of the earlier store")
        for leader in (1, 2, 0, 1):  # so that its terms are the higher
            await trio.make_leader(leader)
        trio.kill(*NODES)
        old = trio.copy_disk(1, tmp_path / "old")
        begin_anew(trio)
        store = await trio.connect()
        if is_restored:
            await restore(store, tmp_path / "backup")
        await store.log.append(b"acknowledged since")
        key = await store.blobs.put("version-c1.1", b"released since")
        await trio.wait_until_level()

        trio.kill(*restarted)
        trio.swap_disk(1, old)
        trio.start(*restarted)
        await trio.wait_until_level()
        for index in NODES:
            alone = await trio.connect(only=index)
            assert [entry.data for entry in await read_log(alone)] == [b"acknowledged since"]
            assert await get_when_served(alone, key) == b"released since"
        kept = trio.nodes[1].folder.glob("aside-*/*.log")
        assert any(b"of the earlier store" in path.read_bytes() for path in kept)


async def test_a_store_knows_those_that_it_replaces_through_a_restart_and_a_backup(tmp_path):
    async with running_trio(tmp_path) as trio:
        await back_up(first := await trio.connect(), tmp_path / "first")
        trio.kill(*NODES)
        begin_anew(trio)
        await restore(second := await trio.connect(), tmp_path / "first", earlier=["unknown-to-the-backup"])
        trio.kill(0)
        trio.swap_disk(0, None)
        trio.start(0)
        await trio.wait_until_level()
        replaced = {first.identity, "unknown-to-the-backup"}
        assert all(Segments(node.data_folder).marks.replaces == replaced for node in trio.nodes)
        assert set((await back_up(second, tmp_path / "second")).history) == {second.identity, *replaced}


async def test_an_empty_disk_knows_the_replaced_stores_before_its_node_says_that_it_has_caught_up(tmp_path):
    async with running_trio(tmp_path, relayed=True) as trio:
        await (await trio.connect()).replace(["earlier"])
        trio.kill(0)
        trio.swap_disk(0, None)
        for way in (0, 1), (0, 2), (1, 0), (2, 0):
            trio.relays[way][1].cut()  # its routes, so that it never hears a running peer's status
        trio.start(0)
        async with asyncio.timeout(120), trio.stream() as stream:
            while not await is_whole(stream.links[0]):
                await asyncio.sleep(0.1)
        assert Segments(trio.nodes[0].data_folder).marks.replaces == {"earlier"}


async def test_a_client_of_an_earlier_store_neither_deletes_nor_writes_nor_reads(tmp_path):
    async with running_trio(tmp_path) as trio:
        sleeper = await trio.connect()
        await trio.wait_until_level()
        trio.kill(*NODES)
        begin_anew(trio)
        store = await trio.connect()
        await store.log.append(b"of the new store")
        key = await store.blobs.put("version-c1.1", b"released since")

        for attempt in (sleeper.blobs.delete(key), sleeper.log.append(b"stale"), anext(sleeper.log.follow(0))):
            with pytest.raises(UserError, match="emptied or restored"):
                await asyncio.wait_for(attempt, 60)
        assert await store.blobs.get(key) == b"released since" and await store.log.last_sequence() == 1


async def test_nor_does_a_client_whose_store_has_gone_back_to_old_disks(tmp_path):
    async with running_trio(tmp_path) as trio:
        key = await (sleeper := await trio.connect()).blobs.put("version-c1.1", b"the old disks' head")
        await trio.wait_until_level()
        trio.kill(*NODES)
        old = [trio.copy_disk(index, tmp_path / f"old{index}") for index in NODES]
        trio.start(*NODES)
        await trio.wait_until_level()
        await sleeper.log.append(b"a newer head")
        await read_log(sleeper)
        trio.kill(*NODES)
        for index in NODES:
            trio.swap_disk(index, old[index])
        trio.start(*NODES)
        await trio.wait_until_level()

        deleting = asyncio.create_task(sleeper.blobs.delete(key))
        await (store := await trio.connect()).log.append(b"another")
        with pytest.raises(UserError, match="emptied or restored"):
            await deleting
        assert await store.blobs.get(key)


async def test_a_client_goes_on_after_a_power_cut_though_all_that_it_read_is_trimmed(tmp_path):
    async with running_trio(tmp_path) as trio:
        await (store := await trio.connect()).log.append(b"read")
        await read_log(store)
        await store.log.trim(1)
        trio.kill(*NODES)
        trio.start(*NODES)
        await trio.connect()
        await store.log.append(b"goes on")


@pytest.mark.parametrize("was_running", [False, True], ids=["as it starts", "as it wakes"])
async def test_a_node_that_was_replaced_does_not_run_beside_its_successor(tmp_path, caplog, was_running):
    caplog.set_level("INFO")
    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        (folder := tmp_path / "given up").mkdir()
        gate = Gate(node := replace(trio.nodes[2], folder=folder, listen_host="127.0.0.2"), disk := Disk(node))
        if was_running:
            await disk.open()
            gate._me = Report(2, "its spell", generation=Generation(1, 0))
            await asyncio.wait_for(gate.wait_for_call_to_stop(AsyncMock()), 60)
        else:
            starting = asyncio.create_task(gate.wait_for_leave_to_start())
            while not starting.done() and "another node at its address" not in caplog.text:
                await asyncio.sleep(0.05)
            assert starting.cancel()
        assert "another node at its address" in caplog.text


def disk(index: int, store: str, identity: str = "", replaces: Iterable[str] = ()) -> Report:
    """The lower its store's number, the newer its log looks. An empty word is an empty disk."""
    newness = 9 - int(store) if store else 0
    marks = Marks(joined=newness, level=newness, last=newness, replaces=frozenset(replaces))
    return Report(index, f"spell{index}", identity=identity or store, marks=marks)


def decisions(*stores: str) -> list:
    """Each store was restored in place of those with lower numbers."""
    reports = [disk(index, each, replaces=map(str, range(1, int(each or 0)))) for index, each in enumerate(stores)]
    return [decide(me, [peer for peer in reports if peer is not me]) for me in reports]


def test_the_log_of_the_later_store_goes_on():
    assert [(each.identity, each.generation.base) for each in decisions("2", "1", "2")] == [("2", 7)] * 3


@pytest.mark.parametrize("identities", [("1", "1", "2"), ("1", "", "2"), ("1", "2", "3")])
def test_any_other_mixture_of_stores_is_left_to_the_operator(identities):
    assert all(each.step is Step.WAIT and "different stores" in each.reason for each in decisions(*identities))


def test_three_empty_disks_agree_on_a_new_identity():
    [(step, identity)] = {(each.step, each.identity) for each in decisions("", "", "")}
    assert step is Step.FOUND and identity


@pytest.mark.parametrize("clock", [0, 4e9], ids=["behind", "ahead"])
def test_no_clock_lets_two_old_disks_outvote_a_restored_one_or_one_old_disk_block_two(monkeypatch, clock):
    old, wrong = new_stamp(), time.gmtime(clock)
    monkeypatch.setattr(time, "gmtime", lambda: wrong)
    stores = {"1": {"identity": old}, "2": {"identity": new_stamp(), "replaces": (old,)}}
    for words, step in ("112", Step.WAIT), ("221", Step.FOUND):
        me, *peers = (disk(index, word, **stores[word]) for index, word in enumerate(words))
        assert decide(me, peers).step is step


@pytest.mark.parametrize("words", ["112", "221"])
def test_stores_of_which_neither_replaces_the_other_are_left_to_the_operator(words):
    me, *peers = (disk(index, word) for index, word in enumerate(words))
    assert decide(me, peers).step is Step.WAIT


def test_a_restored_disk_does_not_give_way_to_running_peers_of_the_store_that_it_replaced():
    peers = [replace(disk(index, "1"), generation=Generation(1, 0)) for index in (1, 2)]
    assert decide(disk(0, "2", replaces="1"), peers).step is Step.WAIT


def test_a_running_node_whose_peers_have_begun_another_store_stops():
    sleeper, *peers = (replace(disk(index, word), generation=Generation(1, 0)) for index, word in enumerate("122"))
    assert must_stop(sleeper, peers) and not must_stop(peers[0], [sleeper, peers[1]])


def test_a_kill_while_a_disk_joins_a_store_leaves_that_identity_or_none(tmp_path, monkeypatch):
    seen = set()
    monkeypatch.setattr(os, "fsync", lambda _: seen.add(identity_of(tmp_path / "data")))
    join_store(tmp_path / "data", stamp := new_stamp())
    assert seen == {"", stamp}
