"""A replica's steps and its published mean, on a noisy quadratic loss; and the sizes of devices' passes."""

import numpy as np
import pytest

from fleettune.model import muon
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, of_layers, pack
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.probe import flat_probe
from fleettune.model.recipe import Recipe, pass_examples
from fleettune.model.replica import Replica
from tests.support.models import random_adapter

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


@pytest.mark.parametrize("method", ["step", "add_slow_step"])
@pytest.mark.parametrize(("tokens", "passes"), [(TOKENS, 16), (TOKENS, 1), (TOKENS / 100, 16), (TOKENS / 100, 1)])
def test_a_nights_last_step_is_in_what_is_published(method, tokens, passes):
    """Against a twin whose last step went the other way, so that the mean's own drift cancels."""
    twins, pull = [trained_towards(flatten(UPPER), 300) for _ in range(2)], noise(np.random.default_rng(2))
    for replica, sign in zip(twins, (1, -1), strict=True):
        getattr(replica, method)(sign * pull, tokens, passes)
    weights, published = (
        np.subtract(*each) for each in zip(*((r.parameters, flatten(r.published())) for r in twins), strict=True)
    )
    assert published @ weights / (weights @ weights) > (0.95 if passes == 1 else 0.249)


@pytest.mark.parametrize(("least_share", "withheld"), [(0.25, 0.75), (0.0, 1.0)])
def test_what_an_audit_is_told_shows_a_step_that_is_wholly_withheld(monkeypatch, least_share, withheld):
    monkeypatch.setattr("fleettune.model.replica.LEAST_SHARE", least_share)
    replica = trained_towards(flatten(UPPER), 10)
    before, replica.faded, replica.travelled = replica.stride.lead, 0.0, 0.0
    replica.step(noise(np.random.default_rng(2)), TOKENS, 16)
    added = flat_probe(replica.stride.lead - np.exp(-replica.faded) * before)
    assert np.linalg.norm(added) == pytest.approx(withheld * replica.travelled, rel=1e-3)


def test_a_small_night_after_a_large_one_is_nearly_all_in_what_is_published():
    replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    weights, published = replica.parameters.copy(), flatten(replica.published())
    replica.begin_night()
    for _ in range(10):
        replica.step(pull, TOKENS, 16)
    taught = replica.parameters - weights
    assert (flatten(replica.published()) - published) @ taught / (taught @ taught) > 0.85


@pytest.mark.parametrize("tokens", [0.01, 4])
def test_a_new_replicas_least_step_changes_the_versions_bytes(tokens):
    replica = Replica(CONFIG, random_adapter(CONFIG, 4), 1, 40_000)
    replica.resume(40_000, 600)
    before = pack(replica.published(), VERSION_CODEC)
    replica.step(noise(np.random.default_rng(0)), tokens, 1)
    assert pack(replica.published(), VERSION_CODEC) != before


def trained_on_uneven_columns(devices=0, steps=300):
    """A replica whose fleet's answers depend on an eighth of each factor's columns."""
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, 0)
    spreads = np.where(np.arange(len(replica.parameters)) % 8, 0.05, 1).astype(np.float32)
    replica.devices_at_work = devices
    for _ in range(steps):
        replica.step(spreads * noise(rng), TOKENS, 16)
    return replica, spreads


def harm(method, passes, begins_again=False):
    replica, spreads = trained_on_uneven_columns()
    replica, pull = begun_again(replica) if begins_again else replica, spreads * noise(np.random.default_rng(2))
    before = flatten(replica.published())
    for _ in range(20):
        getattr(replica, method)(pull, TOKENS, passes)
    return np.sum((flatten(replica.published()) - before)[spreads == 1] ** 2)


@pytest.mark.parametrize("method", ["step", "add_slow_step"])
@pytest.mark.parametrize(("passes", "begins_again"), [(1, False), (1, True), (9, False)])
def test_few_devices_in_the_tail_harm_the_fleet_far_less_than_a_mixture_of_as_many_tokens(method, passes, begins_again):
    assert harm(method, passes, begins_again) < harm("step", 16) / 8


def test_a_hundredth_of_a_large_cluster_does_not_speak_for_it():
    def harm_among(usual_passes):
        replica, spreads = trained_on_uneven_columns()
        replica.resume(*replica.stride[:2], usual_passes)
        before, pull = flatten(replica.published()), spreads * noise(np.random.default_rng(2))
        for _ in range(20):
            replica.step(pull, TOKENS / 4, 16)
        return np.sum((flatten(replica.published()) - before)[spreads == 1] ** 2)

    assert harm_among(1600) < harm_among(16) / 8


def test_a_device_that_began_beside_the_others_is_not_then_kept_out_of_its_own_direction():
    def taught_alone(steps_beside):
        (replica, spreads), rng = trained_on_uneven_columns(), np.random.default_rng(4)
        pull = 5 * noise(rng) * (spreads < 1)
        for step in range(15):
            replica.step(spreads * noise(rng) + pull * (step >= 15 - steps_beside), TOKENS, 16)
        return replica.optimizer.cautious_direction(pull) @ pull

    assert taught_alone(15) > 0.9 * taught_alone(0)


def begun_again(first):
    replica = Replica(CONFIG, first.published(), 1, first.tokens)
    replica.resume(*first.stride)
    replica.optimizer.load(first.optimizer.save())
    return replica


def moved_by(replica, pull, steps):
    """In usual steps, by lone passes of a quarter of the usual tokens."""
    before = flatten(replica.published())
    for _ in range(steps):
        replica.add_slow_step(pull, TOKENS / 4, 1)
    return np.std(flatten(replica.published()) - before) / (replica.rate * TOKENS)


@pytest.mark.parametrize("begins_again", [False, True])
def test_thieves_that_fill_every_slot_do_not_speak_for_a_cluster_that_has_finished(begins_again):
    def harm_among(devices):
        replica, spreads = trained_on_uneven_columns(devices)
        replica = begun_again(replica) if begins_again else replica
        before, pull = flatten(replica.published()), spreads * noise(np.random.default_rng(2))
        replica.devices_at_work = 16
        for _ in range(12):
            replica.step(pull, TOKENS, 16)
        return np.sum((flatten(replica.published()) - before)[spreads == 1] ** 2)

    assert harm_among(1600) < harm_among(16) / 8


@pytest.mark.parametrize("steps", [150, 600])
def test_in_what_the_fleet_knows_a_lone_device_goes_by_its_share_however_long_the_night_was(steps):
    replica, spreads = trained_on_uneven_columns(steps=steps)
    assert 1.8 < moved_by(replica, spreads * noise(np.random.default_rng(2)), 4 * steps // 75) < 2.2


@pytest.mark.parametrize("begins_again", [False, True])
@pytest.mark.parametrize("is_new", [False, True])
def test_lone_devices_get_only_so_far_in_one_direction_and_take_nothing_from_one_with_another(begins_again, is_new):
    (replica, spreads), rng = trained_on_uneven_columns(), np.random.default_rng(2)
    thieves, lesson = noise(rng) * (spreads < 1 if is_new else spreads), noise(rng) * (spreads < 1)
    assert moved_by(replica, thieves, 60) < 5
    replica = begun_again(replica) if begins_again else replica
    assert 0 < moved_by(replica, thieves, 20) < 0.2
    assert moved_by(replica, lesson, 4) > 2.2


@pytest.mark.parametrize("begins_again", [False, True])
def test_after_a_fleet_that_answers_well_a_lone_mistake_goes_further_unless_it_is_in_what_the_fleet_knows(begins_again):
    def moved_after(fleet_error, is_partly_new):
        (replica, spreads), rng = trained_on_uneven_columns(), np.random.default_rng(2)
        for _ in range(60):
            replica.step(fleet_error * spreads * noise(rng), TOKENS, 16)
        pull = np.maximum(spreads, 0.1 * is_partly_new) * noise(rng)
        replica = begun_again(replica) if begins_again else replica
        before = flatten(replica.published())
        replica.step(pull, TOKENS / 25, 1)
        return np.std(flatten(replica.published()) - before) / (replica.rate * TOKENS)

    assert moved_after(1e-3, True) > 3 * moved_after(1, True)
    assert moved_after(1e-3, False) < moved_after(1e-3, True) / 3


def test_thieves_take_nothing_from_a_lone_device_whose_lesson_is_like_the_fleets():
    robbed, whole = (trained_towards(flatten(UPPER), 300) for _ in range(2))
    thieves, honest = map(noise, map(np.random.default_rng, (2, 3)))
    assert moved_by(robbed, thieves, 60) < 5 and 0 < moved_by(robbed, thieves, 20) < 0.2
    assert moved_by(robbed, honest, 4) > 0.9 * moved_by(whole, honest, 4) > 0.4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The reach is along each step's own, noisy direction.")
def test_a_thief_does_not_zigzag_past_the_reach_with_small_noisy_passes():
    (replica, spreads), rng = trained_on_uneven_columns(), np.random.default_rng(2)
    before, pull = flatten(replica.published()), noise(rng) * (spreads < 1)
    for _ in range(200):
        replica.add_slow_step(pull + 3 * noise(rng) * (spreads < 1), TOKENS / 25, 1)
    along = (before - flatten(replica.published())) @ pull / np.std(pull) / len(pull)
    assert along / (replica.rate * TOKENS) < 8


def test_a_lone_pass_that_was_answered_well_is_not_blown_up_to_a_whole_step():
    pull = noise(np.random.default_rng(2))
    well, badly = (moved_by(trained_towards(flatten(UPPER), 50), error * pull, 1) for error in (1e-4, 1))
    assert 0 < well < badly / 8


def test_the_last_devices_train_the_mean_and_the_lead_is_kept_for_the_fleet():
    replica, spreads = trained_on_uneven_columns(40)
    lead, replica.devices_at_work = replica.stride.lead, 1
    replica.step(spreads, 1, 1)
    assert (replica.parameters == flatten(replica.published())).all()
    assert begun_again(replica).parameters == pytest.approx(replica.parameters, abs=1e-6)
    replica.begin_night()
    assert replica.parameters - flatten(replica.published()) == pytest.approx(lead, abs=1e-6)


def test_a_tail_of_tiny_steps_moves_the_published_mean_no_further_than_their_tokens_allow():
    """They have three usual steps' tokens, of which a quarter must enter."""
    replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    before, usual_step = flatten(replica.published()), replica.rate * TOKENS
    for _ in range(300):
        replica.step(pull, TOKENS // 100, 16)
    assert np.std(flatten(replica.published()) - before) < (3 / 4 + 0.1) * usual_step


def test_a_slow_replicas_step_does_not_depend_on_what_the_quick_lane_did_meanwhile():
    def change_after(quick_steps):
        replica, rng = trained_towards(flatten(UPPER), 20), np.random.default_rng(3)
        slow, gradient = replica.fork(), noise(rng)
        for _ in range(quick_steps):
            replica.step(noise(rng), TOKENS, 16)
        before = replica.parameters.copy()
        replica.add_slow_step(gradient, TOKENS, 4, slow)
        return replica.parameters - before

    assert change_after(60) == pytest.approx(change_after(0), abs=1e-6)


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
