"""No honest device is kept out of its cluster's steps for good, however slow it is or has been."""

import asyncio
from itertools import repeat

import pytest

from tests.support.simulation.clock import in_simulated_time
from tests.support.simulation.fleet import Delays, Fleet


def calm_fleet() -> Fleet:
    fleet = Fleet(seed=0, devices=9)
    fleet.slow_s = dict.fromkeys(fleet.script.state.devices, 0.25)
    return fleet


async def passes_of(fleet: Fleet, device: str, after_s: float, for_s: float) -> int:
    await asyncio.sleep(after_s)
    before = fleet.stored[device]
    await asyncio.sleep(for_s)
    return fleet.stored[device] - before


@in_simulated_time
async def test_a_very_slow_device_steps_once_the_others_with_open_legs_are_silent():
    """Bug 2300."""
    async with calm_fleet().running() as fleet:
        fleet.delays["d0"] = repeat(Delays(before_gradient_s=40))
        await asyncio.sleep(10)
        fleet.delays |= {f"d{number}": repeat(Delays(before_pass_s=10**5)) for number in range(1, 9)}
        assert await passes_of(fleet, "d0", after_s=10, for_s=200) >= 3


@pytest.mark.parametrize(("passes_before", "stalls"), [(0, 1), (8, 2)])
@in_simulated_time
async def test_a_device_whose_link_stalled_trains_again_when_it_has_recovered(passes_before, stalls):
    """Bug 2301."""
    async with calm_fleet().running() as fleet:
        fleet.delays["d0"] = iter([Delays()] * passes_before + [Delays(before_gradient_s=25)] * stalls)
        assert await passes_of(fleet, "d0", after_s=120, for_s=10) >= 10


@in_simulated_time
async def test_a_slow_device_has_its_turns_beside_one_that_is_less_slow():
    """Bug 2302."""
    async with calm_fleet().running() as fleet:
        fleet.delays = {"d0": repeat(Delays(before_gradient_s=10)), "d1": repeat(Delays(before_gradient_s=2.5))}
        assert await passes_of(fleet, "d0", after_s=20, for_s=130) >= 2
        assert fleet.stored["d1"] >= 2
