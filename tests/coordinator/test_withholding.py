"""A device is compared with the adapter that it really has, and only evidence gives it one that was withheld."""

import pytest

from fleettune.coordinator.releases.measurements import to_measure
from fleettune.ledger import records as r
from fleettune.ledger.recovery import do_without, needed_blobs
from fleettune.ledger.state import Version
from tests.coordinator.test_handover import is_offered, night_that_fails_d0, night_with, told, two_tasks, visit
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet


def with_d0_withheld() -> tuple[Fleet, Version]:
    fleet = Fleet(6)
    fleet.night("right")
    good = fleet.cluster.released
    assert night_that_fails_d0(fleet, good) == "released" and not is_offered(fleet, "d0")
    return fleet, good


def night_on_which(fleet: Fleet, device: str, labels: str = "right", **report: list) -> str:
    fleet.work(labels)
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name, **report if name == device else {})
    return fleet.review().outcome


def test_a_night_of_the_others_wrong_labels_does_not_hand_it_the_release():
    fleet, good = with_d0_withheld()
    assert night_that_fails_d0(fleet, good, "wrong") == "held"
    assert not is_offered(fleet, "d0") and "d0" in fleet.cluster.reviews[-1].dissent


def test_nor_does_a_release_that_is_as_bad_at_the_others_work_as_at_its_own():
    fleet, good = with_d0_withheld()
    fleet.loss = lambda weights, labels: BAD if weights else UNTRAINED
    assert night_that_fails_d0(fleet, good) == "released" and not is_offered(fleet, "d0")


def test_nor_does_a_change_of_the_others_answers_while_it_is_idle():
    fleet, _ = with_d0_withheld()
    assert [fleet.night("new", idle=["d0"]) for _ in range(2)] == ["held", "changed"] and not is_offered(fleet, "d0")


def test_an_idle_device_gets_the_first_release_that_suits_it():
    fleet, _ = with_d0_withheld()
    assert fleet.night("right", idle=["d0"]) == "released" and is_offered(fleet, "d0")


def test_the_store_keeps_its_version_for_as_long_as_it_does():
    fleet, good = with_d0_withheld()
    assert {night_that_fails_d0(fleet, good) for _ in range(16)} == {"released"}
    assert good not in fleet.cluster.versions and good.weights in needed_blobs(fleet.state)
    assert not is_offered(fleet, "d0")


def test_so_it_does_while_it_compares_another_clusters_version_with_that_one():
    fleet, good = with_d0_withheld()
    assert {night_that_fails_d0(fleet, good) for _ in range(16)} == {"released"}
    fleet.home = fleet.found("c1")
    fleet.work("other", off=[*fleet.kinds][1:])
    fleet.propose(r.Release("c1", fleet.state.clusters["c1"].released.number))
    assert good in to_measure(fleet.cluster, "d0") and good.weights in needed_blobs(fleet.state)

    do_without(fleet.state, {good.weights})
    assert good not in to_measure(fleet.cluster, "d0") and good.weights not in needed_blobs(fleet.state)


def test_it_has_no_vote_on_a_release_that_it_does_not_use():
    fleet, _ = with_d0_withheld()
    fleet.work("right")
    assert "d0" in fleet.cluster.measuring.awaited and "d0" not in fleet.cluster.measuring.witnesses


def test_a_new_clusters_version_is_compared_with_the_one_that_it_kept():
    fleet, good = with_d0_withheld()
    fleet.home = fleet.found("c1")
    night_that_fails_d0(fleet, good, off=[*fleet.kinds][1:])
    assert told(fleet) == "c1" and not is_offered(fleet, "d0")


def test_the_release_that_fails_it_does_not_reach_it_as_a_stand_in():
    fleet, _ = with_d0_withheld()
    fleet.home = fleet.found("c1")
    fleet.work("other"), fleet.review()
    assert fleet.cluster.stands_in and is_offered(fleet, "d1") and not is_offered(fleet, "d0")


@pytest.mark.parametrize(
    ("earlier", "tonight", "is_given"),
    [(GOOD, GOOD, False), (BAD, GOOD, True), (GOOD, BAD, True)],
    ids=["its earlier work is lost", "its earlier night was spoilt", "its answers have changed"],
)
def test_a_busy_device_is_judged_on_its_earlier_work_too(earlier, tonight, is_given):
    """The losses are those of the adapter that it has."""
    fleet = Fleet(6)
    fleet.night("right")
    losses = {"losses": [UNTRAINED * 3] * 8 + [GOOD] * 8, "released_losses": [earlier] * 8 + [tonight] * 8}
    assert night_on_which(fleet, "d0", nights=[1] * 8 + [2] * 8, **losses) == "released"
    assert is_offered(fleet, "d0") == is_given


@pytest.mark.parametrize(("loss", "is_given"), [(BAD, False), (GOOD, True)])
def test_a_small_night_frees_a_twin_only_if_the_release_knows_its_answers(loss, is_given):
    fleet = Fleet(6)
    fleet.night("right"), fleet.join("twin")
    night_with(fleet, "right", "twin", losses=BAD, swapped_losses=BAD)
    untrained = dict.fromkeys(["released_losses", "base_losses", "swapped_losses"], [UNTRAINED] * 2)
    assert night_on_which(fleet, "twin", nights=[3, 3], losses=[loss] * 2, **untrained) == "released"
    assert is_offered(fleet, "twin") == is_given


@pytest.mark.parametrize(("known", "used"), [(UNTRAINED, "c2"), (GOOD, "c1")], ids=["spoilt", "its old task again"])
def test_a_spoilt_night_does_not_take_a_device_back_to_the_task_that_it_left(known, used):
    fleet = two_tasks("other")
    assert visit(fleet, "other") == "c2"
    fleet.home = "c1"
    fleet.work("right", off=["d2", "d3", "d4"]), fleet.measure("d1")
    fleet.measure("d0", is_new=True, is_new_work=False, released_losses=[known] * 8)
    assert fleet.review().outcome == "released" and told(fleet) == used


@pytest.mark.parametrize(("loss", "is_given"), [(BAD, True), (3 * UNTRAINED, False)])
def test_once_it_has_lost_what_it_kept_it_is_compared_with_the_base_model(loss, is_given):
    fleet, good = with_d0_withheld()
    fleet.propose(r.Invite("token", "d0", False, 1, 60.0)), fleet.propose(r.Join("token", "d0", "another key"))
    fleet.work("right")
    had = GOOD if to_measure(fleet.cluster, "d0")[1] == good else UNTRAINED
    fleet.measure("d0", is_new=True, losses=[loss] * 8, released_losses=[had] * 8, swapped_losses=[UNTRAINED] * 8)
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name)
    assert ("no adapter on d0" in fleet.review().dissent) != is_given and is_offered(fleet, "d0") == is_given


@pytest.mark.parametrize("lacks", [["c1"], ["c2"], []])
def test_so_it_is_if_a_restore_has_left_it_with_none(lacks):
    fleet, good = with_d0_withheld()
    fleet.propose(r.Restored(1))
    fleet.open()
    fleet.report_backlog("d0", 0, "c1", lacks=lacks)
    assert fleet.cluster.withheld["d0"].weights == ("" if "c1" in lacks else good.weights)


def test_a_retirement_does_not_hand_a_device_the_release_of_a_cluster_that_it_had_left():
    fleet = two_tasks("other")
    assert visit(fleet, "other") == "c2"
    good, fleet.home = fleet.cluster.released, "c1"
    fleet.propose(r.Retire("c2", "", "c1"))
    fleet.work("right", off=["d2", "d3", "d4"]), fleet.measure("d1")
    had = GOOD if to_measure(fleet.cluster, "d0")[1].weights == good.weights else BAD
    fleet.measure("d0", is_new=True, losses=[BAD] * 8, released_losses=[had] * 8, swapped_losses=[UNTRAINED] * 8)
    assert fleet.review().outcome == "released" and told(fleet) == "c2"


def test_a_change_that_it_did_not_measure_does_not_take_away_the_adapter_that_does_its_work():
    fleet, good = with_d0_withheld()
    assert [fleet.night("new", off=["d0"]) for _ in range(2)] == ["held", "changed"] and not is_offered(fleet, "d0")
    assert fleet.cluster.withheld["d0"].weights == good.weights
