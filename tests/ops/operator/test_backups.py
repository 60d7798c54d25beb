"""Backups, restores, scrubs and archives against what the ledger needs, on a store with no other server."""

import asyncio
import math
import os
import stat
import time
from contextlib import suppress
from itertools import count
from types import SimpleNamespace

import pytest

from fleettune.aggregator import server as aggregator
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.console.archive import archive
from fleettune.ops.operator import recovery, trimming
from fleettune.ops.operator.scrubbing import scrub
from fleettune.store import backup, snapshots
from fleettune.store.blobs import Blobs
from fleettune.store.errors import StoreFull
from fleettune.store.follower import Ledger
from fleettune.store.log import Log
from fleettune.store.stream import Stream
from tests.support.backups import Killed, Night
from tests.support.store import NODES, lose_blobs, running_trio


@pytest.fixture
def deployment(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    return SimpleNamespace(authority=tmp_path)


async def test_a_backup_that_is_slower_than_the_sweep_has_the_head(tmp_path, monkeypatch):
    """While each blob is read, another version is published and the aggregator sweeps twice."""
    async with running_trio(tmp_path) as trio:
        night, sweeps, get, sweep = Night(await trio.connect()), asyncio.Queue(), Blobs.get, aggregator.sweep
        await night.new_version()

        async def sweep_and_tell(*arguments):
            await sweep(*arguments)
            sweeps.put_nowait(time.monotonic())

        async def get_slowly(*arguments, **options):
            await night.new_version()
            published_at = time.monotonic()
            for _ in range(2):
                while await sweeps.get() < published_at:
                    pass
            return await get(*arguments, **options)

        monkeypatch.setattr(aggregator, "SWEEP_EVERY_S", 0.1)
        monkeypatch.setattr(aggregator, "sweep", sweep_and_tell)
        monkeypatch.setattr(aggregator, "_is_first", lambda *_: True)
        monkeypatch.setattr(Blobs, "get", get_slowly)
        sweeping = asyncio.create_task(aggregator._keep_sweeping(SimpleNamespace(store=night.store), night, None))
        try:
            await sweeps.get()
            contents = await recovery.back_up(await trio.connect(), tmp_path / "backup")
        finally:
            sweeping.cancel()
        assert contents.lost_versions == [] and backup.verified(tmp_path / "backup").blobs


async def test_a_head_that_no_node_has_fails_the_backup_and_the_scrub(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, folder = await trio.connect(), tmp_path / "backup"
        await lose_blobs(store, head := await Night(store).new_version())
        with pytest.raises(UserError, match="No backup was made"):
            await recovery.back_up(store, folder)
        assert list(folder.iterdir()) == []

        await trio.wait_until_level()
        assert sorted(await scrub(None, store)) == [
            f"{each} cannot supply the blob {head}" for each in sorted(trio.addresses)
        ]


async def test_a_lost_blob_that_nothing_needs_does_not_fail_the_scrub(tmp_path):
    async with running_trio(tmp_path) as trio:
        await Night(store := await trio.connect()).new_version()
        unpublished = await store.blobs.put("version-c1.2", os.urandom(1000))
        await trio.wait_until_level()
        assert await scrub(None, store) == []
        cut_short(tmp_path, unpublished)
        assert unpublished in await store.blobs.keys() and await scrub(None, store) == []


async def test_a_snapshot_that_is_damaged_on_every_node_fails_the_scrub(tmp_path):
    async with running_trio(tmp_path) as trio:
        await Night(store := await trio.connect()).new_version()
        await snapshots.save(store, await snapshots.latest_state(store))
        await trio.wait_until_level()
        assert await scrub(None, store) == []
        cut_short(tmp_path, key := (await snapshots.listed(store))[0].key)
        assert sorted(await scrub(None, store)) == [
            f"{each} cannot supply the blob {key}" for each in sorted(trio.addresses)
        ]


async def test_a_head_that_two_nodes_have_damaged_is_backed_up_from_the_third(tmp_path):
    async with running_trio(tmp_path) as trio:
        head = await Night(store := await trio.connect()).new_version()
        assert await store.blobs.scrub() == []
        for node in trio.nodes[:2]:
            cut_short(node.folder, head)
        await recovery.back_up(store, tmp_path / "backup")
        assert head in backup.verified(tmp_path / "backup").blobs


def cut_short(folder, key: str) -> None:
    for copy in folder.rglob(f"{key}*"):
        os.truncate(copy, copy.stat().st_size // 2)


async def test_a_backup_is_private_dated_and_overwrites_nothing_but_a_killed_backup(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, folder = await trio.connect(), tmp_path / "backup"
        await Night(store).new_version()
        await trimming.free_store(None, store)
        folder.mkdir()
        (folder / "log.bin").write_text("the operator's")
        with pytest.raises(UserError, match="holds other files"):
            await recovery.back_up(store, folder)
        assert (folder / "log.bin").read_text() == "the operator's"

        (folder / "unfinished-backup").touch()
        await recovery.back_up(store, folder)
        assert time.time() - backup.verified(folder).last_time < 3600
        assert {stat.S_IMODE(path.stat().st_mode) for path in folder.rglob("*") if path.is_file()} == {0o600}


async def test_a_restore_that_is_killed_at_each_write_is_never_served_and_can_be_finished(
    tmp_path, monkeypatch, deployment
):
    async with running_trio(tmp_path) as trio:
        store, folder = await trio.connect(), tmp_path / "backup"
        head = await Night(store).new_version()
        await recovery.back_up(store, folder)
        await archive(store, tmp_path / "archive")
        trio.kill(*NODES)
        for index in NODES:
            trio.swap_disk(index, None)
        trio.start(*NODES)
        store, write, seen = await trio.connect(), Stream.write, set()

        async def write_and_die_if_new(stream, subject, data, headers=None, *rest, **named):
            answer = await write(stream, subject, data, headers, *rest, **named)
            what = subject, (headers or {}).get("Nats-Expected-Last-Sequence")
            if not subject.startswith("$JS") and what not in seen:
                seen.add(what)
                raise Killed
            return answer

        async def put_and_die_if_new(blobs, label, data, put=Blobs.put):
            if (key := await put(blobs, label, data)) not in seen:
                seen.add(key)
                raise Killed
            return key

        monkeypatch.setattr(Stream, "write", write_and_die_if_new)
        monkeypatch.setattr(Blobs, "put", put_and_die_if_new)
        monkeypatch.setattr(backup, "_ENTRIES_IN_FLIGHT", 1)
        for kills in count():  # noqa: B007
            try:
                _, epoch = await recovery.restore(deployment, store, folder)
                break
            except Killed:
                with pytest.raises(UserError, match="has not finished"):
                    async with Ledger.following(await trio.connect()):
                        pass
        async with Ledger.following(store) as ledger:
            assert kills > 6 and (ledger.state.epoch, ledger.state.clusters["c1"].head.weights) == (epoch, head)
        assert (await archive(store, tmp_path / "archive")).records


async def test_an_archive_takes_no_other_ledgers_records(tmp_path):
    for name, versions in ("first", 2), ("shorter", 1), ("longer", 3):
        async with running_trio(tmp_path / name) as trio:
            night = Night(await trio.connect())
            for _ in range(versions):
                await night.new_version()
            if name == "first":
                await archive(night.store, tmp_path / "archive")
            else:
                with pytest.raises(UserError, match="another ledger"):
                    await archive(night.store, tmp_path / "archive")
    assert len(list((tmp_path / "archive").iterdir())) == 1


async def test_a_log_that_fills_its_quota_can_be_restored(tmp_path, deployment):
    async with running_trio(tmp_path / "old", max_bytes=400_000) as trio:
        head = await Night(store := await trio.connect()).new_version()
        with pytest.raises(StoreFull):
            while True:
                await store.log.append(r.encode(r.Envelope(r.Tick(), 0, 0.0)))
        await recovery.back_up(store, tmp_path / "backup")
    async with running_trio(tmp_path / "new", max_bytes=400_000) as trio:
        _, epoch = await recovery.restore(deployment, store := await trio.connect(), tmp_path / "backup")
        async with Ledger.following(store) as ledger:
            assert (ledger.state.epoch, ledger.state.clusters["c1"].head.weights) == (epoch, head)


async def test_a_trim_that_is_killed_at_each_write_loses_nothing(tmp_path, monkeypatch):
    async with running_trio(tmp_path) as trio:
        night, writes_left = Night(store := await trio.connect()), math.inf

        async def note_or_die(*arguments, note=Log._note):
            nonlocal writes_left
            if (writes_left := writes_left - 1) < 0:
                raise Killed
            return await note(*arguments)

        async def write_blobs_or_die(*arguments, write_blobs=Blobs._write):
            nonlocal writes_left
            if (writes_left := writes_left - 1) < 0:
                raise Killed
            return await write_blobs(*arguments)

        monkeypatch.setattr(Log, "_note", note_or_die)
        monkeypatch.setattr(Blobs, "_write", write_blobs_or_die)
        for allowed in count():
            head, writes_left = await night.new_version(), allowed
            with suppress(Killed):
                await trimming.free_store(None, store)
            was_killed, writes_left = writes_left < 0, math.inf
            assert (await snapshots.latest_state(store)).clusters["c1"].head.weights == head
            assert await store.blobs.get(head)
            if not was_killed:
                break
        assert allowed > 3
