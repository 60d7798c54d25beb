"""How many replicas and legs share a cluster's work, which is what their updates are averaged over.

The count fades with the examples trained, and not with time. Otherwise the last few slow devices would each count
for hundreds of the earlier ones, and undo the night.
"""

import math
from collections import defaultdict
from typing import NamedTuple

from fleettune.store.ledger.state import State

FADES_IN = 0.2
"""The share of the night's examples in which a past count falls to 1/e."""


class Crowd(NamedTuple):
    replicas: float = 1.0
    """As equally busy servers. One that has only a few of the legs counts for little."""
    legs: float = 1.0

    @classmethod
    def at_work(cls, state: State, cluster: str) -> "Crowd":
        seatings = [leg.seating for leg in state.legs.values() if leg.seating.cluster == cluster]
        loads: defaultdict[str, float] = defaultdict(float)
        for seating in seatings:
            loads[seating.server] += seating.duty
        squares = sum(load**2 for load in loads.values())
        return cls(sum(loads.values()) ** 2 / squares if squares else 1.0, max(len(seatings), 1))

    def at_least(self, other: "Crowd") -> "Crowd":
        return Crowd(max(self.replicas, other.replicas), max(self.legs, other.legs))

    def faded(self, progress_since: float) -> "Crowd":
        kept = math.exp(-progress_since / FADES_IN)
        return Crowd().at_least(Crowd(kept * self.replicas, kept * self.legs))
