"""Devices of about 25 examples a night, a third of which have too few to be evidence of their task."""

from fleettune.lab.workloads import kestrel
from tests.coordinator.test_clustering import days
from tests.support.fleets import Fleet


def test_small_devices_are_in_their_tasks_clusters_from_the_first_night():
    fleet = Fleet()
    for number in 1, 2:
        night = fleet.night(days(number, devices=200, examples=25))
        assert len({night.largest(task) for task in kestrel.SHARES}) == len(fleet.state.centres) == 3
        assert not night.unplaced and night.misplaced < 0.03 and night.together >= 0.95
