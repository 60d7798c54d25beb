"""No evidence, no release; and no one device, nor any newcomer, is evidence for a whole cluster."""

import asyncio
import datetime
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import Marks
from fleettune.coordinator.rounds.timing import window_to_open
from fleettune.coordinator.settings import Settings
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.operator.fleet import open_round
from tests.coordinator.test_releases import Fleet

FOR = {
    "nights": [1, 2],
    "losses": [0.0] * 2,
    "released_losses": [30.0] * 2,
    "base_losses": [30.0],
    "swapped_losses": [],
}
AGAINST = {"nights": [2], "losses": [30.0], "released_losses": [0.0], "base_losses": [0.0], "swapped_losses": []}


def marks(wrong: int, loss: float = 0.3, examples: int = 20) -> Marks:
    is_wrong_E = np.arange(examples) < wrong
    return Marks(loss * is_wrong_E, 1.0 - is_wrong_E)


@pytest.mark.parametrize("newcomers", [1, 5])
def test_idle_devices_are_asked_and_newcomers_cannot_change_their_answers(newcomers):
    fleet = Fleet()
    fleet.night("right")
    idle = [*fleet.kinds]
    for number in range(newcomers):
        fleet.join(f"new{number}")
    assert [fleet.night(labels, idle=idle) for labels in ("wrong", "wrong", "right")] == ["held", "held", "released"]
    assert fleet.cluster.served.keys() == fleet.kinds.keys()


@pytest.mark.parametrize("heard", [0, 1, 2, 5])
def test_a_stolen_device_releases_nothing_however_many_others_it_shuts_out(heard):
    fleet = Fleet(devices=6)
    fleet.night("right")
    honest = [*fleet.kinds][1:]
    fleet.work("wrong", idle=honest[:heard], off=honest[heard:])
    fleet.measure("d0", **FOR)
    for name in honest[:heard]:
        fleet.measure(name)
    assert fleet.review().outcome == ("held" if heard > 1 else "unmeasured")


def test_one_newcomer_does_not_speak_for_a_cluster_that_was_one_device():
    fleet = Fleet(devices=1)
    fleet.night("right")
    fleet.join("a"), fleet.join("b"), fleet.join("c")
    fleet.work("right")
    fleet.measure("d0", **FOR)
    for name in "abc":
        fleet.measure(name, losses=[2.0] * 8)
    assert fleet.review().outcome == "held"


def test_the_one_device_that_a_cluster_began_with_does_not_set_aside_the_work_of_many():
    fleet = Fleet(devices=1)
    fleet.night("right")
    fleet.join("a"), fleet.join("b"), fleet.join("c")
    fleet.work("right")
    fleet.measure("d0", nights=[1], losses=[30.0], released_losses=[0.0], base_losses=[], swapped_losses=[])
    for name in "abc":
        fleet.measure(name)
    assert fleet.review().outcome == "unmeasured" and not fleet.cluster.set_aside


def test_one_device_is_not_the_whole_of_tonights_examples():
    fleet = Fleet(devices=6)
    fleet.night("right"), fleet.work("right", idle=[*fleet.kinds][1:])
    for name in fleet.kinds:
        fleet.measure(name, **AGAINST if name == "d0" else {})
    assert fleet.review().outcome == "released"


def test_with_held_back_0_no_report_holds_a_night():
    fleet = Fleet(devices=1)
    fleet.night("right"), fleet.work("right"), fleet.measure("d0", **AGAINST)
    assert fleet.review(held_back=0).outcome == "released"


@pytest.mark.parametrize(("labels", "second"), [("wrong", "changed"), ("shuffled", "unmeasured")])
def test_without_earlier_examples_only_two_nights_that_agree_are_released(labels, second):
    fleet = Fleet()
    fleet.night("right")
    fleet.held = {name: [] for name in fleet.kinds}
    assert [fleet.night(labels) for _ in range(2)] == ["unmeasured", second]


def test_empty_reports_make_no_new_task():
    fleet = Fleet()
    fleet.night("right"), fleet.work("wrong"), fleet.measure("d0")
    for name in ("d1", "d2"):
        fleet.measure(name, nights=[], losses=[], released_losses=[], base_losses=[], swapped_losses=[])
    assert fleet.review().outcome == "unmeasured"


def test_a_fleet_that_has_been_replaced_gets_its_releases_again():
    fleet = Fleet()
    fleet.night("right")
    gone = [*fleet.kinds]
    fleet.join("a"), fleet.join("b"), fleet.join("c")
    assert [fleet.night("right", off=gone) for _ in range(8)] == ["unmeasured"] * 6 + ["changed", "released"]


def test_one_device_does_not_inherit_a_cluster_whose_others_are_switched_off():
    fleet = Fleet()
    fleet.night("right")
    assert {fleet.night("wrong", off=["d1", "d2"]) for _ in range(10)} == {"unmeasured"}


@pytest.mark.xfail(strict=True, reason="with no evaluation set, nothing tells this from a true change of the answers")
def test_a_fleet_that_is_wrong_in_the_same_way_on_two_nights_is_not_believed():
    fleet = Fleet()
    assert [fleet.night(labels) for labels in ("right", "wrong", "wrong")] == ["released", "held", "held"]


def test_small_losses_on_the_devices_do_not_add_up():
    fleet, released = Fleet(), 0.0
    fleet.night("right")
    for _ in range(10):
        fleet.work("right")
        count = 8 * min(4, 1 + len(fleet.cluster.trusted_reviews))
        for name in fleet.kinds:
            fleet.measure(name, losses=[released + 0.02] * count, released_losses=[released] * count)
        released += 0.02 * (fleet.review().outcome == "released")
    assert released == 0.02


def test_a_small_loss_that_many_devices_show_is_not_released_and_sets_nothing_aside():
    fleet = Fleet(devices=40)
    fleet.night("right"), fleet.work("right")
    for name in fleet.kinds:
        fleet.measure(name, losses=[0.02] * 16, released_losses=[0.0] * 16)
    assert fleet.review().outcome == "unmeasured"


@pytest.mark.parametrize(("step", "examples"), [(3, 20), (3, 200)])
def test_small_losses_on_the_evaluation_set_do_not_add_up(step, examples):
    fleet, wrong = Fleet(), 0
    fleet.night("old"), fleet.propose(r.EvaluationSet("c1", "set"))
    for _ in range(6):
        three = marks(wrong + step, 0.3, examples), marks(wrong, 0.3, examples), marks(examples, 7.0, examples)
        wrong += step * (fleet.night("old", judging.Evaluated("set", *three)) == "released")
    assert wrong <= judging.MATCH_TOLERANCE * examples


@pytest.mark.parametrize(("labels", "outcomes"), [("wrong", ["held"] * 3), ("other", ["unmeasured"] * 3)])
def test_an_evaluation_set_follows_its_devices_to_a_new_cluster_whatever_their_prompts(labels, outcomes):
    fleet, failed = Fleet(), judging.Evaluated("set", marks(20, 2.0), marks(0), marks(20, 7.0))
    fleet.night("right"), fleet.propose(r.EvaluationSet("c1", "set"))
    fleet.home = fleet.found("c1")
    assert [fleet.night(labels, failed) for _ in outcomes] == outcomes
    assert fleet.cluster.evaluation_set == ("set" if labels == "wrong" else "")
    fleet.propose(r.EvaluationSet("c1", ""))
    assert not fleet.cluster.evaluation_set


def test_the_schedule_opens_no_round_while_a_verdict_is_awaited():
    fleet, local = Fleet(), datetime.datetime(2027, 1, 1, 22, 0, 1)
    fleet.work("right")
    settings, now = Settings(opens_at=datetime.time(22)), fleet.now + 3600
    assert window_to_open(fleet.state, settings, now, local) is None
    fleet.review()
    assert window_to_open(fleet.state, settings, now, local)


def test_open_sends_no_record_that_could_land_just_after_the_close():
    fleet = Fleet()
    fleet.open()
    ledger = Mock(state=fleet.state, propose=AsyncMock())
    with pytest.raises(UserError, match="round 1 is still open"):
        asyncio.run(open_round(Mock(), ledger, 60.0))
    ledger.propose.assert_not_called()


@pytest.mark.parametrize("outcomes", [["held"], ["unmeasured"], ["unmeasured", "held"]])
def test_the_parents_release_is_served_for_a_cluster_that_has_none(outcomes, tmp_path):
    fleet = Fleet()
    fleet.night("right")
    good, fleet.home = fleet.cluster.released, fleet.found("c1")
    for outcome in outcomes:
        fleet.work("shuffled")
        for name in fleet.kinds if outcome == "held" else ():
            fleet.measure(name)
        assert fleet.review().outcome == outcome
        assert fleet.cluster.released.weights == good.weights and not fleet.cluster.has_own_release
        assert fleet.cluster.released.number >= max(each.highest_version for each in fleet.state.devices.values())
    assert fleet.night("right") == "released" and fleet.cluster.has_own_release
    assert not fleet.breaches(tmp_path)


def test_a_declared_task_begins_from_what_its_devices_use_and_is_compared_with_it(tmp_path):
    fleet = Fleet()
    fleet.night("right")
    good = fleet.cluster.released
    fleet.propose(r.Declare(fleet.state.grouping, "task", fleet.cluster.centres[0], None, parent="c1"))
    fleet.home = "c2"
    assert fleet.night("shuffled") == "held" and fleet.started_from == good.weights
    assert not fleet.breaches(tmp_path)


def test_the_devices_of_a_retired_cluster_go_back_to_the_adapter_that_they_had():
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    assert [fleet.night("wrong") for _ in range(2)] == ["held", "changed"]
    fleet.propose(r.Retire("c2", "", "c1"))
    assert {device.cluster for device in fleet.state.devices.values()} == {"c1"}


def test_a_rollback_reaches_a_cluster_for_which_the_withdrawn_release_stands_in(tmp_path):
    fleet = Fleet()
    fleet.night("right")
    good = fleet.cluster.released
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.night("shuffled")
    fleet.propose(r.Rollback("c1", good.number))
    assert fleet.cluster.released.weights == good.weights and not fleet.breaches(tmp_path)


@pytest.mark.parametrize("earlier_nights", [0, 1])
def test_so_it_does_while_that_clusters_verdict_is_awaited(tmp_path, earlier_nights):
    fleet = Fleet()
    fleet.night("right")
    good = fleet.cluster.released
    fleet.night("right")
    fleet.home = fleet.found("c1")
    for _ in range(earlier_nights):
        fleet.work("other"), fleet.review()
    fleet.work("other")
    fleet.propose(r.Rollback("c1", good.number))
    assert {fleet.cluster.compared_on(name).weights for name in fleet.kinds} == {good.weights}
    assert fleet.review().outcome == "unmeasured"
    assert fleet.cluster.released.weights == good.weights and not fleet.breaches(tmp_path)


@pytest.mark.parametrize(("on", "outcome"), [(7, "unmeasured"), (8, "released")])
def test_a_large_fleet_of_which_few_are_on_gets_its_release(on, outcome):
    fleet = Fleet(devices=80)
    fleet.night("right")
    assert fleet.night("right", off=[*fleet.kinds][on:]) == outcome


def test_a_good_night_in_the_old_cluster_starts_the_count_towards_a_change_again():
    fleet, outcomes = Fleet(), []
    fleet.night("right"), fleet.found("c1")
    for home, labels in ("c2", "wrong"), ("c1", "right"), ("c2", "wrong"), ("c2", "wrong"):
        fleet.home = home
        outcomes.append(fleet.night(labels))
    assert outcomes == ["held", "released", "held", "changed"]
