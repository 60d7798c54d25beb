"""A restore or a rebase that is killed outside its main work is not served either, and can be finished."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.model.recipe import Recipe
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import rebasing, recovery
from fleettune.ops.operator.new_deployment import machines
from fleettune.store import backup
from fleettune.store.blobs import Blobs
from fleettune.store.context import Context
from fleettune.store.errors import StoreFull
from fleettune.store.follower import Ledger
from tests.support.backups import Killed, Night
from tests.support.other_model import other_model
from tests.support.store import running_trio

OLD = r.Terms("the old model", Recipe.version_rank, Recipe.cut)


def die(*_):
    raise Killed


async def serve(store, terms: r.Terms) -> None:
    async with Context.following_ledger(SimpleNamespace(store=store, terms=terms, vitals=SimpleNamespace())):
        pass


async def test_a_restore_that_is_killed_while_it_checks_the_backup_is_not_served(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    deployment, folder = SimpleNamespace(authority=tmp_path), tmp_path / "backup"
    async with running_trio(tmp_path / "old") as trio:
        head = await Night(store := await trio.connect()).new_version()
        await recovery.back_up(store, folder)
        with pytest.raises(UserError, match="no readable"):
            await recovery.restore(deployment, store, tmp_path / "mistyped")
        await serve(store, OLD)
    async with running_trio(tmp_path / "new") as trio:
        store = await trio.connect()
        with monkeypatch.context() as patch, pytest.raises(Killed):
            patch.setattr(backup, "verified", die)
            await recovery.restore(deployment, store, folder)
        with pytest.raises(UserError, match="has not finished"):
            await serve(store, OLD)
        monkeypatch.setattr(store.blobs, "put", put := AsyncMock(wraps=store.blobs.put))
        await recovery.restore(deployment, store, folder)
        await serve(store, OLD)
        assert await store.blobs.keys() == [head]
        for call in list(put.call_args_list):  # a bucket may land a put long after it was given up
            await store.blobs.put(*call.args)
        await serve(store, OLD)
        with pytest.raises(UserError, match="this backup in full"):
            await recovery.restore(deployment, store, folder)


async def test_a_restore_with_no_room_for_its_mark_is_not_served_and_can_be_run_again(tmp_path, monkeypatch):
    async def put_only_snapshots(label, data):
        if not label.startswith("state"):
            raise StoreFull("The disk keeps its last room for snapshots.")
        return await put(label, data)

    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    deployment, folder = SimpleNamespace(authority=tmp_path), tmp_path / "backup"
    async with running_trio(tmp_path / "old") as trio:
        head = await Night(store := await trio.connect()).new_version()
        await recovery.back_up(store, folder)
    async with running_trio(tmp_path / "new") as trio:
        put = (store := await trio.connect()).blobs.put
        await backup.reserve_for_restore(store)
        with monkeypatch.context() as patch, pytest.raises(StoreFull):
            patch.setattr(store.blobs, "put", put_only_snapshots)
            await recovery.restore(deployment, store, folder)
        with pytest.raises(UserError, match="has not finished"):
            await serve(store, OLD)
        await recovery.restore(deployment, store, folder)
        await serve(store, OLD)
        assert await store.blobs.get(head)


async def test_a_restore_that_is_killed_once_its_log_has_filled_the_disk_goes_on_from_a_snapshot(tmp_path, monkeypatch):
    async def put_unless_the_log_has_the_room(label, data):
        first, last, *_ = await store.log.extent()
        if first <= last and not label.startswith("state"):
            raise StoreFull("The disk keeps its last room for snapshots.")
        return await put(label, data)

    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    deployment, folder = SimpleNamespace(authority=tmp_path), tmp_path / "backup"
    async with running_trio(tmp_path / "old") as trio:
        head = await Night(store := await trio.connect()).new_version()
        await recovery.back_up(store, folder)
    async with running_trio(tmp_path / "new") as trio:
        put = (store := await trio.connect()).blobs.put
        with monkeypatch.context() as patch:
            patch.setattr(store.blobs, "put", put_unless_the_log_has_the_room)
            with monkeypatch.context() as killing, pytest.raises(Killed):
                killing.setattr(store.log, "append", die)
                await recovery.restore(deployment, store, folder)
            await recovery.restore(deployment, store, folder)
        await serve(store, OLD)
        assert await store.blobs.get(head)


@pytest.mark.parametrize("killed_at", [(rebasing, "enact"), (Blobs, "delete")], ids=["its record", "a deletion"])
async def test_a_killed_rebase_has_not_begun_or_is_not_served(tmp_path, monkeypatch, killed_at):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    settings = {"model": other_model(tmp_path / "other"), "machines": machines(["localhost"], 7400, 2)}
    deployment = Deployment.of(settings, tmp_path, "The test's settings")
    async with running_trio(tmp_path) as trio:
        head = await Night(store := await trio.connect()).new_version()
        await serve(store, OLD)
        async with Ledger.following(store) as ledger:
            monkeypatch.setattr(type(ledger.state), "settled", True)
            with monkeypatch.context() as patch, pytest.raises(Killed):
                patch.setattr(*killed_at, die)
                await rebasing.change_model(deployment, store, ledger, tmp_path / "first")
            assert head in await store.blobs.keys()
            if ledger.state.terms == OLD:
                await serve(store, OLD)
            else:
                with pytest.raises(ExceptionGroup) as errors:
                    await serve(store, ledger.state.terms)
                assert errors.group_contains(UserError, match="rebase.* has not finished")
            await rebasing.change_model(deployment, store, ledger, tmp_path / "second")
            await serve(store, ledger.state.terms)
            assert ledger.state.terms != OLD and not await store.blobs.keys()
