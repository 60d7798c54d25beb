"""One damaged file costs a backup no more than that file had."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.recovery import needed_blobs
from fleettune.ops.operator import recovery
from fleettune.store import backup, snapshots
from fleettune.upgrade.frozen import RELEASES
from tests.support.backups import Night
from tests.support.store import running_trio
from tests.upgrade.fixture import unpack


async def restored(folder, damaged: str, is_costly: bool):
    for path in (paths := [*folder.rglob(damaged)]):
        path.write_bytes(path.read_bytes()[:-1])
    async with running_trio(folder.with_name("new")) as trio:
        deployment, store = SimpleNamespace(authority=folder.parent), await trio.connect()
        with pytest.raises(UserError, match=f"{paths[0].name} is .* --give-up") if is_costly else nullcontext():
            contents, _ = await recovery.restore(deployment, store, folder)
        if is_costly:
            contents, _ = await recovery.restore(deployment, store, folder, gives_up=True)
        state = await snapshots.latest_state(store)
        assert needed_blobs(state) <= set(await store.blobs.keys())
    return contents, state


@pytest.fixture(autouse=True)
def no_wait(monkeypatch):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)


@pytest.mark.parametrize("damaged", ["state.*", "version-c1.*", "log.bin"])
async def test_a_backup_is_restored_without_its_damaged_file(tmp_path, damaged):
    async with running_trio(tmp_path / "old") as trio:
        weights = await Night(store := await trio.connect()).new_version()
        await snapshots.save(store, await snapshots.latest_state(store))
        await store.log.append(r.encode(r.Envelope(r.Enroll(["late"]), 0, 0.0)))
        await recovery.back_up(store, tmp_path / "backup")
    contents, state = await restored(tmp_path / "backup", damaged, is_costly=damaged != "state.*")
    assert "a" in state.devices and ("late" in state.devices) == (damaged != "log.bin")
    assert bool(contents.lost_versions) == (state.clusters["c1"].head.weights != weights) == ("version" in damaged)


@pytest.mark.parametrize("release", RELEASES)
async def test_an_earlier_releases_backup_is_restored_without_a_damaged_update(tmp_path, release):
    contents, state = await restored(unpack(release, tmp_path) / "backup", "half.*", is_costly=True)
    assert [*contents.lost_updates.values()] == ["van-2"] and all(x.released.weights for x in state.clusters.values())


def test_a_backup_with_neither_a_sound_log_nor_a_sound_snapshot_is_refused(tmp_path):
    for path in [(folder := unpack("0.2.0", tmp_path) / "backup") / "log.bin", *folder.rglob("state.*")]:
        path.unlink()
    with pytest.raises(UserError, match="no sound snapshot"), backup.sound_part(folder):
        pass


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1415: the log has one hash, so none of it is used")
async def test_a_log_that_is_damaged_at_its_end_keeps_the_versions_before_that(tmp_path):
    async with running_trio(tmp_path / "old") as trio:
        night = Night(store := await trio.connect())
        await night.new_version()
        await snapshots.save(store, await snapshots.latest_state(store))
        await night.new_version()
        newest = (await snapshots.latest_state(store)).clusters["c1"].head.weights
        await store.log.append(r.encode(r.Envelope(r.Enroll(["late"]), 0, 0.0)))
        await recovery.back_up(store, tmp_path / "backup")
    _, state = await restored(tmp_path / "backup", "log.bin", is_costly=True)
    assert state.clusters["c1"].head.weights == newest
