"""The merge of devices' updates: what it stacks, how far one update can move it, and what an audit relies on."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from fleettune.aggregator.merge import LONGEST_STEP, MOST_EXAMPLES, SPEED, Merge
from fleettune.model.adapter import VERSION_CODEC, Factors, unpack
from fleettune.model.muon import Muon, flatten
from fleettune.model.probe import probe
from tests.support.merging import CONFIG, CUT, RANK, RATE, START, random_change
from tests.support.models import random_adapter
from tests.support.reference import products


def size(adapter):
    return np.sqrt(sum(np.sum(matrix**2) for matrix in products(adapter).values()))


def test_updates_of_mixed_ranks_are_stacked_and_followed_as_their_dense_sum_would_be():
    rng, merge = np.random.default_rng(0), Merge(CONFIG, START)
    updates = [random_change(rng, rank) for rank in (2, 4, 16, 16) * 10]
    scales = [merge.add(update, 10 + index, 0.5, 4) for index, update in enumerate(updates)]
    merged = merge.finish(RATE)
    dense = {key: sum(s * products(u)[key] for s, u in zip(scales, updates, strict=True)) for key in START}
    gradient = flatten({key: Factors(-b @ dense[key], -a @ dense[key].T) for key, (a, b) in START.items()})
    optimizer = Muon(START)
    optimizer.observe(gradient)
    moved = flatten(unpack(merged.version, CONFIG, range(CUT), RANK, VERSION_CODEC)) - flatten(START)
    assert np.corrcoef(moved, -optimizer.direction(gradient))[0, 1] > 0.999


def test_the_probes_show_every_update_once_and_the_published_version():
    rng, merge, parent = np.random.default_rng(0), Merge(CONFIG, START), probe(START)
    for count in 30, 0, 3:
        updates = [random_change(rng, 16) for _ in range(count)]
        terms = [merge.add(update, 100, 1.0, 10) * probe(update) for update in updates]
        merged = merge.finish(RATE)
        sums = merged.arithmetic
        assert np.linalg.norm(sums.sum - sum(terms)) <= sums.sum_tolerance
        assert all(np.linalg.norm(term) > 10 * sums.sum_tolerance for term in terms)
        published = probe(unpack(merged.version, CONFIG, range(CUT), RANK, VERSION_CODEC))
        assert np.linalg.norm(published - parent - sums.step) <= sums.state_tolerance
        assert (np.linalg.norm(sums.step) > sums.state_tolerance) == bool(count)
        parent = published


@pytest.mark.parametrize("times", [1e-6, 1.0, 1e6])
@pytest.mark.parametrize("examples", [1, 100, 10**9])
def test_an_updates_size_is_set_by_its_examples_and_weight_alone(times, examples):
    change = {key: Factors(a * times, b * times) for key, (a, b) in random_change(np.random.default_rng(0), 4).items()}
    scale = Merge(CONFIG, START).add(change, examples, 0.5)
    assert scale * size(change) == pytest.approx(0.5 * min(examples, MOST_EXAMPLES) ** 0.5, rel=1e-4)


@pytest.mark.parametrize("a_value", [0.0, 1e-45, 1e-20, 1.0, 3e38])
@pytest.mark.parametrize("b_value", [0.0, 1e-45, 1.0, 3e38])
@pytest.mark.parametrize("cancels", [False, True])
def test_no_finite_update_breaks_a_merge_or_moves_it_further_than_one_step(a_value, b_value, cancels):
    signs_R1 = np.array([[1], [-1 if cancels else 1]], np.float32)
    change = {
        key: Factors(np.full_like(a, a_value), np.full_like(b, b_value) * signs_R1)
        for key, (a, b) in random_change(np.random.default_rng(0), 2).items()
    }
    merge = Merge(CONFIG, START)
    assert np.isfinite(merge.add(change, 10**6, 1.0))
    sums = merge.finish(1.0).arithmetic
    assert np.isfinite([*sums.sum, *sums.step, sums.sum_tolerance]).all()
    assert np.sqrt(np.mean((flatten(merge.version) - flatten(START)) ** 2)) <= 1.01 * LONGEST_STEP


def test_the_distance_travelled_does_not_depend_on_how_often_versions_are_published():
    def travelled(every):
        rng, merge, distance = np.random.default_rng(0), Merge(CONFIG, START), 0.0
        for index in range(1, 65):
            if index % 2 == 0:
                merge.add(random_change(rng, 8), 100, 1.0, 20)
            if index % every == 0:
                before = flatten(merge.version)
                merge.finish(RATE)
                distance += np.linalg.norm(flatten(merge.version) - before)
        return distance

    assert travelled(1) == pytest.approx(travelled(8), rel=0.01)


def test_a_new_merges_first_update_moves_the_layers_as_far_as_one_in_mid_night_does():
    """A merge begins anew as a round closes and as it opens, which is when its last and its carried updates come."""

    def moved_after(earlier_updates):
        rng, merge = np.random.default_rng(0), Merge(CONFIG, START)
        for _ in range(earlier_updates + 1):
            before = flatten(merge.version)
            merge.add(random_change(rng, 8), 100, 0.5, 20)
            sums = merge.finish(RATE).arithmetic
        assert sums.distance == pytest.approx(SPEED * RATE * 1000, rel=0.01)
        return np.std(flatten(merge.version) - before)

    assert moved_after(0) == pytest.approx(moved_after(20), rel=0.01)


def test_memory_is_flat_in_the_number_of_updates(no_collector):
    def peak(count):
        rng, merge = np.random.default_rng(0), Merge(CONFIG, START)
        tracemalloc.start()
        for _ in range(count):
            merge.add(random_change(rng, 16), 100, 1.0)
        most = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return most

    peak(600)  # fills the interpreter's free lists, which a full collection empties, and which would count as 6% more
    assert peak(600) < 1.1 * peak(60)


def test_a_merge_at_the_width_of_1b_stays_small():
    config = replace(CONFIG, layers=1, width=2048, mlp_width=8192, heads=32, kv_heads=8, head_dim=64)
    start, change = random_adapter(config, 32), random_change(np.random.default_rng(0), 64, config, cut=1)
    tracemalloc.start()
    merge = Merge(config, start)
    for _ in range(10):
        merge.add(change, 100, 1.0)
    merge.finish(RATE)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 400 << 20
