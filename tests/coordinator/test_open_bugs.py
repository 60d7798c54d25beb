"""Open bugs, each as the right behaviour and expected to fail: see journal/bugs/."""

import pytest

from fleettune.coordinator.clusters import clustering
from fleettune.device.training.choosing import Chooser
from tests.support.fleets import SKETCHER, Fleet, SeededBallots, SimulatedDevice
from tests.support.tasks import day_of, declare


@pytest.mark.xfail(strict=True, reason="bug 820", raises=AssertionError)
def test_examples_that_name_an_unknown_task_are_not_placed_in_another():
    declare(fleet := Fleet(), "damage", day_of("damage", 100))
    fleet.begin_night(["a"])
    device = SimulatedDevice(day_of("damage", 100, seed=1), seed=0)
    device.chooser = Chooser(SKETCHER, device.examples, ["claims"] * len(device.tasks), None, SeededBallots(0))
    request = device.check_in(clustering.centres_message(fleet.state))
    assert not clustering.cluster_for(request, fleet.state, None)
