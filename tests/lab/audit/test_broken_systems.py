"""The audit and the checker can fail: whole nights of real processes, each with one part broken on purpose."""

import json
import os
from pathlib import Path

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from tests.promises import checker
from tests.promises.record import Record
from tests.support.emulation import calm_workload, start, succeed, trouble_devices

FEW_SERVERS = ["--split-servers", 1, "--aggregators", 1, "--coordinators", 1]

SABOTAGES = [
    ("acknowledge_without_saving", {1}, "the ledger has not saved it"),
    ("sum_an_update_twice", {1}, "its sum is not that of the updates that it names"),
    ("leave_named_passes_out_of_a_sum", {1}, "names other passes than"),
    ("sum_passes_twice", {1}, "names other passes than"),
    ("keep_a_sum_with_an_unheard_pass", {1}, "names other passes than"),
    ("give_passes_double_weight", {1}, "weigh more than their legs"),
    ("leave_a_layer_at_its_former_weights", {3}, "went through other weights"),
    ("number_versions_within_a_cluster", {2}, "went from version"),
    ("apply_another_versions_gradients", {3}, "applied a gradient of another leg, version or step"),
    ("accept_stale_activations", {3}, "sent again, and accepted"),
    ("merge_as_if_for_one_token", {1}, "moves less than its devices' updates are worth"),
    ("drop_late_updates", {1, 4}, "said to be carried, and was dropped"),
    ("send_token_ids_and_log_them", {5}, "as 16-bit token ids, in a call to Forward"),
]
OF_REPLICAS = [  # with the audit's words, and the checker's
    ("apply_late_gradients", {3}, "to other weights than had produced it", "to other weights than had produced it"),
    ("lose_a_replicas_update", {1}, "is not its parent plus its steps", "is not its parent plus"),
    ("leave_a_replicas_update_out_of_the_sum", {1}, "leaves no trace in its version", "does not move its replica"),
    ("freeze_the_replica", {1}, "is the same after all", "does not move its replica"),
    ("publish_only_the_lagging_mean", {1}, "less than 25% of its steps", "hardly enters its version"),
    ("take_a_counted_pass_again", {1}, "is in the server half twice", "to other weights than had produced it"),
    (
        "save_a_replicas_update_twice",
        {1},
        "is in more than one update of a replica",
        "an earlier update of its replica",
    ),
    ("acknowledge_before_the_replicas_update", {1}, "steps were in replicas' updates", "steps of the server half were"),
]


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    folder = calm_workload(tmp_path_factory.mktemp("broken") / "workload", devices=4, examples=48, nights=1)
    trouble_devices(folder, [{"behaviour": behaviour} for behaviour in ("late", "duplicate", "replay", "replay")])
    return folder


@pytest.fixture(scope="module")
def hesitant(tmp_path_factory):
    """Devices that fall silent in mid-step for longer than the others' step will wait."""
    folder = calm_workload(tmp_path_factory.mktemp("hesitant") / "workload", devices=6, examples=96, nights=1)
    trouble_devices(folder, [{"silent_at": 0.1, "silent_for_s": seconds} for seconds in (2, 3, 4, 5)])
    return folder


def audited(workload, run):
    succeed(start("emulate", workload, "--out", run, *FEW_SERVERS))
    audit = CliRunner().invoke(main, ["audit", str(run), "--json"])
    return audit.exit_code, json.loads(audit.output)


def test_the_sound_system_passes_every_check(workload, tmp_path):
    status, verdicts = audited(workload, tmp_path / "run")
    assert (status, [verdict["outcome"] for verdict in verdicts]) == (0, ["held"] * 5), verdicts
    assert all(count > 0 for verdict in verdicts for count in verdict["checked"].values()), verdicts


def test_the_sound_system_refuses_late_gradients_and_passes_both(hesitant, tmp_path):
    status, verdicts = audited(hesitant, tmp_path / "run")
    record = Record(hesitant, tmp_path / "run")
    assert (status, [verdict["outcome"] for verdict in verdicts]) == (0, ["held"] * 5), verdicts
    assert checker.breaches(record) == []
    assert sum(line["late"] for line in record.events("trained"))


@pytest.mark.parametrize(("sabotage", "promises", "words"), SABOTAGES, ids=[name for name, *_ in SABOTAGES])
def test_a_broken_system_is_caught(workload, tmp_path, monkeypatch, sabotage, promises, words):
    breaches = caught(workload, tmp_path / "run", monkeypatch, sabotage, promises)
    assert any(words in what for what in breaches), breaches
    assert 5 not in promises or any("server.log holds" in what for what in breaches), breaches


@pytest.mark.parametrize("case", OF_REPLICAS, ids=lambda case: case[0])
def test_a_broken_replica_is_caught_by_both(hesitant, tmp_path, monkeypatch, case):
    sabotage, promises, audit_words, checker_words = case
    breaches = caught(hesitant, tmp_path / "run", monkeypatch, sabotage, promises)
    assert any(audit_words in what for what in breaches), breaches
    breaches = checker.breaches(Record(hesitant, tmp_path / "run"))
    assert any(checker_words in what for what in breaches), breaches


def test_a_new_replica_that_forgets_is_caught_by_both(hesitant, tmp_path, monkeypatch):
    audits = caught(hesitant, tmp_path / "run", monkeypatch, "forget_the_lead", {1})
    checkers = checker.breaches(Record(hesitant, tmp_path / "run"))
    assert "does not go on from the weights" in str(audits) and "has dropped what" in str(checkers)


def caught(workload, run, monkeypatch, sabotage, promises):
    monkeypatch.setenv("SABOTAGE", sabotage)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("sabotage")), prepend=os.pathsep)
    status, verdicts = audited(workload, run)
    breaches = [breach["what"] for verdict in verdicts for breach in verdict["breaches"]]
    assert status == 1
    assert {verdict["promise"] for verdict in verdicts if verdict["breaches"]} == promises, breaches
    return breaches
