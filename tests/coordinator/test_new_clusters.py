"""Founding a cluster is no way round the gate: it answers to the one whose adapter its devices were using."""

import pytest

from fleettune.coordinator.releases import judging
from fleettune.ledger import records as r
from tests.coordinator.test_handover import told
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet
from tests.coordinator.test_witnesses import marks

FAILED = judging.Evaluated("set", marks(20, 2.0), marks(0), marks(20, 7.0))


def after_a_change_of_task() -> Fleet:
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    assert [fleet.night("other") for _ in range(2)] == ["released"] * 2
    return fleet


@pytest.mark.parametrize(("labels", "second"), [("wrong", "wrong"), ("shuffled", "right"), ("constant", "right")])
def test_devices_that_have_lost_their_earlier_examples_keep_their_adapter_until_two_nights_agree(labels, second):
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.held = {name: [] for name in fleet.kinds}
    for known in "right", second:
        fleet.night(labels)
        assert fleet.knows[fleet.state.clusters[told(fleet)].released.weights] == known


@pytest.mark.parametrize("labels", ["wrong", "shuffled", "constant"])
def test_devices_that_have_lost_their_earlier_examples_found_no_new_task(labels):
    fleet = Fleet()
    fleet.night("right")
    good, fleet.home = fleet.cluster.released, fleet.found("c1")
    fleet.held = {name: [] for name in fleet.kinds}
    assert fleet.night(labels) == "unmeasured" and fleet.cluster.released.weights == good.weights


@pytest.mark.parametrize(("is_named", "outcome"), [(False, "unmeasured"), (True, "changed")])
def test_one_device_that_has_left_the_others_does_not_confirm_its_own_change_of_answers(is_named, outcome):
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    assert fleet.night("wrong", off=["d1", "d2"]) == "held"
    if is_named:
        fleet.propose(r.NameCluster("c2", "its own"))
    assert fleet.night("wrong", off=["d1", "d2"]) == outcome
    assert fleet.knows[fleet.state.clusters[told(fleet)].released.weights] == ("wrong" if is_named else "right")


def test_it_is_compared_with_the_adapter_in_use_and_not_with_one_that_its_devices_have_left():
    fleet = after_a_change_of_task()
    good, fleet.home = fleet.cluster.released, fleet.found("c2")
    fleet.work("wrong")
    assert fleet.cluster.measuring.released.weights == good.weights
    fleet.review()
    assert fleet.cluster.released.weights == good.weights
    fleet.propose(r.Retire("c3", "", "c1"))
    assert {device.cluster for device in fleet.state.devices.values()} == {"c2"}


def test_wrong_labels_of_an_earlier_task_of_its_devices_face_that_tasks_evaluation_set():
    fleet = after_a_change_of_task()
    fleet.propose(r.EvaluationSet("c1", "set"))
    fleet.home = fleet.found("c1")
    assert not {fleet.night("wrong", FAILED) for _ in range(3)} & {"released", "changed"}


@pytest.mark.parametrize("movers", [1, 2])
def test_newcomers_do_not_carry_a_clusters_devices_past_its_gate_and_those_stop_no_new_task(movers):
    fleet = Fleet()
    fleet.night("right")
    stayed = [*fleet.kinds][movers:]
    for name in "abcde":
        fleet.join(name)
    fleet.home = fleet.found("c1")
    assert fleet.night("wrong", off=stayed) == "released"
    assert [told(fleet, name) for name in ("d0", "d1", "a")] == ["c1", "c1", "c2"]


@pytest.mark.parametrize("word", ["release", "name"])
def test_a_new_task_on_the_devices_of_one_with_an_evaluation_set_waits_for_the_operator_and_loses_nothing(word):
    fleet = Fleet()
    fleet.night("right"), fleet.propose(r.EvaluationSet("c1", "set"))
    fleet.home = fleet.found("c1")
    assert fleet.night("other", FAILED) == "unmeasured" and not fleet.cluster.set_aside
    fleet.propose(r.NameCluster("c2", "new") if word == "name" else r.Release("c2", fleet.cluster.reviews[-1].version))
    fleet.work("other")
    assert not (fleet.cluster.evaluation_set or fleet.cluster.measuring.examiner)
    for name in fleet.kinds:
        fleet.measure(name)
    assert fleet.review().outcome == "released"


def test_a_stand_in_that_is_worse_than_the_base_model_is_not_served():
    fleet = Fleet()
    fleet.night("right")
    parents, fleet.home = fleet.cluster.released, fleet.found("c1")
    fleet.held = {name: [] for name in fleet.kinds}
    fleet.work("wrong")
    for name in fleet.kinds:
        fleet.measure(name, released_losses=[2 * UNTRAINED] * 8)
    fleet.review()
    assert fleet.cluster.released.weights != parents.weights


def first_night_of_small_devices(fleet: Fleet, tonight: int, earlier: int, is_linked: bool, see_new: int = 0) -> None:
    """The version has learnt tonight's work and forgotten the last cluster's. So many devices see that this is new."""
    fleet.home = fleet.found("c1")
    fleet.work("other")
    for row, name in enumerate(fleet.kinds):
        old = earlier * (row >= see_new)
        fleet.measure(
            name,
            nights=[2] * tonight + [1] * old,
            losses=[GOOD] * tonight + [BAD] * old,
            released_losses=[UNTRAINED] * tonight + [GOOD] * old,
            base_losses=[UNTRAINED] * tonight,
            swapped_losses=[BAD if is_linked else GOOD] * tonight,
            is_new_work=not old,
        )


@pytest.mark.parametrize("against", ["earlier examples", "noise", "an evaluation set"])
@pytest.mark.parametrize(
    ("devices", "tonight", "earlier", "see_new"),
    [(12, 1, 5, 0), (12, 8, 1, 0), (12, 2, 3, 0), (3, 3, 8, 0), (16, 2, 8, 7)],
)
def test_a_new_task_is_not_held_by_devices_that_cannot_tell_it_from_the_old(
    devices, tonight, earlier, see_new, against
):
    (fleet := Fleet(devices)).night("right")
    if has_set := against == "an evaluation set":
        fleet.propose(r.EvaluationSet("c1", "set"))
    first_night_of_small_devices(fleet, tonight, earlier, against != "noise", see_new)
    assert fleet.review(evaluated=FAILED if has_set else None).outcome == "unmeasured" and not fleet.cluster.set_aside


@pytest.mark.parametrize(("devices", "tonight"), [(1, 8), (3, 4), (12, 2)])
def test_enough_small_devices_that_find_the_prompts_unchanged_hold_it(devices, tonight):
    (fleet := Fleet(devices)).night("right")
    first_night_of_small_devices(fleet, tonight, 8, is_linked=True)
    assert fleet.review().outcome == "held"


def after_a_retirement_with_no_heir() -> Fleet:
    fleet = Fleet()
    fleet.night("right")
    fleet.propose(r.Retire("c1", ""))
    fleet.home = fleet.found()
    return fleet


@pytest.mark.parametrize("evaluated", [None, judging.Evaluated("set", marks(10), marks(0), marks(20, 7.0))])
def test_the_nights_of_a_retired_clusters_successor_add_up_until_it_is_as_good(evaluated, tmp_path):
    fleet = after_a_retirement_with_no_heir()
    good = fleet.state.clusters["c1"].released.weights
    fleet.propose(r.EvaluationSet("c1", "set" if evaluated else ""))
    for nights in 2, 3:
        fleet.work("right")
        half_learnt = fleet.cluster.head.weights
        for name in fleet.kinds:
            fleet.measure(name, losses=[BAD] * 8 * nights)
        assert fleet.review(evaluated=evaluated).outcome == "unmeasured" and not fleet.cluster.set_aside
        assert fleet.state.clusters[told(fleet)].released.weights == good
    assert fleet.night("right") == "released" and fleet.started_from == half_learnt
    assert told(fleet) == "c2" and not fleet.breaches(tmp_path)


def test_so_they_do_once_newcomers_outnumber_its_old_devices():
    fleet = after_a_retirement_with_no_heir()
    away = [name for name in fleet.kinds if name != "d0"]
    for newcomers in (), ("new1", "new2"):
        for name in newcomers:
            fleet.join(name)
        fleet.work("right", off=away)
        for name in ("d0", *newcomers):
            fleet.measure(name, is_new=True, losses=[BAD] * 8)
        assert fleet.review().outcome == "unmeasured" and not fleet.cluster.set_aside


def test_a_retired_clusters_successor_is_still_held_for_noise():
    assert after_a_retirement_with_no_heir().night("shuffled") == "held"
