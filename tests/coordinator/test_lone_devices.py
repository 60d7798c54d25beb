"""In a small fleet, a task that one device does gets a cluster. In a larger one, one device's word founds none."""

import itertools

import numpy as np
import pytest

from fleettune.coordinator.clusters.proposing import SMALL_FLEET
from fleettune.coordinator.clusters.regrouping import MOST_FOUNDINGS
from fleettune.coordinator.clusters.stored_centres import noisier
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support import fleets
from tests.support.fleets import SKETCHER, Day, Fleet, SimulatedDevice, noised
from tests.support.placing import chats
from tests.support.servers import sums


def vans(count: int, night: int = 1) -> dict[str, Day]:
    return {f"van{row}": [("sum", each) for each in sums(200, 200 * (row + count * night))] for row in range(count)}


def chatting(count: int, first: int = 0) -> Day:
    return [("chat", each) for each in chats(count, first)]


@pytest.mark.parametrize("others", [1, 3, SMALL_FLEET - 1])
def test_a_task_that_one_device_of_a_small_fleet_does_is_trained_in_a_cluster_of_its_own(others):
    (fleet := Fleet()).night(vans(others))
    night = fleet.night(vans(others, 2) | {"desk": chatting(200)})
    assert night.trained == {("sum", "c1"): 200 * others, ("chat", "c2"): 200}
    night = fleet.night(vans(others, 3) | {"desk": chatting(200, 200), "another": chatting(200, 400)})
    assert night.trained == {("sum", "c1"): 200 * others, ("chat", "c2"): 400}


def test_the_second_task_of_a_fleets_only_device_gets_a_cluster():
    (fleet := Fleet()).night(vans(1))
    assert fleet.night({"van0": chatting(120)}).trained == {("chat", "c2"): 120}


def test_two_devices_of_one_task_are_not_left_out_beside_a_centre_that_blends_it_with_a_third_devices():
    fleet, days = Fleet(), vans(2) | {"desk": chatting(200)}
    sum_D, chat_D = (SKETCHER.mean(SimulatedDevice(days[name], 0).examples.some(0, 200)) for name in ("van0", "desk"))
    blend = records.NewCluster(wire.encode_centre(0.4 * sum_D + 0.6 * chat_D), None)
    fleet.write(records.Regroup(0, {}, [blend], ""))
    night = fleet.night(days)
    assert not night.unplaced and not night.misplaced


def test_one_device_of_a_larger_fleet_founds_nothing():
    (fleet := Fleet()).night(vans(SMALL_FLEET))
    assert fleet.night(vans(SMALL_FLEET, 2) | {"desk": chatting(200)}).unplaced.keys() == {"desk"}


def test_a_task_with_too_few_examples_to_learn_from_waits_for_more():
    (fleet := Fleet()).night(vans(3))
    assert fleet.night(vans(3, 2) | {"desk": chatting(60)}).unplaced.keys() == {"desk"}
    assert fleet.night(vans(3, 3) | {"desk": chatting(120)}).trained[("chat", "c2")] == 120


def test_a_liar_founds_only_a_few_in_a_night():
    (fleet := Fleet()).night(vans(3))
    fleet.begin_night([])
    state, dice = fleet.state, np.random.default_rng(0)
    for _ in range(3 * MOST_FOUNDINGS):
        fleet.claim({"van0": wire.encode(512 * dice.normal(0, 0.05, wire.WIDTH), 512)})
    assert len(state.centres) == 1 + MOST_FOUNDINGS


@pytest.mark.parametrize(
    ("devices", "examples", "draw"),
    [(1, 40, 0), (1, 40, 8552), (2, 20, 26816), (2, 40, 48540), (3, 20, 100362), (3, 40, 56868), (4, 20, 28048)],
)
def test_devices_train_in_the_cluster_that_their_own_fingerprints_found_whatever_their_noise(
    monkeypatch, devices, examples, draw
):
    """Every draw but the first has noise with which their labels pass for free text."""
    draws, fleet = itertools.count(draw), Fleet()
    monkeypatch.setattr(fleets, "noised", lambda some, *_: noised(some, next(draws)))
    for first in (0, devices):
        days = {f"van{row}": [("sum", x) for x in sums(examples, examples * (first + row))] for row in range(devices)}
        assert fleet.night(days).trained == {("sum", "c1"): devices * examples}


def test_a_cluster_whose_founders_noise_misled_it_keeps_other_work_out_once_it_has_a_later_fingerprint(monkeypatch):
    draws, fleet = itertools.count(8552), Fleet()
    monkeypatch.setattr(fleets, "noised", lambda some, *_: noised(some, next(draws)))
    fleet.night({"van0": [("sum", each) for each in sums(40)]})
    assert fleet.night(vans(1)).trained == {("sum", "c1"): 200}
    assert fleet.night({"van0": chatting(120)}).trained == {("chat", "c2"): 120}


def test_a_lone_device_trains_on_when_only_the_stored_copy_of_its_centre_is_left(monkeypatch):
    monkeypatch.setattr(fleets, "noised", lambda examples, *_: noised(examples, 24473))
    (fleet := Fleet()).night({"van": [("sum", each) for each in sums(40)]})
    with monkeypatch.context() as patch:  # or the centre's last bits would choose the noise
        patch.setattr(np.random, "default_rng", lambda _: np.random.Generator(np.random.PCG64(8552)))
        copies = [*map(noisier, fleet.state.centres["c1"])]
    fleet.write(records.Regroup(fleet.state.grouping, {"c1": copies}, [], ""))
    assert fleet.night({"van": [("sum", each) for each in sums(40, 40)]}).trained == {("sum", "c1"): 40}
