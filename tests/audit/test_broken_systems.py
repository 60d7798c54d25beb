"""The audit can fail: whole nights of real processes, each with one part broken on purpose."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

FLEETTUNE = [sys.executable, "-c", "from fleettune.cli import main; main()"]
CALM = ["--no-links", "--slow", 0, "--silent", 0, "--drift", 0, "--tasks", "damage", "--heldout", 1]
FEW_SERVERS = ["--split-servers", 1, "--aggregators", 1, "--coordinators", 1, "--set", "coordinator.grace_s=3"]

SABOTAGES = [
    ("acknowledge_without_saving", {1}, "the ledger has not saved it"),
    ("sum_an_update_twice", {1}, "its sum is not that of the updates that it names"),
    ("number_versions_within_a_cluster", {2}, "went from version"),
    ("apply_another_versions_gradients", {3}, "applied a gradient of another leg, version or step"),
    ("accept_stale_activations", {3}, "sent again, and accepted"),
    ("drop_late_updates", {1, 4}, "said to be carried, and was dropped"),
    ("send_token_ids_and_log_them", {5}, "as 16-bit token ids, in a call to Forward"),
]


def fleettune(*arguments, **environment):
    command = [*FLEETTUNE, *map(str, arguments)]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    folder = tmp_path_factory.mktemp("broken") / "workload"
    made = fleettune("workload", folder, "--devices", 6, "--examples", 100, "--nights", 1, *CALM)
    assert made.returncode == 0, made.stderr
    heading, *rows = (folder / "devices.csv").read_text().splitlines()
    assert heading.endswith(",behaviour")
    behaviours = ["late", "duplicate", "replay", "replay", "replay", "replay"]
    rows = [row + behaviour for row, behaviour in zip(rows, behaviours, strict=True)]
    (folder / "devices.csv").write_text("\n".join([heading, *rows]) + "\n")
    return folder


def audited(workload, run, **environment):
    night = fleettune("emulate", workload, "--out", run, *FEW_SERVERS, **environment)
    assert night.returncode == 0, night.stdout + night.stderr
    audit = fleettune("audit", run, "--json")
    return audit.returncode, json.loads(audit.stdout)


def test_the_sound_system_passes_every_check(workload, tmp_path):
    status, verdicts = audited(workload, tmp_path / "run")
    assert (status, [verdict["outcome"] for verdict in verdicts]) == (0, ["held"] * 5), verdicts
    assert all(count > 0 for verdict in verdicts for count in verdict["checked"].values()), verdicts


@pytest.mark.parametrize(("sabotage", "promises", "words"), SABOTAGES, ids=[name for name, *_ in SABOTAGES])
def test_a_broken_system_is_caught(workload, tmp_path, sabotage, promises, words):
    path = os.pathsep.join([str(Path(__file__).with_name("sabotage")), *sys.path])
    status, verdicts = audited(workload, tmp_path / "run", SABOTAGE=sabotage, PYTHONPATH=path)
    breaches = [breach["what"] for verdict in verdicts for breach in verdict["breaches"]]
    assert status == 1
    assert {verdict["promise"] for verdict in verdicts if verdict["breaches"]} == promises, breaches
    assert any(words in what for what in breaches), breaches
    assert 5 not in promises or any("server.log holds" in what for what in breaches), breaches
