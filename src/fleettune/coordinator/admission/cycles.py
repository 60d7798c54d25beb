"""How many legs a cluster may have at once, and how long its cycles and its legs are.

Shorter cycles and legs learn more, and cost the store and the aggregators more. Half of the store's rate goes to each.
"""

import math
import random
from typing import NamedTuple

from fleettune.model.recipe import Recipe

NIGHT_STEPS = 128
"""A night needs about this many sequential steps to learn well, which limits how many legs may run at once."""
WINDOW_SHARE = 0.75
"""A cluster may always have the legs to finish in this share of the window."""
CYCLE_STEPS = 2
CYCLE_PASSES = 16
"""Storing an update and adopting a version take a server about as long as one device's passes."""
SHORTEST_CYCLE_S = 1.0
LANES_STORED = 1.5
"""The replica updates that one server stores for one cluster in a cycle, on average."""
MOST_LEGS_PER_S = 200
"""A limit for the whole fleet: each leg costs two ledger records, and an aggregator a call and a sum."""
FINISHING_ROOM = 1.5


class StoreTraffic(NamedTuple):
    """What the legs and replicas now running would write to the store, and the rate that is allowed."""

    legs: int
    leg_bytes: int
    """The total size of one update from every leg."""
    replica_bytes: int
    """The total size of one update from every server, for each cluster that it serves."""
    store_mb_s: float

    def store_s(self, size: float) -> float:
        return size / (self.store_mb_s * 1e6 / 2)


def most_legs(examples: float, recipe: Recipe) -> int:
    """More at once make larger steps and fewer, which learn less from the same examples."""
    return round(max(2, min(examples / recipe.batch / NIGHT_STEPS, recipe.legs_a_million * math.sqrt(examples / 1e6))))


def legs_for_window(examples_left: float, step_s: float, elapsed_s: float, window_s: float, recipe: Recipe) -> int:
    """Examples that are learnt from less well still do more than those that the window cuts off."""
    return math.ceil(examples_left / recipe.batch * step_s / max(WINDOW_SHARE * window_s - elapsed_s, window_s / 20))


def cycle_s(usual_step_s: float, server_s: float, traffic: StoreTraffic, window_s: float) -> float:
    for_store_s = traffic.store_s(LANES_STORED * traffic.replica_bytes)
    wanted_s = max(CYCLE_STEPS * usual_step_s, CYCLE_PASSES * server_s, SHORTEST_CYCLE_S, for_store_s)
    return min(wanted_s, window_s / 16)


def usual_leg_s(step_s: float, cycle_s: float, recipe: Recipe, traffic: StoreTraffic) -> float:
    return max(recipe.leg_steps * step_s, cycle_s, traffic.store_s(traffic.leg_bytes), traffic.legs / MOST_LEGS_PER_S)


def leg_s(step_s: float, steps_left: float, cycle_s: float, recipe: Recipe, traffic: StoreTraffic) -> float:
    """A leg's length, varied so that legs do not end together. It is extended if that lets the device finish."""
    length_s = usual_leg_s(step_s, cycle_s, recipe, traffic) * random.uniform(0.75, 1.25)
    finishing_s = steps_left * step_s
    return max(length_s, FINISHING_ROOM * finishing_s) if finishing_s <= 1.25 * length_s else length_s
