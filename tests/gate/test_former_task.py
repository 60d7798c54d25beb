"""`adapter` stays on an unconfirmed cluster only while its releases do the task that the link has left."""

import pytest

from fleettune.ledger import records as r
from fleettune.wire.calls import FOLLOWED_NIGHTS, KEPT_ROUNDS
from tests.support.gate import OTHER, RIGHT, WRONG
from tests.support.gate_mishaps import Host


@pytest.fixture
def moved(fleet):
    """d0's link has moved to c2, whose first release does both tasks."""
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"})
    if fleet["d0"].folder.preferred() != "c2":
        pytest.fail("the link has not moved")
    return fleet


def unlearn(fleet, cluster: str = "c2") -> None:
    """Releases a night of d0's that is no worse at its own work, and wrong at c1's. No device has woken since."""
    fleet.work(RIGHT, {"d0": f"{OTHER}@{cluster}"})
    fleet.knowledge[fleet.state.clusters[cluster].head.sha256] |= dict([WRONG.split(":")])
    for device in fleet.devices.values():
        device.vote()
    fleet.review(), fleet.review(cluster)


def has_the_release(fleet) -> bool:
    return fleet["d0"].has("c2") == fleet.state.clusters["c2"].released.sha256


@pytest.mark.parametrize("nights", [0, FOLLOWED_NIGHTS + 1])
def test_the_link_goes_back_at_the_first_release_that_has_unlearnt_the_former_task(moved, nights):
    for _ in range(nights):
        moved.night(RIGHT, {"d0": f"{OTHER}@c2"})
        assert moved["d0"].folder.preferred() == "c2" and has_the_release(moved)
    unlearn(moved), moved.morning()
    assert moved["d0"].knows(RIGHT) and has_the_release(moved)
    assert "`adapter` is still another task's on d0" in moved.warnings("c2")
    assert not moved.release("c2")
    moved.morning()
    assert moved["d0"].folder.preferred() == "c2" and not moved.breaches()


def test_an_applications_own_fetch_moves_the_link_back(moved):
    unlearn(moved)
    assert moved["d0"].fetch().cluster == "c1" and moved["d0"].knows(RIGHT)


def test_the_link_goes_back_past_a_second_unconfirmed_cluster(moved):
    moved.open(), moved.found("c2"), moved.train_on("d0", OTHER, "c3"), moved.close(), moved.judge()
    assert moved["d0"].folder.preferred() == "c3"
    unlearn(moved, "c3"), moved.morning()
    assert moved["d0"].knows(RIGHT)


def test_a_cluster_that_the_operator_has_named_keeps_the_link(moved):
    moved.propose(r.NameCluster("c2", "chat"))
    unlearn(moved), moved.morning()
    assert moved["d0"].folder.preferred() == "c2" and has_the_release(moved)


def test_no_kill_leaves_the_link_on_a_release_that_has_unlearnt_the_former_task(moved):
    unlearn(moved)
    host = Host(moved["d0"])
    for syncs in range(30):
        host.syncs_to_live = syncs
        host.wake()
        assert moved["d0"].knows(RIGHT)
    assert has_the_release(moved)


def test_a_device_that_cannot_measure_its_former_task_keeps_the_release_that_does_both(moved):
    unlearn(moved), moved.set_split_servers(False), moved.morning()
    assert moved["d0"].knows(RIGHT) and moved["d0"].knows(OTHER) and "could not measure" in moved.warnings("c2")
    moved.set_split_servers(True), moved.morning()
    assert moved["d0"].knows(RIGHT) and has_the_release(moved)


def test_after_forget_a_device_keeps_the_release_that_does_both_until_its_former_task_is_long_past(moved):
    unlearn(moved), Host(moved["d0"]).forget(), moved.morning()
    while moved.state.round.number <= KEPT_ROUNDS:
        assert moved["d0"].knows(RIGHT) and moved["d0"].knows(OTHER)
        moved.night(RIGHT, {"d0": f"{OTHER}@c2"})
    assert moved["d0"].folder.preferred() == "c2" and has_the_release(moved)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1434: only the disk knows what the link has left")
def test_the_link_of_a_wiped_device_goes_back_to_its_former_task(moved):
    unlearn(moved), moved.wipe("d0").wake()
    assert moved["d0"].knows(RIGHT)
