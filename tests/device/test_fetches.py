"""A fetch survives other fetches, kills and power cuts, and every device gets its turn."""

import json
import os
import shutil
from pathlib import Path
from threading import Thread
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import adapter_downloads
from fleettune.device import adapter_files, adapter_install
from fleettune.device.adapter import fetch_adapter
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.limits import Limits
from fleettune.ledger.state import Version
from fleettune.wire import fleet_pb2 as pb
from tests.support.downloads import CONFIG, Coordinator, in_use, subscribed

DAY_S = 86_400


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(adapter_downloads, "PIECE_BYTES", 4096)
    return Coordinator(tmp_path)


def test_a_whole_download_that_another_process_clears_away_is_no_error(coordinator, monkeypatch):
    fetch_piece = adapter_install.Installer._fetch_piece

    def overtaken_at_the_end(*arguments):
        if (reply := fetch_piece(*arguments)) is None:
            monkeypatch.setattr(adapter_install.Installer, "_fetch_piece", fetch_piece)
            coordinator.release("c1", 6), coordinator.fetch()
        return reply

    coordinator.release("c1", 5)
    monkeypatch.setattr(adapter_install.Installer, "_fetch_piece", overtaken_at_the_end)
    assert coordinator.fetch() == 6


def test_a_download_that_another_process_finishes_first_is_no_error(coordinator, monkeypatch):
    def finish_it_meanwhile(*_):
        for draft in coordinator.folder.glob("adapters/*.draft"):
            draft.write_bytes(*coordinator.blobs.values())

    coordinator.release("c1", 5)
    monkeypatch.setattr(adapter_install, "require_room", finish_it_meanwhile)
    assert coordinator.fetch() == 5


def test_two_fetches_that_name_the_base_model_do_not_share_a_draft(coordinator, monkeypatch):
    coordinator.release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
    replace_file, other = adapter_files.replace_file, Thread(target=fetch_adapter, args=(coordinator.folder, "other"))

    def while_the_other_runs(path, data):
        if path.name == "adapter_config.json":
            monkeypatch.setattr(adapter_files, "replace_file", replace_file)
            other.start(), other.join(2)
            assert other.is_alive()
        replace_file(path, data)

    monkeypatch.setattr(adapter_files, "replace_file", while_the_other_runs)
    folder = fetch_adapter(coordinator.folder, "one").folder
    other.join()
    assert json.loads((folder / "adapter_config.json").read_text())["base_model_name_or_path"] == "other"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_fetch_by_root_leaves_the_device_able_to_fetch_the_next_release(coordinator, monkeypatch, tmp_path_factory):
    coordinator.release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
    state, elsewhere = coordinator.folder, tmp_path_factory.mktemp("elsewhere") / "secret"
    elsewhere.touch()
    (state / "adapters").mkdir()
    (state / "adapters/soft").symlink_to(elsewhere.parent), (state / "adapters/hard").hardlink_to(elsewhere)
    os.chown(state, 12345, 12345)
    fetch_adapter(state, "base")
    written = [state / "history.jsonl", state / "adapters/lock", state / "adapter", *(state / "adapter").iterdir()]
    assert {path.stat().st_uid for path in [state / "adapters", *written]} == {12345}
    assert elsewhere.stat().st_uid == elsewhere.parent.stat().st_uid == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_fetch_by_root_that_is_killed_between_pieces_leaves_nothing_of_root_s(coordinator):
    coordinator.release("c1", 5)
    os.chown(coordinator.folder, 12345, 12345)
    coordinator.meddle = Mock(side_effect=[None, None, KeyboardInterrupt])
    with pytest.raises(KeyboardInterrupt):
        coordinator.fetch()  # which has no step after the download to hand its files over
    left = [*coordinator.folder.glob("adapters/*"), coordinator.folder / "adapters"]
    assert any(path.suffix == ".draft" for path in left) and {path.stat().st_uid for path in left} == {12345}


def test_a_draft_that_a_power_cut_has_zeroed_is_fetched_again_at_once(coordinator):
    coordinator.release("c1", 5)
    coordinator.meddle = Mock(side_effect=[None, None, KeyboardInterrupt])
    with pytest.raises(KeyboardInterrupt):
        coordinator.fetch()
    [draft] = coordinator.folder.glob("adapters/*.draft")
    draft.write_bytes(bytes(draft.stat().st_size))
    coordinator.meddle = Mock()
    assert coordinator.fetch() == 5


def test_an_adapter_that_was_half_deleted_is_not_put_in_use_by_a_rollback(coordinator, monkeypatch):
    def killed_after_the_weights(folder):
        (folder / "adapter_model.safetensors").unlink()
        raise KeyboardInterrupt

    coordinator.release("c1", 5), coordinator.fetch()
    first = (cluster := coordinator.state.clusters["c1"]).released
    coordinator.release("c1", 6), coordinator.fetch(), coordinator.release("c1", 7)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(shutil, "rmtree", killed_after_the_weights)
        coordinator.fetch()
    cluster.released = replace(first, number=8)
    coordinator.fetch()
    assert in_use(coordinator) == 8 and (coordinator.folder / "adapter/adapter_model.safetensors").exists()


def overwrite_the_end(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-64] + bytes(64))


@pytest.mark.parametrize("damage", [overwrite_the_end, Path.unlink])
@pytest.mark.parametrize("file", ["adapter_model.safetensors", "adapter_config.json"])
@pytest.mark.parametrize("is_asked", [True, False])
def test_a_damaged_adapter_is_fetched_again(coordinator, damage, file, is_asked):
    wake = subscribed(coordinator, Limits(), "c1")
    coordinator.release("c1", 5), wake()
    whole = (path := coordinator.folder / "adapter" / file).read_bytes()
    damage(path)
    coordinator.fetch() if is_asked else wake(2)
    assert path.read_bytes() == whole and in_use(coordinator) == 5


@pytest.mark.parametrize("caps", [[None], [1, None]])
@pytest.mark.parametrize("is_asked", [False, True])
def test_a_damaged_adapter_of_a_named_task_that_it_only_follows_is_fetched_again(coordinator, is_asked, caps):
    coordinator.release("c2", 4)
    coordinator.state.clusters["c2"].label = "chat"
    subscribed(coordinator, Limits(), "c2")()
    overwrite_the_end(coordinator.folder / "adapters/c2/adapter_model.safetensors")
    (coordinator.folder / "notes.json").unlink()
    coordinator.release("c1", 5), coordinator.release("c2", 6)
    if is_asked:
        coordinator.fetch()
    for night, cap in enumerate(caps, 2):
        subscribed(coordinator, Limits(bytes_a_night=cap), "c1")(night)
    assert in_use(coordinator, "adapters/c2") == 6 and not list(coordinator.folder.glob("adapters/*.wanted"))


def test_a_rollback_does_not_put_a_damaged_copy_in_use(coordinator):
    coordinator.release("c1", 5), coordinator.fetch()
    first, weights = coordinator.state.clusters["c1"].released, coordinator.folder / "adapter/adapter_model.safetensors"
    whole, kept = weights.read_bytes(), weights.resolve()
    coordinator.release("c1", 6), coordinator.fetch(), overwrite_the_end(kept)
    coordinator.state.clusters["c1"].released = replace(first, number=7)
    subscribed(coordinator, Limits(), "c1")()
    assert weights.read_bytes() == whole and in_use(coordinator) == 7


def test_a_power_cut_neither_brings_an_old_adapter_back_nor_a_withdrawn_one(coordinator, monkeypatch):
    def links(folder):
        return {path.name: path.readlink() for path in folder.iterdir() if path.is_symlink()}

    def sync(descriptor):
        if (path := Path(f"/proc/self/fd/{descriptor}").readlink()) in on_disk:
            on_disk[path] = links(path)

    on_disk = {coordinator.folder: {}, coordinator.folder / "adapters": {}}
    monkeypatch.setattr(os, "fsync", sync)
    coordinator.release("c1", 5)
    for change in (
        coordinator.fetch,
        AdapterFolder(coordinator.folder).distrust,
        lambda: AdapterFolder(coordinator.folder).discard("c1"),
    ):
        change()
        assert on_disk == {folder: links(folder) for folder in on_disk}


def test_every_device_gets_a_turn_though_the_fleets_downloads_take_two_days(coordinator):
    state, fetched = coordinator.state, set()
    state.devices = dict.fromkeys(map(str, range(100)), state.devices["a"])
    coordinator.release("c1", 5)
    state.round.open, state.terms, coordinator.now = True, Mock(version_rank=4), lambda: state.released_at

    def waits_s(mb_s):
        hellos = {name: coordinator.service.announce(pb.HelloReply(), name, CONFIG, mb_s) for name in state.devices}
        return {name: hello.fetch_in_s for name, hello in hellos.items()}

    mb_s = max(waits_s(1.0).values()) / (2 * DAY_S)
    for night in range(14):
        state.released_at = night * DAY_S
        tonight = {name for name, wait_s in waits_s(mb_s).items() if wait_s < DAY_S}
        assert len(tonight) < 70
        fetched |= tonight
    assert len(fetched) == 100


def named_base(folder: Path) -> str | None:
    return json.loads((folder / "adapter/adapter_config.json").read_text())["base_model_name_or_path"]


def test_later_releases_name_the_base_model_as_the_application_did(coordinator, monkeypatch):
    coordinator.release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
    fetch_adapter(coordinator.folder, "/models/small")
    wake = subscribed(coordinator, Limits(), "c1")
    coordinator.release("c1", 6), wake()
    assert (in_use(coordinator), named_base(coordinator.folder)) == (6, "/models/small")
    coordinator.state.clusters["c1"].released = Version(7, 2)
    wake()
    assert (in_use(coordinator), named_base(coordinator.folder)) == (7, "/models/small")

    coordinator.state.terms.model, coordinator.state.era = "another model", 8
    coordinator.release("c1", 9)
    assert (coordinator.fetch(), named_base(coordinator.folder)) == (9, None)


def test_a_device_learns_its_tasks_new_name_without_a_new_release(coordinator):
    wake = subscribed(coordinator, Limits())
    coordinator.release("c1", 5)
    for label in ("", "scales", "weights", ""):
        coordinator.state.clusters["c1"].label = label
        wake()
        facts = json.loads((coordinator.folder / "adapter/release.json").read_text())
        assert (facts["cluster"], facts["version"]) == (label or "c1", 5)


def test_the_adapter_that_does_nothing_is_on_the_disk_before_its_facts_say_so(coordinator, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    coordinator.state.clusters["c1"].released = Version(7, 2)
    subscribed(coordinator, Limits(), "c1")()
    *others, facts = (path.stat().st_ino for path in sorted((coordinator.folder / "adapter").iterdir()))
    assert set(others) <= set(synced[: synced.index(facts)])
