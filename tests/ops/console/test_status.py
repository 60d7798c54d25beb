import asyncio
import json
import re
import time

import msgspec
import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ledger.scores import Score, Scores
from fleettune.ledger.state import State
from fleettune.ops.console import watch
from fleettune.ops.console.overview import explain_round
from fleettune.ops.status import stages
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_device, explain_update
from fleettune.ops.status.progress import progress
from fleettune.store.presence import Sizes
from fleettune.wire.refusals import Reason
from tests.support.emulation import calm_workload, start, trouble_devices
from tests.support.scripted import Script
from tests.support.site import running_site, until


@pytest.fixture
def script(monkeypatch):
    """After 20 s, 100 examples are merged and 400 are left, 100 of them on a device that cannot train."""
    monkeypatch.setattr(stages, "SILENT_S", 15)
    script = Script(dict.fromkeys(("done", "training", "waiting", "silent", "refused", "unheard"), "scanner"))
    script.open(window_s=100)
    script.found()
    for name in ("done", "training", "waiting", "silent"):
        script.report_backlog(name, 100, "c1")
    script.report_backlog("refused", 100, excuse=Reason.TOO_SMALL)
    script.assign("silent", "c1")
    script.now += 19
    script.leg("done", "c1", 100)
    script.publish("c1")
    script.assign("training", "c1")
    return script


def test_it_says_what_the_round_waits_for(script, console_of):
    view = console_of(script, down={"aggregator-1"}).overview()
    assert view.waiting_for == [
        "a server in the role aggregator",
        "1 device training",
        "1 device between legs",
        "1 device silent past the end of a leg",
        "1 device not heard from in this round",
    ]
    assert (view.examples_saved, view.examples_left, view.refusals) == (100, 400, {"too_small": 1})
    assert all(
        explain_device(console_of(script).digest, script.now, name).facts["stage"] == name for name in script.kinds
    )


def test_a_reader_that_begins_in_the_middle_of_a_round_counts_from_there(script, console_of):
    late = Digest(msgspec.msgpack.decode(msgspec.msgpack.encode(script.state), type=State))
    late.state, heard = script.state, len(script.lines)
    script.now += 4
    script.leg("waiting", "c1", 60)
    script.publish("c1")
    for line in script.lines[heard:]:
        late.hear(line)
    view = progress(late, script.now, 1.0)
    assert view.stages_by_kind == console_of(script).overview().stages_by_kind
    assert (view.counted_from_s, view.examples_per_s) == (20, 60 / (view.elapsed_s - 20))


def test_it_names_a_split_server_whose_token_limit_is_too_low_for_any_work(script, console_of):
    console = console_of(script)
    for role, limits in (("coordinator", [384]), ("split", [192, 512])):
        members = console.watch.rosters[role].alive()
        members[:] = [msgspec.structs.replace(m, sizes=Sizes(n, 16)) for m, n in zip(members, limits, strict=True)]
    assert [each.partition(",")[0] for each in console.overview().warnings] == ["No work goes to split-1"]


def test_it_says_when_the_round_will_end(script, console_of):
    assert console_of(script).overview().outlook.startswith("The devices at work should finish in about 40 s.")
    assert (
        console_of(script)
        .overview()
        .outlook.endswith(
            "The round stays open for 2 absent devices, for up to 70 s, unless you run `fleettune close`."
        )
    )
    script.propose(r.Revoke("silent"))
    script.report_backlog("unheard", 0, "c1")
    assert console_of(script).overview().outlook.startswith("Round 1 should end in about 40 s, with 30 s to spare.")
    script.report_backlog("unheard", 300, "c1")
    assert console_of(script).overview().outlook == (
        "Round 1 will end in 70 s, at this pace 150 examples short. "
        "It may take longer: the speed of 3 devices is not known yet."
    )
    script.close()
    assert explain_round(console_of(script).overview()).sentences[0] == "Round 1 closed 0 s ago: every device is done."


def test_no_shortfall_is_forecast_from_the_first_leg_to_end(console_of):
    names = [f"d{number}" for number in range(20)]
    script = Script(dict.fromkeys(names, "scanner"))
    script.open(window_s=300)
    script.found()
    for name in names:
        script.report_backlog(name, 100, "c1")
    for name in names[1:]:
        script.assign(name, "c1")
    script.now += 39
    script.leg(names[0], "c1", 100)
    script.publish("c1")
    assert console_of(script).overview().outlook.endswith("Most first legs are still under way.")


def test_the_forecast_waits_for_a_slow_device_however_fast_the_fleet_has_been(console_of):
    script = Script(dict.fromkeys(("slow", "a", "b", "c"), "scanner"))
    script.open(window_s=1000)
    script.found()
    script.report_backlog("slow", 110, "c1")
    slow = script.assign("slow", "c1")
    for name in "abc":
        script.report_backlog(name, 1010, "c1")
        script.leg(name, "c1", 1000)
    script.now += 7
    script.hand_in(slow, script.train(slow, 10))
    script.publish("c1")
    view = console_of(script).overview()
    assert view.examples_left / view.examples_per_s < 1
    assert view.ends_in_s == pytest.approx(100) and "end waiting for 1 device" in view.outlook
    script.assign("slow", "c1")
    script.now += 5
    assert console_of(script).overview().ends_in_s == pytest.approx(95)


def test_it_follows_an_update_through_its_life(script, console_of):
    def facts():
        return explain_update(console_of(script).digest, script.now, leg.update_id).facts

    leg = script.assign("waiting", "c1")
    assert facts()["outcome"] == "not handed in"
    update = script.train(leg, 8)
    script.close()
    script.hand_in(leg, update)
    assert (facts()["outcome"], facts()["carried"]) == ("saved", True)
    script.open()
    script.publish("c1")
    assert (facts()["outcome"], facts()["version"]) == ("merged", script.state.clusters["c1"].head.number)
    leg = script.assign("waiting", "c1")
    script.propose(r.Refusal(leg.number, Reason.NOT_FINITE, "a NaN"))
    assert facts()["reason"] == "not_finite"
    assert explain_update(console_of(script).digest, script.now, "u99999").facts["outcome"] == "unknown"
    with pytest.raises(UserError, match="like u1234"):
        explain_update(console_of(script).digest, script.now, "yesterday's")


def test_on_a_running_cluster_a_coordinator_answers_and_without_one_the_ledger_is_read(tmp_path, monkeypatch):
    async def never(*_):
        await asyncio.Event().wait()

    workload = calm_workload(tmp_path / "workload", devices=2, examples=24, nights=1, window_s=1000)
    absent, present = trouble_devices(workload, [{"join_s": 900}, {}])
    few = ("--split-servers", 1, "--aggregators", 1, "--coordinators", 1)
    night = start("emulate", workload, "--out", tmp_path / "run", *few)

    def status(*options):
        result = CliRunner().invoke(main, ["status", "--cluster", str(tmp_path / "run/cluster.toml"), *options])
        assert result.exit_code == 0, result.output
        return result.output

    try:
        history = tmp_path / "run/devices" / present / "history.jsonl"
        while not (history.exists() and '"finished"' in history.read_text()):
            assert night.poll() is None, night.stdout.read()
            time.sleep(0.2)
        with monkeypatch.context() as patch:
            patch.setattr(watch, "ask", never)
            patch.setattr(watch, "ANSWER_PATIENCE_S", 0.1)
            read_here = json.loads(status("--json"))
        monkeypatch.delattr(watch, "following")
        view = json.loads(status("--json"))
        assert (view["stages"], view["examples_saved"]) == (read_here["stages"], read_here["examples_saved"])
        assert "1 device not heard from in this round" in view["waiting_for"]
        assert [server["health"] for server in view["servers"] if server["role"] == "store"] == ["up"] * 3
        assert f"{absent} is not heard from" in status("--device", absent)
        update = next(line for line in map(json.loads, history.open()) if line["event"] == "acked")["update"]
        assert f"{update} was saved in round 1" in status("--update", update)
    finally:
        night.terminate()
        night.communicate()


def test_it_passes_on_what_a_store_node_says_of_itself(script, console_of):
    console = console_of(script)
    console.watch.store_troubles = {"store-2": "its disk is slow"}
    assert "store-2 runs, but its disk is slow." in explain_round(console.overview()).sentences


def test_it_waits_for_a_split_server_though_the_deployment_lists_none(script, console_of):
    console = console_of(script, down={"split-1", "split-2"})
    del console.watch.deployment.servers["split-1"], console.watch.deployment.servers["split-2"]
    assert "a server in the role split" in console.overview().waiting_for


def test_one_devices_absurd_claim_is_shown_apart_from_what_is_left(script, console_of):
    script.propose(r.BacklogReport("unheard", 1, "scanner", 2**32 - 1, None, lines=r.LineCounts(unsure=2**32 - 1)))
    view = console_of(script).overview()
    assert view.examples_left == 400 and any("unheard says that it has 8,589,934,590" in each for each in view.warnings)


def test_it_asks_for_the_task_of_examples_that_fit_none(script, console_of):
    def said() -> str:
        return " ".join(explain_round(console_of(script).overview()).sentences)

    assert "`fleettune task`" not in said()
    script.report_backlog("unheard", 100, excuse=Reason.FITS_NO_CLUSTER)
    assert "What is the task of the 100 examples waiting on unheard (100)?" in said() and "`fleettune task`" in said()


def test_it_asks_which_task_a_cluster_is_until_it_has_a_name(script, console_of):
    (question,) = console_of(script).overview().questions
    assert "`fleettune name c1 NAME`" in question and "`fleettune retire c1 --into TASK`" in question
    script.propose(r.NameCluster("c1", "damage"))
    assert not console_of(script).overview().questions


def test_it_says_when_no_version_fits_the_store(tmp_path):
    with running_site(tmp_path, "store.max_gb=0.01", "recipe.version_rank=256") as site:
        site.write("van/day.jsonl", 100)
        site.device("van")
        site.run("open")
        until(lambda: re.search(r"no room for the next version.*raise store\.max_gb", site.run("status")), 120)


def test_status_gives_only_the_present_evaluation_sets_figures(script, console_of):
    script.close()
    head, scores = script.state.clusters["c1"].head, Scores("first", *[Score(0.1, 1.0)] * 3)
    script.propose(r.Reviewed(Review("c1", 1, head.number, head.weights, "released", "", scores=scores)))
    for name in "first", "second", "":
        script.propose(r.EvaluationSet("c1", name))
        assert ("match 100.0%" in str(explain_round(console_of(script).overview()))) == (name == "first")
