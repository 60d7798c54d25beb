"""What a replica does besides stepping: it limits a device's share, gives up its change, and adopts versions."""

import numpy as np
import pytest

from fleettune.model.adapter import Factors
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import BadTensor
from fleettune.model.halves import DeviceHalf
from fleettune.model.server_half import MOST_OVER_MEDIAN, ServerHalf, is_possible_gradient, longest_row
from tests.support.models import random_adapter, random_examples
from tests.support.reference import distance, products

BASE = BaseModel(SMALL_MODEL)
VERSION = random_adapter(BASE.config, 8)


def add_pass(half, seed, times=1.0):
    device, batch = DeviceHalf(BASE, VERSION, 1, 4, 0.0), Batch.of(random_examples(BASE.config, 8, seed))
    prediction, activations = half.forward(device.forward(batch), batch.layout, 1, True)
    loss, gradient_AD = device.loss(prediction)
    assert is_possible_gradient(gradient_AD, longest_row(BASE.head))
    assert not is_possible_gradient(20 * gradient_AD, longest_row(BASE.head))
    with np.errstate(all="ignore"):
        half.backward(activations, gradient_AD * np.float32(times))
    return loss


def change_after(*times):
    half = ServerHalf(BASE, VERSION)
    for each in times:
        add_pass(half, 0 if each == 1 else 1, each)
    half.step(0.002)
    return products(half.take_change())


def test_a_huge_gradient_counts_for_no_more_than_a_few_honest_ones():
    huge = change_after(1, 1, 1, 1, 1e6)
    assert distance(huge, change_after(1, 1, 1, 1, 10 * MOST_OVER_MEDIAN)) < 1e-3
    assert distance(huge, change_after(1, 1, 1, 1, 0.5)) > 0.05


def test_a_gradient_that_is_not_finite_leaves_the_step_as_it_was():
    half = ServerHalf(BASE, VERSION)
    add_pass(half, 0)
    with pytest.raises(BadTensor, match="finite"):
        add_pass(half, 1, 1e38)
    half.step(0.002)
    assert distance(products(half.take_change()), change_after(1)) == 0


def test_changes_follow_on_from_one_another():
    twice, once = ServerHalf(BASE, VERSION), ServerHalf(BASE, VERSION)
    parts = []
    for seed in range(2):
        for half in twice, once:
            add_pass(half, seed)
            half.step(0.002)
        parts.append(products(twice.take_change()))
    assert distance({key: parts[0][key] + parts[1][key] for key in parts[0]}, products(once.take_change())) < 1e-4


def test_the_same_version_in_other_factors_changes_neither_the_model_nor_what_it_learns_next():
    rng = np.random.default_rng(0)
    turns = {key: rng.permutation(8) for key in VERSION}
    turned = {key: Factors(-3 * a[turns[key]], b[turns[key]] / -3) for key, (a, b) in VERSION.items()}
    kept, adopting, losses = ServerHalf(BASE, VERSION), ServerHalf(BASE, VERSION), []
    for half in kept, adopting:
        add_pass(half, 0)
        half.step(0.002)
        if half is adopting:
            half.adopt(turned)
        losses.append(add_pass(half, 1))
        half.step(0.002)
    assert losses[1] == pytest.approx(losses[0], abs=1e-4)
    assert distance(products(adopting.take_change()), products(kept.take_change())) < 0.01


def test_an_adopted_version_replaces_the_change_that_was_taken():
    half, newer = ServerHalf(BASE, VERSION), {key: Factors(a, b / 2) for key, (a, b) in VERSION.items()}
    add_pass(half, 0)
    half.step(0.01)
    half.take_change()
    half.adopt(newer)
    assert add_pass(half, 1) == pytest.approx(add_pass(ServerHalf(BASE, newer), 1), abs=1e-4)
