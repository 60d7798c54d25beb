"""The three numbers behind `privacy.epsilon`: the Gaussian's multiplier, the noise's matrix, and an example's reach."""

import multiprocessing
from statistics import NormalDist

import numpy as np
import pytest
import torch

from fleettune.model import noise
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Factors
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.noise import Guarantee, delta_at, with_noise
from fleettune.model.server_half import ServerHalf
from tests.support.models import random_examples
from tests.support.passes import pass_of, true_gradient
from tests.support.replica import PrivateReplica


@pytest.mark.parametrize(
    ("epsilon", "delta", "multiplier"),
    [
        (1, 1e-8, 5.1003088),
        (4, 1e-8, 1.3955827),
        (8, 1e-8, 0.7483942),
        (4, 1e-6, 1.1935186),
        (0.01, 1e-15, 681.2218836),
        (0.1, 1e-3, 17.4043962),
        (100, 1e-15, 0.1201762),
        (100, 1e-3, 0.0873627),
    ],
)
def test_the_multiplier_is_dp_accountings_and_never_less(epsilon, delta, multiplier):
    """The values are those of `get_sigma_gaussian` in release 0.7.0, which cannot be installed beside grpcio."""
    ours = Guarantee(epsilon, delta).multiplier
    assert multiplier <= ours <= multiplier + 1.1e-6
    assert delta_at(ours, epsilon) <= delta


def test_the_noise_that_steps_get_hides_an_example_in_any_one_of_them(monkeypatch):
    """Each step's white noise is an impulse in a value of its own, so the sums are the rows of the noise's matrix."""
    steps, guarantee = 2000, Guarantee(4, 1e-8)
    impulses, earlier = iter(np.eye(steps)), np.zeros(steps)
    monkeypatch.setattr(noise, "_secret_normals", lambda _: next(impulses))
    mixing = np.stack([with_noise(np.zeros(steps), guarantee.deviation, earlier) for _ in range(steps)])
    furthest_shift = 2 * np.linalg.norm(np.linalg.inv(mixing), axis=0).max()
    assert 0.98 < furthest_shift * guarantee.multiplier < 1
    assert np.linalg.norm(mixing.sum(0)) < 3 * guarantee.deviation  # independent noise would add up to 45


@pytest.mark.parametrize("zeros", [lambda shape: np.zeros(shape, np.float32), torch.zeros], ids=["numpy", "torch"])
def test_fresh_noise_is_white_and_gaussian(zeros):
    drawn = with_noise(zeros((3, 333_333)), 5.0, zeros((3, 333_333)))
    assert (type(drawn), drawn.dtype, drawn.shape) == (type(zeros(1)), zeros(1).dtype, (3, 333_333))
    values = np.asarray(drawn).ravel() / 5
    for share in 0.001, 0.02, 0.3, 0.5, 0.7, 0.98, 0.999:
        assert np.mean(values < NormalDist().inv_cdf(share)) == pytest.approx(
            share, abs=7e-3 * (share - share**2) ** 0.5
        )
    for apart in 1, 500_000:
        assert all(abs(np.corrcoef(x[apart:], x[:-apart])[0, 1]) < 0.01 for x in (values, values**2))


def draw(_: int = 0) -> bytes:
    np.random.seed(0)
    return with_noise(np.zeros(8, np.float32), 1.0, np.zeros(8, np.float32)).tobytes()


def test_forked_engines_never_draw_the_same_noise():
    drawn = [draw()]
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as engines:
        drawn += engines.map(draw, range(4), chunksize=1)
    assert len({*drawn, draw()}) == 6


@pytest.mark.parametrize("is_small", [True, False], ids=["summed by pass", "summed by factor"])
@pytest.mark.parametrize("codec", [Codec.EXACT, Codec.INT8, Codec.INT4])
def test_an_example_adds_at_most_a_length_of_one_and_its_text_changes_no_others_part(codec, is_small, monkeypatch):
    monkeypatch.setattr(ModelConfig, "is_small", is_small)
    base = BaseModel(SMALL_MODEL)
    version = {key: Factors(a, b + 0.01) for key, (a, b) in initial_adapter(base.config, 32).items()}
    half = ServerHalf(base, version, 1, exact=codec == Codec.EXACT)

    def summed(examples, weights):
        batches = [Batch.of([each]) for each in examples]
        replies, activations = half.forward([pass_of(base, version, each, 1, codec) for each in batches], True)
        errors = [noise.ERROR_GAIN * true_gradient(base, *each, codec) for each in zip(batches, replies, strict=True)]
        half.backward(activations, errors, weights)
        return half.take_sum()

    examples = random_examples(base.config, 12, 0)
    for at in 0, 5, 11:
        (ids, answer), weights = examples[at], [float(each != at) for each in range(12)]
        others = summed(examples, weights)
        replaced = [*examples[:at], (ids[::-1], answer), *examples[at + 1 :]]
        assert np.array_equal(others, summed(replaced, weights))
        parts = [summed(each, [1.0] * 12) - others for each in (examples, replaced)]
        assert np.linalg.norm(parts, axis=1) == pytest.approx(1, abs=1e-4)
        assert np.linalg.norm(np.subtract(*parts)) > 0.5


def test_a_sum_reaches_the_weights_and_the_published_mean_only_with_noise():
    config = BaseModel(SMALL_MODEL).config
    replica, twin = (PrivateReplica(config, initial_adapter(config, 8), 1, 0, 0.0015, deviation=5.0) for _ in range(2))
    rate, before = twin.plan_step(10).length, replica.parameters.copy()
    replica.step(np.ones_like(before), 10)
    sums = (before - replica.parameters) / rate
    assert (sums.mean(), sums.std()) == pytest.approx((1, 5), abs=0.15)
    assert np.corrcoef(sums, replica.lead)[0, 1] == pytest.approx(-1, abs=1e-3)
