"""Two decisions about a cluster's replicas on one server: which one a leg steps on, and which ones to store.

A step waits for its slowest device, so devices of a like pace share a replica, called a lane.
"""

from collections.abc import Collection, Mapping

LANES = 5
FASTEST_LANE_S = 0.5
"""How long its steps wait for a gradient. Each further lane waits four times as long, and the last for any."""
WORTH_STORING = 0.25
"""Of the examples that the lanes have not stored yet. A lane with fewer gathers more, unless a leg waits for it."""


def choose_lane(turnarounds_s: Collection[float], job_s: float) -> tuple[int, float]:
    """The lane, and its patience. One late gradient is forgiven. Waiting for less than two passes costs little."""
    usual_s = sorted(turnarounds_s)[-2:][0] if turnarounds_s else 0.0
    for lane in range(LANES - 1):
        if usual_s <= (patience_s := max(FASTEST_LANE_S, 2 * job_s) * 4**lane):
            return lane, patience_s
    return LANES - 1, 2 * usual_s


def shortest_step_s(lane: int) -> float:
    """Or a quick device could pose as a slow one, get a replica to itself, and take more than its share of steps."""
    return FASTEST_LANE_S * 4 ** (lane - 1) if lane else 0.0


def lanes_to_store(examples: Mapping[int, int], awaited: Collection[int]) -> list[int]:
    least = WORTH_STORING * sum(examples.values())
    return [lane for lane, count in sorted(examples.items()) if count and (count >= least or lane in awaited)]
