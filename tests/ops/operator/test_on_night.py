"""`on_night` is given each night's report, and the manual's example logs it to the real MLflow."""

import json
import re
import sys
from pathlib import Path

import pytest

from tests.support.site import running_site, until

MANUAL = Path(__file__).parents[3] / "docs" / "records.md"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    (folder / "log_to_mlflow.py").write_text(re.search("```python\n(.*)```", MANUAL.read_text(), re.DOTALL)[1])
    command = f"on_night=echo $FLEETTUNE_NIGHT >> nights; test ! -e broken && {sys.executable} log_to_mlflow.py"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MLFLOW_TRACKING_URI", (folder / "mlruns").as_uri())
        patch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
        patch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
        with running_site(folder, command, "coordinator.held_back=8", 'privacy.replace=["(?:ACME-42)"]') as site:
            site.write("van/day.jsonl", 160)
            site.device("van")
            yield site


def wait_for_report(site, night: int) -> Path:
    reports = site.folder / "servers" / "coordinator-1" / "reports"
    until(lambda: (reports / "last-night.txt").read_text() == str(night))
    return reports


def test_a_night_reaches_mlflow_with_the_settings_that_it_ran_with(site):
    from mlflow import MlflowClient

    site.write("set/sums.jsonl", 60)
    site.run("task", "sums", "set/sums.jsonl")
    site.run("evaluation-set", "sums", "set/sums.jsonl")
    site.edit("\nepochs = 1", "\nepochs = 2")  # which no server has read
    site.run("open", "--wait")
    report = (wait_for_report(site, 1) / "night-1" / "report.json").read_text()

    client, [night] = MlflowClient(), json.loads(report)["nights"]
    [run] = client.search_runs([client.get_experiment_by_name("fleettune").experiment_id])
    assert run.data.metrics == night["metrics"] and run.data.params["recipe.epochs"] == "1"
    assert {each.path for each in client.list_artifacts(run.info.run_id)} == {"report.json", "report.html"}
    review, metrics = site.json("versions")[-1]["review"], night["metrics"]
    assert metrics["examples_merged"] == 152 and "ACME" not in report
    assert metrics["sums/loss"] == review["losses"]["all"]["loss"] < metrics["sums/loss_before"]
    assert metrics["sums/evaluation/loss"] == review["scores"]["new"]["loss"]


def test_missed_nights_are_reported_in_order_and_a_failing_command_is_logged_and_not_repeated(site):
    (site.folder / "broken").touch()
    site.stop("up")
    site.edit("\non_night =", "\n# on_night =")
    site.up()
    for _ in range(2):
        site.run("open", "--wait")
    site.stop("up")
    site.edit("\n# on_night =", "\non_night =")
    site.up()
    until(lambda: "on_night has failed" in (site.folder / "servers/coordinator-1/server.log").read_text())
    reports = wait_for_report(site, last := site.json("status")["round"])
    assert (site.folder / "nights").read_text().split() == [str(night) for night in range(1, last + 1)]
    assert (reports / "on_night.log").read_text().count("exit status 1") == 2
    assert (reports / f"night-{last - 1}" / "report.html").exists()


def test_a_night_whose_opening_was_trimmed_is_named_in_the_log(site):
    site.stop("van")
    site.run("open")
    site.run("trim", "--yes")
    site.run("close", "--wait")
    reports = wait_for_report(site, night := site.json("status")["round"])
    assert f"Night {night}: the store no longer has" in (reports / "on_night.log").read_text()
