"""Servers come and go under a round, on real processes."""

import datetime
import json
import socket
import urllib.error

import pytest

from tests.support.site import FLEETTUNE, running_site, until
from tests.support.slow_disks import WITH_SLOW_DISK, needs_slow_disks

DEVICES = ("a", "b", "c")


def test_a_rolling_restart_loses_no_leg_and_a_new_split_server_takes_legs_in_mid_round(tmp_path):
    with running_site(tmp_path) as site:
        for name in DEVICES:
            site.write(f"{name}/day.jsonl", 150_000)  # more than any machine trains before the round is closed
            site.device(name, "--nights", 1)
        site.run("open")

        def acknowledged() -> list[int]:
            return [len(site.history(name, "acked")) for name in DEVICES]

        def everyone_goes_on() -> None:
            before = acknowledged()
            until(lambda: all(now > then for now, then in zip(acknowledged(), before, strict=True)))

        def pids() -> set[int]:
            return {json.loads(site.page(name, "/health"))["pid"] for name in site.deployment.servers}

        everyone_goes_on()
        site.edit("\nsplit = 1\n", "\nsplit = 2\n")
        old = {json.loads(site.page("split-1", "/health"))["pid"]}
        site.run("reload")
        until(lambda: site.metric("split-2", "fleettune_call_seconds_count", call="Close") > 0)
        assert old < (old := pids())

        site.run("restart")
        assert not old & pids()
        everyone_goes_on()

        site.edit("\nsplit = 2\n", "\nsplit = 1\n")
        site.run("reload")
        everyone_goes_on()
        assert [site.history(name, "abandoned", "refused") for name in DEVICES] == [[], [], []]
        site.run("close", "--wait")
        assert [site.processes[name].wait(120) for name in DEVICES] == [0, 0, 0]

        for name in DEVICES:  # the close ends the replica, and so may cut a last leg short
            *earlier, last = (line["leg"] for line in site.history(name, "handed"))
            assert {line["leg"] for line in site.history(name, "abandoned", "refused")} <= {last}
            acked = [line["update"] for line in site.history(name, "acked")]
            assert acked == [line["update"] for line in site.history(name, "sent")]
            assert acked[: len(earlier)] == [f"u{leg}" for leg in earlier]
        sent = sum(line["examples"] for name in DEVICES for line in site.history(name, "sent"))
        until(lambda: site.metric("coordinator-1", "fleettune_examples") == sent)
        assert "ended with code" not in site.log("up")


def test_a_reload_restarts_only_the_split_servers_whose_share_of_the_cores_has_changed(tmp_path):
    with running_site(tmp_path) as site:

        def after_reloading(before: int, cores: int) -> list[dict]:
            site.edit(f"\nsplit = {before}\n", f"\nsplit = {cores}\n")
            site.run("reload")
            return [json.loads(site.page(server.name, "/health")) for server in site.deployment.of_role("split")]

        four, six = after_reloading(1, 4), after_reloading(4, 6)
        assert [server["cores"] for server in six] == [2, 2, 1, 1]
        assert [old["pid"] == new["pid"] for old, new in zip(four, six, strict=True)] == [False, False, True, True]
        assert "Cores or GPUs that compute: 6." in site.run("status")
        assert "ended with code" not in site.log("up")


def test_a_stop_lets_the_leg_under_way_end_and_the_schedule_opens_the_round(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/day.jsonl", 50_000)
        site.device("a")
        site.edit("# opens_at =", f'opens_at = "{datetime.datetime.now() - datetime.timedelta(minutes=1):%H:%M}"')
        site.run("restart", "coordinator")
        until(lambda: site.metric("split-1", "fleettune_slots_taken") == 1)
        assert "still open" in site.run("open", code=1)
        assert "already runs" in site.run("up", code=1)

        assert site.stop("up") == 0
        site.up()
        legs = len(site.history("a", "handed"))
        until(lambda: len(site.history("a", "acked")) >= legs)
        assert site.history("a", "abandoned", "refused") == []


def test_a_restart_stops_nothing_if_a_server_could_not_start_on_the_changed_file(tmp_path):
    with running_site(tmp_path) as site, socket.create_server(("127.0.0.1", 0)) as taken:
        port, file = site.deployment.machines[0].port, tmp_path / "cluster.toml"
        good = file.read_text()

        def pids() -> set[int]:
            return {json.loads(site.page(name, "/health"))["pid"] for name in site.deployment.servers}

        before = pids()
        for role, old, new, complaint in (
            ((), "version_rank = 32", "version_rank = 64", "version_rank is 64 and the deployment's is 32"),
            ((), "token_limit = 192", 'model = "missing"', "missing"),
            ((), "# budget_mb =", "budget_mb = 1", "holds no slot"),
            ((), 'keys = "keys"', 'keys = "elsewhere"', "has no keys"),
            (("store-1",), "store = 3", "store = 6", "old order and number"),
            (("split",), f"port = {port}", f"port = {taken.getsockname()[1] - 60}", "cannot listen"),
        ):
            site.edit(old, new)
            error = site.run("restart", *role, code=1)
            assert "Nothing was restarted" in error and complaint in error, error
            file.write_text(good)
            assert pids() == before


@needs_slow_disks
def test_status_names_the_slow_disks_that_stop_the_store(tmp_path):
    with running_site(tmp_path) as site:
        site.stop("up")
        site.start("up", tmp_path / "sync", *FLEETTUNE, "up", command=WITH_SLOW_DISK)
        site.wait_for("up", "are up")
        (tmp_path / "sync").write_text("60")
        until(lambda: site.metric("store-2", "fleettune_store_sync_seconds") > 1)
        said = site.run("status", code=1)
        assert "store-2 runs, but its disk is slow" in said and "fleettune up" not in said


def test_a_server_on_other_terms_is_refused_and_the_others_go_on(tmp_path):
    with running_site(tmp_path) as site:
        site.edit("version_rank = 32", "version_rank = 64")
        site.edit("\nsplit = 1\n", "\nsplit = 2\n")
        site.edit("aggregator = 1", "aggregator = 2")
        site.start("reload", "reload")
        for name in ("split-2", "aggregator-2"):
            site.wait_for("up", f"{name}: This machine's version_rank is 64 and the deployment's is 32")
            with pytest.raises((urllib.error.URLError, ConnectionError)):
                site.page(name, "/health")
        assert site.metric("split-1", "fleettune_healthy") == 1

        site.stop("reload"), site.stop("up")
        site.edit("version_rank = 64", "version_rank = 32")
        site.edit("version_rank = 32", "version_rank = 8")
        assert "version_rank is 8 and the deployment's is 32" in site.run("up", code=1).splitlines()[-1]


def test_the_token_limit_changes_between_rounds_and_what_was_skipped_is_then_trained(tmp_path):
    def chat(words: int, tag: str) -> str:
        turns = [
            ("user", f"Note {tag}"),
            ("assistant", "Go on."),
            ("user", "That is all."),
            ("assistant", "box " * words),
        ]
        return json.dumps({"messages": [{"role": role, "content": text} for role, text in turns]}) + "\n"

    with running_site(tmp_path) as site:
        (tmp_path / "a").mkdir()
        (tmp_path / "a/day.jsonl").write_text(chat(5, "first") + chat(950, "second") + chat(950, "third"))
        site.device("a")
        assert site.json("open", "--wait")["examples"] == 1
        assert "2 examples skipped, on a (2)." in site.run("status") and "too long" in site.log("a")

        site.edit("token_limit = 192", "token_limit = 2048")
        site.run("restart")
        assert site.json("open", "--wait")["examples"] == 2
        assert sum(line["tokens"] for line in site.history("a", "sent")) > 3800
        assert site.json("status")["data_problems"] == {}
