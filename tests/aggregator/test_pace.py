"""Who is slow, and how long a cluster's steps wait for them."""

import random

import pytest

from fleettune.aggregator import pace
from fleettune.aggregator.pace import Pace
from fleettune.wire.steps import SLACK


def pace_of(turnarounds_s: list[float]) -> Pace:
    """The devices are named by their places."""
    own = Pace()
    own.note_turnarounds({str(place): seconds for place, seconds in enumerate(turnarounds_s)})
    return own


def has_time_for(own: Pace, device: str) -> bool:
    return own.turnaround_s(device) <= max(own.quick_s, own.slow_s())


def step_once(own: Pace, devices: list[str], filled_s: float) -> tuple[float, list[str]]:
    """Each of those devices has a pass waiting. Returns how long the step is held, and whose passes it takes."""
    taken = [each for each in devices if has_time_for(own, each)]
    held_s = max([filled_s, *map(own.turnaround_s, taken)]) - filled_s
    own.note_call(filled_s + held_s, filled_s, held_s, [own.turnaround_s(x) for x in devices if x not in taken])
    own.note_busy()
    return held_s, taken


@pytest.mark.parametrize("slow", [11, 89])
def test_usual_devices_are_not_slow_even_when_half_of_those_seen_are(slow):
    usual = [0.01] * 5 + [0.04] * 20 + [0.15 + index / 400 for index in range(64)]
    own = pace_of(usual + [2.0] * slow)
    assert [*map(own.is_slow, own.turnarounds_s)] == [False] * len(usual) + [True] * slow


def test_devices_whose_speeds_merely_differ_are_not_slow():
    own = pace_of([random.Random(seed).uniform(1, 3) for seed in range(100)])
    assert not any(map(own.is_slow, own.turnarounds_s))


def test_a_cluster_of_slow_devices_has_none_slow():
    assert not pace_of([20, 15, 25]).is_slow("0")


def test_a_cluster_of_under_eight_calls_no_device_slow_unless_it_takes_over_twenty_seconds():
    cases = [1.4, *[0.35] * 6], [20, *[0.35] * 6], [22, *[0.35] * 6], [1.4, *[0.35] * 7]
    assert [pace_of(each).is_slow("0") for each in cases] == [False, False, True, True]


@pytest.mark.parametrize("turnaround_s", [2.9, 20, 10_000])
def test_a_small_cluster_waits_for_a_device_that_dawdles_but_never_over_27_seconds(turnaround_s):
    own = pace_of([turnaround_s, *[1.0] * 6])
    assert min(turnaround_s, pace.MOST_TURNAROUND_S) < own.patience_s() <= 27 > own.window_s


@pytest.mark.parametrize("dawdlers", [0, 1])
def test_a_device_that_dawdles_is_called_slow_and_those_whose_times_only_vary_are_not(dawdlers):
    dice = random.Random(0)
    own = pace_of([2.2] * dawdlers + [dice.lognormvariate(0, 0.15) for _ in range(24)])
    assert [*filter(own.is_slow, own.turnarounds_s)] == ["0"] * dawdlers


def test_every_step_has_time_for_a_slow_device_if_its_quick_passes_last_as_long():
    own = pace_of([1.3, *[0.01] * 20])
    steps = [step_once(own, ["0"], filled_s=1.5) for _ in range(100)]
    assert own.is_slow("0") and steps[1:] == [(0, ["0"])] * 99


@pytest.mark.parametrize("turnarounds_s", [[1.3], [3], [19], [0.7, 1.3, 1.4], [0.6, 1.1, 16], [2.5, 10, 19]], ids=str)
def test_slow_devices_all_have_their_turns_and_hold_their_cluster_for_under_a_tenth_of_its_time(turnarounds_s):
    own, slow = pace_of([*turnarounds_s, *[0.1] * 20]), [*map(str, range(len(turnarounds_s)))]
    steps = [step_once(own, slow, filled_s=0.2) for _ in range(10_000)]
    assert 2000 / 20 < sum(held_s for held_s, _ in steps) < 2000 / 10
    turns = [sum(device in taken for _, taken in steps) for device in slow]
    assert turns[0] >= 2000 // (35 * turnarounds_s[0]) and min(turns) >= 2000 // (35 * turnarounds_s[-1])


def test_slow_passes_that_are_alike_share_their_waits():
    own = pace_of([0.9, 1.1, 1.4, *[0.1] * 20])
    taken = [step_once(own, ["0", "1", "2"], filled_s=0.2)[1] for _ in range(1000)]
    assert {*map(len, taken[100:])} == {0, 3}


def test_no_time_that_a_cluster_has_earned_buys_a_wait_of_over_27_seconds():
    own = pace_of([28 / SLACK, *[0.1] * 20])
    own.note_call(took_s=10_000, filled_s=0.1, held_s=0, kept_out_s=[])
    assert own.patience_s(own.slow_s()) == pytest.approx(27) and not has_time_for(own, "0")
