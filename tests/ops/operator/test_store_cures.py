"""The manual's cures for a store that is full, lacks a node or has gone back, on a store with no other server."""

import asyncio
import os
import shutil
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from click.testing import CliRunner

from fleettune.errors import UserError
from fleettune.lab.commands import audit
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.version import Version
from fleettune.ops.console.archive import Archived
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import recovery, session, trimming
from fleettune.ops.operator.scrubbing import mend, scrub
from fleettune.ops.operator.trimming import free_store
from fleettune.ops.operator.versions import check_is_stored
from fleettune.store import snapshots
from fleettune.store.errors import BlobMissing
from fleettune.store.follower import Ledger
from fleettune.store.labels import Label
from fleettune.store.versions import lower_key, write_version
from tests.support.backups import Night
from tests.support.store import lose_blobs, running_trio


async def test_a_store_whose_blobs_fill_their_quota_is_trimmed(tmp_path):
    async with running_trio(tmp_path, max_bytes=4 << 20) as trio:
        async with Ledger.following(store := await trio.connect()) as ledger:
            await ledger.propose(r.Enroll(["a"]))
        await store.blobs.put("other.1", os.urandom(3 << 20))
        assert await trimming.free_store(None, store) == (await store.log.extent()).first - 1 == 2
        assert list((await snapshots.latest_state(store)).devices) == ["a"]


async def test_a_scrub_of_an_empty_log_names_a_node_that_is_down(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await trio.wait_until_level()
        assert await scrub(None, store) == []
        trio.kill(2)
        (finding,) = await scrub(None, store)
        assert str(trio.nodes[2].address.port) in finding


async def test_a_scrub_names_a_versions_damaged_lower_layers_and_a_backup_mends_them(tmp_path):
    async with running_trio(tmp_path) as trio:
        weights = await write_version(store := await trio.connect(), Label("version-c1", 1), b"lower", b"upper")
        await Night(SimpleNamespace(log=store.log, blobs=Mock(put=AsyncMock(return_value=weights)))).new_version()
        await recovery.back_up(store, tmp_path / "backup")
        assert await scrub(None, store) == []
        for path in tmp_path.rglob(f"{lower_key(weights)}@*"):
            path.write_bytes(b"LOWER")
        assert (await scrub(None, store))[0].endswith(lower_key(weights))
        await mend(None, store, [tmp_path / "backup"], gives_up=False)
        assert await scrub(None, store) == []


async def test_a_log_that_is_behind_a_snapshot_takes_no_record_and_is_cured_by_backup_and_restore(
    tmp_path_factory, monkeypatch
):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    async with running_trio(folder := tmp_path_factory.mktemp("old")) as trio:
        async with Ledger.following(store := await trio.connect()) as ledger:
            await ledger.propose(r.Enroll(["a"]))
            await ledger.save_snapshot()
        state = ledger.state
        rules.apply(state, state.sequence + 1, state.store_time, r.Envelope(r.Enroll(["lost"]), 1, None))
        await snapshots.save(store, state)
        await asyncio.wait_for(recovery.back_up(store, folder / "backup"), 60)
        with pytest.raises(UserError, match="has gone back"):
            async with Ledger.following(store):
                pass
        assert await store.log.last_sequence() == state.sequence - 1
    async with running_trio(tmp_path_factory.mktemp("new")) as trio:
        await recovery.restore(SimpleNamespace(authority=folder), store := await trio.connect(), folder / "backup")
        async with Ledger.following(store) as ledger:
            assert list(ledger.state.devices) == ["a", "lost"] and ledger.state.epoch > state.epoch


def test_a_command_that_cannot_read_the_ledger_ends_with_the_cause(monkeypatch):
    monkeypatch.setattr(session, "store_of", lambda _: nullcontext(Mock()))
    monkeypatch.setattr(session, "LEDGER_PATIENCE_S", 0)
    monkeypatch.setattr(snapshots, "starting_state", AsyncMock(side_effect=BlobMissing("No snapshot can be read.")))

    async def command():
        async with asyncio.timeout(30), session.connected(Mock()):
            pass

    with pytest.raises(UserError, match="No snapshot can be read"):
        session.run(command())


def test_an_audit_just_after_a_trim_says_that_nothing_is_checked(tmp_path, monkeypatch):
    monkeypatch.setattr(Deployment, "load", lambda _: SimpleNamespace(data=tmp_path))
    monkeypatch.setattr(session, "on_store", lambda *_: Archived(None, 0, gap=True))
    result = CliRunner().invoke(audit)
    assert result.exit_code == 0 and result.output.count("NOT CHECKED") == 5


async def test_a_command_reaches_the_store_though_one_nodes_folder_cannot_be_read(tmp_path, monkeypatch):
    monkeypatch.setattr(session, "check_format", Mock(side_effect=PermissionError))
    monkeypatch.setattr(session.Store, "connect", connect := AsyncMock())
    async with session.store_of(Mock(operator_keys=tmp_path, of_role=lambda _: [Mock()])) as store:
        assert store is connect.return_value


@pytest.mark.parametrize(("ahead", "has_gone_back"), [(1, False), (2, True), (50, True)])
async def test_a_backup_does_without_the_head_only_if_later_versions_prove_that_the_log_has_gone_back(
    tmp_path, ahead, has_gone_back
):
    async with running_trio(tmp_path) as trio:
        await (night := Night(store := await trio.connect())).new_version()
        head = await night.new_version()
        await store.blobs.put(f"version-c1.{night.state.clusters['c1'].head.generation + ahead}", os.urandom(30_000))
        await lose_blobs(store, head)
        with nullcontext() if has_gone_back else pytest.raises(UserError, match="no store node supplies"):
            assert (await recovery.back_up(store, tmp_path / "backup")).lost_versions


async def test_a_backup_with_one_damaged_file_still_mends_what_it_has_sound(tmp_path):
    async with running_trio(tmp_path) as trio:
        weights = await write_version(store := await trio.connect(), Label("version-c1", 1), b"lower", b"upper")
        await Night(SimpleNamespace(log=store.log, blobs=Mock(put=AsyncMock(return_value=weights)))).new_version()
        await recovery.back_up(store, folder := tmp_path / "backup")
        assert await scrub(None, store) == []
        for path in (*tmp_path.rglob("version-*@*"), folder / "blobs" / lower_key(weights)):
            path.write_bytes(b"damaged")
        said = " ".join(await mend(None, store, [folder], gives_up=False))
        assert f"{weights} is back" in said and f"{lower_key(weights)} is damaged" in said
        assert await store.blobs.get(weights)
        with pytest.raises(UserError, match="is damaged"):
            await mend(None, store, [folder], gives_up=True)


@pytest.mark.parametrize("is_trimmed_first", [True, False])
async def test_blobs_that_were_all_deleted_come_back_from_a_backup_of_the_same_store(tmp_path, is_trimmed_first):
    async with running_trio(tmp_path / "store") as trio:
        weights = await Night(store := await trio.connect()).new_version()
        if is_trimmed_first:
            await free_store(None, store)
        await recovery.back_up(store, folder := tmp_path / "backup")
        await free_store(None, store)
        await store.log.append(r.encode(r.Envelope(r.Enroll(["late"]), 0, 0.0)))
        await lose_blobs(store, *await store.blobs.keys())
        manifest = (other := shutil.copytree(folder, tmp_path / "other")) / "manifest.json"
        manifest.write_text(manifest.read_text().replace(store.identity, "another"))
        assert not await mend(None, store, [other], gives_up=False)
        await mend(None, store, [folder], gives_up=False)
        assert await scrub(None, store) == [] and await store.blobs.get(weights)
        assert "late" in (await snapshots.latest_state(store)).devices


async def test_after_a_restore_deleted_snapshots_come_back_only_from_the_backup_that_was_restored(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    async with running_trio(tmp_path / "old") as trio:
        weights = await Night(store := await trio.connect()).new_version()
        await free_store(None, store)
        await recovery.back_up(store, restored := tmp_path / "restored")
        await store.log.append(r.encode(r.Envelope(r.Enroll(["lost"]), 0, 0.0)))
        await free_store(None, store)
        await recovery.back_up(store, later := tmp_path / "later")
    async with running_trio(tmp_path / "new") as trio:
        await recovery.restore(SimpleNamespace(authority=tmp_path), store := await trio.connect(), restored)
        await store.log.append(r.encode(r.Envelope(r.Enroll(["late"]), 0, 0.0)))
        await lose_blobs(store, *await store.blobs.keys())
        assert not await mend(None, store, [later], gives_up=False)
        await mend(None, store, [later, restored], gives_up=False)
        assert await store.blobs.get(weights) and set((await snapshots.latest_state(store)).devices) == {"a", "late"}


async def test_a_version_whose_lead_is_lost_does_not_count_as_stored(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        weights, lead = [await store.blobs.put("version-c1.1", os.urandom(300)) for _ in range(2)]
        await check_is_stored(store, version := Version(1, 1, weights, lead=lead))
        await lose_blobs(store, lead)
        with pytest.raises(UserError, match="fleettune scrub"):
            await check_is_stored(store, version)
