"""Devices of about 25 examples a night, a third of which have too few to show their task at first."""

from fleettune.lab.workloads import kestrel
from tests.coordinator.test_clustering import days
from tests.support.fleets import Fleet

ENOUGH = 16


def test_a_small_device_is_in_its_tasks_cluster_as_soon_as_it_has_had_enough_examples():
    fleet, had = Fleet(), {}
    for number in 1, 2:
        night = fleet.night(gathered := days(number, devices=200, examples=25))
        had = {name: had.get(name, 0) + len(day) for name, day in gathered.items()}
        assert len({night.largest(task) for task in kestrel.SHARES}) == len(fleet.state.centres) == 3
        assert all(had[name] < ENOUGH for name in night.unplaced) and night.misplaced < 0.03
        at_home = [home == night.largest(task) for task, home in night.homes.values()]
        assert sum(at_home) >= 0.95 * len(at_home)
    assert night.together >= 0.95
