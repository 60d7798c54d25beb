"""Devices of about 25 examples a night, a third of which have too few to be evidence of their task."""

import pytest

from fleettune.lab.workloads import kestrel
from tests.support.fleets import Fleet
from tests.support.tasks import days


@pytest.fixture(scope="module")
def nights():
    fleet = Fleet()
    return [(fleet.night(days(number, devices=200, examples=25)), len(fleet.state.centres)) for number in (1, 2)]


def test_small_devices_are_in_their_tasks_clusters_from_the_first_night(nights):
    for night, clusters in nights:
        assert len({night.largest(task) for task in kestrel.SHARES}) == clusters == 3
        assert night.misplaced < 0.03 and night.together >= 0.95


@pytest.mark.parametrize("number", [1, 2])
def test_no_small_device_waits_for_a_cluster(nights, number):
    assert not nights[number - 1][0].unplaced
