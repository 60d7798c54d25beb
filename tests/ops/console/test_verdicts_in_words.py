"""What `status`, `export` and `evaluation-set` say of verdicts and releases is so."""

import asyncio
import re
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from fleettune.cli import main
from fleettune.device.training import measuring
from fleettune.ledger import records as r
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.ops.console.overview import explain_round
from fleettune.ops.operator import retirements, session, versions
from fleettune.ops.operator.model_card import Form, model_card
from fleettune.ops.status import data_health
from fleettune.ops.status.explain import explain_device
from fleettune.ops.transcript import lines
from tests.support.gate import RIGHT, WRONG, Fleet


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(measuring, "losses_under", lambda device, *rest: device.losses_under(*rest))
    with asyncio.Runner() as runner:
        yield Fleet(tmp_path, runner, devices=5)


@pytest.fixture
def status(fleet, console_of):
    return lambda: "\n".join(explain_round(console_of(fleet).overview()).sentences)


@pytest.fixture
def command(fleet, monkeypatch):
    def run(*words, held_back=8):
        deployment = SimpleNamespace(coordinator=SimpleNamespace(held_back=held_back, discover_tasks=True))
        monkeypatch.setattr(session, "on_ledger", lambda _, work: fleet.run(work(deployment, None, fleet)))
        return CliRunner().invoke(main, words, catch_exceptions=False).output

    monkeypatch.setattr(session, "enact", AsyncMock())
    monkeypatch.setattr("fleettune.ops.operator.exporting.export", AsyncMock())
    return run


def test_what_the_votes_could_not_rule_out_is_said_wherever_the_release_is(fleet, status, command):
    def places(words):
        card = model_card(None, fleet.state, BaseModel(SMALL_MODEL), versions.find(fleet.state, "c1", None), Form())
        reported = [each for each in fleet.lines if isinstance(each, lines.Review)][-1]
        return {words in each for each in (reported.why, reported.caveat, status(), command("export", "c1", "x"), card)}

    assert fleet.night(RIGHT, {"d0": "depot:right"}) == "released" and places("wrong labels") == {True}
    assert fleet.night(RIGHT, {"d0": "depot:right"}) == "released"
    assert places("wrong labels") == places("far worse") == {False}
    assert fleet.night(RIGHT, {"d0": "depot:wrong"}) == "unmeasured"
    assert "is disputed, and not released" in status() and not fleet.release()
    assert fleet.night(RIGHT, {"d0": "other:right"}) == "released"
    assert fleet.night(RIGHT, {"d0": "other:wrong"}) == "released"
    assert places("far worse on the examples of 1 of the 5 devices that measured it, such as d0") == {True}


def test_status_says_until_when_a_held_night_can_be_retrained(fleet, status):
    assert [fleet.night(), fleet.night(WRONG)] == ["released", "held"]
    lapses_in = int(re.search(r"round 2 trained again until round (\d+) opens", status())[1])
    while fleet.state.round.number < lapses_in:
        assert "no device" in fleet.propose(r.Retrain("c1", 2, ["nobody"]))[0].why
        fleet.open(), fleet.close()
    assert "Round 2 is too old" in status() and "not one of the last" in fleet.propose(r.Retrain("c1", 2, []))[0].why


def test_status_does_not_call_a_night_ordered_after_its_order_has_lapsed(fleet, status):
    fleet.night(), fleet.night()
    first, second = (each.version for each in fleet.c1.reviews)
    fleet.propose(r.Rollback("c1", first)), fleet.propose(r.Retrain("c1", 2, []))
    assert "ordered to be trained again" in status() and "until round" not in status()
    fleet.propose(r.Rollback("c1", second)), fleet.propose(r.Rollback("c1", first))
    assert "ordered to be trained again" not in status() and "until round 16" in status()


def test_a_devices_status_does_not_deny_the_version_that_it_has(fleet, console_of):
    fleet.night()
    words = " ".join(explain_device(console_of(fleet).digest, fleet.now, "d0").sentences)
    least, has = (int(re.search(rf"{each} (\d+)", words)[1]) for each in ("trains on no version below", "has version"))
    assert least < has and "up to" not in words


def test_removing_an_evaluation_set_says_what_decides_in_its_place(fleet, command, monkeypatch):
    fleet.night()
    assert "devices' measurements decide" in command("evaluation-set", "c1", "--remove")
    assert "released unmeasured" in command("evaluation-set", "c1", "--remove", held_back=0)
    monkeypatch.setattr(type(fleet.state), "is_private", True)
    assert "waits for `fleettune release`" in command("evaluation-set", "c1", "--remove", held_back=0)


def test_retire_and_status_say_that_examples_which_name_a_retired_task_wait(fleet, command, monkeypatch):
    monkeypatch.setattr(retirements, "note", lambda _: None)
    fleet.night(), fleet.propose(r.NameCluster("c1", "damage"))
    assert "Examples that name damage wait" in command("retire", "damage")
    fleet.propose(r.Retire("c1", "by hand"))
    device = fleet.state.devices["d0"]
    device.backlog_report = replace(device.backlog_report, lines=r.LineCounts(unknown_task=3), unknown_tasks=["damage"])
    said = data_health.fleet_in_words("unknown_task", data_health.problems(fleet.state)["unknown_task"])
    assert "brings its adapter back" in said and "No task is called" not in said
