"""What the application on a device gets of each release: a GGUF file, and word of it."""

import asyncio
import shutil
import subprocess
from unittest.mock import Mock

import gguf
import psutil
import pytest

from fleettune import hooks
from fleettune.device import adapter_files
from fleettune.device.adapter import Released, fetch_adapter
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.announcing import Announcer
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from tests.support.downloads import Coordinator, in_use, subscribed
from tests.support.site import until


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    (coordinator := Coordinator(tmp_path)).pretend_to_be_called(monkeypatch)
    coordinator.release("c1", 5)
    return coordinator


def version_in_gguf(coordinator: Coordinator) -> int:
    tensors = gguf.GGUFReader(coordinator.folder / "adapter" / "adapter.gguf").tensors
    factors = (gguf.dequantize(each.data, each.tensor_type) for each in tensors if each.name.endswith("lora_b"))
    [mark] = {round(float(each.mean(dtype=float))) for each in factors}
    return mark


def test_gguf_is_made_for_the_adapter_that_a_device_has_and_for_each_later_one(coordinator):
    assert not (fetch_adapter(coordinator.folder).folder / "adapter.gguf").exists()
    coordinator.offsets.clear()
    fetch_adapter(coordinator.folder, gguf=True)
    assert version_in_gguf(coordinator) == 5 and not coordinator.offsets
    coordinator.release("c1", 6)
    assert coordinator.fetch() == version_in_gguf(coordinator) == 6


def test_a_damaged_gguf_is_made_again_in_the_next_round(coordinator):
    path = fetch_adapter(coordinator.folder, gguf=True).folder / "adapter.gguf"
    path.write_bytes((sound := path.read_bytes())[:-100] + bytes(100))
    subscribed(coordinator, Mock(bytes_a_night=None), "c1")()
    assert path.read_bytes() == sound


def test_the_application_is_told_when_its_gguf_is_made_again(coordinator):
    path = fetch_adapter(coordinator.folder, gguf=True).folder / "adapter.gguf"
    (announcer := Announcer(folder := AdapterFolder(coordinator.folder), told := Mock())).tell()
    path.write_bytes(b"")
    folder.drop_damaged(), announcer.tell(), announcer.tell()
    assert told.call_count == 2


def test_the_link_does_not_move_to_an_adapter_whose_gguf_found_no_room(coordinator, monkeypatch):
    fetch_adapter(coordinator.folder, gguf=True)
    coordinator.release("c1", 6)
    with monkeypatch.context() as full, pytest.raises(UserError, match="No space"):
        full.setattr(adapter_files, "require_room", Mock(side_effect=OSError(28, "No space")))
        fetch_adapter(coordinator.folder)
    assert in_use(coordinator) == version_in_gguf(coordinator) == 5
    assert coordinator.fetch() == version_in_gguf(coordinator) == 6


def test_a_copy_that_followed_the_links_is_still_updated_with_its_gguf(coordinator):
    link = fetch_adapter(coordinator.folder, gguf=True).folder
    place = link.resolve()
    link.unlink()
    shutil.copytree(place, link)
    coordinator.release("c1", 6)
    assert coordinator.fetch() == version_in_gguf(coordinator) == 6


def test_the_application_is_told_once_of_each_change_of_weights_even_across_restarts(coordinator):
    folder, told = AdapterFolder(state := coordinator.folder), []
    for cluster, version in ("c1", 5), ("c1", 5), ("c2", 7), ("c1", 8):
        coordinator.release(cluster, version)
        fetch_adapter(state, task=cluster * (cluster == "c2"))
        Announcer(folder, told.append).tell()
    folder.prefer("c2")
    Announcer(folder, told.append).tell()
    links = ["adapter", "adapters/c2", "adapter", "adapter"]
    assert told == list(map(Released, map(state.joinpath, links), ["c1", "c2", "c1", "c2"], [5, 7, 8, 7]))


def test_a_callback_that_raises_is_called_again_by_the_next_night_and_not_at_each_call(coordinator, caplog):
    coordinator.fetch()
    on_release = Mock(side_effect=[RuntimeError("not ready"), None])
    for calls in 1, 2, 2:
        (tonight := Announcer(AdapterFolder(coordinator.folder), on_release)).tell()
        tonight.tell()
        assert on_release.call_count == calls
    assert "not told of version 5 of c1: not ready" in caplog.text


def test_a_hook_gets_its_facts_as_variables_and_its_failure_is_raised(tmp_path):
    with pytest.raises(subprocess.CalledProcessError, match="status 3"):
        hooks.run_hook('echo "$FLEETTUNE_TASK" > "$FLEETTUNE_OUT"; exit 3', task="$(a b)", out=tmp_path / "o ut")
    assert (tmp_path / "o ut").read_text() == "$(a b)\n"


def test_a_hook_that_hangs_is_killed_with_its_children(tmp_path, monkeypatch):
    wait = subprocess.Popen.wait

    def run_out(shell, timeout=None):
        until(lambda: (tmp_path / "child").exists() and (tmp_path / "child").read_text())
        return wait(shell, timeout and 0.01)

    monkeypatch.setattr(subprocess.Popen, "wait", run_out)
    monkeypatch.setattr(hooks, "LONGEST_S", 0)
    with pytest.raises(subprocess.TimeoutExpired):
        hooks.run_hook(f"sleep 999 & echo $! > {tmp_path}/child; wait")
    child = {"pid": int((tmp_path / "child").read_text()), "status": psutil.STATUS_SLEEPING}
    until(lambda: child not in [each.info for each in psutil.process_iter(["pid", "status"])])


@pytest.mark.parametrize("on_release", [asyncio.sleep, "systemctl restart my-llama"])
def test_a_callback_that_would_never_run_is_refused(tmp_path, on_release):
    with pytest.raises(UserError, match="a function that is not async"):
        Trainer(tmp_path, on_release=on_release)
