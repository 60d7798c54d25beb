"""A device of two tasks that has lost its disk gets both releases again, and no number lower than it has had."""

import asyncio

import pytest

from fleettune.ledger import records as r
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_handover import downloads, two_tasks, visit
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


def test_a_device_of_one_task_changes_no_number():
    fleet = with_d0_in_both()
    had = offered(fleet, "d1")
    join_again(fleet, "d1")
    assert offered(fleet, "d1") == had


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It counts as having had its own task's release.")
def test_nor_does_it_lose_its_reach_to_another_tasks_release():
    fleet = with_d0_in_both()
    join_again(fleet, "d2")
    assert all(offered(fleet, "d2"))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the device's own program notes what it fetches.")
def test_nor_has_a_bystander_one_after_its_application_has_fetched_that():
    had = offered(fleet := renumbered_in_mid_round(), "d1")
    assert fleet.assign("d1", "c1").version.number >= had[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An unmeasured verdict gives the release no new number.")
def test_one_that_is_wiped_after_it_has_trained_gets_the_release_though_the_night_is_unmeasured():
    (fleet := Fleet()).night("right")
    fleet.open()
    fleet.report_backlog("d0", 16, "c1")
    for _ in range(2):
        fleet.leg("d0", "c1", 8), fleet.publish("c1")
    join_again(fleet)
    fleet.close(), fleet.review()
    assert asyncio.run(downloads(fleet).fetch("d0", pb.AdapterRequest())).version


def test_a_version_that_waited_is_released_above_the_number_that_the_release_was_given():
    fleet = with_d0_in_both()
    fleet.home = "c1"
    fleet.work("right", off=["d0", "d2", "d3", "d4"]), fleet.review()
    before = fleet.cluster.released.number
    join_again(fleet)
    assert (given := fleet.cluster.released.number) > before
    fleet.open(), fleet.close(), fleet.review(held_back=0)
    assert fleet.cluster.released.number > given
