"""What the operator's retirement of a sound cluster does to the promise that tasks stay apart."""

import pytest

from fleettune.ledger import records
from tests.coordinator.test_clustering import days
from tests.support.fleets import Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to retire a cluster is to join it to the nearest")
def test_a_task_whose_only_cluster_is_retired_does_not_train_in_anothers():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    assert fleet.night(days(2)).largest("chat") != route
