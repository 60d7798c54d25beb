"""A store that was emptied for a restore is another store, to an old disk and to a client that slept."""

import asyncio
from dataclasses import replace

import pytest

from fleettune.errors import UserError
from fleettune.store.disk_probe import DiskProbe
from fleettune.store.gate import Gate
from fleettune.store.gate_rules import Report, Step, decide, must_stop
from fleettune.store.identity import identity_of, mark_disk
from tests.support.store import NODES, Trio, running_trio
from tests.support.store_traffic import read_log


def begin_anew(trio: Trio) -> None:
    for index in NODES:
        trio.swap_disk(index, None)
    trio.start(*NODES)


@pytest.mark.parametrize("restarted", [(1,), NODES], ids=["beside running peers", "as all three start"])
async def test_a_disk_of_an_earlier_store_is_kept_aside_and_overwrites_nothing(tmp_path, restarted):
    async with running_trio(tmp_path) as trio:
        await (await trio.connect()).log.append(b"of the earlier store")
        for leader in (1, 2, 0, 1):  # so that its terms are the higher
            await trio.make_leader(leader)
        trio.kill(*NODES)
        old = trio.copy_disk(1, tmp_path / "old")
        begin_anew(trio)
        store = await trio.connect()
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
            assert await alone.blobs.get(key) == b"released since"
        kept = trio.nodes[1].folder.glob("aside-*/**/*.blk")
        assert any(b"of the earlier store" in path.read_bytes() for path in kept)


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
        gate = Gate(replace(trio.nodes[2], folder=folder, listen_host="127.0.0.2"), DiskProbe(folder))
        if was_running:
            mark_disk(folder / "data", identity_of(trio.nodes[2].data_folder))
            (folder / "vouched").touch()
            await gate.wait_for_leave_to_start()
            await asyncio.wait_for(gate.wait_for_call_to_stop(), 60)
        else:
            starting = asyncio.create_task(gate.wait_for_leave_to_start())
            while not starting.done() and "another node at its address" not in caplog.text:
                await asyncio.sleep(0.05)
            assert starting.cancel()
        assert "another node at its address" in caplog.text


def disks(*identities: str) -> list[Report]:
    """The earlier a disk's store, the newer its logs look. An empty word is an empty disk."""
    return [
        Report(index, f"spell{index}", positions=dict.fromkeys([f"log{word}", f"blobs{word}"], (9 - int(word), 1)))
        if word
        else Report(index, f"spell{index}")
        for index, word in enumerate(identities)
    ]


def decisions(*identities: str) -> list:
    reports = [replace(each, identity=word) for each, word in zip(disks(*identities), identities, strict=True)]
    return [decide(me, [peer for peer in reports if peer is not me], 2) for me in reports]


def test_the_two_disks_of_the_later_store_start():
    assert [(each.step, each.identity) for each in decisions("2", "1", "2")] == [
        (Step.START, "2"),
        (Step.WAIT, "2"),
        (Step.START, "2"),
    ]


@pytest.mark.parametrize("identities", [("1", "1", "2"), ("1", "", "2"), ("1", "2", "3")])
def test_any_other_mixture_of_stores_is_left_to_the_operator(identities):
    assert all(each.step is Step.WAIT and "different stores" in each.reason for each in decisions(*identities))


def test_three_empty_disks_agree_on_a_new_identity():
    [(step, identity)] = {(each.step, each.identity) for each in decisions("", "", "")}
    assert step is Step.START and identity


@pytest.mark.parametrize("wrong", ["1970", "2099"])
def test_one_wrong_clock_does_not_date_a_new_store(wrong):
    me, *peers = (Report(index, year) for index, year in enumerate(["2027-a", wrong, "2027-b"]))
    assert decide(me, peers, 2).identity.startswith("2027")


def test_a_running_node_whose_peers_have_begun_another_store_stops():
    sleeper, *peers = (Report(index, "", is_running=True, identity=word) for index, word in enumerate("122"))
    assert must_stop(sleeper, peers) and not must_stop(peers[0], [sleeper, peers[1]])
