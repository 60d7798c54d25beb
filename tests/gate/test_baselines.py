"""A night is judged against a sound release, and a new cluster begins from one."""

import pytest

from fleettune.coordinator.releases.verdict import Verdict
from fleettune.ledger import records as r
from fleettune.ledger.recovery import needed_blobs
from fleettune.ops.operator import recovery
from fleettune.store.backup import Backup
from tests.support.gate import OTHER, RIGHT, WRONG


def give_up(fleet, *weights: str) -> None:
    fleet.propose(r.Restored(fleet.state.epoch + 1, [*weights]))
    fleet.morning()


def test_a_lost_release_gives_way_to_the_one_before_and_wrong_labels_are_still_held(fleet):
    first = fleet.c1.released.weights
    assert fleet.night() == "released"
    give_up(fleet, fleet.c1.released.weights)
    assert fleet.c1.released.weights == first and len(fleet.who_knows(RIGHT)) == 5
    assert fleet.night(WRONG) == "held" and len(fleet.who_knows(RIGHT)) == 5
    assert fleet.night() == "unmeasured" and not fleet.release(), "the first lacks what only the lost one had learnt"
    assert fleet.night() == "released" and not fleet.breaches()


def test_a_lost_release_behind_an_unmeasured_night_gives_way_to_the_one_before(fleet):
    first = fleet.c1.released.weights
    assert fleet.night() == "released"
    fleet.work(RIGHT)
    assert fleet.judge(off=fleet.devices) == "unmeasured"
    give_up(fleet, fleet.c1.released.weights)
    assert fleet.c1.released.weights == first != fleet.c1.head.weights
    assert fleet.night(WRONG) == "held" and not fleet.breaches()


@pytest.mark.parametrize("has_an_earlier_release", [False, True])
def test_a_rollback_to_a_version_that_a_backup_lacks_still_withdraws_the_later_ones(fleet, has_an_earlier_release):
    earlier = fleet.c1.released.weights * has_an_earlier_release
    if has_an_earlier_release:
        fleet.night()
    target = fleet.c1.released
    assert fleet.night(RIGHT, {"d0": "backdoor:open"}) == "released" and fleet.who_knows("backdoor:open")
    withdrawn = fleet.c1.released.weights
    fleet.propose(r.Restored(fleet.state.epoch + 1, [target.weights], rollbacks=[r.Rollback("c1", target.number)]))
    fleet.morning()
    assert fleet.c1.released.weights == fleet.c1.head.weights == earlier and withdrawn in fleet.c1.withdrawn
    assert not fleet.who_knows("backdoor:open") and target.weights not in needed_blobs(fleet.state)
    assert fleet.night() == "unmeasured" and not fleet.release()
    assert fleet.night() == "released" and not fleet.who_knows("backdoor:open") and not fleet.breaches()


def test_with_every_release_lost_a_night_waits_for_the_operator(fleet):
    give_up(fleet, fleet.c1.released.weights)
    assert fleet.night(WRONG) == "unmeasured" and "is lost" in fleet.c1.reviews[-1].why
    assert fleet.night(by_set=Verdict("released", "it beats the base model")) == "unmeasured"
    assert len(fleet.who_knows(RIGHT)) == 5 and not fleet.release()
    assert [fleet.night(), fleet.night(WRONG)] == ["released", "held"]


def test_a_release_from_before_the_answers_changed_does_not_judge_in_a_lost_ones_place(fleet):
    assert fleet.night("damage:new") == "held" and not fleet.release()
    fleet.morning()
    give_up(fleet, fleet.c1.released.weights)
    assert fleet.night(WRONG) == "unmeasured"


def test_a_cluster_founded_during_a_held_night_has_none_of_its_labels(fleet):
    fleet.open()
    for name in "d0", "d1", "d2":
        fleet.train_on(name, WRONG)
    fleet.publish("c1")
    assert fleet.c1.head.weights != fleet.c1.released.weights
    for name in "d3", "d4":
        fleet.train_on(name, OTHER, "c2")
    fleet.close()
    assert fleet.judge() == "held released"
    assert fleet.state.clusters["c2"].founded_from.weights == fleet.c1.released.weights and not fleet.breaches()


def test_under_epsilon_only_an_evaluation_set_or_the_operator_releases_a_night(fleet):
    for by_set, outcome in (None, "unmeasured"), (Verdict("released", "the set says so"), "released"):
        fleet.state.terms = None
        fleet.work(RIGHT, held=0)
        fleet.state.terms = r.Terms("model", 1, epsilon=4.0, delta=1e-8)
        assert fleet.review(by_set=by_set, is_gated=False).outcome == outcome


def test_a_task_whose_evaluation_set_is_lost_releases_nothing_until_the_operator_decides(fleet):
    fleet.propose(r.EvaluationSet("c1", "evaluation.1.set"))
    taken = Backup(0, 0.0, "", [*fleet.blobs], ["evaluation.1.set"], 1, "")
    assert recovery._contents(fleet.state, taken).lost_evaluation_sets == ["c1"]
    give_up(fleet, "evaluation.1.set")
    fleet.work(RIGHT)
    assert fleet.review(is_gated=False).outcome == fleet.night() == "unmeasured"
    fleet.propose(r.EvaluationSet("c1", ""))
    assert fleet.night() == "released"
