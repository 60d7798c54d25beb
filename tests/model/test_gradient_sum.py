"""Each pass enters a sum at its set length, in every build, whether gradients are formed by pass or by factor."""

import math
from itertools import pairwise

import numpy as np
import pytest

from fleettune.model import kernels
from fleettune.model.gradient_sum import GradientSum, Place, Share
from fleettune.model.kernels.int8 import Int8
from fleettune.model.kernels.portable import Outer
from tests.support.passes import error

RANK, WIDTH, ENDS = 6, 192, (0, 1, 22, 150, 279, 579)
SPANS = [slice(*span) for span in pairwise(ENDS)]


@pytest.fixture(params=[(build, fits) for build in (*kernels.NATIVE, "numpy") for fits in (True, False)], ids=str)
def summed(request):
    build, fits_cache = request.param
    run = kernels.PORTABLE if build == "numpy" else Int8(kernels.NATIVE[build], shared=False, sparing=False)

    @np.errstate(all="ignore")
    def summed(thin, x, *groups):
        total = np.full(RANK * WIDTH, np.nan, np.float32)
        adding = GradientSum(run, [Place(0, (RANK, WIDTH), run)], total, fits_cache)
        outer = Outer(thin if build == "numpy" else np.pad(thin, ((0, 0), (0, 32 - RANK))), run.operand(x))
        lengths = [adding.add([outer], len(x), [Share(span, span, 2.0) for span in group]) for group in groups]
        return run.rotate_back(total), lengths[-1]

    return summed


def rows():
    random = np.random.default_rng(0)
    return [random.standard_normal((ENDS[-1], width), np.float32) for width in (RANK, WIDTH)]


def test_passes_of_very_different_sizes_enter_at_one_length_over_what_the_memory_held(summed):
    thin, x = rows()
    wanted = sum(2 * own / np.linalg.norm(own) for own in (thin[span].T @ x[span] for span in SPANS))
    thin[SPANS[1]] *= 1e8
    x[SPANS[3]] *= 1e-8
    assert error(summed(thin, x, SPANS[:2], SPANS[2:])[0], wanted.ravel()) < 0.03


@pytest.mark.parametrize("half", [1, 10, 128, 200])
def test_a_pass_whose_rows_all_but_cancel_still_has_its_set_length(summed, half):
    thin, x = rows()
    thin[half : 2 * half], x[half : 2 * half] = thin[:half] * -0.99999, x[:half]
    thin[:, 1:] *= 1e4
    thin[0, 0] += 1
    assert np.linalg.norm(summed(thin, x, [slice(0, 2 * half)])[0]) == pytest.approx(2, rel=1e-4)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30, 0.0])
def test_a_pass_without_a_usable_length_changes_no_bit_of_the_sum(summed, value):
    thin, x = rows()
    without, _ = summed(thin, x, SPANS[:1] + SPANS[2:])
    thin[SPANS[1]] = x[SPANS[1]] = value
    total, lengths = summed(thin, x, SPANS)
    assert np.array_equal(total, without)
    assert list(map(math.isfinite, lengths)) == [True, value == 0, True, True, True]
    assert not summed(thin, x, SPANS[1:2])[0].any()
