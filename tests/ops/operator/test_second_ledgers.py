"""A store that has lost sight of its disks does not become the deployment's."""

import shutil

import psutil

from fleettune.device.trainer import Trainer
from fleettune.ops.launch.logs import LOG_FILE
from tests.support.site import running_site, until


def test_a_changed_data_folder_is_refused_until_the_stores_folders_are_moved_too(tmp_path):
    with running_site(tmp_path, "store.blobs=folder") as site:
        Trainer(tmp_path / "anna", site.run("enroll", "anna")).close()
        site.stop("up")
        site.edit('data = "servers"', 'data = "big-disk"')
        up = site.start("up", "up")
        until(lambda: "are up" in site.log("up") or up.poll() is not None)
        assert "store-1 would start empty" in site.log("up")
        for folder in list(tmp_path.glob("servers/store-*")):
            folder.rename(tmp_path / "big-disk" / folder.name)
        site.start("up", "up")
        site.wait_for("up", "big-disk/blobs, which is gone")
        assert "are up" not in site.log("up")
        (tmp_path / "servers/blobs").rename(tmp_path / "big-disk/blobs")
        site.wait_for("up", "are up")
        assert site.json("status", "--device", "anna")["device"] == "anna"


def test_nobody_is_enrolled_in_a_store_that_began_empty_while_its_disks_were_away(tmp_path):
    """With one device in it, it would tell all the others that they are not enrolled, and they would erase and end."""
    with running_site(tmp_path) as site:
        site.run("enroll", "anna")
        site.stop("up")
        (tmp_path / "servers").rename(tmp_path / "not-mounted")
        site.up("--only", "store")
        assert "restore a backup" in site.run("enroll", "ben", code=1)
        (tmp_path / "authority/store.txt").unlink()
        site.run("enroll", "ben")


def test_a_node_that_dies_after_data_was_edited_does_not_come_back_on_empty_folders(tmp_path):
    with running_site(tmp_path, "store.blobs=folder") as site:
        site.edit('data = "servers"', 'data = "big-disk"')
        servers = psutil.Process(site.processes["up"].pid).children()
        next(each for each in servers if each.cmdline()[-1] == "store-1").kill()
        log = tmp_path / "servers/store-1" / LOG_FILE
        until(lambda: "store-1 would start empty" in log.read_text() or (tmp_path / "big-disk/blobs").exists())
        assert not (tmp_path / "big-disk").exists()


def test_a_node_moves_to_a_copy_of_data_only_with_its_whole_machine(tmp_path):
    with running_site(tmp_path, "store.blobs=folder") as site:
        site.stop("up")
        copy = shutil.copytree(tmp_path / "servers", tmp_path / "big-disk") / "store-1"
        copied_at, log = copy.stat().st_mtime_ns, tmp_path / "servers/store-1" / LOG_FILE
        site.up("--only", "store")
        site.edit('data = "servers"', 'data = "big-disk"')
        servers = psutil.Process(site.processes["up"].pid).children()
        next(each for each in servers if each.cmdline()[-1] == "store-1").kill()
        until(lambda: "store-1 last ran from" in log.read_text() or copy.stat().st_mtime_ns != copied_at)
        assert copy.stat().st_mtime_ns == copied_at
        site.stop("up")
        site.up("--only", "store")
        assert copy.stat().st_mtime_ns != copied_at
