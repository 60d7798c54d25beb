"""Slow devices hardly delay the others, and no honest one is kept out of its cluster's steps for good."""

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


@pytest.mark.parametrize("turnarounds_s", [(0.5, 0.9, 1.4), (1.0, 1.0, 2.5)], ids=["slow", "one very slow"])
@in_simulated_time
async def test_slow_devices_delay_the_others_by_a_tenth_at_most_and_all_have_their_turns(turnarounds_s):
    """Bugs 2304 and 2302."""

    async def passes_a_second(seconds: float) -> dict[str, float]:
        before = fleet.stored.copy()
        await asyncio.sleep(seconds)
        return {name: (fleet.stored[name] - before[name]) / seconds for name in fleet.delays}

    fleet, slow = Fleet(seed=0, devices=14), dict(zip(["d0", "d1", "d2"], turnarounds_s, strict=True))
    fleet.slow_s = {}
    fleet.delays = {name: repeat(Delays(before_gradient_s=0.2)) for name in fleet.script.state.devices}
    async with fleet.running():
        await fleet.until_every_device_stores(within_s=15)
        usual = await passes_a_second(20)
        fleet.delays |= {name: repeat(Delays(before_gradient_s=seconds)) for name, seconds in slow.items()}
        await asyncio.sleep(10)
        beside = await passes_a_second(80)
    others = usual.keys() - slow.keys()
    assert 1.1 * sum(beside[name] for name in others) >= sum(usual[name] for name in others)
    assert all(beside[name] for name in slow)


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
