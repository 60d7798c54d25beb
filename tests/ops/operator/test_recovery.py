"""Going back: to an older version, to a backup, and from a theft."""

import asyncio
import shutil
import sys
from dataclasses import replace

import psutil
import pytest

from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.store import backup
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import read_token, write_token
from fleettune.wire.identity import SERVERS_CA_FILE, Credentials, load_seal_key
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import TryAgain
from tests.support.rig import store_answers
from tests.support.servers import sums
from tests.support.site import restore, running_site, until


def test_a_worse_version_is_warned_of_and_rolled_back(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 400)
        site.write("held-out.jsonl", sums(40, seed=1000))
        site.device("a")
        site.run("open", "--wait")
        (first,) = site.json("evaluate", "held-out.jsonl")
        ((good, loss),) = first["losses"].items()
        assert loss < first["base_loss"] / 2

        site.write("a/2.jsonl", [(prompt, f"{(int(answer[0]) + 3) % 7} kilos") for prompt, answer in sums(400)])
        site.run("open", "--wait")
        assert f"`fleettune rollback c1 {good}`" in site.run("evaluate", "held-out.jsonl", "--task=c1", code=3)

        bad = max(row["version"] for row in site.json("versions"))
        assert site.json("rollback", "c1", good)["version"] > bad
        assert site.json("evaluate", "held-out.jsonl", "--task=c1")[0]["warning"] is None
        for folder, options in {"newest": [], "good": ["--version", good], "bad": ["--version", bad]}.items():
            site.run("export", "c1", folder, *options)
        weights = {
            name: (tmp_path / name / "adapter_model.safetensors").read_bytes() for name in ("newest", "good", "bad")
        }
        assert weights["newest"] == weights["good"] != weights["bad"]
        assert f"choose from {good}, {bad}" in site.run("export", "c1", "other", "--version", 1, code=1)
        assert "in the way" in site.run("export", "c1", "good", code=1)


def test_a_device_that_trained_after_the_backup_goes_on_and_a_revoked_one_stays_out(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 40)
        site.write("thief/1.jsonl", 8)
        site.device("a")
        site.device("thief", "--nights", 1)
        site.run("open", "--wait")
        site.run("backup", "monday")
        assert "stop every server" in site.run("restore", "monday", code=1)

        site.run("revoke", "thief")
        for night in (2, 3):
            site.write(f"a/{night}.jsonl", 24)
            assert site.json("open", "--wait")["examples"] == 24

        epochs = []
        for _ in range(2):  # the second restore loses the first one's epoch
            report = restore(site, "monday")
            epochs.append(report["epoch"])
            assert (report["round"], report["lost_updates"]) == (1, {})
            again = site.json("open", "--wait")
            assert (again["round"], again["examples"], again["why"]) == (2, 48, "every device is done")
            assert "revoked" in site.run("device", "--data", "thief", code=1)

        handed = [line["version"] for line in site.history("a", "handed")]
        assert epochs[0] < epochs[1] and handed == sorted(handed) and handed[-1] > epochs[1] * 10**10
        assert site.history("a", "refused") == []


def test_after_a_rekey_the_stolen_keys_open_nothing_and_devices_keep_their_place(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 40)
        site.start("a", "device", "--join", site.run("enroll", "dock", "--depot", 1), "--data", "a", "--nights", 1)
        site.wait_for("a", "Waiting for a round")
        site.run("open", "--wait")
        assert site.processes["a"].wait(300) == 0
        planted, deployment = site.run("enroll", "thief"), site.deployment
        coordinator = deployment.servers["coordinator-1"]
        stolen = shutil.copytree(deployment.keys_of(coordinator), tmp_path / "stolen")
        site.run("backup", "monday")
        restore(site, "monday", rekey=True)

        keys, old_device = deployment.keys_of(coordinator), Credentials.load(tmp_path / "a/.fleettune/keys")
        authority = Credentials.load(keys).servers_ca_pem
        assert load_seal_key(stolen) != load_seal_key(keys)
        (stolen / SERVERS_CA_FILE).write_bytes(authority)  # which is public
        assert asyncio.run(store_answers(deployment, keys)) and not asyncio.run(store_answers(deployment, stolen))
        link = GrpcLink(replace(old_device, servers_ca_pem=authority))
        with pytest.raises(TryAgain):
            link.call(coordinator.address, calls.HELLO, pb.HelloRequest(), 10)
        old = read_token(planted)
        with pytest.raises(UserError, match="withdrawn"):
            Trainer(
                tmp_path / "thief",
                write_token(old.secret, list(old.join_addresses), list(old.coordinators), authority, b""),
            )

        site.write("a/1.jsonl", 24)
        joining = ("device", "--join", site.run("enroll", "dock", "--depot", 1), "--data", "a")
        assert "remove a/.fleettune/keys/certificate.pem" in site.run(*joining, code=1)
        (tmp_path / "a/.fleettune/keys/certificate.pem").unlink()
        site.start("a", *joining)
        site.wait_for("a", f"This is device {old_device.name},")
        assert site.json("open", "--wait")["examples"] == 24


STOPS_AFTER_ITS_FIRST_LEG = """
import os, signal
from fleettune.cli import main
from fleettune.device.training.leg import Leg

def close_and_stop(leg, close=Leg.close):
    close(leg)
    Leg.close = close
    os.kill(os.getpid(), signal.SIGSTOP)

Leg.close = close_and_stop
main()
"""


def test_an_acknowledged_update_that_the_backup_lacks_is_reported_and_trained_again(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 1600)
        site.device("a", command=[sys.executable, "-c", STOPS_AFTER_ITS_FIRST_LEG])
        site.run("open")
        device = psutil.Process(site.processes["a"].pid)
        until(lambda: device.status() == psutil.STATUS_STOPPED)
        site.run("close")  # so the leg's update is carried, and stays unmerged
        device.resume()
        until(lambda: site.history("a", "acked"))
        carried = site.history("a", "acked")[-1]
        assert carried["carried"]
        site.run("backup", "torn")
        taken = backup.manifest_in(tmp_path / "torn")
        taken.blobs.remove(next(key for key in taken.blobs if f"half.{carried['update'][1:]}." in key))
        backup.write_manifest(tmp_path / "torn", taken)

        assert restore(site, "torn")["lost_updates"] == {carried["update"]: "a"}
        position = site.history("a", "sent")[-1]["position"]
        assert site.json("open", "--wait")["examples"] == 1600 - position


def test_the_operator_s_word_starts_two_store_nodes_without_the_third(tmp_path):
    with running_site(tmp_path) as site:
        token = site.run("enroll", "a")
        assert "sound" in site.run("scrub")
        site.stop("up")
        shutil.rmtree(tmp_path / "servers/store-3")
        (tmp_path / "servers/store-3/lock").mkdir(parents=True)  # so that it can never start
        site.start("up", "up")
        until(
            lambda: "both peers must answer" in (tmp_path / "servers/store-1/server.log").read_text().splitlines()[-1]
        )
        assert "does not answer" in site.run("versions", code=1)

        for node in ("store-1", "store-2"):
            site.run("vouch", node, "--yes")
        Trainer(tmp_path / "a", token).close()
        until(lambda: site.metric("store-1", "fleettune_store_copies", stream="LOG") == 2)
