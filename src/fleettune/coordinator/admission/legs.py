"""The terms of a device's next leg, and when a device that must wait should call again. Pure functions."""

import math
from typing import NamedTuple

from fleettune.coordinator.admission.pacing import LAST_PART, SLOW_STEPS, rehearsal_left
from fleettune.coordinator.rounds.timing import crowding
from fleettune.ledger.allowance import LEAST_WEIGHT
from fleettune.ledger.roll_call import ALLOWANCE_TIMES
from fleettune.ledger.state import Device

SHORTEST_PASSES, LONGEST_PASSES = 16, 64
PASSES_A_CORE = 0.15
RESERVE = 0.25
"""The share of an allowance that is kept for lost legs, for rehearsal and for examples that come later."""
SPARE_LEGS = 2
LONGEST_AWAY_S, SMALL_CROWD = 240.0, 5000
"""More devices than that stay away for longer, so that they call no more often in all: journal/cheap-devices.md."""
LAST_CALLS_PER_S = 100
"""As a window ends, no more devices than this come back for a leg that few can get. Voters must get through."""
MAX_RETRY_SPEEDUP = 8
MOST_HASTE = 8
OVERRUN = 1.25


def leg_examples(left: int, batch: float, cores: int, is_first: bool = False, epochs: int = 1) -> int:
    """Half of what is left, within limits, so that a cluster's devices take turns and its last legs are short.

    The limits are in passes of `batch` examples, which is what the device really takes, so all legs last about as long.
    A night's first is short too, since it is planned before much of the fleet has called. But each leg costs two
    records and an update, so with very many cores, legs lengthen to keep those few. Epochs are taken
    within a leg, so with several, legs are as long as they may be.
    """
    passes = max(0 if is_first else min(left / batch / 2, LONGEST_PASSES), SHORTEST_PASSES, cores * PASSES_A_CORE)
    passes = max(passes, LONGEST_PASSES) if epochs > 1 else passes
    examples = round(batch * round(passes))  # so legs that began together end together, and share a version
    return left if left < 1.5 * examples else examples


def leg_passes(examples: int, batch: float) -> int:
    """The passes after which a leg ends, though it has examples left, so that it lasts about as long as was planned.

    That happens only if its passes prove far smaller than `batch`. Its next leg is then planned by what they are.
    """
    return math.ceil(OVERRUN * examples / batch) + SHORTEST_PASSES // 4


def leg_weight(left: int, pull: float, allowance: float) -> float:
    """Spreads what is left of the device's allowance over what it has left to train. `pull` is what it has used."""
    to_spend = max((1 - RESERVE) * allowance - pull, RESERVE * (allowance - pull))
    return min(max(to_spend / left, LEAST_WEIGHT), 1.0)


class Share(NamedTuple):
    """What a device's allowance lets its next leg have."""

    weight: float
    most_examples: int
    """None at all once the allowance is spent."""
    allowance: float


def share_of(left: int, pull: float, allowance: float) -> Share:
    weight = leg_weight(left, pull, allowance)
    return Share(weight, _room(pull, weight, allowance), allowance)


def device_share(device: Device, cluster: str, left: int, allowance: float, *, is_in_last_part: bool) -> Share:
    """Its first leg in the night's last part lowers a device's allowance to its pull so far and that part's share."""
    pull, part = device.pulls.get(cluster, 0.0), LAST_PART * allowance
    own = device.allowances.get(cluster, pull + part if is_in_last_part else allowance)
    if own >= allowance:
        return share_of(left, pull, allowance)
    weight = min(leg_weight(left, pull, allowance), leg_weight(left, pull + part - own, part))
    return Share(weight, _room(pull, weight, own), own)


def rehearsal_share(device: Device, cluster: str, allowance: float) -> Share:
    """Spreads what a finished device has left of its allowance over what it may still rehearse."""
    pull, left = device.pulls.get(cluster, 0.0), rehearsal_left(device.backlog, device.rehearsed)
    weight = min(max((allowance - pull) / (left + 2), LEAST_WEIGHT), leg_weight(max(device.backlog, 1), 0.0, allowance))
    return Share(weight, min(_room(pull, weight, allowance), left), allowance)


def _room(pull: float, weight: float, allowance: float) -> int:
    return max(int((allowance - pull) / weight) - 1, 0)  # one is kept for rounding


def has_had_its_turns(legs: int, usual_legs: int) -> bool:
    """Such a device goes last. Otherwise a few that claim to have most left could take every ticket, and use none."""
    return legs > ALLOWANCE_TIMES * (usual_legs + SPARE_LEGS)


def urgency(left: int, pass_size: float, is_slow: bool) -> float:
    """About how long a device needs, in a usual one's examples. The longest goes first, so that all finish together.

    `pass_size` is in its cluster's usual passes. Otherwise the clusters would train one after another.
    """
    return left / pass_size * (SLOW_STEPS if is_slow else 1)


def haste(urgency: float, usual_left: float) -> float:
    """How many passes a leg gets for each of a usual one's, where they queue for steps.

    It is the device's `urgency` over the examples that its cluster's mean device has left. A false claim gains no
    pull by it, since the leg's weight spreads the allowance over what is claimed.
    """
    return min(max(urgency / max(usual_left, 1.0), 1 / MOST_HASTE), MOST_HASTE)


def longest_away_s(
    waiting: int, legs_per_s: float, elapsed_s: float, left_s: float, size: float, work_s: float = math.inf
) -> float:
    """Devices that are sent away for a random part of this come back twice as fast as legs have been starting.

    One that is `size` times as urgent as is usual returns that much sooner, or the night would end waiting for it.
    A large crowd also returns sooner as the window's `left_s` or the `work_s` of all its examples runs out.
    """
    patience_s = min(5 + elapsed_s, LONGEST_AWAY_S) * max(1.0, waiting / SMALL_CROWD)
    in_time_s = max(left_s / 4, 2 * waiting / LAST_CALLS_PER_S)
    together_s = max(work_s / 4, LONGEST_AWAY_S * crowding(waiting))
    spread_s = min(waiting / max(legs_per_s, 1e-9), patience_s, in_time_s, together_s)
    return max(spread_s, 0.0) / min(max(size, 1.0), MAX_RETRY_SPEEDUP)
