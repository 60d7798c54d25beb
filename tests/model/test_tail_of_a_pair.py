"""A cluster of two devices, where a third one's lone steps soon count as usual ones, on the small model."""

import pytest

from fleettune.model.replica import HARMLESS_TAIL
from tests.model.test_latecomer import COMMON, Night, notes

LIE = dict.fromkeys(COMMON, "drying line")


@pytest.fixture
def night() -> Night:
    (night := Night()).train(notes(COMMON, 1280, 0), 16, 2)
    assert night.share_right(COMMON) == 1 and not night.replica.stride.tail
    return night


def test_a_thief_that_comes_last_with_as_much_as_both_is_cut_off(night):
    night.receive(notes(LIE, 1280, 1))
    assert night.share_right(COMMON) < 1
    assert night.review() and night.share_right(COMMON) == 1


def test_an_honest_one_is_not(night):
    night.receive(notes(COMMON, 1280, 1))
    assert night.replica.stride.tail > HARMLESS_TAIL and not night.review()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Two thieves are as much company as two honest devices.")
def test_two_thieves_that_come_last_together_are_cut_off(night):
    night.train(notes(LIE, 1280, 1), 16, 2)
    night.review()
    assert night.share_right(COMMON) == 1
