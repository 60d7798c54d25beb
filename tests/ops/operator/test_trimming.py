"""A deployment that outlives the records which its store keeps."""

import gzip
import json
import os
import shutil
import signal

from tests.support.site import running_site, until


def test_the_log_is_trimmed_and_readers_archives_and_backups_go_on(tmp_path):
    with running_site(tmp_path, "aggregator.ledger_rounds=1") as site:

        def night(number: int) -> None:
            site.write(f"a/{number}.jsonl", [(f"{number} times {count} is", "many") for count in range(16)])
            assert site.json("open", "--wait")["examples"] == 16

        site.write("a/0.jsonl", [])
        site.device("a")
        for number in (1, 2, 3):
            night(number)
            assert site.json("archive", "archive")["gap"] is False
        until(lambda: "trimming" in (tmp_path / "servers/aggregator-1/server.log").read_text())
        assert site.json("archive", "too-late")["gap"] is True
        assert site.json("status")["round"] == 3

        site.run("trim", "--yes")
        site.run("backup", "monday")
        assert json.loads((tmp_path / "monday/manifest.json").read_text())["first_sequence"] > 1
        assert "sound" in site.run("scrub")
        site.stop("up")
        shutil.rmtree(tmp_path / "servers")
        site.up("--only", "store")
        assert site.json("restore", "monday")["round"] == 3
        site.stop("up"), site.up()
        night(4)

        site.run("archive", "archive")
        files = sorted((tmp_path / "archive").iterdir())
        lines = [json.loads(line) for file in files for line in gzip.decompress(file.read_bytes()).splitlines()]
        updates = [line["update"] for line in lines if line["kind"] == "update" and line["device"]]
        merged = [update for line in lines if line["kind"] == "version" for update in line["updates"]]
        assert updates == [line["update"] for line in site.history("a", "acked")]
        assert all(merged.count(update) == 1 for update in updates)

        coordinator = json.loads(site.page("coordinator-1", "/health"))["pid"]
        os.kill(coordinator, signal.SIGSTOP)
        until(lambda: "coordinator-1" in " ".join(site.json("status")["warnings"]))
        for store_node in ("store-1", "store-2", "store-3"):  # which drops what waits in the coordinator's sockets
            site.run("restart", store_node)
        site.run("enroll", "b")
        site.run("trim", "--yes")
        site.run("enroll", "c")
        os.kill(coordinator, signal.SIGCONT)
        until(lambda: "trimmed past" in (tmp_path / "servers/coordinator-1/server.log").read_text())
        night(5)
