"""Trouble with one disk ends neither `fleettune up` nor another server, and its node rejoins once it is mended."""

import errno
import json
import os
import signal
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.disks import check_node_has_not_moved
from fleettune.ops.launch.preflight import check_stored_formats
from fleettune.ops.operator import machine, session
from fleettune.ops.operator.new_deployment import found
from tests.support.site import running_site, until


def test_up_outlasts_a_node_that_cannot_write_and_a_blobs_folder_that_is_mounted_late(tmp_path):
    with running_site(tmp_path, "store.blobs=folder") as site:
        unwritable = [tmp_path / "servers/store-3" / name for name in ("server.log", "lock")]
        for path in unwritable:  # which stops root too
            path.unlink()
            path.mkdir()
        os.kill(json.loads(site.page("store-3", "/health"))["pid"], signal.SIGKILL)
        until(lambda: "store-3 runs, but its disk takes no writes" in str(site.json("status")["warnings"]))
        site.run("enroll", "anna")
        for path in unwritable:
            path.rmdir()
        until(lambda: "store-3" not in str(site.json("status")["warnings"]))

        assert site.stop("up") == 0
        (tmp_path / "servers/blobs").rename(tmp_path / "not-mounted")
        site.start("up", "up", "--only", "store")
        until(lambda: "which is gone" in site.log("up") + site.log("servers/store-1/server"))
        (tmp_path / "not-mounted").rename(tmp_path / "servers/blobs")
        site.wait_for("up", "are up")


@pytest.mark.parametrize("blobs", ["nodes", "s3://bucket"])
def test_the_checks_of_up_and_of_a_command_pass_over_a_disk_that_hangs(tmp_path, monkeypatch, blobs):
    def hanging(call):
        def look(path=".", *arguments, **options):
            if "servers/store-3" in str(path):
                assert threading.current_thread().daemon, "nothing may wait for this"
                mended.wait()
            return call(path, *arguments, **options)

        return look

    found(tmp_path, [], 7400, None, [f"store.blobs={blobs}"])
    deployment, mended = Deployment.load(tmp_path / "cluster.toml"), threading.Event()
    (tmp_path / "servers/store-3").mkdir(parents=True)
    monkeypatch.setattr(machine, "check_ports", lambda _: None)
    monkeypatch.setattr(session.Store, "connect", AsyncMock())
    machine.prepare(deployment, nodes := deployment.of_role("store"))
    with monkeypatch.context() as patches:
        patches.setattr("fleettune.store.disk_probe.HUNG_AFTER_S", 0.1, raising=False)
        for name in "stat", "lstat", "scandir", "listdir":
            patches.setattr(os, name, hanging(getattr(os, name)))
        check_stored_formats(deployment, nodes), machine.prepare(deployment, nodes)
        check_node_has_not_moved(deployment, nodes[0])
        assert session.on_store(tmp_path / "cluster.toml", AsyncMock(return_value="done")) == "done"
    mended.set()


def test_up_says_that_it_waits_while_the_disk_of_data_hangs(tmp_path, monkeypatch):
    def hanging(path, *arguments, stat=os.stat, **options):
        if path == tmp_path and not has_said.is_set():
            assert threading.current_thread().daemon, "it would wait in silence"
            has_said.wait()
        return stat(path, *arguments, **options)

    has_said = threading.Event()
    with monkeypatch.context() as patches:
        patches.setattr("fleettune.store.disk_probe.HUNG_AFTER_S", 0.1)
        patches.setattr(machine.log, "warning", lambda _, folder: folder == tmp_path and has_said.set())
        patches.setattr(os, "stat", hanging)
        with machine.claimed(SimpleNamespace(data=tmp_path), "host", ""):
            assert has_said.is_set()


def test_up_starts_on_a_read_only_disk_and_no_other_process_is_taken_for_it(tmp_path, monkeypatch):
    def read_only(path, mode="r", *, real=Path.open):
        if mode != "r":
            raise OSError(errno.EROFS, "Read-only file system")
        return real(path)

    deployment = SimpleNamespace(data=tmp_path)
    with machine.claimed(deployment, "host", ""):
        assert machine._supervisor(deployment, "host").pid == os.getpid()
    (tmp_path / "host.pid").write_text(f"{os.getppid()}\n")
    monkeypatch.setattr(Path, "open", read_only)
    with machine.claimed(deployment, "host", ""):
        with pytest.raises(UserError, match="already runs"), machine.claimed(deployment, "host", ""):
            pass
        with pytest.raises(UserError, match="does not name"):
            machine._supervisor(deployment, "host")
