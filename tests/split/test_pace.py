"""One device does not hold up its cluster."""

import asyncio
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
from fleettune.wire.steps import Callee, Step
from tests.support.light import CONFIG
from tests.support.orders import a_step
from tests.support.simulation.clock import in_simulated_time

USUAL_S = 1.0


@pytest.mark.parametrize("passes_a_leg", [30, 2])
@pytest.mark.parametrize(
    "turnarounds_s",
    [
        pytest.param((2.9, 2.9, 2.9), id="just in time"),
        pytest.param((1.39, 1.39, 1.39), id="just short of slow"),
        pytest.param((1, 1, 60), id="one in three late"),
        pytest.param((0, 0, 3.0), id="at once, and then just in time"),
        pytest.param((19, 19, 19), id="very slow"),
    ],
)
@in_simulated_time
async def test_a_device_that_dawdles_does_not_set_its_clusters_pace(turnarounds_s, passes_a_leg):
    pool, pace, waits_s = SlotPool(CONFIG, Recipe(), Settings(), 768), Pace(), []
    pace.note_turnarounds({f"d{number}": USUAL_S for number in range(7)})

    def next_step() -> Step:
        pace.note_busy()
        return a_step(quick_s=pace.quick_s, slow_s=pace.slow_s(), patience_s=pace.patience_s(pace.slow_s()))

    async def wait(seconds: float, kept_out_s: list[float]) -> None:
        waits_s.append(seconds)
        await asyncio.sleep(seconds)
        pace.note_call(took_s=seconds, filled_s=USUAL_S, held_s=seconds - USUAL_S, kept_out_s=kept_out_s)

    for number, turnaround_s in enumerate(turnarounds_s * 10):
        slot = pool.admit(pb.Ticket(leg=1 + number // passes_a_leg))
        slot.moved_at = time.monotonic()
        while not slot.may_be_in_time(next_step()):
            await wait(USUAL_S, kept_out_s=[slot.turnaround_s])
        await wait(
            max(USUAL_S, min(turnaround_s, next_step().patience_for(slot.expected_s(next_step())))), kept_out_s=[]
        )
        slot.note_gradient(Exchange(None, predicted_at=time.monotonic() - turnaround_s))
        pace.note_turnarounds({"dawdler": slot.turnaround_s})
    assert sum(waits_s) < 1.5 * USUAL_S * len(waits_s)


async def test_a_window_is_not_held_open_for_one_device_that_keeps_its_pass_back():
    intake = Intake(a_step(window_s=32, patience_s=80, callees=[Callee("", "", [])]), [Slot(pb.Ticket(leg=1))])
    now = time.monotonic()
    assert intake.first_passes_until(now) > now + 24
    intake.turns.update(Mock() for _ in range(7))
    assert intake.first_passes_until(now) == now + 2
