"""Versions keep to their budget of bytes, and come sooner for devices that wait."""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.aggregator.cadence import SAVED_VERSIONS, Cadence
from fleettune.store import receipts
from fleettune.wire.steps import LONGEST_UNSTORED_S

MB, RATE, TAKES_S = 10**6, 2 * 10**6, 0.5


def versions(
    size: int, seconds: int, legs: int, closings: list[float], step_s: float = 0.1
) -> tuple[list[float], list[float]]:
    """When each version began, and how long each leg that closed waited for one to begin."""
    cadence, began, waiting, waits, now, closings = Cadence(RATE), [], [], [], 0.0, list(closings)
    cadence.begin(now, size)
    while (now := now + 0.05) < seconds:
        while closings and closings[0] <= now:
            waiting.append(closings.pop(0))
        if cadence.is_due(
            now, stepped=legs, waiting=len(waiting), steps=int(now / step_s) - int(max([0, *began]) / step_s)
        ):
            began.append(now)
            waits += [now - each for each in waiting]
            waiting, now = [], now + TAKES_S
            cadence.note_version(began[-1], now, size, legs)
    return began, waits


def test_a_large_cluster_in_which_some_leg_always_waits_writes_its_budget_and_no_more():
    began, _ = versions(40 * MB, 600, 1000, [each / 2 for each in range(1200)])
    assert 600 * RATE - 40 * MB <= len(began) * 40 * MB <= 600 * RATE + SAVED_VERSIONS * 40 * MB


def test_versions_that_nobody_waits_for_take_a_third_of_the_budget():
    began, _ = versions(10 * MB, 600, 1000, [])
    assert len(began) * 10 * MB == pytest.approx(600 * RATE / SAVED_VERSIONS, rel=0.1)


def test_legs_of_a_pilot_that_end_in_every_step_share_versions_and_wait_for_no_budget():
    began, waits = versions(700 * MB, 100, 16, [5.0 * each for each in range(1, 16)], step_s=5)
    assert len(began) == 5 and len(waits) == 15 and max(waits) < 10.1


def test_a_failover_repeats_under_a_minute_however_large_a_version_is():
    began, _ = versions(700 * MB, 600, 1000, [])
    assert max(later - earlier for earlier, later in pairwise(began)) + TAKES_S < 60


def test_a_leg_that_closes_now_and_then_gets_a_version_at_once_out_of_the_savings():
    _, waits = versions(40 * MB, 300, 100, [30.0, 75.0, 110.0, 200.0, 207.0])
    assert len(waits) == 5 and max(waits) < 0.1


def test_in_a_small_cluster_no_leg_waits_for_the_budget():
    _, waits = versions(700 * MB, 100, 8, [float(each) for each in range(1, 99, 2)])
    assert len(waits) == 49 and max(waits) <= 2 * TAKES_S


@pytest.mark.parametrize(("first_s", "is_due"), [(TAKES_S, True), (8, False)], ids=["an election", "a loaded store"])
def test_a_waiting_leg_is_kept_for_as_long_as_a_version_takes_only_after_two_slow_ones(first_s, is_due):
    (cadence := Cadence(RATE)).begin(0.0, MB)
    cadence.note_version(10.0, 10.0 + first_s, MB, 4)
    cadence.note_version(30.0, 38.0, MB, 4)
    assert cadence.is_due(39.0, stepped=4, waiting=1, steps=1) == is_due


def test_an_eighth_of_a_large_cluster_never_stands_idle_and_its_end_does_not_wait():
    _, waits = versions(700 * MB, 100, 800, [each / 50 for each in range(4000)] + [90.0] * 800)
    assert max(waits[:3900]) < 100 / 50 + 0.1 and max(waits[-800:]) < 0.1


async def test_word_of_a_waiting_leg_is_forgotten_once_a_version_must_have_come(monkeypatch):
    waiting = await receipts.waiting_legs(bus := AsyncMock())
    bus.publish.side_effect = lambda _, message: bus.subscribe.call_args.args[1](message)
    for now, leg in (0, 1), (1, 2), (LONGEST_UNSTORED_S, 1), (2 * LONGEST_UNSTORED_S + 2, 3):
        monkeypatch.setattr(receipts, "time", SimpleNamespace(monotonic=lambda now=now: now))
        await receipts.ask_for_version(bus, leg, steps=7)
    assert {leg: wait.steps for leg, wait in waiting.items()} == {1: 7, 3: 7}
