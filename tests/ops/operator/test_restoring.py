"""What a restore keeps, and what it refuses to go on with."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.recovery import needed_blobs
from fleettune.ops.operator import recovery
from fleettune.store import backup, snapshots
from fleettune.store.log import Log
from tests.support.backups import Killed, Night
from tests.support.servers import sums
from tests.support.site import restore, running_site
from tests.support.store import lose_blobs, running_trio


def test_a_rollback_and_a_retirement_outlast_a_restore(tmp_path):
    with running_site(tmp_path) as site:

        def weights(folder: str) -> bytes:
            site.run("export", "scales", folder)
            return (tmp_path / folder / "adapter_model.safetensors").read_bytes()

        site.write("few/sums.jsonl", sums(40, 9000)), site.write("a/1.jsonl", 100)
        site.run("task", "scales", "few/sums.jsonl"), site.device("a")
        site.run("open", "--wait")
        version, first = site.json("versions")[-1]["version"], weights("first")
        site.write("a/2.jsonl", 100), site.run("open", "--wait")
        site.run("backup", "before")
        site.run("rollback", "scales", version), site.run("retire", "scales")

        restore(site, "before")
        assert "has been retired" in site.run("retire", "scales", code=1)
        assert weights("after") == first
        assert site.json("task", "scales", "few/sums.jsonl")["cluster"] == "c1"
        site.write("a/3.jsonl", 40)
        assert site.json("open", "--wait")["examples"] == 40
        site.run("audit")


async def test_a_restore_does_not_go_on_past_an_entry_that_is_not_its_own(tmp_path, monkeypatch):
    """A server that started a moment before the mark was written has put its record where the backup's belongs."""
    async with running_trio(tmp_path / "old") as trio:
        await Night(store := await trio.connect()).new_version()
        await recovery.back_up(store, folder := tmp_path / "backup")

    async def lose_the_race(log, _):
        await log.append(r.encode(r.Envelope(r.Tick(), 0, None)))
        raise Killed

    async with running_trio(tmp_path / "new") as trio:
        store = await trio.connect()
        with monkeypatch.context() as patches, pytest.raises(Killed):
            patches.setattr(Log, "reinstate", lose_the_race)
            patches.setattr(backup, "_ENTRIES_IN_FLIGHT", 1)
            await backup.restore(store, folder)
        with pytest.raises(UserError, match="another log"):
            await backup.restore(store, folder)


class NightWithLostParts(Night):
    def write(self, record, at=0.0):
        lost = {"lead": f"version-c1.1.{'a' * 64}"}
        return super().write(replace(record, **lost) if isinstance(record, r.Publish) else record, at)


async def test_weights_are_backed_up_and_restored_though_their_lead_is_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery, "LOST_AFTER_S", 0)
    async with running_trio(tmp_path / "old") as trio:
        weights = await (night := NightWithLostParts(store := await trio.connect())).new_version()
        contents = await recovery.back_up(store, tmp_path / "backup")
    assert (contents.lost_versions, contents.bare_versions) == ([], [night.state.clusters["c1"].head.number])
    async with running_trio(tmp_path / "new") as trio:
        await recovery.restore(SimpleNamespace(authority=tmp_path), store := await trio.connect(), tmp_path / "backup")
        state = await snapshots.latest_state(store)
    assert state.clusters["c1"].head.weights == weights and needed_blobs(state) == {weights}


async def test_the_other_tasks_are_backed_up_once_one_whose_head_is_lost_is_retired(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await lose_blobs(store, await Night(store).new_version())
        with pytest.raises(UserError, match="fleettune retire"):
            await recovery.back_up(store, tmp_path / "backup")
        await store.log.append(r.encode(r.Envelope(r.Retire("c1", ""), 0, 0.0)))
        contents = await recovery.back_up(store, tmp_path / "backup")
    assert contents.lost_versions and list(contents.versions) == ["c2"]
