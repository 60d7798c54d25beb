"""Two decisions about a cluster's replicas on one server: which one a leg steps on, and which ones to store.

A step waits for its slowest device, so devices of a like pace share a replica, called a lane.
"""

from collections.abc import Collection, Mapping

LANES = 5
FASTEST_LANE_S = 0.5
"""How long its steps wait for a gradient. Each further lane waits four times as long, and the last for any."""
WORTH_STORING = 0.25
"""A lane is stored if it holds this share of the examples not yet stored, or if a leg is waiting for it."""


def choose_lane(turnarounds_s: Collection[float], job_s: float) -> tuple[int, float]:
    """The leg's lane, and how long that waits for a gradient. One late gradient is forgiven, and so is a wait of under
    two passes."""
    usual_s = sorted(turnarounds_s)[-2:][0] if turnarounds_s else 0.0
    for lane in range(LANES - 1):
        if usual_s <= (patience_s := max(FASTEST_LANE_S, 2 * job_s) * 4**lane):
            return lane, patience_s
    return LANES - 1, 2 * usual_s


def shortest_step_s(lane: int) -> float:
    """A slow lane's least step time. Without it a quick device could pose as slow, and get a replica and more steps to
    itself."""
    return FASTEST_LANE_S * 4 ** (lane - 1) if lane else 0.0


def lanes_to_store(examples: Mapping[int, int], awaited: Collection[int]) -> list[int]:
    least = WORTH_STORING * sum(examples.values())
    return [lane for lane, count in sorted(examples.items()) if count and (count >= least or lane in awaited)]
