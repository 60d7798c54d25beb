"""Two real releases side by side: the one with rules version 1, and this one."""

import json
import os
import signal
import subprocess

from fleettune.operator.upgrade import NOTICE
from tests.support.releases import RULES_VERSION_1, check_out
from tests.support.site import FLEETTUNE, Site, running_site, until


def server_log(site: Site, name: str) -> str:
    return (site.folder / "servers" / name / "server.log").read_text()


def test_an_upgrade_stops_the_old_release_and_keeps_every_durable_fact(tmp_path):
    release = check_out(RULES_VERSION_1, tmp_path / "release")
    (folder := tmp_path / "site").mkdir()
    with running_site(folder, command=[str(release / "bin/python"), "-m", "fleettune"]) as old:
        new = Site(folder, FLEETTUNE, old.processes)
        old.write("a/1.jsonl", 40)
        old.write("thief/1.jsonl", 8)
        old.device("a", "--nights", 1)
        old.device("thief", "--nights", 1)
        assert old.json("open", "--wait")["examples"] == 48
        assert [old.processes.pop(name).wait(300) for name in ("a", "thief")] == [0, 0]
        old.run("open")
        assert "Round 2 is open" in new.run("upgrade", "--from", release, code=1)
        old.run("close", "--wait")
        old.run("backup", "old-backup")
        old.run("revoke", "thief")  # after the old release's last snapshot, as is the token
        token, versions = old.run("enroll", "late"), old.json("versions")
        old.run("export", "c1", "before")

        # Before the upgrade the new release writes nothing, so the old one goes on.
        for command in (["versions"], ["status"], ["revoke", "a"]):
            assert "follows rules version 1 and this release 2: run `fleettune upgrade`" in new.run(*command, code=1)
        assert old.json("versions") == versions and "ended with code" not in old.log("up")
        assert "Cannot run" in new.run("upgrade", "--from", "nowhere", code=1)

        aggregator = json.loads(old.page("aggregator-1", "/health"))["pid"]
        os.kill(aggregator, signal.SIGSTOP)
        assert "with 2 devices" in new.run("upgrade", "--from", release)
        assert "already" in new.run("upgrade", "--from", release)
        os.kill(aggregator, signal.SIGCONT)
        for name in ("coordinator-1", "aggregator-1"):  # also when it is started again
            until(lambda name=name: server_log(old, name).count(NOTICE) >= 2)
        refused = subprocess.run([*old.command, "revoke", "a"], cwd=folder, capture_output=True, text=True)
        assert refused.returncode and NOTICE in refused.stderr

        old.stop("up")
        new.up()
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
        assert (night["round"], night["examples"]) == (3, 40)
        handed = [line["version"] for line in new.history("a", "handed")]
        assert handed == sorted(handed) and new.history("a", "refused") == []

        new.run("backup", "new-backup")
        new.stop("up"), new.up("--only", "store")
        assert "follows rules version 1" in new.run("restore", "old-backup", code=1)
