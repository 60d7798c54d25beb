"""A hold or a rollback counts exactly the acknowledged examples that it drops, and `status` and the report say so."""

import pytest

from fleettune.ledger import records as r
from fleettune.ledger import retraining
from fleettune.ledger.review import Review
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_update
from tests.support.set_aside import Fleet


def test_a_hold_counts_a_carried_update_whose_passes_it_drops_and_only_once():
    fleet = Fleet()
    late, update = fleet.night(20, late=3)
    assert fleet.hand_in(late, update).carried
    assert fleet.judge("held").set_aside == fleet.reported() == 23 and fleet.fate(late) == "set aside"
    fleet.night(40)
    assert fleet.judge("held").set_aside == fleet.reported() == 40 and fleet.fate(late) == "set aside"


@pytest.mark.parametrize("comes", ["before the verdict", "after it"])
def test_a_hold_does_not_count_a_carried_update_whose_passes_were_released(comes):
    fleet = Fleet()
    late, update = fleet.night(20, late=3)
    events = [lambda: fleet.hand_in(late, update), lambda: fleet.judge("released")]
    for event in events if comes == "before the verdict" else reversed(events):
        event()
    fleet.night(40)
    assert fleet.judge("held").set_aside == 40 and fleet.fate(late) == "merged"


def test_a_rollback_counts_every_night_since_but_for_one_that_was_held_already():
    fleet, legs = Fleet(), []
    for examples, outcome in (1, "released"), (20, "held"), (300, "unmeasured"):
        legs.append(fleet.night(examples)[0])
        fleet.judge(outcome)
    fleet.open()
    legs.append(fleet.leg("ann", "c1", 4000))
    fleet.propose(r.Rollback("c1", fleet.good.number))
    assert fleet.reported() == 4301 and fleet.cluster.set_aside == 4321
    assert {fleet.fate(leg) for leg in legs} == {"set aside"}


def test_an_order_to_retrain_a_held_night_is_kept_under_one_number_however_often_it_is_given():
    fleet = Fleet()
    fleet.open(), fleet.report_backlog("ann", 20, "c1"), fleet.report_backlog("bob", 80, "c1")
    fleet.leg("ann", "c1", 20), fleet.leg("bob", "c1", 80), fleet.publish("c1")
    night = fleet.state.round.number
    fleet.propose(r.Retrain("c1", night))
    assert not fleet.state.retrains, "the round is open"
    fleet.close(), fleet.judge("held")
    fleet.propose(r.Retrain("c1", night, ["ann", "bob"]))
    (number,) = fleet.state.retrains
    fleet.propose(corrected := r.Retrain("c1", night, ["bob"]))
    assert fleet.state.retrains == {number: corrected}
    fleet.state.upgraded_in, fleet.state.retrains = night, {}
    fleet.propose(corrected)
    assert not fleet.state.retrains, "devices of the earlier release did not note their rounds"


def test_the_night_in_which_a_cluster_was_found_can_be_trained_again():
    fleet = Fleet()
    fleet.open(), fleet.found(), fleet.report_backlog("bob", 20, "c2")
    leg, second = fleet.leg("bob", "c2", 20), fleet.state.clusters["c2"]
    fleet.publish("c2"), fleet.close()
    fleet.propose(r.Reviewed(Review("c2", 2, second.head.number, second.head.weights, "held", "")))
    assert retraining.last_set_aside(second) == [2]
    fleet.propose(r.Retrain("c2", 2))
    assert [leg.number in legs for _, legs in retraining.standing(fleet.state, "bob")] == [True]


def test_an_order_to_retrain_covers_only_the_legs_that_are_set_aside():
    fleet = Fleet()
    fleet.open()
    before = fleet.leg("ann", "c1", 20)
    fleet.publish("c1"), fleet.propose(r.Rollback("c1", fleet.good.number))
    after = fleet.leg("bob", "c1", 80)
    fleet.publish("c1"), fleet.close(), fleet.propose(r.Retrain("c1", fleet.state.round.number))
    ((_, legs),) = retraining.standing(fleet.state, "bob")
    assert before.number in legs and after.number not in legs


def test_an_order_to_retrain_lapses_when_its_night_is_released_after_all():
    fleet = Fleet()
    fleet.night(20)
    held = fleet.judge("held")
    fleet.propose(r.Retrain("c1", fleet.state.round.number))
    assert list(retraining.standing(fleet.state, "ann"))
    fleet.propose(r.Release("c1", held.version))
    assert not list(retraining.standing(fleet.state, "ann"))


def test_an_order_to_retrain_is_not_for_what_is_set_aside_after_it():
    fleet = Fleet()
    fleet.night(20)
    held, order = fleet.judge("held"), r.Retrain("c1", fleet.state.round.number)
    fleet.propose(order), fleet.propose(r.Release("c1", held.version))
    fleet.propose(r.Rollback("c1", fleet.good.number))
    assert fleet.cluster.set_aside and not list(retraining.standing(fleet.state, "ann"))
    fleet.propose(order)
    assert list(retraining.standing(fleet.state, "ann"))


def test_an_order_names_the_earlier_nights_that_have_been_set_aside_ever_since_it_was_given():
    def named():
        ((_, legs),) = retraining.standing(fleet.state, "ann")
        return retraining.also_set_aside(fleet.cluster, legs.start)

    fleet = Fleet()
    first = fleet.cluster.stint_of(fleet.night(20)[0].number).began_in
    held = fleet.judge("held")
    fleet.night(30), fleet.judge("held")
    fleet.propose(order := r.Retrain("c1", fleet.state.round.number))
    assert named() == [first]
    for command in r.Release("c1", held.version), r.Rollback("c1", fleet.good.number):
        fleet.propose(command)
        assert named() == []
    fleet.propose(order)
    assert named() == [first]


def test_the_operators_release_brings_a_held_night_back():
    fleet = Fleet()
    leg, _ = fleet.night(20)
    fleet.propose(r.Release("c1", fleet.judge("held").version))
    assert fleet.reported() == fleet.cluster.set_aside == 0 and fleet.fate(leg) == "merged"


def test_a_restore_counts_the_night_whose_version_its_backup_lacks():
    fleet = Fleet()
    leg, _ = fleet.night(20)
    fleet.propose(r.Restored(1, missing=[fleet.cluster.head.weights]))
    assert fleet.reported() == 20 and fleet.fate(leg) == "set aside"


def test_a_revocation_sets_nothing_aside_and_its_muted_update_is_not_called_merged():
    fleet = Fleet()
    fleet.open()
    honest, stolen = fleet.leg("ann", "c1", 8), fleet.leg("bob", "c1", 8)
    fleet.propose(r.Revoke("bob"))
    assert (fleet.fate(honest), fleet.fate(stolen), fleet.cluster.set_aside) == ("saved", "muted", 0)


def test_a_hold_counts_nights_without_a_verdict_however_old_and_the_ledger_forgets_the_others():
    fleet = Fleet()
    for outcome in ["released"] * 20 + ["unmeasured"] * 20:
        fleet.night(1)
        fleet.judge(outcome)
    assert len(fleet.cluster.stints) <= 22
    fleet.night(1)
    assert fleet.judge("held").set_aside == 21


def test_a_rollback_counts_nights_that_await_approval_however_old_and_only_recent_ones_can_be_retrained():
    fleet = Fleet()
    for _ in range(20):
        fleet.night(1)
        fleet.judge("passed")
    fleet.propose(r.Rollback("c1", fleet.good.number))
    assert fleet.cluster.set_aside == 20
    rounds = retraining.last_set_aside(fleet.cluster)
    accepted = [each for each in rounds if not retraining.order(fleet.state, r.Retrain("c1", each), KEPT_ROUNDS)]
    assert accepted == [each for each in rounds if each >= retraining.oldest_round(fleet.state, KEPT_ROUNDS)] != rounds


@pytest.mark.parametrize("saw_it_merged", [False, True])
def test_a_rebase_counts_every_saved_example_and_none_is_called_merged(saw_it_merged):
    fleet = Fleet()
    leg, _ = fleet.night(20)
    digest = Digest(fleet.state)
    for line in fleet.lines if saw_it_merged else []:
        digest.hear(line)
    (line,) = fleet.propose(r.Rebase(r.Terms("new", 32)))
    assert explain_update(digest, fleet.now, leg.update_id).facts["outcome"] == "set aside"
    assert line.set_aside == 120
    assert fleet.fate(fleet.night(5)[0]) == "merged"


@pytest.mark.parametrize("command", ["hold", "rollback"])
def test_a_leg_that_outlives_a_revocation_is_counted_with_the_night_that_has_its_passes(command):
    fleet = Fleet()
    fleet.open()
    fleet.report_backlog("ann", 20, "c1"), fleet.report_backlog("bob", 20, "c1")
    leg, _ = fleet.assign("ann", "c1"), fleet.assign("bob", "c1")
    fleet.propose(r.Revoke("bob"))
    assert not fleet.hand_in(leg, fleet.train(leg, 20)).reason
    fleet.publish("c1"), fleet.close()
    fleet.judge("held") if command == "hold" else fleet.propose(r.Rollback("c1", fleet.good.number))
    assert fleet.cluster.set_aside == fleet.reported() == 20 and fleet.fate(leg) == "set aside"


def test_status_does_not_call_an_update_merged_once_its_nights_hold_is_forgotten():
    """A device's last answer is kept for longer than what became of its night."""
    fleet = Fleet()
    leg, _ = fleet.night(20)
    fleet.judge("held")
    for _ in range(KEPT_ROUNDS + 2):
        fleet.open(), fleet.close()
        assert fleet.fate(leg) in ("set aside", "saved")
