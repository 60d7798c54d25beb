"""A lost file, told from deleted messages while all three nodes are stopped."""

import asyncio
import os
import random
import struct
import time
from dataclasses import replace

import pytest

from fleettune.store.absences import absent, first_lost, subjects_in
from fleettune.store.blocks import oldest_first
from fleettune.store.gate_rules import Step
from fleettune.store.layout import BLOB_PREFIX
from fleettune.store.positions import Holding, deleted_in_snapshot, messages_folder, raft_path, read_holdings
from tests.store.test_gate_rules import stopped
from tests.store.test_holes import asides, fill, lacking, stop
from tests.store.test_power_cut import delete, restart, steps
from tests.support.store import NODES, Trio, running_trio


def holding_of(trio: Trio, index: int):
    data = trio.nodes[index].data_folder
    [(group, holding)] = [each for each in read_holdings(data).items() if each[1].stream == "BLOBS"]
    return data, group, holding


async def wait_until_gone(path) -> None:
    async with asyncio.timeout(60):
        while path.exists():
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("stream", ["BLOBS", "LOG"])
async def test_a_stopped_node_sees_that_it_has_lost_a_file_of_messages(tmp_path, stream):
    """It has the newest log, with later writes and deletions, and would lead."""
    async with running_trio(tmp_path) as trio:
        blobs, store = await fill(trio), await trio.connect()
        for _ in range(20):
            await store.log.append(os.urandom(900_000))
        await delete(trio, blobs, slice(10, 11))
        await restart(trio, *NODES)
        await trio.make_leader(0)
        trio.kill(2)
        store = await trio.connect()
        blobs[await store.blobs.put("half.1", b"later")] = b"later"
        await delete(trio, blobs, slice(10, 12))
        await store.log.trim(2)
        trio.kill(0, 1)
        oldest_first(messages_folder(trio.nodes[0].data_folder, stream))[1].unlink()

        trio.start(*NODES)
        async with asyncio.timeout(120):
            while not any(asides(trio)):
                assert not trio.server(0) or any(asides(trio))
                await asyncio.sleep(0.02)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [1, 0, 0]


@pytest.mark.parametrize("how", ["deleted", "sent again", "trimmed"])
async def test_a_file_that_its_log_has_emptied_is_not_lost_though_a_peer_still_has_it(tmp_path, how):
    async with running_trio(tmp_path) as trio:
        store, stream = await trio.connect(), "LOG" if how == "trimmed" else "BLOBS"
        contents = [bytes([number]) * 900_000 for number in range(20)]  # which a Raft log compresses
        blobs = {await store.blobs.put("half.1", data): data for data in contents}
        for data in contents if how == "trimmed" else ():
            await store.log.append(data)
        await restart(trio, *NODES)
        await trio.make_leader(0)
        trio.kill(2)
        store = await trio.connect()
        if how == "deleted":
            await delete(trio, blobs, slice(9))
        elif how == "trimmed":
            await store.log.trim(10)
        else:
            for data in contents[:9]:
                await store.blobs.put("half.1", data)
        await wait_until_gone(messages_folder(trio.nodes[0].data_folder, stream) / "1.blk")
        trio.kill(0, 1)
        assert subjects_in(trio.nodes[2].data_folder, stream, range(10))

        trio.start(*NODES)
        assert await lacking(trio, blobs) == [0, 0, 0]
        assert asides(trio) == [0, 0, 0]


async def test_a_snapshot_says_which_messages_are_deleted(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, chance = await trio.connect(), random.Random(1)
        sizes = [900_000] * 28 + [10] * 150
        keys = [await store.blobs.put("half.1", os.urandom(size)) for size in sizes]
        for index in 0, 1, *range(9, 19), *chance.sample(range(28, 178), 60):
            await store.blobs.delete(keys[index])
        state = (await trio.call("BLOBS", "INFO", {"deleted_details": True}))["state"]
        gone = {*range(1, state["first_seq"]), *state["deleted"]}
        await trio.wait_until_level()
        stop(trio, *NODES)
        holders = [holding_of(trio, index) for index in NODES]
        data, group, holding = max(holders, key=lambda each: each[2].snapshot)
        assert {each for run in deleted_in_snapshot(data / raft_path(group)) for each in run} == gone
        assert absent(data, group, holding) == []


def test_no_byte_of_a_snapshots_checksum_is_read_as_a_deletion(tmp_path):
    state = bytes([42, 1, 7, 70, 1, 10, 0, 3, 33, 4, 3])  # seven of messages 1 to 10, less a run of three from 4
    (tmp_path / "snapshots").mkdir()
    for byte in range(256):
        (tmp_path / "snapshots/snap.1.9").write_bytes(struct.pack("<QQI", 1, 9, 0) + state + bytes([byte]) * 8)
        assert deleted_in_snapshot(tmp_path) == [range(1, 1), range(4, 7)]


def test_many_absent_messages_are_accounted_for_without_a_search_of_the_log_for_each(tmp_path, monkeypatch):
    chance, count = random.Random(1), 20_000
    subjects = {each: f"{BLOB_PREFIX}.half.1.{chance.randbytes(32).hex()}.0" for each in range(1, count + 1)}
    entries = [subjects[each].encode().ljust(300) for each in range(1, count)]
    entries[7] = entries[7][:30] + b"broken up" + entries[7][33:]
    monkeypatch.setattr("fleettune.store.absences.entries_since", lambda *_: iter(entries))

    def work_to_account(first: int) -> float:
        began, gaps = time.thread_time(), [range(first, count + 1)]
        assert first_lost(tmp_path, "group", Holding("BLOBS", count, count), gaps, subjects) == count
        return time.thread_time() - began

    assert work_to_account(first=1) < 40 * work_to_account(first=count)  # about 4 times; with the searches, 600


def test_only_a_node_with_the_newest_log_accounts_for_what_it_lacks_and_the_others_wait():
    newest, older = ({"blobs": (index, 8, 8), "log": (1, 0, 0)} for index in (9, 8))
    peers = stopped(1, **newest), stopped(2, **older)
    assert steps(replace(stopped(0, **newest), doubts=("blobs",)), *peers) == [Step.ACCOUNT, Step.WAIT, Step.WAIT]
    assert Step.START in steps(replace(stopped(0, **older), doubts=("blobs",)), *peers)
