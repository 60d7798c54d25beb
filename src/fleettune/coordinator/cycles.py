"""How long a cycle is, how many legs it has, and whether they end together.

Legs that start from one version and end together learn the most, but they all write to the store at once, and the
servers idle until the next version. That is cheap in a small fleet. In a large one the legs are staggered instead: each
runs its own length and lands in whichever cycle is open. `journal/cycles.md` compares the two.
"""

import random
from typing import NamedTuple

from fleettune.coordinator.planning import Forecast
from fleettune.model.recipe import Recipe
from fleettune.store.ledger.state import Cluster

CYCLES = 16
"""A night should have this many versions or more. With half as many, a cluster learns markedly less."""
FEWEST_STEPS = 5
WORTHWHILE_STEPS = 8
"""A cluster gets no more legs than leave each this many steps. On a real link, shorter ones mostly land late."""
OVERHEAD_STEPS = 2
"""Dialling, fetching the version and handing in take about as long as this many steps."""
JOIN_SHARE = 0.25
"""A device joins a running cycle only while this much of it is left."""
LONGEST_LEG_S = 20.0
"""A split server that fails takes a leg's work from each of its devices."""
LONGEST_BURST_S = 3.0
FINISHING_ROOM = 3


class Traffic(NamedTuple):
    legs: int
    """In the whole fleet."""
    update_bytes: int
    store_mb_s: float
    peak_legs: int = 0
    """The most at once so far tonight."""

    @property
    def burst_s(self) -> float:
        """How long the store would need for an update from every leg."""
        return self.legs * self.update_bytes / (self.store_mb_s * 1e6)

    @property
    def is_staggered(self) -> bool:
        """It stays so as the night drains. A barrier then would hold up the last devices, and teach nothing."""
        return max(self.legs, self.peak_legs) * self.update_bytes > LONGEST_BURST_S * self.store_mb_s * 1e6


def most_legs(cluster: Cluster, examples: float, recipe: Recipe, traffic: Traffic, now: float) -> int:
    """No more than leave the night its versions. Between cycles none, but only briefly: a merge may have failed."""
    left_s = cluster.cycle_ends - now
    merging_s = max(1.0, cluster.cycle_s / 4, 3 * cluster.step_s)  # an aggregator waits two steps for a late leg
    between = cluster.cycle_ends and -merging_s < left_s < JOIN_SHARE * cluster.cycle_s
    if between and not traffic.is_staggered:
        return 0
    return legs_for(examples, recipe)


def legs_for(examples: float, recipe: Recipe) -> int:
    return max(2, round(examples / (CYCLES * WORTHWHILE_STEPS * recipe.batch)))


def cycle_s(examples: float, legs: int, step_s: float, recipe: Recipe, traffic: Traffic, window_s: float) -> float:
    """Long legs cost the least, so as long as the versions allow; longer only if the store could not keep up."""
    steps = min(examples / (CYCLES * max(legs, 1) * recipe.batch), recipe.leg_steps, LONGEST_LEG_S / step_s)
    return min(max(max(steps, FEWEST_STEPS) * step_s, traffic.burst_s, 0.25), window_s / 8)


def shortest_leg_s(forecast: Forecast, cycle_s: float, recipe: Recipe, traffic: Traffic) -> float:
    """0 for a leg that ends with its cycle. A device too slow to gain by that gets a whole leg, and lands late."""
    staggered_s = cycle_s * random.uniform(0.5, 1.5) if traffic.is_staggered else 0.0
    if (finishing_s := forecast.steps * forecast.step_s) <= staggered_s:
        # Time to spare, so that it finishes. Scraps left on every device would end the night with a flood of updates.
        staggered_s = max(staggered_s, FINISHING_ROOM * finishing_s)
    if (1 + OVERHEAD_STEPS) * forecast.step_s <= cycle_s:
        return staggered_s
    return max(staggered_s, (min(recipe.leg_steps, forecast.steps) + OVERHEAD_STEPS) * forecast.step_s)
