"""How long a round has left: until the servers have done all its work, or its slowest device its own."""

from collections.abc import Mapping
from statistics import median_low
from typing import NamedTuple


class Forecast(NamedTuple):
    seconds: float
    """The time left if the window were no limit."""
    examples_short: float
    """What will be left when the window ends."""
    slow_devices: int
    """Those that will still be at work when the servers could have finished."""


def forecast(
    unsaved: Mapping[str, int], in_leg_s: Mapping[str, float], rates: Mapping[str, float], pace: float, window_s: float
) -> Forecast:
    """When the round will end, from each working device's unsaved examples, time in its leg, and rate.

    `pace` is the fleet's. A device that has finished no leg is taken to be a usual one.
    """
    usual = median_low(rates.values()) if rates else pace
    left = {
        device: max(1.0, examples - rates.get(device, 0.0) * in_leg_s.get(device, 0.0))
        for device, examples in unsaved.items()
    }
    own_s = {device: examples / rates.get(device, usual) for device, examples in left.items()}
    fleet_s = sum(left.values()) / pace
    beyond_devices = sum(
        left[device] * (1 - window_s / each_s) for device, each_s in own_s.items() if each_s > window_s
    )
    return Forecast(
        max([fleet_s, *own_s.values()]),
        max(beyond_devices, sum(left.values()) - pace * window_s),
        sum(each_s > fleet_s for each_s in own_s.values()),
    )
