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
    return SLACK * own.turnaround_s(device) <= own.patience_s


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
def test_a_small_cluster_waits_for_a_device_that_dawdles_but_never_for_half_a_minute(turnaround_s):
    own = pace_of([turnaround_s, *[1.0] * 6])
    assert min(turnaround_s, pace.MOST_TURNAROUND_S) < own.patience_s < 30 > own.window_s


def test_every_step_has_time_for_a_slow_device_that_meets_its_deadline():
    own = pace_of([1.3, *[0.01] * 20])
    for _ in range(100):
        assert own.is_slow("0") and has_time_for(own, "0")
        own.note_call(took_s=1.3, waited_s=1.3)


@pytest.mark.parametrize("turnaround_s", [3, 10, 20])
def test_a_very_slow_device_has_its_turns_and_holds_its_cluster_for_a_third_of_the_time_at_most(turnaround_s):
    own, waits_s = pace_of([turnaround_s, *[0.1] * 20]), []
    while sum(waits_s) < 1000:
        waits_s.append(turnaround_s if has_time_for(own, "0") else 0.2)
        own.note_call(took_s=waits_s[-1], waited_s=waits_s[-1])
    held_s = waits_s.count(turnaround_s) * turnaround_s
    assert sum(waits_s) / 4 < held_s < sum(waits_s) / 3


def test_no_time_that_a_cluster_has_earned_buys_a_wait_of_over_half_a_minute():
    own = pace_of([31 / SLACK, *[0.1] * 20])
    own.note_call(took_s=10_000, waited_s=0.1)
    assert own.patience_s == 30 and not has_time_for(own, "0")
