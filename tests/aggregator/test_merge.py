"""The merge against the exact weighted sum, and the identities that an audit relies on."""

import tracemalloc

import numpy as np
import pytest

from fleettune.aggregator.clipping import MOST_STEPS, SLACK, clipping, size_of
from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.aggregator.merge import Merge
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, unpack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.halves import DeviceHalf
from fleettune.model.probe import probe
from fleettune.model.recipe import outer_momentum
from tests.support.models import random_adapter, random_examples

CONFIG = ModelConfig(layers=4, width=64, mlp_width=96, heads=4, kv_heads=1, head_dim=16, vocab=50, eos_id=0)


def random_change(rng, layers, rank):
    change = {}
    for layer in layers:
        for projection in PROJECTIONS:
            outputs, inputs = CONFIG.shape(projection)
            a_RI = rng.standard_normal((rank, inputs), np.float32) / np.float32(inputs**0.5)
            change[layer, projection] = Factors(a_RI, rng.standard_normal((rank, outputs), np.float32) / 100)
    return change


def new_merge(rank=48):
    return Merge(CONFIG, initial_adapter(CONFIG, rank))


def merge_cycle(merge, updates, weights=None, momentum=0.0):
    for update, weight in zip(updates, weights or [0.1] * len(updates), strict=True):
        merge.add(update, weight)
    return merge.finish(momentum)


def served(merged, rank=48):
    return unpack(merged.version, CONFIG, range(CONFIG.layers), rank, VERSION_CODEC)


def sum_error(merged, updates, weights):
    return np.linalg.norm(merged.arithmetic.sum - sum(w * probe(u) for w, u in zip(weights, updates, strict=True)))


def test_replicas_and_devices_of_mixed_ranks_and_cuts_merge_to_the_exact_weighted_sum():
    rng, weights = np.random.default_rng(0), [0.1, 0.3, 0.2, 0.05, 0.5, 0.5]
    updates = [random_change(rng, range(cut), rank) for cut, rank in [(1, 2), (1, 4), (2, 8), (3, 16)]]
    updates += [random_change(rng, range(1, 4), 8) for _ in range(2)]
    merged = merge_cycle(new_merge(), updates, weights)
    for key, factors in served(merged).items():
        exact = sum(w * product(update[key]) for w, update in zip(weights, updates, strict=True) if key in update)
        assert np.linalg.norm(product(factors) - exact) < 0.01 * np.linalg.norm(exact)
    assert merged.dropped < 0.01


def test_momentum_carries_an_update_on_by_a_fixed_multiple_however_the_cycles_fall():
    update, merge = random_change(np.random.default_rng(1), range(4), 4), new_merge()
    merge_cycle(merge, [update], [1.0], momentum=0.5)
    for _ in range(12):
        merged = merge_cycle(merge, [], momentum=0.5)
    np.testing.assert_allclose(product(served(merged)[2, "up"]), 2 * product(update[2, "up"]), atol=1e-4)
    assert outer_momentum(1) == 0 < outer_momentum(2) < outer_momentum(1000) < 0.95


def test_the_identities_hold_from_cycle_to_cycle_while_recompression_bites():
    rng, merge = np.random.default_rng(1), new_merge(8)
    parent = merge_cycle(merge, []).arithmetic
    for count, momentum in (3, 0.0), (1, 0.5), (0, 0.7), (20, 0.6), (2, 0.2):
        updates = [random_change(rng, range(1 + i % 4), 8) for i in range(count)]
        merged = merge_cycle(merge, updates, momentum=momentum)
        now = merged.arithmetic
        assert sum_error(merged, updates, [0.1] * count) <= now.sum_tolerance
        assert np.linalg.norm(now.velocity - momentum * parent.velocity - now.sum) <= now.state_tolerance
        moved = now.sum + momentum * now.velocity
        assert np.linalg.norm(now.version + now.residual - parent.version - moved) <= now.state_tolerance
        np.testing.assert_allclose(now.version, probe(served(merged, 8)))
        parent = now
    assert 0.05 < merged.dropped < 1


@pytest.mark.parametrize("times", [0, 2], ids=["dropped", "doubled"])
def test_one_wrong_update_in_300_breaks_the_sum(times):
    rng = np.random.default_rng(2)
    updates = [random_change(rng, range(4), 4) for _ in range(300)]
    merged = merge_cycle(new_merge(), updates)
    assert sum_error(merged, updates, [0.1] * 300) <= merged.arithmetic.sum_tolerance
    assert sum_error(merged, updates, [0.1 * times] + [0.1] * 299) > 10 * merged.arithmetic.sum_tolerance


def test_a_merge_rebuilt_from_its_version_continues_as_the_original_but_for_its_velocity():
    rng, original = np.random.default_rng(3), new_merge()
    for _ in range(3):
        merged = merge_cycle(original, [random_change(rng, range(4), 4) for _ in range(5)], momentum=0.5)
    updates = [random_change(rng, range(4), 4) for _ in range(5)]
    assert merge_cycle(Merge(CONFIG, served(merged)), updates).version == merge_cycle(original, updates).version


def enlarged(change, times):
    return {key: Factors(f.a_RI * np.float32(times), f.b_RO * np.float32(times)) for key, f in change.items()}


def cancelling(change):
    """Of the same rank, with a product of zero."""
    halves = {key: (a[: len(a) // 2], b[: len(b) // 2]) for key, (a, b) in change.items()}
    return {key: Factors(np.vstack([a, a]), np.vstack([b, -b])) for key, (a, b) in halves.items()}


@pytest.fixture(scope="module")
def honest():
    """A version, and a leg of 16 steps from it at a rate of 0.004."""
    base, rng = BaseModel(SMALL_MODEL), np.random.default_rng(0)
    version = random_adapter(base.config, 32)
    half = DeviceHalf(base, version, 1, 4, 0.004)
    for seed in range(16):
        hidden_TD = half.forward(Batch.of(random_examples(base.config, 4, seed)))
        half.backward(rng.standard_normal(hidden_TD.shape, np.float32))
    return version, half.change()


@pytest.mark.parametrize("times", [30, 1e3, 1e6])
@pytest.mark.parametrize("disguise", [dict, cancelling])
def test_a_huge_update_counts_as_a_few_honest_ones_even_if_it_is_alone(honest, times, disguise):
    version, change = honest
    attack = disguise(enlarged(change, times))
    assert clipping(change, version, 0.004, 16) == 1
    assert 0 < clipping(attack, version, 0.004, 16) * size_of(attack) < 2 * SLACK * size_of(change)


def test_a_device_gains_little_by_padding_its_leg(honest):
    version, change = honest
    usual, padded = (clipping(enlarged(change, 1e3), version, 0.004, steps) for steps in (16, 100_000))
    assert padded == pytest.approx(usual * (MOST_STEPS / 16) ** 0.5)


def test_memory_is_flat_in_the_number_of_updates():
    factors = Factors(np.ones((8, 256), np.float32), np.ones((8, 256), np.float32))

    def peak(updates):
        tracemalloc.start()
        stacked = StackedSum(256, 256)
        for _ in range(updates):
            stacked.add(factors, 0.5)
        total = stacked.take()[0]
        highest = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        np.testing.assert_allclose(total, 4 * updates, rtol=1e-4)  # its first use imports a module
        return highest

    assert peak(2000) < 1.1 * peak(200)


def test_truncation_is_within_a_percent_of_the_best():
    rng = np.random.default_rng(7)
    left, right = np.linalg.qr(rng.standard_normal((2, 200, 200)))[0]
    strengths = 1 / np.arange(1, 201)
    matrix = ((left * strengths) @ right).astype(np.float32)
    factors = truncate(matrix, rng.standard_normal((32, 200), np.float32))
    assert np.linalg.norm(matrix - product(factors)) < 1.01 * np.linalg.norm(strengths[32:])
    assert np.all(np.diff(np.linalg.norm(factors.b_RO, axis=1)) <= 0)
