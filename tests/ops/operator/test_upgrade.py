"""Two real releases side by side: the one with rules version 1, and this one."""

import os
import signal
import subprocess

import psutil

from fleettune.ops.launch import old_settings
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import read_toml, validated
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.upgrade import NOTICE
from tests.support.releases import RULES_VERSION_1, check_out
from tests.support.site import FLEETTUNE, Site, running_site, until


def server_log(site: Site, name: str) -> str:
    return (site.folder / "servers" / name / "server.log").read_text()


def is_aggregator(process: psutil.Process) -> bool:
    return process.cmdline()[-1] == "aggregator-1"


def test_an_upgrade_stops_the_old_release_and_keeps_every_durable_fact(tmp_path):
    release = check_out(RULES_VERSION_1, tmp_path / "release")
    (folder := tmp_path / "site").mkdir()
    with running_site(folder, command=[str(release / "bin/python"), "-m", "fleettune"]) as old:
        new = Site(folder, FLEETTUNE, old.processes)
        old.write("a/1.jsonl", 40)
        old.write("thief/1.jsonl", 8)
        old.device("a")
        old.device("thief", "--nights", 1)
        assert old.json("open", "--wait")["examples"] == 48
        assert old.processes.pop("thief").wait(300) == 0

        (aggregator,) = (each.pid for each in psutil.Process(old.processes["up"].pid).children() if is_aggregator(each))
        old.write("a/1.jsonl", [("A late parcel for", "bay 9")])
        os.kill(aggregator, signal.SIGSTOP)
        sent = len(old.history("a", "sent"))
        old.run("open")
        until(lambda: len(old.history("a", "sent")) > sent)
        assert "Round 2 is open" in new.run("upgrade", "--from", release, code=1)
        old.run("close")
        os.kill(aggregator, signal.SIGCONT)
        until(lambda: old.history("a", "acked")[-1]["carried"])
        until(lambda: "Round 2:" in old.log("a"))
        old.stop("a")
        assert "run its `fleettune open` and `fleettune close --wait`" in new.run("upgrade", "--from", release, code=1)
        old.run("open"), old.run("close", "--wait")
        old.run("backup", "old-backup")
        old.run("revoke", "thief")  # after the old release's last snapshot, as is the token
        token, versions = old.run("enroll", "late"), old.json("versions")
        old.run("export", "c1", "before")

        # Before the upgrade the new release writes nothing, so the old one goes on.
        machines = read_toml(folder / "cluster.toml")["machines"]
        (folder / "bare.toml").write_text(as_toml(validated(Deployment, {"machines": machines}, "")))
        for command in (["versions"], ["status"], ["revoke", "a"]):
            refusal = new.run(*command, "--cluster", "bare.toml", code=1)
            assert "follows rules version 1 and this release 2: run `fleettune upgrade`" in refusal
        assert old.json("versions") == versions and "ended with code" not in old.log("up")
        assert "Cannot run" in new.run("upgrade", "--from", "nowhere", code=1)

        os.kill(aggregator, signal.SIGSTOP)
        assert "with 2 devices" in new.run("upgrade", "--from", release)
        assert "already" in new.run("upgrade", "--from", release)
        os.kill(aggregator, signal.SIGCONT)
        for name in ("coordinator-1", "aggregator-1"):
            until(lambda name=name: NOTICE in server_log(old, name) and f"{name} ended with code 1" in old.log("up"))
        revoking = [*old.command, "revoke", "a", "--cluster", "cluster.toml.old"]
        refused = subprocess.run(revoking, cwd=folder, capture_output=True, text=True)
        assert refused.returncode and NOTICE in refused.stderr

        old.stop("up")
        new.edit("held_back = 8", "held_back = 0")
        new.up()
        assert new.deployment.coordinator.idle_call_s == 0.3
        assert [row["version"] for row in new.json("versions")] == [row["version"] for row in versions]
        new.run("export", "c1", "after")
        before, after = ((folder / name / "adapter_model.safetensors").read_bytes() for name in ("before", "after"))
        assert before == after
        assert "revoked" in new.run("device", "--data", "thief", code=1)

        new.write("a/2.jsonl", [(f"{number} boxes of", "bolts") for number in range(24)])
        new.write("late/1.jsonl", 16)
        new.start("a", "device", "--data", "a")
        new.start("late", "device", "--join", token, "--data", "late")
        for name in ("a", "late"):
            new.wait_for(name, "Waiting for a round")
        night = new.json("open", "--wait")
        assert (night["round"], night["examples"]) == (4, 40)
        handed = [line["version"] for line in new.history("a", "handed")]
        assert handed == sorted(handed) and new.history("a", "refused") == []

        assert "saved in round 1" in new.run("status", "--update", new.history("a", "acked")[0]["update"])

        new.run("backup", "new-backup")
        new.stop("up"), new.up("--only", "store")
        assert "follows rules version 1" in new.run("restore", "old-backup", code=1)


def test_only_chosen_and_fixed_settings_are_carried_over_under_their_new_names(monkeypatch):
    monkeypatch.setitem(old_settings.RENAMED, "store.old_gb", "store.max_gb")
    written = {"token_limit": 192, "data": "servers", "store": {"old_gb": 9, "gone": 1, "gone_unnoticed": 2}}
    carried = old_settings.carried_over(written, chosen={"store": {"old_gb": 9, "gone": 1}})
    assert carried == ({"token_limit": 192, "store": {"max_gb": 9}}, ["store.gone"])
