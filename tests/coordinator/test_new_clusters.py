"""Founding a cluster is no way round the gate: it answers to the one whose adapter its devices were using."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.adapter_downloads import AdapterDownloads
from fleettune.ledger import records as r
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_releases import UNTRAINED, Fleet
from tests.coordinator.test_witnesses import marks

FAILED = judging.Evaluated("set", marks(20, 2.0), marks(0), marks(20, 7.0))


def after_a_change_of_task() -> Fleet:
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    assert fleet.night("other") == "released"
    return fleet


def test_devices_that_have_lost_their_earlier_examples_found_no_new_task():
    fleet = Fleet()
    fleet.night("right")
    good, fleet.home = fleet.cluster.released, fleet.found("c1")
    fleet.held = {name: [] for name in fleet.kinds}
    assert fleet.night("wrong") == "unmeasured" and fleet.cluster.released.weights == good.weights
    assert fleet.night("wrong") == "changed"


def test_it_is_compared_with_the_adapter_in_use_and_not_with_one_that_its_devices_have_left():
    fleet = after_a_change_of_task()
    good, fleet.home = fleet.cluster.released, fleet.found("c2")
    fleet.work("wrong")
    assert fleet.cluster.measuring.released == good
    fleet.review()
    assert fleet.cluster.released.weights == good.weights
    fleet.propose(r.Retire("c3", "", "c1"))
    assert {device.cluster for device in fleet.state.devices.values()} == {"c2"}


def test_wrong_labels_of_an_earlier_task_of_its_devices_face_that_tasks_evaluation_set():
    fleet = after_a_change_of_task()
    fleet.propose(r.EvaluationSet("c1", "set"))
    fleet.home = fleet.found("c1")
    assert not {fleet.night("wrong", FAILED) for _ in range(3)} & {"released", "changed"}


@pytest.mark.parametrize(("movers", "outcome"), [(1, "released"), (2, "unmeasured")])
def test_newcomers_do_not_carry_a_clusters_devices_past_its_gate_and_one_of_those_stops_no_new_task(movers, outcome):
    fleet = Fleet()
    fleet.night("right")
    stayed = [*fleet.kinds][movers:]
    for name in "abcde":
        fleet.join(name)
    fleet.home = fleet.found("c1")
    assert fleet.night("wrong", off=stayed) == outcome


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the new version is compared with the base model")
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


def two_tasks() -> Fleet:
    """d0 and d1 are in c1, and the others in c2."""
    fleet = Fleet(devices=5)
    fleet.night("right", off=["d2", "d3", "d4"])
    fleet.home = fleet.found("c1")
    fleet.night("other", off=["d0", "d1"])
    return fleet


def visit(fleet: Fleet, loss: float) -> str:
    """d0 trains in c2, whose release has this loss on its answers. Returns whose adapter it is told to use."""
    fleet.work("other", off=["d1"])
    for name in fleet.cluster.measuring.awaited[:]:
        own = {"nights": [fleet.state.round.number] * 8, "losses": [0.1] * 8, "released_losses": [loss] * 8}
        fleet.measure(name, **own if name == "d0" else {})
    assert fleet.review().outcome == "released"
    return told(fleet)


def told(fleet: Fleet) -> str:
    state = fleet.state.steady_copy()
    for each in state.clusters.values():
        each.released = replace(each.released, weights="0" * 64)
    downloads = AdapterDownloads(Mock(), Mock(state=state), AsyncMock(side_effect=state.devices.get))
    cluster = downloads.announce(pb.HelloReply(), "d0", Mock(), 1.0).cluster
    assert asyncio.run(downloads.fetch("d0", pb.AdapterRequest())).cluster == cluster
    return cluster


def test_a_night_of_spoilt_answers_does_not_hand_one_device_the_nearest_tasks_adapter():
    fleet = two_tasks()
    assert visit(fleet, loss=40.0) == "c1" and "d0" in fleet.cluster.reviews[-1].dissent
    fleet.night("other", idle=["d0"], off=["d1"])
    assert told(fleet) == "c1"
    assert visit(fleet, loss=0.1) == "c2"


def test_a_device_that_takes_up_another_clusters_work_has_its_adapter_in_the_morning():
    assert visit(two_tasks(), loss=0.1) == "c2"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nothing tells this from a device that has taken up the other cluster's task",
)
def test_wrong_answers_that_are_exactly_another_clusters_do_not_take_a_device_past_its_evaluation_set():
    fleet = two_tasks()
    fleet.propose(r.EvaluationSet("c1", "set"))
    assert visit(fleet, loss=0.1) == "c1"
