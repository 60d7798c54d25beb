"""The pace of a replica's steps: how long each waits, and which devices it waits for. Pure functions.

A step waits for its slowest device. So a cluster's usual devices step together on lane 0, and slower ones on lanes of
their own. Each of those is a replica that begins as a copy of lane 0's, takes one step, and has its change merged. This
is the one place that decides who is slow.
"""

import math
from collections.abc import Collection

from fleettune.wire.steps import FEW_ONE_IN, LAST_LANE

LEAST_TURNAROUND_S = 0.1
"""Devices that are all quicker than this are not told apart."""
MOST_TURNAROUND_S = 7.0
"""No slower device counts as usual. A step takes no newcomer, so those who have a cluster to themselves could
otherwise make it wait for as long as they liked."""
MOST_WINDOW_S, MOST_PATIENCE_S = 60.0, 600.0
SLOW_TIMES = 3
STRAGGLING_TIMES = 1.3
MOST_STRIKES = 5
"""Among devices that are alike, one is often well behind the rest for a pass or three."""
LANE_TIMES = 8
"""How much longer each lane waits than the one before."""
MOST_AGE = 2048
"""The most changes that the cluster's replica may have had between a slow replica's beginning and its merge."""
SLACK = 1.25
WINDOW_TIMES = 1.5


def usual_turnaround_s(turnarounds_s: Collection[float]) -> float:
    """The turnaround by which lane 0 goes, given that of each device which has stepped in the replica.

    In a small cluster it is the slowest device's. A slow lane would teach too little of what only that device knows,
    and a small cluster has hours to spare. In any other it is the lower third's, since slow devices stay longer in
    their legs and so are seen too often.
    """
    if len(turnarounds_s) < FEW_ONE_IN:
        usual_s = max(turnarounds_s, default=0.0)
    else:
        usual_s = sorted(turnarounds_s)[len(turnarounds_s) // 3]
    return min(max(usual_s, LEAST_TURNAROUND_S), MOST_TURNAROUND_S)


def straggling_s(turnarounds_s: Collection[float], usual_s: float) -> float:
    """A turnaround that is well behind all of lane 0 but its last few. Those few would make every step wait."""
    quick = sorted(each for each in turnarounds_s if lane_for(each, usual_s) == 0)
    pace_s = quick[-1 - few] if (few := len(quick) // FEW_ONE_IN) else math.inf
    return max(STRAGGLING_TIMES * pace_s, SLOW_TIMES * LEAST_TURNAROUND_S)


def strikes_after(strikes: int, has_straggled: bool) -> int:
    """After one more pass. A quick one takes away only one, or it would hide several late ones."""
    return min(strikes + 1, MOST_STRIKES) if has_straggled else max(strikes - 1, 0)


def lane_for(turnaround_s: float, usual_s: float, strikes: int = 0) -> int:
    lane = math.ceil(math.log(max(turnaround_s / (SLOW_TIMES * usual_s), 1.0), LANE_TIMES))
    return min(max(lane, int(strikes == MOST_STRIKES)), LAST_LANE)


def patience_s(lane: int, usual_s: float) -> float:
    """How long a step waits for a gradient. It ends sooner if all are in."""
    return min(SLACK * SLOW_TIMES * usual_s * LANE_TIMES**lane, MOST_PATIENCE_S)


def window_s(lane: int, usual_s: float, overhead_s: float) -> float:
    """How long a step takes forward passes: enough to keep its workers busy through the waits that follow.

    Those are the devices' turnaround, and the overhead of summing, stepping and sending out the weights. A slow
    lane steps seldom, so each of its steps must take more.
    """
    return min(max(WINDOW_TIMES * usual_s, overhead_s) * SLOW_TIMES**lane, MOST_WINDOW_S)
