"""`fleettune upgrade` and `restore`, on the store, the backup and the devices' folders that earlier releases wrote."""

import gzip
import json
import shutil
import socket

import pytest

from fleettune.store.folder_format import FORMAT
from fleettune.upgrade.frozen import RELEASES
from fleettune.upgrade.staging import KEPT
from tests.support.s3 import write_credentials
from tests.support.site import Site, until
from tests.upgrade.fixture import (
    DEVICES,
    EXAMPLES_A_NIGHT,
    FROZEN,
    add_examples,
    assert_is_as_reported,
    files_of,
    stored_site,
)


def only(release: str):
    return pytest.mark.parametrize("release", [release])


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def site(release, tmp_path):
    with stored_site(release, tmp_path) as site:
        yield site


def start_devices(site: Site) -> None:
    for name, task in DEVICES.items():
        site.start(name, "device", "--data", name, "--task", task)


def assert_all_is_saved_once(site: Site, nights: int, held_back_before: int) -> None:
    """The devices hold back the same few examples each night, and every other line is acknowledged."""
    for name in DEVICES:
        device = site.json("status", "--device", name)
        held_back = held_back_before + device["lines"]["held_back"]
        assert device["examples_saved"] == nights * EXAMPLES_A_NIGHT - held_back, device


def test_a_deployment_killed_in_mid_round_is_upgraded_through_kills_and_trains_on(site):
    before = files_of(site.folder / "servers")
    for command in ("up", "status", "versions"):
        assert site.run(command, code=1).endswith("run `fleettune upgrade`.")
    assert files_of(site.folder / "servers") == before
    for stage in ("Backing up", "Filling the new store"):
        upgrading = site.start("upgrade", "upgrade", "--archive", "archive")
        site.wait_for("upgrade", stage)
        upgrading.kill()
        upgrading.wait()
        assert "fleettune upgrade" in site.run("up", code=1)
    assert "is upgraded" in site.run("upgrade", "--archive", "archive")
    assert "Nothing" in site.run("upgrade")

    site.up()
    assert_is_as_reported(site, "store")
    assert "stop it" in site.run("upgrade", code=1)
    unsent = site.history("scanner-1", "sent")[-1]["update"]
    start_devices(site)
    until(lambda: not site.json("status")["open"])
    assert unsent in [line["update"] for line in site.history("scanner-1", "acked")]
    until(lambda: not site.json("status")["waiting_for"])
    for name in DEVICES:
        add_examples(site, name, night=4)
    site.run("open", "--wait")
    assert_all_is_saved_once(site, nights=4, held_back_before=18)
    assert not site.json("archive", "archive")["gap"]
    for name in DEVICES:
        shutil.copytree(site.folder / name, site.folder / "devices" / name, symlinks=True)
    site.run("audit", "archive", "--devices", "devices", "--servers", "servers")


@only("0.1.0")
def test_a_leg_that_lost_power_before_its_receipt_is_replayed_and_enters_the_adapter_once(site):
    (site.folder / "scanner-1/.fleettune/outbox").unlink()
    stored = site.history("scanner-1", "sent")[-1]["examples"]
    site.run("upgrade", "--archive", "archive")
    site.up()
    start_devices(site)
    until(lambda: not site.json("status")["open"])
    assert_all_is_saved_once(site, nights=3, held_back_before=12)
    site.run("archive", "archive")
    ledger = [
        json.loads(line)
        for path in site.folder.glob("archive/*")
        for line in gzip.decompress(path.read_bytes()).splitlines()
    ]
    passes = [each for line in ledger if line["night"] == 3 and "replica" in line for each in line["legs"]]
    rehearsals = {line["leg"] for line in ledger if line.get("is_rehearsal")}
    own = [each for each in passes if each["device"] == "scanner-1" and each["leg"] not in rehearsals]
    assert sum(each["pull"] for each in own) == stored
    site.run("audit", "archive", "--servers", "servers")


def test_an_old_backup_is_restored_with_its_carried_update(site):
    shutil.rmtree(site.folder / "servers")
    site.up("--only", "store")
    assert site.json("restore", "backup")["lost_updates"] == {}
    site.stop("up")
    site.up()
    assert_is_as_reported(site, "backup")
    [carried] = site.json("status", "--device", "van-2")["unmerged"]
    start_devices(site)
    site.run("open", "--wait")
    assert not site.json("status", "--device", "van-2")["unmerged"], carried
    assert_all_is_saved_once(site, nights=3, held_back_before=12)


@only("0.1.0")
def test_a_wrong_bucket_costs_nothing_a_node_stays_on_its_own_disk_and_an_old_device_is_told(site):
    node, disk = site.folder / "servers/store-3", site.folder / "disk"
    node.symlink_to(node.rename(disk))
    settings = (site.folder / "cluster.toml").read_text()
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{nobody.getsockname()[1]}"
        site.edit("[store]", f'[store]\nblobs = "s3://mistyped"\ns3_endpoint = "{endpoint}"')
        for keys in site.folder.glob("keys/*/"):
            write_credentials(keys)
        assert "the bucket says" in site.run("upgrade", code=1)
    assert not list(site.folder.glob(f"servers/{KEPT}/backup-*"))
    (site.folder / "cluster.toml").write_text(settings)
    site.run("upgrade")
    assert node.is_symlink() and (disk / f"format-{FORMAT}").exists()

    site.up()
    site.start("old", "device", "--data", "van-1", command=FROZEN["0.1.0"])
    assert site.processes["old"].wait(120) == 1 and "install the servers' release" in site.log("old")
    assert site.json("status")["stages"]["outdated"] == 1
    site.start("van-1", "device", "--data", "van-1")
    until(lambda: site.json("status")["stages"]["outdated"] == 0)


def test_a_later_releases_store_is_refused_with_nothing_changed(site):
    for node in site.folder.glob("servers/store-*"):
        (node / f"format-{FORMAT + 1}").touch()
    before = files_of(site.folder / "servers")
    for command in ("upgrade", "up"):
        assert site.run(command, code=1).endswith("install that release.")
    assert files_of(site.folder / "servers") == before


@only("0.2.0")
def test_a_blob_that_is_away_stops_the_upgrade_and_is_carried_over_once_it_is_back(site):
    away = {
        path: site.folder / f"away-{at}" for at, path in enumerate(site.folder.glob("servers/blobs/**/evaluation*"))
    }
    for path, elsewhere in away.items():
        path.rename(elsewhere)
    assert "Not in the backup: the evaluation set" in site.run("upgrade", code=1)
    for path, elsewhere in away.items():
        elsewhere.rename(path)
    site.run("upgrade")
    site.up("--only", "store")
    assert site.run("scrub") == "Every copy is sound."
