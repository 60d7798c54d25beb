"""One damaged file costs a backup no more than that file had."""

from contextlib import nullcontext, suppress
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


def cut_short(data: bytes) -> bytes:
    return data[:-1]


def flipped(data: bytes) -> bytes:
    return bytes([data[0] ^ 1]) + data[1:]


async def restored(folder, damaged: str, is_costly: bool, damage=cut_short):
    for path in (paths := [*folder.rglob(damaged)]):
        path.write_bytes(damage(path.read_bytes()))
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
    assert {"a", "late"} <= set(state.devices)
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


async def back_up_past_a_snapshot(tmp_path, is_trimmed: bool = False):
    """Returns the state that the backup was taken of. A version and an enrollment follow its snapshot."""
    async with running_trio(tmp_path / "old") as trio:
        night = Night(store := await trio.connect())
        await night.new_version()
        await snapshots.save(store, early := await snapshots.latest_state(store))
        await store.log.trim(early.sequence * is_trimmed)
        await night.new_version()
        await store.log.append(r.encode(r.Envelope(r.Enroll(["late"]), 0, 0.0)))
        await recovery.back_up(store, tmp_path / "backup")
        return await snapshots.latest_state(store)


@pytest.mark.parametrize(("damaged", "damage"), [("log.bin", cut_short), ("log.bin", flipped), ("state.*", flipped)])
async def test_a_log_that_cannot_be_replayed_costs_nothing_of_the_ledgers_state(tmp_path, damaged, damage):
    taken = await back_up_past_a_snapshot(tmp_path, is_trimmed=damaged == "state.*")
    contents, state = await restored(tmp_path / "backup", damaged, is_costly=True, damage=damage)
    assert state.clusters["c1"].head.weights == taken.clusters["c1"].head.weights and "late" in state.devices
    assert state.sequence == taken.sequence + 1 and not contents.what_is_missing()


@pytest.mark.parametrize("is_foreign", [False, True])
async def test_a_spare_snapshot_that_is_damaged_or_of_another_log_is_not_restored(tmp_path, is_foreign):
    await back_up_past_a_snapshot(tmp_path)
    [spare] = (tmp_path / "backup").rglob("spare-*")
    if is_foreign:
        spare.rename(spare.with_name(f"spare-{'0' * 64}-{spare.name.rpartition('-')[2]}"))
    else:
        spare.write_bytes(flipped(spare.read_bytes()))
    _, state = await restored(tmp_path / "backup", "log.bin", is_costly=True)
    assert "a" in state.devices and "late" not in state.devices


async def test_a_sound_version_whose_name_is_damaged_in_the_manifest_is_restored(tmp_path):
    weights = (await back_up_past_a_snapshot(tmp_path)).clusters["c1"].head.weights

    def misspelt(data: bytes) -> bytes:
        return data.replace(weights.encode(), weights[:-1].encode() + flipped(weights[-1].encode()))

    contents, state = await restored(tmp_path / "backup", "manifest.json", is_costly=False, damage=misspelt)
    assert state.clusters["c1"].head.weights == weights and not contents.what_is_missing()


async def test_no_flipped_bit_in_a_manifest_goes_unnoticed(tmp_path):
    await back_up_past_a_snapshot(tmp_path)
    taken = backup.verified(folder := tmp_path / "backup")
    sound = (path := folder / "manifest.json").read_bytes()
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        with suppress(UserError):
            assert backup.verified(folder) == taken


@pytest.mark.parametrize("after", [b'"store": "', b'"checksum": "', b'"check', b'"hist'])
async def test_a_backup_with_a_damaged_manifest_is_restored_whole_but_only_by_giving_up(tmp_path, after):
    def misspelt(data: bytes) -> bytes:
        before, _, rest = data.partition(after)
        return before + after + flipped(rest)

    weights = (await back_up_past_a_snapshot(tmp_path)).clusters["c1"].head.weights
    contents, state = await restored(tmp_path / "backup", "manifest.json", is_costly=True, damage=misspelt)
    assert state.clusters["c1"].head.weights == weights and "late" in state.devices and not contents.what_is_missing()


async def test_a_manifest_whose_count_of_entries_is_damaged_is_mended_from_the_log(tmp_path):
    def miscounted(data: bytes) -> bytes:
        return data.replace(b'"last_sequence": ', b'"last_sequence": 1')

    await back_up_past_a_snapshot(tmp_path)
    _, state = await restored(tmp_path / "backup", "manifest.json", is_costly=False, damage=miscounted)
    assert "late" in state.devices
