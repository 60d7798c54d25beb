"""The gate leaves no honest device on another task's adapter, and none slips through it by waiting."""

import asyncio

import pytest

from fleettune.coordinator.clusters.regrouping import EMPTY_ROUNDS, Regrouper
from fleettune.ledger import records as r
from fleettune.ledger import witnesses
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_handover import downloads, is_offered, night_with, told, two_tasks, visit
from tests.coordinator.test_releases import BAD, GOOD, UNTRAINED, Fleet


def measure_all(fleet: Fleet, but: str = "", **lies) -> None:
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.cluster.measuring.awaited.remove(name) if name == but else fleet.measure(name, **lies)
    fleet.review()


def in_a_new_cluster(**lies) -> Fleet:
    """d0 does not measure."""
    fleet = Fleet(4)
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.work("other")
    measure_all(fleet, "d0", **lies)
    return fleet


@pytest.mark.parametrize(
    ("lies", "used"),
    [({"has_new_answers": True}, "c2"), ({"has_new_answers": True, "swapped_losses": [GOOD] * 8}, "c1"), ({}, "c1")],
    ids=["a new task", "junk", "the old answers after rewritten prompts"],
)
def test_a_task_with_new_prompts_and_new_answers_reaches_its_devices_on_its_first_night(lies, used):
    fleet = in_a_new_cluster(**lies)
    assert {told(fleet, name) for name in fleet.kinds} == {used}


def test_a_device_with_one_held_back_example_follows_the_others_to_a_new_task():
    fleet = Fleet(4)
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.work("other")
    one = {"nights": [2, 1], "losses": [GOOD, UNTRAINED], "released_losses": [UNTRAINED, GOOD]}
    fleet.measure("d0", is_new_work=False, **one, base_losses=[UNTRAINED], swapped_losses=[UNTRAINED])
    measure_all(fleet, has_new_answers=True)
    assert told(fleet) == "c2"


def test_retiring_a_new_tasks_cluster_does_not_send_its_devices_back_to_their_former_tasks_adapter():
    fleet = in_a_new_cluster(has_new_answers=True)
    fleet.night("other")
    fleet.propose(r.Retire("c2", "", fleet.found("c2")))
    assert {told(fleet, name) for name in fleet.kinds} == {"c2"}


def test_a_night_of_being_withheld_does_not_take_a_device_past_its_evaluation_set():
    fleet = two_tasks("wrong")
    fleet.propose(r.EvaluationSet("c1", "set"))
    visit(fleet, "wrong")
    night_with(fleet, "wrong", "d0", ["d1"], losses=BAD, swapped_losses=BAD)
    assert not is_offered(fleet, "d0") and visit(fleet, "wrong") == "c1"


def test_nor_does_waiting_until_its_cluster_has_had_no_work_for_some_rounds():
    fleet = two_tasks("wrong")
    fleet.propose(r.EvaluationSet("c1", "set"))
    for _ in range(EMPTY_ROUNDS + 3):
        fleet.night("wrong")
        if record := Regrouper().next_record(fleet.state, {}):
            fleet.propose(record)
    assert told(fleet) == "c1"


@pytest.mark.parametrize(("is_named", "second"), [(True, "c2"), (False, "c1")])
def test_a_device_that_never_measures_leaves_a_task_with_an_evaluation_set_for_a_named_one(is_named, second):
    fleet, used = two_tasks("other"), []
    fleet.propose(r.EvaluationSet("c1", "set"))
    if is_named:
        fleet.propose(r.NameCluster("c2", "route"))
    for _ in range(2):
        fleet.work("other", off=["d1"]), measure_all(fleet, "d0")
        used.append(told(fleet))
    assert used == ["c1", second]


def test_a_device_that_was_early_with_a_change_of_the_answers_gets_it_though_it_does_not_measure_it():
    fleet = Fleet(6)
    fleet.night("old")
    night_with(fleet, "old", "d0", losses=BAD, released_losses=BAD, swapped_losses=BAD)
    assert not is_offered(fleet, "d0")
    assert [fleet.night("new", off=["d0"]) for _ in range(2)] == ["held", "changed"] and is_offered(fleet, "d0")


def test_in_a_large_cluster_those_that_await_its_release_are_asked_though_not_drawn(monkeypatch):
    monkeypatch.setattr(witnesses, "PANEL_SIZE", 8)
    fleet = Fleet(40)
    fleet.night("right", off=[*fleet.kinds][4:])
    fleet.home = fleet.found("c1")
    fleet.night("other", off=[*fleet.kinds][:4])
    left_out = next(each for each in fleet.cluster.served if not witnesses.is_drawn(0, each, fleet.cluster.served))
    fleet.cluster.withheld[left_out] = fleet.cluster.released
    assert fleet.night("other") == "released"
    assert {told(fleet, f"d{number}") for number in range(4)} == {"c2"} and is_offered(fleet, left_out)


def test_a_device_that_missed_one_tasks_release_can_fetch_it_after_it_has_trained_another(tmp_path):
    fleet = Fleet()
    fleet.night("right")
    missed, fleet.home = fleet.cluster.released, fleet.found("c1")
    fleet.night("other")
    fleet.home = "c1"
    offer = asyncio.run(downloads(fleet).fetch("d0", pb.AdapterRequest(cluster="c1")))
    assert offer.version and fleet.cluster.released.weights == missed.weights and not fleet.breaches(tmp_path)


def test_it_still_can_when_that_task_has_had_no_work_for_over_a_week(tmp_path):
    fleet = Fleet()
    fleet.night("right")
    dormant, fleet.home = fleet.cluster, fleet.found("c1")
    for _ in range(3 + witnesses.REMEMBERED_ROUNDS):
        fleet.night("other")
    offer = asyncio.run(downloads(fleet).fetch("d0", pb.AdapterRequest(cluster="c1")))
    assert offer.version and not dormant.served and not fleet.breaches(tmp_path)


def test_a_release_that_a_device_may_have_passed_over_for_a_later_one_is_numbered_anew_though_nobody_trains():
    fleet = Fleet()
    fleet.night("right")
    passed_over, fleet.home = fleet.cluster, fleet.found("c1")
    fleet.night("other")
    fleet.propose(r.Rollback("c2", fleet.cluster.released.number))
    assert passed_over.released.number < fleet.cluster.released.number
    fleet.open(), fleet.close()
    assert passed_over.released.number == fleet.cluster.released.number


@pytest.mark.parametrize("is_measuring", [False, True])
def test_a_revoked_guest_does_not_wait_for_a_release(is_measuring):
    fleet = two_tasks("wrong")
    if not is_measuring:
        fleet.close, close = lambda: (fleet.propose(r.Revoke("d0")), close()), fleet.close
    fleet.work("wrong", off=["d1"])
    if is_measuring:
        fleet.propose(r.Revoke("d0"))
    measure_all(fleet)
    assert not fleet.cluster.waiting
