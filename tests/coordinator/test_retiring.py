"""What the operator's retirement of a sound cluster does to its work, and to the promise that tasks stay apart."""

import pytest

from fleettune.ledger import records
from tests.coordinator.test_clustering import days
from tests.coordinator.test_tails import Late, cut_on_a_second_night, is_rejected
from tests.support.fleets import Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to retire a cluster is to join it to the nearest")
def test_a_task_whose_only_cluster_is_retired_does_not_train_in_anothers():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    assert fleet.night(days(2)).largest("chat") != route


@pytest.mark.parametrize("has_trained", [True, False])
@pytest.mark.parametrize("waiting", ["held", "unmeasured", "its tail"])
def test_a_release_by_hand_does_not_discard_the_night_in_which_its_cluster_was_retired(waiting, has_trained):
    if waiting == "its tail":
        fleet, with_tail = cut_on_a_second_night()
        fleet.review()
        version = with_tail.number
    else:
        (fleet := Late(3)).night("right")
        fleet.night("wrong") if waiting == "held" else (fleet.work("right"), fleet.review())
        assert fleet.cluster.reviews[-1].outcome == waiting
        version = fleet.cluster.reviews[-1].version
    fleet.open()
    if has_trained:
        fleet.report_backlog("d0", 8, "c1"), fleet.leg("d0", "c1", 8), fleet.publish("c1")
    fleet.propose(records.Retire("c1", "by hand")), fleet.close()
    assert is_rejected(fleet, records.Release("c1", version)) == has_trained
