"""What `evaluate` advises and what a model card says are so, although a hold has given old weights a new number."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from fleettune.cli import main
from fleettune.coordinator.releases.metrics import Results
from fleettune.ledger import records as r
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.ops.operator import heldout, session, versions
from fleettune.ops.operator.model_card import Form, model_card
from tests.support.ledger_nights import TASK, Nights

DEPLOYMENT = SimpleNamespace(token_limit=192, ignore_fields=(), coordinator=SimpleNamespace(metrics=()))


def after(*outcomes):
    nights = Nights()
    for night, outcome in enumerate(outcomes, 1):
        nights.write(r.OpenRound(night, 1000))
        if outcome:
            nights.end_leg(nights.begin_leg("ann", TASK))
        nights.write(r.CloseRound(night, ""))
        nights.outcome = outcome
        nights.review(TASK)
    return nights


@pytest.mark.parametrize("outcomes", [("released", "held"), ("released", "held", None)])
def test_a_model_card_names_the_round_that_made_its_weights(outcomes):
    state, base = after(*outcomes).state, BaseModel(SMALL_MODEL)
    imported, released = versions.kept_versions(state, TASK)[0], versions.find(state, TASK, None)
    assert "| Last trained in round | 1 |" in model_card(DEPLOYMENT, state, base, released, Form())
    assert "| Last trained in round | none" in model_card(DEPLOYMENT, state, base, imported, Form())


@pytest.mark.parametrize(("limit", "words"), [(64, "64 tokens"), (0, "not recorded")])
def test_a_model_card_gives_the_token_limit_of_its_night_and_not_todays(limit, words):
    nights = after("released")
    nights.task.reviews = [replace(each, token_limit=limit) for each in nights.task.reviews]
    released = versions.find(nights.state, TASK, None)
    card = model_card(DEPLOYMENT, nights.state, BaseModel(SMALL_MODEL), released, Form())
    assert f"| {words} |" in card and "192 tokens" not in card


async def warning_of(nights, losses, tmp_path, monkeypatch):
    async def read(deployment, store, base, version):
        return version.weights

    monkeypatch.setattr(versions, "base_of", lambda *_: BaseModel(SMALL_MODEL))
    monkeypatch.setattr(versions, "read", read)
    monkeypatch.setattr(heldout.Marker, "for_sets", lambda base, weights: np.full(1, losses.get(weights, 9.0)))
    monkeypatch.setattr(heldout, "_results", lambda losses_E, *_: Results(losses_E, np.ones(1), [], False))
    (path := tmp_path / "own.jsonl").write_text('{"text": "Wet?", "label": "no"}\n')
    return (await heldout.evaluate(DEPLOYMENT, None, nights.state, path, TASK)).warning


async def test_evaluate_measures_the_only_cluster_after_it_is_retired(tmp_path, monkeypatch):
    nights = after("released")
    for name in nights.state.clusters:
        nights.write(r.Retire(name, ""))
    assert not nights.state.centres
    assert await warning_of(nights, {nights.task.released.weights: 1.0}, tmp_path, monkeypatch) is None


@pytest.mark.parametrize("first_loss", [2.0, 3.0])
async def test_evaluate_advises_no_rollback_that_is_refused(tmp_path, monkeypatch, first_loss):
    nights = after("released", "released", "held")
    first, second, held = (review.weights for review in nights.task.reviews)
    losses = {first: first_loss, second: 3.0, held: 1.0}
    warning = await warning_of(nights, losses, tmp_path, monkeypatch)
    if first_loss < 3:
        assert nights.write(r.Rollback(TASK, int(warning.rstrip("`.").split()[-1]))) is None
    else:
        assert "was held" in warning and "rollback" not in warning


async def test_evaluate_advises_no_withdrawn_version_and_sees_a_bad_release_behind_a_sound_night(tmp_path, monkeypatch):
    nights = after("released", "released", "unmeasured")
    first, second, third = nights.task.reviews
    losses = {first.weights: 2.0, second.weights: 3.0, third.weights: 1.0}
    warning = await warning_of(nights, losses, tmp_path, monkeypatch)
    assert warning.startswith(f"Version {second.version} ") and warning.endswith(f" {first.version}`.")
    nights.write(r.Rollback(TASK, first.version))
    warning = await warning_of(nights, losses, tmp_path, monkeypatch)
    assert "withdrawn" in warning and "rollback" not in warning


@pytest.mark.parametrize("loss", [1.0, 3.0])
async def test_evaluate_judges_an_unmeasured_version_though_the_release_has_a_higher_number(
    tmp_path, monkeypatch, loss
):
    nights = after("released", "unmeasured")
    nights.write(r.Reissue(TASK, nights.task.released.number))
    released, newest = nights.task.released, nights.task.head
    assert released.number > newest.number
    warning = await warning_of(nights, {released.weights: 2.0, newest.weights: loss}, tmp_path, monkeypatch)
    assert warning.startswith(f"Version {newest.number} ") if loss > 2 else warning is None


def test_a_rollback_counts_what_it_sets_aside_though_it_takes_an_earlier_one_back(tmp_path, monkeypatch):
    nights = after("released", "released")
    first, second = (review.version for review in nights.task.reviews)
    assert nights.write(r.Rollback(TASK, first)) is None
    one_night = nights.task.set_aside
    nights.write(r.OpenRound(3, 1000))
    nights.end_leg(nights.begin_leg("ann", TASK))
    nights.write(r.CloseRound(3, ""))
    nights.review(TASK)

    async def enact(ledger, record, *_):
        assert nights.write(record) is None

    deployment = SimpleNamespace(authority=tmp_path)
    monkeypatch.setattr(session, "enact", enact)
    monkeypatch.setattr(session, "on_ledger", lambda _, work: asyncio.run(work(deployment, AsyncMock(), nights)))
    said = CliRunner().invoke(main, ["rollback", TASK, str(second), "--json"], catch_exceptions=False)
    assert json.loads(said.output)["set_aside"] == one_night > 0
