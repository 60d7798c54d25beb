"""The checks of what engines computed with must be able to fail. Here a holder and one other worker take a step."""

import pytest

from tests.promises.calls.engines import Evidence, StoredStep, has_one_set_of_weights, holds_its_passes

STEP = StoredStep("a step", passes=("a", "b"))


def backward(name: str, there: str, back: str, is_new: bool = True) -> list[dict]:
    return [{"adding": 0, "is_new": is_new}, {"added": 0, "passes": [name], "at": [[there], [back]], "length": 1}]


def evidence(shared: str = "now", back: str = "prepared here", more: tuple = ()) -> Evidence:
    holder = [{"made": "prepared here", "of": "now"}, {"made": "encoded", "of": shared}]
    holder += [*backward("a", "prepared here", back), *more]
    holder += [{"stepped": "now", "layer": 0, "own": [0], "others": ["sent"]}]
    other = [{"made": "prepared there", "of": "encoded"}, *backward("b", "prepared there", "prepared there")]
    return Evidence([holder, [*other, {"sum": "sent", "layer": 0, "own": [0], "others": []}]])


def test_a_sound_step_over_two_workers_passes_both_checks():
    assert holds_its_passes(evidence(), STEP)
    assert has_one_set_of_weights(evidence(), STEP)


@pytest.mark.parametrize("passes", [("a",), ("a", "b", "c")])
def test_a_step_that_names_other_passes_than_it_summed_is_found(passes):
    assert not holds_its_passes(evidence(), STEP._replace(passes=passes))


@pytest.mark.parametrize("lines", [1, 2], ids=["half", "whole"])
def test_a_pass_that_is_summed_again_is_found(lines):
    again = backward("a", "prepared here", "prepared here", is_new=False)
    assert not holds_its_passes(evidence(more=again[:lines]), STEP)


@pytest.mark.parametrize("wrong", [{"shared": "earlier"}, {"back": "rewritten"}], ids=["stale", "changed in mid-pass"])
def test_a_pass_at_other_weights_is_found(wrong):
    assert not has_one_set_of_weights(evidence(**wrong), STEP)
