"""A device of two tasks that has lost its disk gets both releases again, and no number lower than it has had."""

import asyncio
from unittest.mock import Mock

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.operator import versions
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_handover import downloads, is_offered, two_tasks, visit
from tests.coordinator.test_releases import Fleet


def offered(fleet: Fleet, device: str = "d0") -> list[int]:
    fetch = downloads(fleet).fetch
    return sorted(asyncio.run(fetch(device, pb.AdapterRequest(cluster=name))).version for name in ("c1", "c2"))


def join_again(fleet: Fleet, device: str = "d0") -> None:
    token = f"token {fleet.state.number}"
    fleet.propose(r.Invite(token, device, False, 1, 60.0))
    fleet.propose(r.Join(token, device, f"the key of {token}"))


def with_d0_in_both(verdicts=("c1", "c2")) -> Fleet:
    """It trains in c2 and then in c1, and others go on in both."""
    fleet = two_tasks("other")
    visit(fleet, "other")
    fleet.open()
    for name, cluster in ("d0", "c2"), ("d1", "c1"), ("d2", "c2"):
        fleet.report_backlog(name, 16, cluster)
    for name, cluster in ("d0", "c2"), ("d0", "c1"), ("d1", "c1"), ("d2", "c2"):
        fleet.leg(name, cluster, 8), fleet.publish(cluster)
    fleet.close()
    for fleet.home in verdicts:
        fleet.review(held_back=0)
    return fleet


@pytest.mark.parametrize("has_opened", [False, True])
def test_it_is_offered_both_under_numbers_that_do_not_go_back(tmp_path, has_opened):
    fleet = with_d0_in_both()
    weights = [each.released.weights for each in fleet.state.clusters.values()]
    if has_opened:
        fleet.open()
    for _ in range(2):
        assert all(had := offered(fleet))
        join_again(fleet)
        assert offered(fleet)[0] >= had[-1]
    assert [each.released.weights for each in fleet.state.clusters.values()] == weights
    if has_opened:
        fleet.close()
    assert not fleet.breaches(tmp_path)


def test_so_it_is_once_others_have_trained_and_nor_does_its_next_ticket_go_back():
    fleet = with_d0_in_both()
    had = offered(fleet)
    fleet.open()
    fleet.report_backlog("d1", 8, "c1"), fleet.leg("d1", "c1", 8)
    join_again(fleet)
    assert offered(fleet)[0] >= had[-1]
    assert fleet.assign("d0", "c1").version.number >= had[-1]


def test_the_nights_releases_then_come_above_those_numbers():
    fleet = with_d0_in_both()
    fleet.open()
    for name, cluster in ("d1", "c1"), ("d2", "c2"):
        fleet.report_backlog(name, 8, cluster), fleet.leg(name, cluster, 8), fleet.publish(cluster)
    join_again(fleet)
    had = offered(fleet)
    fleet.close()
    for fleet.home in ("c1", "c2"):
        fleet.review(held_back=0)
    assert offered(fleet)[0] > had[-1]


def test_one_that_joins_again_between_two_verdicts_is_offered_both():
    fleet = with_d0_in_both(verdicts=["c2"])
    join_again(fleet)
    fleet.home = "c1"
    fleet.review(held_back=0)
    assert all(offered(fleet))


def test_later_joins_change_no_number_under_a_device_that_is_fetching():
    fleet = with_d0_in_both()
    join_again(fleet)
    first, second = offered(fleet)
    join_again(fleet)
    assert offered(fleet) == [first, second] and first == second


def test_a_new_device_changes_no_number():
    had = offered(fleet := with_d0_in_both())
    join_again(fleet, "new")
    assert offered(fleet) == had


def test_nor_does_a_loss_in_a_fleet_of_one_task():
    (fleet := Fleet()).night("right")
    had = fleet.cluster.released
    join_again(fleet)
    assert fleet.cluster.released == had


@pytest.mark.parametrize("device", ["d1", "d2"])
def test_a_device_of_one_task_keeps_its_reach_to_another_tasks_release(device):
    had = offered(fleet := with_d0_in_both(), device)
    join_again(fleet, device)
    assert offered(fleet, device)[0] >= had[-1] > 0


def renumbered_in_mid_round() -> Fleet:
    """c1's head is then below its release."""
    fleet = with_d0_in_both()
    fleet.open()
    fleet.report_backlog("d1", 16, "c1"), fleet.leg("d1", "c1", 8), fleet.publish("c1")
    join_again(fleet)
    return fleet


def test_a_second_loss_does_not_bring_a_ticket_below_the_new_number():
    had = offered(fleet := renumbered_in_mid_round())
    join_again(fleet)
    assert fleet.assign("d0", "c1").version.number >= had[-1]


def test_nor_does_a_one_task_devices_loss():
    had = offered(fleet := renumbered_in_mid_round(), "d1")
    join_again(fleet, "d1")
    assert fleet.assign("d1", "c1").version.number >= had[-1]


def test_nor_has_a_bystander_one_after_its_application_has_fetched_that():
    had = offered(fleet := renumbered_in_mid_round(), "d1")
    assert fleet.assign("d1", "c1").version.number >= had[-1]


def test_one_that_is_wiped_after_it_has_trained_gets_the_release_though_the_night_is_unmeasured():
    (fleet := Fleet()).night("right")
    fleet.open()
    fleet.report_backlog("d0", 16, "c1")
    for _ in range(2):
        fleet.leg("d0", "c1", 8), fleet.publish("c1")
    join_again(fleet)
    fleet.leg("d0", "c1", 8), fleet.publish("c1")  # before it has fetched
    fleet.close()
    assert fleet.review().outcome == "unmeasured"
    assert asyncio.run(downloads(fleet).fetch("d0", pb.AdapterRequest())).version


def test_a_newcomer_is_not_given_it_then_since_nothing_shows_that_it_suits_its_work():
    (fleet := Fleet()).night("right"), fleet.join("new"), fleet.work("right"), fleet.review()
    join_again(fleet)
    assert is_offered(fleet, "d0") and not is_offered(fleet, "new")


def test_a_stand_in_that_is_renumbered_while_verdicts_are_awaited_does_not_outnumber_the_release(tmp_path):
    (fleet := Fleet()).night("right")
    first = fleet.cluster.released
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.work("right"), fleet.review(), fleet.work("right")
    fleet.propose(r.Rollback("c1", first.number))
    assert (stand_in := fleet.cluster.released).weights == first.weights
    assert fleet.review(held_back=0).outcome == "released"
    assert fleet.cluster.released.number > stand_in.number
    assert not fleet.breaches(tmp_path)


@pytest.mark.parametrize("to_use", [False, True])
def test_the_audit_sees_a_ticket_below_a_fetched_number_and_lets_tasks_be_fetched_in_any_order(to_use, tmp_path):
    fleet = with_d0_in_both()
    low, high = sorted(fleet.state.clusters, key=lambda name: fleet.state.clusters[name].released.number)
    fleet.note("d3", "handed", cluster=high, version=fleet.state.clusters[high].released.number, to_use=True)
    fleet.note("d3", "handed", cluster=low, version=fleet.state.clusters[low].released.number, to_use=to_use)
    assert any(" after " in str(each) for each in fleet.breaches(tmp_path)) != to_use


def test_a_version_that_waited_is_released_above_the_number_that_the_release_was_given():
    fleet = with_d0_in_both()
    fleet.home = "c1"
    fleet.work("right", off=["d0", "d2", "d3", "d4"]), fleet.review()
    before = fleet.cluster.released.number
    join_again(fleet)
    assert (given := fleet.cluster.released.number) > before
    fleet.open(), fleet.close(), fleet.review(held_back=0)
    assert fleet.cluster.released.number > given


def test_the_operator_can_still_name_a_release_by_the_number_that_a_rollback_printed():
    fleet = with_d0_in_both()
    first = fleet.state.clusters["c1"].kept[1]
    fleet.propose(r.Rollback("c1", first.number))
    printed = fleet.state.clusters["c1"].released.number
    join_again(fleet)
    found = versions.find(fleet.state, "c1", printed)
    assert found.is_released and found.version.number > printed and found.version.weights == first.weights
    with pytest.raises(UserError, match="not kept"):
        versions.find(fleet.state, "c2", printed)


def test_and_by_any_that_it_had_when_another_took_its_place():
    fleet = with_d0_in_both()
    first = (cluster := fleet.state.clusters["c1"]).kept[1]
    fleet.propose(r.Rollback("c1", first.number))
    printed = cluster.released.number
    fleet.propose(r.Rollback("c1", first.number))
    assert cluster.released.number > printed
    assert versions.find(fleet.state, "c1", printed).version.weights == first.weights


def test_a_rollback_to_a_renumbered_import_withdraws_the_unmeasured_night():
    (fleet := Fleet()).night("right")
    fleet.cluster.reviews.clear()  # as of an imported adapter
    fleet.work("right")
    assert fleet.review().outcome == "unmeasured"
    fleet.propose(r.Rollback("c1", fleet.cluster.released.number))
    assert fleet.cluster.reviews[-1].outcome == "withdrawn"


def test_a_retirement_does_not_keep_it_from_hearing_of_its_other_tasks_release():
    fleet = two_tasks("other")
    assert visit(fleet, "other") == "c2"
    fleet.propose(r.Retire("c2", "", "c1"))
    join_again(fleet)
    hello = downloads(fleet).announce(pb.HelloReply(), "d0", Mock(), 1.0)
    assert {hello.cluster, *hello.serving} == {"c1", "c2"}
