"""One device does not hold up its cluster."""

import time
from unittest.mock import Mock

import pytest

from fleettune.aggregator.pace import Pace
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
    ("turnarounds_s", "most_times"),
    [
        pytest.param((2.9, 2.9, 2.9), 3, id="just in time"),
        pytest.param((1, 1, 60), 2, id="one in three late"),
        pytest.param((0, 0, 3.0), 2, id="at once, and then just in time"),
        pytest.param((20, 20, 20), 2, id="very slow"),
    ],
)
async def test_a_device_that_dawdles_lengthens_its_clusters_steps_within_bounds(
    turnarounds_s, most_times, passes_a_leg
):
    pool, pace, waits_s = SlotPool(CONFIG, Recipe(), Settings(), 768), Pace(), []
    pace.note_turnarounds({f"d{number}": USUAL_S for number in range(8)})
    for number, turnaround_s in enumerate(turnarounds_s * 10):
        slot = pool.admit(pb.Ticket(leg=1 + number // passes_a_leg))
        while not a_step(quick_s=pace.quick_s, patience_s=pace.patience_s).admits(slot.turnaround_s):
            waits_s.append(USUAL_S)
            pace.note_call(took_s=USUAL_S, waited_s=USUAL_S)
            if len(waits_s) > 10_000:
                break
        step = a_step(quick_s=pace.quick_s, patience_s=pace.patience_s)
        waits_s.append(max(USUAL_S, min(turnaround_s, step.patience_for(slot.turnaround_s))))
        pace.note_call(took_s=waits_s[-1], waited_s=waits_s[-1])
        slot.note_gradient(Exchange(None, predicted_at=time.monotonic() - turnaround_s))
    assert sum(waits_s) < most_times * USUAL_S * len(waits_s)


async def test_a_window_is_not_held_open_for_one_device_that_keeps_its_pass_back():
    intake = Intake(a_step(window_s=32, patience_s=80, callees=[Callee("", "", [])]), [Slot(pb.Ticket(leg=1))])
    now = time.monotonic()
    assert intake.first_passes_until(now) > now + 24
    intake.turns.update(Mock() for _ in range(7))
    assert intake.first_passes_until(now) == now + 2
