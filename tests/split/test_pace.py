"""One device does not set the pace of its cluster's quick lane."""

import random
import time
from unittest.mock import Mock

import pytest

from fleettune.aggregator import lanes
from fleettune.model.recipe import Recipe
from fleettune.split.intake import Intake
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.split.slot import Exchange, Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.steps import Callee
from tests.support.light import CONFIG
from tests.support.orders import a_step

USUAL_S = 1.0


@pytest.mark.parametrize("passes_a_leg", [30, 2])
@pytest.mark.parametrize(
    ("turnarounds_s", "others"),
    [
        pytest.param((2.9, 2.9, 2.9), 7, id="just in time"),
        pytest.param((1, 1, 60), 7, id="one in three late"),
        pytest.param((0, 0, 3.0), 7, id="at once, and then just in time"),
    ],
)
async def test_a_device_that_dawdles_does_not_set_the_quick_lanes_pace(turnarounds_s, others, passes_a_leg):
    pool, waited_s, strikes = SlotPool(CONFIG, Recipe(), Settings(), 768), [], 0
    for number, turnaround_s in enumerate(turnarounds_s * 10):
        slot = pool.admit(pb.Ticket(leg=1 + number // passes_a_leg))
        straggling_s = lanes.straggling_s([slot.turnaround_s, *[USUAL_S] * others], USUAL_S)
        is_quick = lanes.lane_for(slot.turnaround_s, USUAL_S, strikes) == 0
        waited_s.append(max(USUAL_S, min(turnaround_s, lanes.patience_s(0, USUAL_S))) if is_quick else USUAL_S)
        slot.note_gradient(Exchange(None, predicted_at=time.monotonic() - turnaround_s))
        strikes = lanes.strikes_after(strikes, slot.turnaround_s > straggling_s)
    assert sum(waited_s) < 1.5 * USUAL_S * len(waited_s)


@pytest.mark.parametrize("turnaround_s", [2.9, 20, 10_000])
def test_a_small_cluster_waits_for_a_device_that_dawdles_but_never_for_half_a_minute(turnaround_s):
    usual_s = lanes.usual_turnaround_s([turnaround_s, *[USUAL_S] * 6])
    assert min(turnaround_s, lanes.MOST_TURNAROUND_S) < lanes.patience_s(0, usual_s) < 30


def test_devices_whose_speeds_merely_differ_stay_in_the_quick_lane():
    turnarounds_s = [random.Random(seed).uniform(1, 3) for seed in range(100)]
    usual_s = lanes.usual_turnaround_s(turnarounds_s)
    assert max(turnarounds_s) < lanes.straggling_s(turnarounds_s, usual_s)


async def test_a_window_is_not_held_open_for_one_device_that_keeps_its_pass_back():
    intake = Intake(a_step(window_s=32, patience_s=80, callees=[Callee("", "", [])]), [Slot(pb.Ticket(leg=1))])
    now = time.monotonic()
    assert intake.first_passes_until(now) > now + 24
    intake.turns.update(Mock() for _ in range(7))
    assert intake.first_passes_until(now) == now + 2
