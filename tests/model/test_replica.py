"""A replica's steps and its published mean, on a noisy quadratic loss."""

import numpy as np
import pytest

from fleettune.model import muon
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, of_layers, pack
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.probe import flat_probe
from fleettune.model.replica import Checkpoint
from tests.support.models import random_adapter
from tests.support.replica import Replica

CONFIG = ModelConfig(layers=3, width=32, mlp_width=48, heads=2, kv_heads=1, head_dim=16, vocab=50, eos_id=0)
VERSION = initial_adapter(CONFIG, 4)
UPPER = of_layers(VERSION, range(1, 3))
TOKENS = 5000


def noise(rng, spread=1.0):
    return spread * rng.standard_normal(len(flatten(UPPER)), np.float32)


def trained_towards(target, steps, tokens_so_far=0):
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, tokens_so_far)
    for _ in range(steps):
        replica.step(replica.parameters - target + noise(rng, 0.02), TOKENS)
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


def test_a_lasting_change_is_learnt_by_a_replica_that_was_kept_through_many_nights():
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, 99 * 100 * TOKENS)
    for target in [flatten(UPPER)] * 10 + [flatten(UPPER) + noise(rng, 0.02)]:
        replica.begin_night()
        for _ in range(100):
            replica.step(replica.parameters - target + noise(rng, 0.01), TOKENS)
    assert np.std(flatten(replica.published()) - target) < 0.02 / 3


@pytest.mark.parametrize("tokens", [TOKENS, TOKENS / 100])
def test_a_nights_last_step_is_in_what_is_published(tokens):
    """Against a twin whose last step went the other way, so that the mean's own drift cancels."""
    twins, pull = [trained_towards(flatten(UPPER), 300) for _ in range(2)], noise(np.random.default_rng(2))
    for replica, sign in zip(twins, (1, -1), strict=True):
        replica.step(sign * pull, tokens)
    weights, published = (
        np.subtract(*each) for each in zip(*((r.parameters, flatten(r.published())) for r in twins), strict=True)
    )
    assert published @ weights / (weights @ weights) > 0.249


@pytest.mark.parametrize(("least_share", "withheld"), [(0.25, 0.75), (0.0, 1.0)])
def test_what_an_audit_is_told_shows_a_step_that_is_wholly_withheld(monkeypatch, least_share, withheld):
    monkeypatch.setattr("fleettune.model.replica.LEAST_SHARE", least_share)
    replica = trained_towards(flatten(UPPER), 10)
    before, replica.faded, replica.travelled = replica.lead.copy(), 0.0, 0.0
    replica.step(noise(np.random.default_rng(2)), TOKENS)
    added = flat_probe(replica.lead - np.exp(-replica.faded) * before)
    assert np.linalg.norm(added) == pytest.approx(withheld * replica.travelled, rel=1e-3)


def test_a_small_night_after_a_large_one_is_nearly_all_in_what_is_published():
    replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    weights, published = replica.parameters.copy(), flatten(replica.published())
    replica.begin_night()
    for _ in range(10):
        replica.step(pull, TOKENS)
    taught = replica.parameters - weights
    assert (flatten(replica.published()) - published) @ taught / (taught @ taught) > 0.85


@pytest.mark.parametrize("tokens", [0.01, 4])
def test_a_new_replicas_least_step_changes_the_versions_bytes(tokens):
    replica = Replica(CONFIG, random_adapter(CONFIG, 4), 1, 40_000)
    replica.resume(Checkpoint(40_000, 600))
    before = pack(replica.published(), VERSION_CODEC)
    replica.step(noise(np.random.default_rng(0)), tokens)
    assert pack(replica.published(), VERSION_CODEC) != before


def test_a_run_of_tiny_steps_moves_the_published_mean_no_further_than_their_tokens_allow():
    """They have three usual steps' tokens, of which a quarter must enter."""
    replica, pull = trained_towards(flatten(UPPER), 300), noise(np.random.default_rng(2))
    before, usual_step = flatten(replica.published()), replica.rate * TOKENS
    for _ in range(300):
        replica.step(pull, TOKENS // 100)
    assert np.std(flatten(replica.published()) - before) < (3 / 4 + 0.1) * usual_step


@pytest.mark.parametrize("length", [0.0, 1e-30, 1e-12, 1e6])
def test_gradients_of_any_length_give_finite_steps_of_bounded_length(length):
    rng, replica = np.random.default_rng(0), Replica(CONFIG, VERSION, 1, 0)
    for _ in range(3 * muon.REFRESH_STEPS):
        before = replica.parameters.copy()
        replica.step(noise(rng, length), TOKENS)
        assert np.sqrt(np.mean((replica.parameters - before) ** 2)) <= 1.01 * replica.rate * TOKENS


@pytest.mark.parametrize(("size", "rank"), [(1, 1), (32, 0), (32, 1), (32, 40), (128, 3), (128, 200)])
@pytest.mark.parametrize("scale", [1e-9, 1.0, 1e6])
def test_the_optimizers_roots_are_those_of_the_eigenvalues(size, rank, scale):
    x = np.random.default_rng(0).standard_normal((3, size, rank), np.float32)
    matrix = muon._floored(np.float32(scale) * x @ x.mT)
    values, vectors = np.linalg.eigh(matrix.astype(np.float64))
    for ours, power in zip(muon._square_roots(matrix), (0.5, -0.5), strict=True):
        theirs = (vectors * values[:, None] ** power) @ vectors.mT
        assert ours.dtype == np.float32 and np.linalg.norm(ours - theirs) < 2e-3 * np.linalg.norm(theirs)


def test_the_optimizer_steps_further_along_columns_whose_gradients_are_small():
    rng, optimizer = np.random.default_rng(0), Muon(UPPER)
    for _ in range(200):
        gradient = noise(rng)
        unflatten(gradient, UPPER)[1, "q"].a_RI[:, :16] *= 10
        optimizer.observe(gradient)
    direction_RI = unflatten(optimizer.direction(gradient), UPPER)[1, "q"].a_RI
    assert np.mean(direction_RI**2) == pytest.approx(1, rel=1e-3)
    assert np.std(direction_RI[:, :16]) < 2 * np.std(direction_RI[:, 16:])
