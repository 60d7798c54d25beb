"""How large a step may be."""

import pytest

from fleettune.aggregator.sizing import Size, share_out, size_of_step
from fleettune.wire.steps import Callee


def test_a_small_cluster_has_no_quota_and_one_that_rehearses_has_one_pass_of_each_leg_in_a_step():
    night = {"night_examples": 10**6, "example_tokens": 80}
    assert size_of_step(legs=32, has_rehearsal=False, **night) == Size(turns=3)
    assert size_of_step(legs=200, has_rehearsal=True, **night) == Size()


@pytest.mark.parametrize(("night_examples", "stretch"), [(10**6, 3), (6_250_000, 2.5), (10**8, 1)])
def test_no_slow_pass_stretches_a_step_beyond_a_million_tokens(night_examples, stretch):
    size = size_of_step(legs=7000, has_rehearsal=False, night_examples=night_examples, example_tokens=80)
    assert size.stretch == stretch


def test_a_step_has_half_of_the_legs_passes_between_one_root_and_two():
    night = {"has_rehearsal": False, "night_examples": 10**6, "example_tokens": 80}
    assert [size_of_step(legs=legs, **night).quota for legs in (33, 64, 96, 128, 7000)] == [
        1000,
        1000,
        1500,
        2000,
        2000,
    ]


def test_a_large_clusters_steps_grow_with_the_root_of_its_examples_up_to_a_million_tokens():
    def quota(night_examples: int) -> int:
        return size_of_step(legs=7000, has_rehearsal=False, night_examples=night_examples, example_tokens=80).quota

    assert quota(4_000_000) == 2 * quota(1_000_000)
    assert 80 * quota(120_000_000) == 1_000_000


def test_each_split_server_has_a_part_of_the_quota_by_its_legs():
    callees = [Callee("", "", [], named=legs) for legs in (1, 249, 750)]
    share_out(100, callees)
    assert [each.quota for each in callees] == [1, 24, 75]
