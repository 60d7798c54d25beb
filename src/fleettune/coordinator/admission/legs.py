"""The terms of a device's next leg, and when a device that must wait should call again. Pure functions."""

import math
import random

from fleettune.coordinator.admission.planning import SLOW_PASSES
from fleettune.coordinator.rounds.timing import crowding

SHORTEST_PASSES, LONGEST_PASSES = 16, 64
PASSES_A_SERVER = 0.15
ALLOWANCE_TIMES = 4
"""The most that one device may pull on a replica in a night, in usual devices' examples."""
SPARE_LEGS = 2
LONGEST_AWAY_S = 240.0
MAX_RETRY_SPEEDUP = 8


def leg_examples(left: int, batch: int, servers: int, is_first: bool = False) -> int:
    """Half of what is left, within limits, so that a cluster's devices take turns and its last legs are short.

    A night's first is short too, since it is planned before much of the fleet has called. But each leg costs two
    records and an update, so with very many split servers, legs lengthen to keep those few.
    """
    passes = max(0 if is_first else min(left / batch / 2, LONGEST_PASSES), SHORTEST_PASSES, servers * PASSES_A_SERVER)
    examples = batch * round(passes * random.uniform(0.8, 1.2))  # or legs that began together would end together
    return left if left < 1.5 * examples else examples


def leg_weight(left: int, pull: float, usual: float) -> float:
    """Spreads what is left of the device's allowance over what it has left to train. `pull` is what it has used."""
    return min(1.0, max(ALLOWANCE_TIMES * usual - pull, math.ulp(usual)) / (left + usual))


def has_had_its_turns(legs: int, usual_legs: int) -> bool:
    """Such a device goes last. Otherwise a few that claim to have most left could take every ticket, and use none."""
    return legs > ALLOWANCE_TIMES * (usual_legs + SPARE_LEGS)


def urgency(left: int, pass_size: float, is_slow: bool) -> float:
    """About how long a device needs, in a usual one's examples. The longest goes first, so that all finish together.

    `pass_size` is in its cluster's usual passes. Otherwise the clusters would train one after another.
    """
    return left / pass_size * (SLOW_PASSES if is_slow else 1)


def longest_away_s(waiting: int, legs_per_s: float, elapsed_s: float, left_s: float, size: float) -> float:
    """Devices that are sent away for a random part of this come back twice as fast as legs have been starting.

    One that is `size` times as urgent as is usual returns that much sooner, or the night would end waiting for it.
    """
    patience_s = min(5 + elapsed_s, LONGEST_AWAY_S) * crowding(waiting)
    spread_s = min(waiting / max(legs_per_s, 1e-9), patience_s, left_s / 4)
    return max(spread_s, 0.0) / min(max(size, 1.0), MAX_RETRY_SPEEDUP)
