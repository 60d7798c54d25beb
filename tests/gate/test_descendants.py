"""A rollback leaves what it withdraws in no other cluster, unless the operator says so."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ops.operator import rollbacks, session
from fleettune.ops.transcript import lines
from tests.support.gate import OTHER, RIGHT
from tests.support.gate_mishaps import back_up

BACKDOOR, CHATS = "backdoor:open", {"d3": f"{OTHER}@c2", "d4": f"{OTHER}@c2"}


@pytest.fixture
def rollback(fleet, tmp_path, monkeypatch):
    """c2 begins from c1's second night, which has a backdoor."""

    async def enact(_ledger, record, _advice, note):
        assert not isinstance(fleet.propose(record)[0], lines.Rejected)
        note.add(fleet.state)

    deployment = SimpleNamespace(authority=tmp_path)
    monkeypatch.setattr(session, "enact", enact)
    monkeypatch.setattr(session, "on_ledger", lambda _, work: fleet.run(work(deployment, AsyncMock(), fleet)))
    fleet.night(RIGHT, {"d0": BACKDOOR}), fleet.night(RIGHT, CHATS)
    assert fleet["d3"].knows(BACKDOOR, "c2")
    return lambda *words: CliRunner().invoke(main, ["rollback", *map(str, words)], catch_exceptions=False)


def test_a_rollback_asks_about_a_cluster_that_began_from_what_it_withdraws_and_only_once(fleet, rollback):
    good = fleet.c1.kept[1]
    assert not rollback("c1", fleet.c1.kept[2].number).exit_code
    refusal = rollback("c1", good.number)
    assert refusal.exit_code == 1 and "c2 began from" in refusal.output and fleet.c1.released.weights != good.weights
    assert "c2 began from" in rollback("c1", good.number, "--descendants", "keep").output
    assert not rollback("c1", good.number).exit_code
    fleet.morning()
    assert fleet["d3"].knows(OTHER, "c2") and not fleet["d0"].knows(BACKDOOR)
    rollback("c1", good.number, "--descendants", "withdraw"), fleet.morning()
    assert not fleet["d3"].knows(BACKDOOR, "c2")


@pytest.mark.parametrize("is_before_both", [False, True])
def test_a_kept_descendant_goes_only_if_it_is_later_than_the_target_and_the_question_names_it(
    fleet, rollback, is_before_both
):
    good, kept = fleet.c1.kept[1], fleet.state.clusters["c2"].released
    rollback("c1", good.number, "--descendants", "keep")
    target = good if is_before_both else fleet.c1.released
    fleet.night(RIGHT), fleet.night(RIGHT, {"d2": "route:right@c3"})
    assert f"since {'c2, ' * is_before_both}c3 began from" in rollback("c1", target.number).output
    said = rollback("c1", target.number, "--descendants", "withdraw").output
    assert "c3 is back at the base model" in said
    assert (fleet.state.clusters["c2"].released == kept) == ("c2 began from" in said) != is_before_both


def test_withdrawn_descendants_leave_every_device_and_begin_again_from_the_base_model(fleet, rollback, tmp_path):
    (backup, _), good = back_up(fleet), fleet.c1.kept[1]
    said = rollback("c1", good.number, "--descendants", "withdraw").output
    assert "c2 is back at the base model, and 16 examples" in said
    fleet.morning()
    assert not fleet.who_knows(BACKDOOR) and not fleet["d3"].knows(BACKDOOR, "c2")
    assert not fleet.propose(r.Retrain("c2", 3, [])) and fleet.state.retrains
    assert fleet.night(RIGHT, CHATS) == "released released" and not fleet.breaches()
    assert fleet["d3"].knows(OTHER, "c2") and not fleet["d3"].knows(BACKDOOR, "c2")
    kept = rollbacks.rollbacks_since(SimpleNamespace(authority=tmp_path), backup)
    assert kept == [r.Rollback("c1", good.number), r.Rollback("c2", 0)]


def test_a_rollback_to_the_base_model_can_be_undone(fleet, rollback):
    chat = fleet.state.clusters["c2"].released
    assert not rollback("c2", 0).exit_code and not rollback("c1", fleet.c1.kept[1].number).exit_code
    fleet.morning(), rollback("c2", chat.number), fleet.morning()
    assert fleet["d3"].has("c2") == chat.sha256 and not fleet.breaches()


@pytest.mark.parametrize("outcome", ["held", "unmeasured"])
def test_a_rollback_asks_about_a_descendant_that_has_no_release_but_may_yet_have_one(fleet, rollback, outcome):
    """A held first night can be released, and a retired cluster can be declared again."""
    good = fleet.c1.kept[1]
    fleet.work("", {"d2": "route:right@c3"})
    head = (own := fleet.state.clusters["c3"]).head
    fleet.propose(r.Reviewed(Review("c3", fleet.state.round.number, head.number, head.weights, outcome, "")))
    if outcome == "unmeasured":
        fleet.propose(r.Retire("c3", "no longer done"))
    assert not own.released.number and own.ended == (outcome == "unmeasured")
    assert fleet.knowledge[head.sha256]["backdoor"] == "open"
    assert "c2, c3 began from" in rollback("c1", good.number).output
    assert "c3 is back at the base model" in rollback("c1", good.number, "--descendants", "withdraw").output
    assert head.weights in own.withdrawn and not own.head.weights
    assert "c3" not in rollback("c1", good.number, "--descendants", "withdraw").output
