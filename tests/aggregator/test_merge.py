"""The merge against the exact weighted sum, and the identities that an audit relies on."""

import tracemalloc

import numpy as np
import pytest
from fleettune.aggregator.levelling import LEVELLED, LOWEST_LEVEL, Leveller

from fleettune.aggregator.clipping import MOST_OVER_PEERS, MOST_OVER_SERVER, Work, clipped
from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.aggregator.merge import Merge
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, unpack
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.probe import probe
from fleettune.model.recipe import Recipe

CONFIG = ModelConfig(layers=4, width=64, mlp_width=96, heads=4, kv_heads=1, head_dim=16, vocab=50, eos_id=0)
RECIPE = Recipe(version_rank=48, server_rank=4)


def leg(device, answer_tokens=1000, missed=0, rate=0.01):
    return Work(str(device), answer_tokens, missed, rate)


def random_half(rng, layers, rank):
    half = {}
    for layer in layers:
        for projection in PROJECTIONS:
            outputs, inputs = CONFIG.shape(projection)
            a_RI = rng.standard_normal((rank, inputs), np.float32) / np.float32(inputs**0.5)
            half[layer, projection] = Factors(a_RI, rng.standard_normal((rank, outputs), np.float32) / 100)
    return half


def random_update(rng, cut=1, rank=4):
    return random_half(rng, range(cut), rank), random_half(rng, range(cut, CONFIG.layers), 8)


def new_merge(recipe=RECIPE):
    return Merge(CONFIG, recipe, initial_adapter(CONFIG, recipe.version_rank))


def merge_cycle(merge, updates, works=None):
    for update, work in zip(updates, works or map(leg, range(len(updates))), strict=True):
        merge.add(*update, work)
    return merge.finish()


def served(merged, recipe=RECIPE):
    return unpack(merged.version, CONFIG, range(CONFIG.layers), recipe.version_rank, VERSION_CODEC)


def norm(adapter):
    return np.sqrt(sum(np.sum(product(factors) ** 2) for factors in adapter.values()))


def sum_error(merged, updates, weights):
    expected = sum(w * probe(device | server) for w, (device, server) in zip(weights, updates, strict=True))
    return np.linalg.norm(merged.arithmetic.sum - expected)


def test_mixed_ranks_and_cuts_merge_to_the_exact_weighted_sum(monkeypatch):
    rng = np.random.default_rng(0)
    updates = [random_update(rng, cut, rank) for cut, rank in [(1, 2), (1, 4), (2, 8), (3, 16)]]
    works = [leg(steps, 60 * steps) for steps in (16, 4, 20, 9)]
    monkeypatch.setattr("fleettune.aggregator.levelling.LOWEST_LEVEL", 1.0)  # so nothing is levelled
    merged = merge_cycle(new_merge(), updates, works)
    for key, factors in served(merged).items():
        exact = sum(w * product((d | s)[key]) for w, (d, s) in zip(merged.weights, updates, strict=True))
        assert np.linalg.norm(product(factors) - exact) < 0.01 * np.linalg.norm(exact)
    assert merged.weights[1] < merged.weights[3] < merged.weights[0] < merged.weights[2]
    assert merged.dropped < 0.01


def test_the_identities_hold_from_cycle_to_cycle_while_recompression_bites():
    rng = np.random.default_rng(1)
    recipe = Recipe(version_rank=8, server_rank=4)
    merge = new_merge(recipe)
    parent = merge_cycle(merge, []).arithmetic
    for count in (3, 1, 0, 20, 2):
        updates = [random_update(rng, cut=1 + i % 3) for i in range(count)]
        merged = merge_cycle(merge, updates)
        now = merged.arithmetic
        assert sum_error(merged, updates, merged.weights) <= now.sum_tolerance
        moved = now.sum - now.excess
        assert np.linalg.norm(now.version + now.residual - parent.version - moved) <= now.state_tolerance
        np.testing.assert_allclose(now.version, probe(served(merged, recipe)))
        parent = now
    assert 0.05 < merged.dropped < 1


@pytest.mark.parametrize("times", [0, 2], ids=["dropped", "doubled"])
def test_one_wrong_update_in_300_breaks_the_sum(times):
    rng = np.random.default_rng(2)
    updates = [random_update(rng) for _ in range(300)]
    merged = merge_cycle(new_merge(), updates)
    assert sum_error(merged, updates, merged.weights) <= merged.arithmetic.sum_tolerance
    wrong = [times * merged.weights[0], *merged.weights[1:]]
    assert sum_error(merged, updates, wrong) > 10 * merged.arithmetic.sum_tolerance


def test_a_merge_rebuilt_from_its_version_continues_as_the_original():
    rng = np.random.default_rng(3)
    original = new_merge()
    for _ in range(3):
        merged = merge_cycle(original, [random_update(rng) for _ in range(5)])
    updates = [random_update(rng) for _ in range(5)]
    expected = merge_cycle(original, updates)
    rebuilt = merge_cycle(Merge(CONFIG, RECIPE, served(merged)), updates)
    assert (rebuilt.version, rebuilt.weights) == (expected.version, expected.weights)


@pytest.mark.parametrize("rank", [1, 8, 40])
def test_levelling_evens_out_the_strongest_directions_and_erases_none(rank):
    rng = np.random.default_rng(8)
    update = random_half(rng, range(1), rank), random_half(rng, range(1, CONFIG.layers), rank)
    merged = merge_cycle(new_merge(), [update] * 10)
    summed = np.linalg.svd(sum(merged.weights) * product(update[0][0, "up"]), compute_uv=False)
    level = max(summed[LEVELLED - 1], LOWEST_LEVEL * np.linalg.norm(summed))
    strengths = np.linalg.svd(product(served(merged)[0, "up"]), compute_uv=False)
    least = summed / RECIPE.stride(10)
    np.testing.assert_allclose(strengths, np.maximum(np.minimum(summed, level), least), atol=0.15 * level)


def test_levelling_shortens_a_weak_direction_whose_inputs_are_loud():
    rng = np.random.default_rng(12)
    outputs_KO, inputs_KI = (np.linalg.qr(rng.standard_normal((width, 40), np.float32)).Q.T for width in (96, 64))
    sum_OI = (outputs_KO.T * np.linspace(1, 0.5, 40, dtype=np.float32)) @ inputs_KI
    parent, leveller = initial_adapter(CONFIG, 32)[0, "up"], Leveller(64)

    def taken_from_the_weakest():
        return outputs_KO[-1] @ product(leveller.excess(sum_OI, parent, stride=10)) @ inputs_KI[-1]

    assert abs(taken_from_the_weakest()) < 0.01
    moved_RI = inputs_KI[-1] + rng.standard_normal((16, 64), np.float32) / 20
    leveller.sample(Factors(np.vstack([parent.a_RI[:16], moved_RI]), np.ones((32, 96), np.float32)))
    assert 0.35 < taken_from_the_weakest() < 0.5


def enlarged(half, times):
    return {key: Factors(f.a_RI * np.float32(times), f.b_RO * np.float32(times)) for key, f in half.items()}


def cancelling(half):
    return {key: Factors(np.vstack([f.a_RI, f.a_RI]), np.vstack([f.b_RO, -f.b_RO])) for key, f in half.items()}


@pytest.mark.parametrize("times", [1e3, 1e37])
@pytest.mark.parametrize("disguise", [dict, cancelling])
def test_a_huge_device_half_alone_in_its_cycle_is_clipped(times, disguise):
    device, server = random_update(np.random.default_rng(4))
    honest = merge_cycle(new_merge(), [(device, server)])
    attack = [(clipped(disguise(enlarged(device, times)), server), server)]
    attacked = merge_cycle(new_merge(), attack)
    assert norm(served(attacked)) < 2 * norm(served(honest))
    assert sum_error(attacked, attack, attacked.weights) <= attacked.arithmetic.sum_tolerance


def test_only_a_device_half_that_is_too_large_is_clipped_and_only_to_the_limit():
    device, server = random_update(np.random.default_rng(4), rank=8)
    assert clipped(device, server) is device
    assert norm(clipped(enlarged(device, 2), server)) == pytest.approx(MOST_OVER_SERVER * norm(server) / 3**0.5)


PADDINGS = {
    "long answers": (1, 24, 1),
    "many steps": (1, 64, 90),
    "many steps of one token": (1, 1, 90),
    "many legs": (50, 3, 1),
}


@pytest.mark.parametrize("padding", PADDINGS)
@pytest.mark.parametrize("place", [0, 5, 20])
def test_a_device_that_pads_its_work_counts_as_a_few_devices(padding, place):
    legs, longer, larger = PADDINGS[padding]
    update, merge = random_update(np.random.default_rng(9)), new_merge()
    if legs > 1:  # enough to be all that a new merge has seen
        merge_cycle(merge, [update] * 3)
    updates, works = [update] * 20, list(map(leg, range(20)))
    updates[place:place] = [tuple(enlarged(half, larger**0.5) for half in update)] * legs
    works[place:place] = [leg("eve", 1000 * longer)] * legs
    merged = merge_cycle(merge, updates, works)
    assert sum_error(merged, updates, merged.weights) <= merged.arithmetic.sum_tolerance and min(merged.weights) > 0
    padded = sum(merged.weights[place : place + legs])
    honest = (sum(merged.weights) - padded) / 20
    assert padded < 1.02 * MOST_OVER_PEERS * honest
    assert padded * larger < 1.02 * MOST_OVER_PEERS**2 * honest
    assert honest > 0.7 * RECIPE.stride(20) / 20


def test_a_huge_update_that_is_alone_is_judged_by_earlier_cycles_and_by_its_rate():
    update, merge = random_update(np.random.default_rng(10)), new_merge()
    large = tuple(enlarged(half, 10**0.5) for half in update)
    merge_cycle(merge, [update] * 5)
    [faster] = merge_cycle(merge, [large], [leg("ann", rate=0.1)]).weights
    [lying] = merge_cycle(merge, [large], [leg("eve")]).weights
    assert faster == pytest.approx(RECIPE.stride(1)) and lying == pytest.approx(faster * MOST_OVER_PEERS / 10)


def test_a_backlog_of_many_legs_from_each_device_counts_in_full():
    update = random_update(np.random.default_rng(11))
    weights = merge_cycle(new_merge(), [update] * 60, [leg(index % 6) for index in range(60)]).weights
    assert len(set(weights)) == 1


def test_a_late_update_counts_for_less():
    update = random_update(np.random.default_rng(5))
    fresh, late = merge_cycle(new_merge(), [update] * 2, [leg("fresh"), leg("late", missed=2)]).weights
    assert 0 < late < fresh / 2


def test_a_slow_device_alone_pulls_less_than_a_full_cycle():
    update = random_update(np.random.default_rng(6))
    alone = merge_cycle(new_merge(), [update], [leg("slow", 120)])
    assert sum(alone.weights) < sum(merge_cycle(new_merge(), [update] * 8).weights) / 2


def test_a_cycle_that_is_a_sliver_of_the_night_moves_the_version_little():
    update, moved = random_update(np.random.default_rng(6)), {}
    for share in (1, 0.1, 0.002):
        merge = new_merge()
        merge.add(*update, leg("slow"))
        merged = merge.finish(share)
        assert sum_error(merged, [update], merged.weights) <= merged.arithmetic.sum_tolerance
        moved[share] = norm(served(merged))
    assert moved[0.002] < moved[0.1] / 5 and moved[0.1] == moved[1]


def test_memory_is_flat_in_the_number_of_updates():
    factors = Factors(np.ones((8, 256), np.float32), np.ones((8, 256), np.float32))

    def peak(updates):
        tracemalloc.start()
        stacked = StackedSum(256, 256)
        for _ in range(updates):
            stacked.add(factors, 0.5)
        np.testing.assert_allclose(stacked.take()[0], 4 * updates, rtol=1e-4)
        highest = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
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
