"""A pass size between two whole numbers, with which uneven devices end their legs in the same step."""

import math

import numpy as np
import pytest

from fleettune.coordinator.admission.legs import SHORTEST_PASSES, leg_examples
from fleettune.model.batch import Branch, in_batches, size_of


def sizes(lengths: list[int], size: float, max_positions: int = 1000) -> list[int]:
    examples = [(np.arange(length + 1), 1) for length in lengths]
    return [len(each.layout.lengths) for each in in_batches(examples, float(np.float32(size)), max_positions)]


@pytest.mark.parametrize("size", [1, 1.02, 1.5, 1.55, 2.49, 3.97, 16])
def test_first_legs_take_equally_many_passes_whatever_their_size(size):
    found = sizes([5] * leg_examples(10_000, size, cores=8, is_first=True), size)
    assert len(found) == SHORTEST_PASSES and {*found} <= {math.floor(size), math.ceil(size)}


@pytest.mark.parametrize("size", [3, 2.6, 2.999])
def test_a_pass_that_long_examples_cut_short_makes_no_later_one_exceed_the_ticket(size):
    found = sizes([90] * 5 + [5] * 20, size, max_positions=100)
    assert sum(found) == 25 and max(found) == 3


def test_a_batch_is_filled_by_examples_and_by_the_positions_that_their_branches_add():
    branches = Branch(7, [20, 21, 22], 2, ()), Branch(3, [30, 31], 1, ())
    examples = [(np.r_[1:9, first : first + 5], 2, (), branches) for first in range(40, 46)]
    assert [each.layout.examples for each in in_batches(examples, 4, 999)] == [4, 2]
    batches = list(in_batches(examples, 4, max_positions=3 * size_of(examples[0])))
    assert [each.layout.examples for each in batches] == [3, 3]
    assert all(each.layout.is_a_tree and each.layout.tokens == 3 * size_of(examples[0]) for each in batches)
