"""A replica's steps and its published mean, on a noisy quadratic loss; and the sizes of devices' passes."""

import numpy as np
import pytest

from fleettune.model import muon
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.recipe import Recipe, pass_examples
from fleettune.model.replica import Replica

CONFIG = ModelConfig(layers=3, width=32, mlp_width=48, heads=2, kv_heads=1, head_dim=16, vocab=50, eos_id=0)
VERSION = initial_adapter(CONFIG, 4)
UPPER = of_layers(VERSION, range(1, 3))
TOKENS = 5000


def noise(rng, spread=1.0):
    return spread * rng.standard_normal(len(flatten(UPPER)), np.float32)


def trained_towards(target, steps, tokens_so_far=0):
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, tokens_so_far)
    for _ in range(steps):
        replica.step(replica.parameters - target + noise(rng, 0.02), TOKENS, 16)
    return replica


def test_the_published_mean_is_nearer_the_best_weights_than_the_last_step_is():
    target = flatten(UPPER) + noise(np.random.default_rng(1), 0.05)
    replica = trained_towards(target, 300)
    mean, last = (np.std(weights - target) for weights in (flatten(replica.published()), replica.parameters))
    assert mean < 0.7 * last < 0.01
    assert replica.tokens == 300 * TOKENS


def test_a_lasting_change_is_learnt_within_the_hundredth_night():
    target = flatten(UPPER) + noise(np.random.default_rng(1), 0.05)
    assert np.std(flatten(trained_towards(target, 300, 99 * 300 * TOKENS).published()) - target) < 0.01


def test_so_it_is_by_a_replica_that_was_kept_through_many_nights():
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, 99 * 100 * TOKENS)
    for target in [flatten(UPPER)] * 10 + [flatten(UPPER) + noise(rng, 0.02)]:
        replica.begin_night()
        for _ in range(100):
            replica.step(replica.parameters - target + noise(rng, 0.01), TOKENS, 16)
    assert np.std(flatten(replica.published()) - target) < 0.02 / 3


def test_a_tail_of_tiny_steps_moves_the_published_mean_less_than_one_usual_step_moves_the_weights():
    replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    before, usual_step = flatten(replica.published()), replica.rate * TOKENS
    for _ in range(300):
        replica.step(pull, TOKENS // 100, 16)
    assert np.std(flatten(replica.published()) - before) < 0.1 * usual_step


def test_one_devices_passes_enter_the_mean_far_less_than_a_mixture_of_as_many_tokens():
    def moved_by(passes):
        replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
        before = flatten(replica.published())
        for _ in range(20):
            replica.add_slow_step(pull, TOKENS, passes)
        return np.std(flatten(replica.published()) - before)

    assert moved_by(1) < moved_by(16) / 8


def test_a_replica_that_begins_again_in_the_tail_gives_it_no_more_say():
    first, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    second = Replica(CONFIG, first.published(), 1, first.tokens)
    second.resume(*first.stride)
    for _ in range(300):
        second.add_slow_step(pull, TOKENS // 100, 1)
        second.step(pull, TOKENS // 100, 1)
    assert np.std(flatten(second.published()) - flatten(first.published())) < 0.2 * first.rate * TOKENS


def test_a_slow_step_descends_and_leaves_the_quick_lanes_next_step_as_it_was():
    plain, with_slow = (trained_towards(flatten(UPPER), 20) for _ in range(2))
    slow, quick = (noise(np.random.default_rng(seed)) for seed in (3, 4))
    with_slow.add_slow_step(slow, TOKENS, 16)
    offset = with_slow.parameters - plain.parameters
    assert np.corrcoef(offset, slow)[0, 1] < -0.5
    for replica in plain, with_slow:
        replica.step(quick, TOKENS, 16)
    assert np.std(with_slow.parameters - plain.parameters - offset) < 0.05 * np.std(offset)


@pytest.mark.parametrize("length", [0.0, 1e-30, 1e-12, 1e6])
def test_gradients_of_any_length_give_finite_steps_of_bounded_length(length):
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, 0)
    for _ in range(3 * muon.REFRESH_STEPS):
        before = replica.parameters.copy()
        replica.step(noise(rng, length), TOKENS, 16)
        assert np.sqrt(np.mean((replica.parameters - before) ** 2)) <= 1.01 * replica.rate * TOKENS


def test_the_optimizer_steps_further_along_columns_whose_gradients_are_small():
    rng, optimizer = np.random.default_rng(0), Muon(UPPER)
    for _ in range(200):
        gradient = noise(rng)
        unflatten(gradient, UPPER)[1, "q"].a_RI[:, :16] *= 10
        optimizer.observe(gradient)
    direction_RI = unflatten(optimizer.direction(gradient), UPPER)[1, "q"].a_RI
    assert np.mean(direction_RI**2) == pytest.approx(1, rel=1e-3)
    assert np.std(direction_RI[:, :16]) < 2 * np.std(direction_RI[:, 16:])


@pytest.mark.parametrize(
    ("devices", "each", "least", "most"), [(1000, 900, 12, 16), (13_000, 100, 12, 16), (12, 1000, 4, 12), (1, 1, 1, 1)]
)
def test_a_usual_pass(devices, each, least, most):
    assert least <= pass_examples(each, devices * each, devices, Recipe()) <= most


def test_a_device_with_twice_as_much_left_takes_twice_as_much():
    assert pass_examples(2000, 12_000, 12, Recipe(batch=64)) == 2 * pass_examples(1000, 12_000, 12, Recipe(batch=64))
