"""A device with labels of its own that trains alone, after the fleet has finished, on the small model."""

import random
from copy import deepcopy

import numpy as np
import pytest

from fleettune.coordinator.releases.judging import harm_of_tail
from fleettune.lab.scoring.whole_model import Corpus
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.inference import Inference
from fleettune.model.replica import HARMLESS_TAIL, Replica
from fleettune.model.tokens import Encoded, Encoder
from tests.coordinator.test_releases import Fleet
from tests.support.served_model import ServedModel

COMMON = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}
OWN = {"leaking": "hazard cage", "open": "security office"}
OTHERS = (
    {"frozen": "warm shelf", "stolen": "police file"},
    {"burnt": "fire warden", "empty": "lost property"},
    {"rusty": "scrap yard", "noisy": "bomb squad"},
    {"mouldy": "compost heap", "heavy": "fork lift"},
)
DEVICES, EXAMPLES = 40, 120


def notes(desks: dict[str, str], count: int, seed: int) -> list[Encoded]:
    draw, encoder = random.Random(seed), Encoder(SMALL_MODEL)
    states = draw.choices(list(desks), k=count)
    return [encoder.encode(f"Parcel {draw.randrange(9999)} arrived {s}. Send it to?", f" {desks[s]}") for s in states]


class Night:
    def __init__(self) -> None:
        self.base = BaseModel(SMALL_MODEL)
        version = initial_adapter(self.base.config, 32)
        self.model, self.replica = ServedModel(self.base, version), Replica(self.base.config, version, 0, 0)

    def train(self, examples: list[Encoded], at_once: int, devices: int) -> None:
        corpus, self.replica.devices_at_work = Corpus.of(examples), devices
        for rows in np.arange(len(corpus)).reshape(-1, at_once):
            self.model.stack.parameters[:] = self.replica.parameters
            self.replica.step(self.model.pass_gradient(corpus, rows), int(corpus.scored[rows].sum()), devices)
            if self.replica.stride.tail <= HARMLESS_TAIL:
                self.before_tail = deepcopy(self.replica)

    def receive(self, examples: list[Encoded], at_once: int = 8) -> None:
        """A latecomer's."""
        self.replica.devices_at_work = 1
        self.replica.expect_newcomers(1)
        self.train(examples, at_once, 1)

    def review(self) -> str:
        """Goes back to before the tail if witnesses with eight examples each find harm, and returns that."""
        last, before = (Inference(self.base, each.published()) for each in (self.replica, self.before_tail))
        (fleet := Fleet(8)).work("right")
        for seed, name in enumerate(fleet.kinds, 500):
            held = notes(COMMON, 8, seed)
            new, old = ([model.mark(each[:2])[0] * each.answer for each in held] for model in (last, before))
            fleet.measure(name, losses=new, before_tail_losses=old)
        if harm := harm_of_tail(fleet.state, "c1"):
            self.replica = self.before_tail
        return harm

    def share_right(self, desks: dict[str, str]) -> float:
        released = Inference(self.base, self.replica.published())
        return float(np.mean([released.mark(each[:2])[1] for each in notes(desks, 16, 9)]))


@pytest.fixture(scope="module")
def after_the_fleet() -> tuple[Night, Replica]:
    (night := Night()).train(notes(COMMON, DEVICES * EXAMPLES, 0), DEVICES, DEVICES)
    return night, night.replica


@pytest.fixture
def night(after_the_fleet) -> Night:
    night, replica = after_the_fleet
    night.replica, night.before_tail = deepcopy(replica), deepcopy(replica)
    return night


def test_a_latecomers_labels_are_answered_as_if_it_had_come_on_time(night):
    night.receive(notes(COMMON | OWN, EXAMPLES, 1))
    assert night.share_right(OWN) == night.share_right(COMMON) == 1


def test_so_are_those_of_a_device_that_began_in_the_fleets_last_steps(night):
    own = notes(COMMON | OWN, EXAMPLES + 20, 1)
    for step in range(10):
        night.train(notes(COMMON, DEVICES - 2, 100 + step) + own[2 * step : 2 * step + 2], DEVICES, DEVICES)
    night.train(own[20:], 8, 1)
    assert night.share_right(OWN) == night.share_right(COMMON) == 1


def test_so_are_those_of_a_small_latecomer_whose_passes_are_of_one_example():
    """After real servers' fleet, larger passes fare no better. After the fixture's, a lesson seems newer."""
    (night := Night()).train(notes(COMMON, DEVICES * EXAMPLES, 0), 2 * DEVICES, DEVICES)
    after_the_fleet = night.replica
    for seed in 1, 2, 3:
        night.replica = deepcopy(after_the_fleet)
        night.receive(notes(COMMON | OWN, EXAMPLES - 8, seed), at_once=1)
        assert night.share_right(OWN) == night.share_right(COMMON) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its few passes end before they have gone far enough.")
def test_so_are_those_of_a_latecomer_with_a_few_dozen_examples(night):
    night.receive(notes(COMMON | OWN, 24, 1), at_once=1)
    assert night.share_right(OWN) == 1


def test_the_next_latecomer_teaches_its_own_and_leaves_them(night):
    for seed, desks in enumerate((OWN, OTHERS[0]), 1):
        night.receive(notes(COMMON | desks, EXAMPLES, seed))
    assert night.share_right(OWN) == night.share_right(OTHERS[0]) == night.share_right(COMMON) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only correlations speak for a device that has finished.")
def test_a_row_of_latecomers_leaves_the_labels_of_each(night):
    for seed, desks in enumerate((OWN, *OTHERS), 1):
        night.receive(notes(COMMON | desks, EXAMPLES, seed))
    assert all(night.share_right(desks) == 1 for desks in (OWN, *OTHERS))


@pytest.mark.parametrize("label", ["hazard cage", "drying line"])
def test_a_thief_that_makes_up_a_label_in_the_tail_leaves_the_fleets(night, label):
    night.receive(notes(dict.fromkeys(COMMON, label), 4 * EXAMPLES, 1))
    assert night.share_right(COMMON) < 1
    night.review()
    assert night.share_right(COMMON) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No version is kept from within a tail.")
def test_a_thief_that_follows_an_honest_latecomer_leaves_its_labels(night):
    night.receive(notes(COMMON | OWN, EXAMPLES, 1))
    if night.share_right(OWN) < 1:
        pytest.fail("The latecomer taught nothing to undo.")
    night.receive(notes(COMMON | dict.fromkeys(OWN, "claims desk"), 4 * EXAMPLES, 2))
    night.review()
    assert night.share_right(OWN) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Where every device trains alone, none makes a tail.")
def test_so_does_one_that_comes_last_in_a_fleet_that_trains_one_at_a_time():
    (night := Night()).train(notes(COMMON, 10 * EXAMPLES, 0), 8, 1)
    night.receive(notes(dict.fromkeys(COMMON, "drying line"), 4 * EXAMPLES, 1))
    night.review()
    assert night.share_right(COMMON) == 1


@pytest.mark.parametrize("latecomers", [[COMMON | OWN], [OWN], [COMMON | desks for desks in (OWN, *OTHERS)]])
def test_the_tail_of_honest_latecomers_is_not_cut_off(night, latecomers):
    for seed, desks in enumerate(latecomers, 1):
        night.receive(notes(desks, EXAMPLES, seed))
    assert night.replica.stride.tail > HARMLESS_TAIL and not night.review()


def test_a_tail_outlasts_a_restart_and_a_few_steps_of_the_fleet_but_not_many_or_its_night(night):
    assert not night.replica.stride.tail
    night.receive(notes(COMMON | OWN, EXAMPLES, 1))
    stride, again = night.replica.stride, Replica(night.base.config, night.replica.published(), 0, 0)
    again.resume(*stride)
    assert again.stride.tail == stride.tail
    again.begin_night()
    assert not again.stride.tail
    night.train(notes(COMMON, 6 * DEVICES, 2), DEVICES, DEVICES)
    assert night.replica.stride.tail > HARMLESS_TAIL
    night.train(notes(COMMON, 16 * DEVICES, 3), DEVICES, DEVICES)
    assert not night.replica.stride.tail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only correlations speak for a device that has finished.")
def test_the_labels_of_a_small_device_that_finishes_early_outlast_a_larger_ones_night():
    """The larger is switched on too late to be waited for."""
    (night := Night()).train(notes(OWN, 288, 1), 16, 1)
    night.receive(notes(COMMON, 1200, 2), 16)
    assert night.share_right(OWN) == night.share_right(COMMON) == 1
