"""Three copies of each blob, through stopped nodes and through old, empty, full and damaged disks."""

import asyncio
import os
import random
import shutil
from contextlib import suppress
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleettune.store.blobs import folder, quorum, replica
from fleettune.store.blobs.calls import Reply, Status
from fleettune.store.blobs.node import blobs_health
from fleettune.store.disk_probe import LEAST_ROOM
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.identity import join_store
from fleettune.store.server import BLOBS_VOUCHED_FILE
from fleettune.store.startup.gate import vouch_for_disk
from tests.support.blob_nodes import STORE, running_blob_nodes, until
from tests.support.store import NODES

A, B, C = NODES


@pytest.fixture
async def nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "_COMPARE_S", 0.1)
    monkeypatch.setattr(replica, "_FIRST_COMPARE_S", 0.02)
    async with running_blob_nodes(tmp_path) as nodes:
        await until_sure(nodes, *NODES)
        yield nodes


async def until_sure(nodes, *indices):
    async with asyncio.timeout(60):
        for index in indices:
            while "heard" in (await blobs_health(nodes.nodes[index])).text:
                await asyncio.sleep(0.02)


async def test_blobs_that_are_put_together_need_two_nodes_and_reach_the_third_by_repair(nodes):
    labelled = [(f"half.{number}", bytes([number])) for number in range(20)]
    await nodes.stop(C)
    keys = await (blobs := nodes.client()).put_all(labelled)
    assert len(nodes.files(A)) == len(nodes.files(B)) == 20
    await nodes.start(C)
    await until(lambda: len(nodes.files(C)) == 20)
    await nodes.stop(A, B)
    assert [await blobs.get(key) for key in keys] == [data for _, data in labelled]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(quorum, "PATIENCE_S", 0.5)
        assert await is_unavailable(blobs.put_all([("half.77", b"on one"), ("half.78", b"on one")]))


async def is_unavailable(call) -> bool:
    try:
        await call
    except StoreUnavailable as error:
        return not isinstance(error, BlobMissing)
    return False


async def test_a_node_that_was_away_gets_the_puts_and_the_deletions_that_it_missed(nodes):
    gone = await (blobs := nodes.client()).put("half.1", b"gone")
    await until(lambda: nodes.files(C, gone))
    await nodes.stop(C)
    kept = await blobs.put("half.2", b"kept")
    await blobs.delete(gone)
    await nodes.start(C)
    assert await blobs.keys() == [kept]
    await until(lambda: [path.read_bytes() for path in nodes.files(C)] == [b"kept"])
    assert [len(nodes.files(index)) for index in NODES] == [1, 1, 1]


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_bad_disk_beside_a_node_that_was_away_gives_no_answer_rather_than_a_wrong_one(nodes, monkeypatch, disk):
    mark = await (blobs := nodes.client()).put("restoring.0", b"")
    await until(lambda: all(nodes.files(index) for index in NODES))
    old = nodes.copy_disk(B)
    await nodes.stop(C)
    key = await blobs.put("half.1", b"confirmed")
    await blobs.delete(mark)
    await nodes.stop(A, B)
    nodes.swap_disk(B, old if disk == "old" else None)
    await nodes.start(B, C)
    with monkeypatch.context() as patch:
        patch.setattr(quorum, "PATIENCE_S", 0.5)
        assert await is_unavailable(blobs.get(key)) and await is_unavailable(blobs.keys())

    await nodes.start(A)
    assert await blobs.keys() == [key] and await blobs.get(key) == b"confirmed"
    await until(lambda: all([path.read_bytes() for path in nodes.files(index)] == [b"confirmed"] for index in NODES))


async def test_a_blob_that_is_put_again_outlives_its_earlier_deletion(nodes):
    key = await (blobs := nodes.client()).put("version-c1.0", b"the same start")
    await blobs.delete(key)
    await nodes.stop(C)
    await blobs.put("version-c1.0", b"the same start")
    await nodes.start(C)
    await until(lambda: all(nodes.files(index) for index in NODES))
    assert await blobs.keys() == [key] and await blobs.scrub() == []


@pytest.mark.parametrize("harm", ["flipped", "cut short", "file removed", "folder removed"])
async def test_what_two_running_nodes_lose_comes_back_from_the_third(nodes, harm):
    key = await (blobs := nodes.client()).put("half.1", data := os.urandom(2_000_000))
    await until(lambda: all(nodes.files(index) for index in NODES))
    for (path,) in (nodes.files(A), nodes.files(B)):
        if harm == "folder removed":
            shutil.rmtree(path.parents[1])
        elif harm == "file removed":
            path.unlink()
        else:
            path.write_bytes(data[:-1] if harm == "cut short" else bytes([data[0] ^ 1]) + data[1:])
    for _ in range(4):
        assert await nodes.client().get(key) == data and await nodes.client().keys() == [key]
    assert await blobs.scrub() == []
    assert [path.read_bytes() for index in NODES for path in nodes.files(index)] == [data] * 3


async def test_one_copy_is_never_confirmed_and_a_scrub_names_a_node_that_is_down(nodes, monkeypatch):
    key = await (blobs := nodes.client()).put("half.1", b"three copies")
    await until(lambda: all(nodes.files(index) for index in NODES))
    await nodes.stop(C)
    assert await blobs.scrub() == [f"{nodes.addresses[C]} cannot supply the blob {key}"]
    await nodes.stop(B)
    monkeypatch.setattr(quorum, "PATIENCE_S", 0.5)
    assert await is_unavailable(blobs.put("half.2", b"one copy")) and await blobs.get(key) == b"three copies"


async def test_one_full_disk_is_caught_up_later_and_two_refuse(nodes, monkeypatch):
    full, usage = {nodes.nodes[C].folder}, shutil.disk_usage
    monkeypatch.setattr(
        folder.shutil, "disk_usage", lambda path: SimpleNamespace(free=0) if path.parent in full else usage(path)
    )
    key = await (blobs := nodes.client()).put("half.1", b"on two")
    full.add(nodes.nodes[B].folder)
    with pytest.raises(StoreFull, match="is full"):
        await blobs.put("half.2", b"on one")
    async with asyncio.timeout(60):
        while "fetching" not in (await blobs_health(nodes.nodes[C])).text:
            await asyncio.sleep(0.02)
        assert not nodes.files(C)
        full.clear()
        while (health := await blobs_health(nodes.nodes[C])).text:
            await asyncio.sleep(0.02)
    assert nodes.files(C, key) and health.used >= len(b"on two")


@pytest.fixture
def full(monkeypatch):
    """The folders of the nodes whose disks have no room."""
    folders, usage = set(), shutil.disk_usage
    monkeypatch.setattr(
        folder.shutil, "disk_usage", lambda path: SimpleNamespace(free=0) if path.parent in folders else usage(path)
    )
    return folders


async def test_a_put_that_is_repeated_leaves_one_copy_and_needs_room_for_no_more(nodes, full):
    blobs = nodes.client()
    full.update(nodes.nodes[index].folder for index in (B, C))
    for _ in range(10):
        with pytest.raises(StoreFull):
            await blobs.put("version-c1.1", b"refused")
    await until(lambda: nodes.files(A))
    full.symmetric_difference_update(nodes.nodes[index].folder for index in (A, B))
    key = await blobs.put("version-c1.1", b"refused")
    full.clear()
    for client in (blobs, nodes.client()):
        assert await client.put("version-c1.1", b"refused") == key
    assert await blobs.scrub() == [] and [len(nodes.files(index)) for index in NODES] == [1, 1, 1]


async def test_a_refused_put_that_is_repeated_outlives_a_deletion_in_between(nodes, full):
    blobs, other = nodes.client(), nodes.client()
    full.update(nodes.nodes[index].folder for index in (B, C))
    with pytest.raises(StoreFull):
        await blobs.put("half.1", b"refused")
    async with asyncio.timeout(60):
        while not nodes.files(A):
            await asyncio.sleep(0.02)
        while nodes.files(A):
            await other.delete(*await other.keys())
    full.clear()
    assert await other.get(await blobs.put("half.1", b"refused")) == b"refused"


async def test_a_disk_that_is_vouched_for_answers_without_the_lost_peer(nodes):
    key = await (blobs := nodes.client()).put("half.1", b"kept")
    await nodes.stop(B, C)
    await nodes.start(B)
    (word := nodes.nodes[B].folder / BLOBS_VOUCHED_FILE).touch()
    assert await blobs.keys() == [key] and not word.exists()


async def test_a_vouch_outlasts_restarts_until_the_log_has_used_it(nodes):
    await nodes.stop(*NODES)
    join_store(nodes.nodes[A].data_folder, STORE)
    vouch_for_disk(disk := nodes.nodes[A].folder)
    for _ in range(2):
        await nodes.start(A)
        await until_sure(nodes, A)
        await nodes.stop(A)
    await nodes.start(A)
    (disk / "vouched").unlink()
    await until(lambda: not (disk / BLOBS_VOUCHED_FILE).exists())


async def test_a_nearly_full_disk_takes_a_snapshot_and_no_other_blob(nodes, monkeypatch):
    monkeypatch.setattr(folder.shutil, "disk_usage", lambda _: SimpleNamespace(free=100 << 20))
    await nodes.client().put("state.1", b"frees the log")
    with pytest.raises(StoreFull):
        await nodes.client().put("half.1", b"frees nothing")


async def test_three_nodes_on_one_disk_do_not_take_the_logs_room_between_them(tmp_path, monkeypatch):
    def free(_=None):
        taken = 0
        for path in tmp_path.glob("*/*/**/*"):
            with suppress(FileNotFoundError):
                taken += path.stat().st_size * path.is_file()
        return SimpleNamespace(free=LEAST_ROOM + (8 << 20) - taken)

    async def pieces():
        await all_have_begun.wait()
        yield bytes(3 << 20)

    monkeypatch.setattr(folder.shutil, "disk_usage", free)
    all_have_begun, folders = asyncio.Barrier(3), [folder.Folder(tmp_path / name, name) for name in "abc"]
    for each in folders:
        each.create()
    await asyncio.gather(*(each.put("store/state.1", 3 << 20, pieces()) for each in folders), return_exceptions=True)
    assert len([*tmp_path.glob("*/store/state.1")]) <= 1
    await until(lambda: free().free > LEAST_ROOM)


async def test_an_old_disk_does_not_spread_the_blobs_of_a_store_that_was_replaced(nodes):
    await nodes.client("replaced").put("half.1", b"of the old store")
    await until(lambda: list(nodes.nodes[A].folder.rglob("half.1.*")))
    await nodes.stop(*NODES)
    nodes.swap_disk(B, None)
    nodes.swap_disk(C, None)
    await nodes.start(*NODES)
    await until_sure(nodes, *NODES)
    await nodes.stop(C)
    await nodes.client().put("half.2", b"of the new")
    await nodes.start(C)
    await until(lambda: nodes.files(C))
    assert not list(nodes.nodes[C].folder.rglob("half.1.*"))


async def test_a_call_that_has_returned_is_not_repeated_to_a_third_node_that_then_fails():
    peers, asked, fails = [Mock(troubled_at=0) for _ in NODES], [], asyncio.Event()

    async def attempt(peer, moved):
        asked.append(peer)
        return Reply(Status.FAILED if peer is peers[C] and await fails.wait() else Status.OK)

    await (poll := quorum.Poll(peers, attempt)).until(lambda poll: poll.count(Status.OK) == 2, at_once=3)
    fails.set()
    await poll.finish()
    assert asked == peers


async def test_the_record_of_deletions_is_bounded_and_outlasts_a_torn_end(nodes, monkeypatch):
    monkeypatch.setattr(replica, "REMEMBERED_DELETIONS", 5)
    blobs = nodes.client()
    for number in range(14):
        await blobs.delete(await blobs.put(f"half.{number}", b""))
    key = await blobs.put("half.99", b"")
    await until(lambda: nodes.files(C, key))
    await nodes.stop(C)
    for index in (A, B):
        with (nodes.nodes[index].folder / "blobs" / "deleted").open("ab") as file:
            assert file.tell() <= 10 * 8
            file.write(b"torn")
    await blobs.delete(key)
    await nodes.stop(A, B)
    await nodes.start(*NODES)
    await until(lambda: not nodes.files(C))
    assert await blobs.keys() == []


@pytest.mark.parametrize("seed", [1, 2])
async def test_no_answer_is_wrong_under_load_while_nodes_crash_and_return_with_bad_disks(nodes, seed):
    draw, live, deleted, tally = random.Random(seed), {}, set(), {"put": 0, "get": 0, "keys": 0}

    async def write(writer: int, blobs) -> None:
        own = []
        for number in count():
            data = os.urandom(draw.choice([10, 5_000, 300_000]))
            own.append(key := await blobs.put(f"half.{writer}.{number}", data))
            live[key] = data
            tally["put"] += 1
            if len(own) > 10:
                del live[key := own.pop(draw.randrange(len(own)))]
                await blobs.delete(key)
                deleted.add(key)

    async def read(blobs) -> None:
        while await asyncio.sleep(0.005, True):
            before, gone = dict(live), set(deleted)
            listed = set(await blobs.keys())
            assert before.keys() & live.keys() <= listed and not listed & gone
            tally["keys"] += 1
            for key in draw.sample(list(before), min(3, len(before))):
                with suppress(BlobMissing):
                    assert await blobs.get(key) == before[key]
                    tally["get"] += 1
                    continue
                assert key not in live, f"{key} was confirmed, and is called missing"

    async def progress() -> None:
        goals = {kind: done + 5 for kind, done in tally.items()}
        await until(lambda: all(tally[kind] >= goal for kind, goal in goals.items()))

    async with asyncio.TaskGroup() as tasks:
        load = [*(write(writer, nodes.client()) for writer in range(3)), read(nodes.client()), read(nodes.client())]
        running = list(map(tasks.create_task, load))
        for _ in range(12):
            victim, other, third = draw.sample(NODES, 3)
            with suppress(shutil.Error):  # files go while it is copied
                nodes.copy_disk(victim)
            stopped = draw.choice([[], [other]])
            await nodes.stop(*stopped)
            await progress()
            await nodes.stop(*(more := [victim, *draw.choice([[], [third]])]))
            nodes.swap_disk(victim, draw.choice([None, nodes.folder / "old"]))
            for index in draw.sample(stopped + more, len(stopped + more)):
                await nodes.start(index)
                await asyncio.sleep(draw.uniform(0, 0.3))
            await until_sure(nodes, *NODES)
            await progress()
            held = list(live)
            await until(lambda held=held: all(nodes.files(i, key) or key not in live for key in held for i in NODES))
        for task in running:
            task.cancel()
    assert {key: await nodes.client().get(key) for key in live} == live
