"""The comparison of a GPU's loss with that on cores says only what its runs can show."""

import pytest

from benchmarks.quality.loss_gap import Gap


@pytest.mark.parametrize(
    ("gaps", "is_surely_within", "may_be_within"),
    [
        ([-0.0004, -0.0008, 0.0002], True, True),
        ([0.014, -0.012, 0.003, -0.005], False, True),
        ([0.014, 0.002], False, True),
        ([0.012, 0.013, 0.0125], False, False),
        ([-0.05, -0.03, -0.06, -0.04], False, False),
    ],
)
def test_chance_neither_passes_nor_fails_a_gap_in_loss(gaps, is_surely_within, may_be_within):
    gap = Gap.of(gaps)
    assert (gap.is_surely_within, gap.may_be_within) == (is_surely_within, may_be_within)
