"""How many coordinators and aggregators a fleet needs, from what each device and each leg was measured to cost them."""

import math
from typing import NamedTuple

DEVICES_A_COORDINATOR = 15_000
"""One hears so many devices' first calls in two minutes."""
COORDINATOR_S_A_LEG = 0.03
COORDINATOR_BYTES, COORDINATOR_BYTES_A_DEVICE = 110e6, 20e3
AGGREGATOR_S_A_LEG, AGGREGATOR_S_A_BYTE = 0.010, 0.020 / 1e6
BUSY_SHARE = 0.5
"""Of its one core. Calls come in bursts."""
SPARES = 1


class Roles(NamedTuple):
    """Each count has one to spare."""

    coordinators: int
    coordinator_bytes: float
    """The memory of each, since each knows every device."""
    aggregators: int


def roles_needed(devices: int, legs: float, update_bytes: float, seconds: float) -> Roles:
    """Returns those for a night of so many seconds, with so many legs and bytes of updates in all."""
    coordinating = legs * COORDINATOR_S_A_LEG / seconds / BUSY_SHARE
    stored = legs + devices  # each also stores a page of its list
    aggregating = (stored * AGGREGATOR_S_A_LEG + update_bytes * AGGREGATOR_S_A_BYTE) / seconds / BUSY_SHARE
    return Roles(
        coordinators=math.ceil(max(devices / DEVICES_A_COORDINATOR, coordinating)) + SPARES,
        coordinator_bytes=COORDINATOR_BYTES + devices * COORDINATOR_BYTES_A_DEVICE,
        aggregators=math.ceil(aggregating) + SPARES,
    )
