"""A full disk or a kill costs a device little time, and neither its count of bytes nor its count of examples."""

import errno
import logging
import resource
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device.disk import Disk
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.wire import calls
from fleettune.wire.identity import Credentials
from tests.support.limited import limited
from tests.support.nights import history, night
from tests.support.servers import running_servers

CAP = 2 << 20
FULL = OSError(errno.ENOSPC, "No space left on device")


class Killed(BaseException):
    pass


async def test_a_kill_in_mid_leg_forgets_no_bytes(tmp_path):
    def kill_at_the_second_step(call, reply):
        steps.extend([reply] * (call is calls.BACKWARD))
        if len(steps) == 2:
            raise Killed
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        steps = []
        device, traffic = limited(servers, "a", 400, kill_at_the_second_step, bytes_a_night=CAP)
        with pytest.raises(Killed):
            await night(device)
        [notes] = tmp_path.rglob("notes.json")
        assert traffic.up + traffic.down <= Disk(notes.parent).notes.spending[1] < CAP


async def test_a_night_that_is_tried_again_reports_all_that_it_saved(tmp_path, monkeypatch, caplog):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
            patch.setattr(Disk, "clear_pending", Mock(side_effect=FULL))
            await night(limited(servers, "a", 40)[0])
        with caplog.at_level(logging.INFO):
            await night(limited(servers, "a", 40)[0])
        assert "40 examples saved" in caplog.text


async def test_no_leg_is_trained_whose_update_the_disk_has_no_room_for(tmp_path, monkeypatch):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        monkeypatch.setattr(shutil, "disk_usage", lambda path: (1 << 30, 0, 100 if path.name == "a" else 1 << 30))
        with pytest.raises(OSError, match="No space"):
            await night(limited(servers, "a", 40)[0])
        assert not history(servers, "a", "trained")


def test_after_an_update_could_not_be_written_no_leg_begins_until_one_can(tmp_path):
    (draft := tmp_path / "outbox.draft").symlink_to("/dev/full")
    with pytest.raises(OSError, match="No space"):
        Disk(tmp_path).require_room(1000)
    draft.unlink(), draft.touch(), Disk(tmp_path).require_room(1000)
    assert not list(tmp_path.iterdir())


def test_a_device_looks_at_its_full_disk_again_within_seconds(tmp_path, monkeypatch):
    (tmp_path / "coordinators").touch(), (tmp_path / "fleettune.lock").touch()
    monkeypatch.setattr(Trainer, "_identify", lambda _: Credentials("a", "device", b"", b"", b"", b""))
    monkeypatch.setattr("fleettune.device.trainer.GrpcLink", Mock(side_effect=FULL))
    with Trainer(tmp_path) as trainer:
        trainer._limits.stopping = Mock(is_set=Mock(side_effect=[False] * 9 + [True]))
        trainer.train_nightly(tmp_path / "data")
        waits = [call.args[0] for call in trainer._limits.stopping.wait.call_args_list]
    assert waits[0] <= 5 and max(waits) < 30


def test_a_write_that_fails_gives_its_room_back(tmp_path):
    write = "import pathlib, fleettune.wire.files as f; f.replace_file(pathlib.Path('outbox'), bytes(9000))"
    done = subprocess.run(
        [sys.executable, "-B", "-c", write],
        cwd=tmp_path,
        capture_output=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)),
    )
    assert b"File too large" in done.stderr and not any(path.stat().st_size for path in tmp_path.iterdir())


def test_a_disk_that_fills_after_the_last_night_is_named_in_one_line(tmp_path, monkeypatch):
    (tmp_path / "coordinators").touch(), (tmp_path / "fleettune.lock").touch()
    monkeypatch.setattr(Trainer, "_identify", lambda _: Credentials("a", "device", b"", b"", b"", b""))
    monkeypatch.setattr(Trainer, "_take_part", Mock(return_value=(1, Mock(morning=Mock(side_effect=FULL)))))
    with Trainer(tmp_path) as trainer, pytest.raises(UserError, match="No space"):
        trainer.train_nightly(tmp_path / "data", nights=1)


def test_a_device_that_starts_on_a_full_disk_says_so_once_and_waits_for_room(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("fleettune.device.trainer.FIRST_RETRY_S", 0)
    monkeypatch.setattr(Disk, "prepare", Mock(side_effect=[FULL, FULL, None]))
    result = CliRunner().invoke(main, ["device", "--state", str(tmp_path)])
    assert "has not joined yet" in result.output and caplog.text.count("No space left") == 1


@pytest.mark.parametrize("option", ["--inbox", "--data"])
@pytest.mark.parametrize("has_joined", [True, False])
def test_only_a_device_that_has_joined_starts_while_its_folder_is_missing(tmp_path, monkeypatch, option, has_joined):
    monkeypatch.setattr("fleettune.device.trainer.Trainer", Mock(side_effect=UserError("It has started.")))
    monkeypatch.setattr(logging, "basicConfig", Mock())
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    if has_joined:
        (tmp_path / "keys").mkdir(), (tmp_path / "keys/certificate.pem").touch()
    result = CliRunner().invoke(main, ["device", "--state", str(tmp_path), option, str(tmp_path / "card")])
    assert ("It has started." if has_joined else "does not exist") in result.output
