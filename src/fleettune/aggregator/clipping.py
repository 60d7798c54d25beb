"""Bounds on one device's say in a version: its half against the server's, and its update against its peers'."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from statistics import median_high

import numpy as np

from fleettune.model.adapter import Adapter, Factors

MOST_OVER_SERVER = 1.5
"""Layer for layer. An honest half is at most about as large as the server's."""
MOST_OVER_PEERS = 4
PEERS = 32
LEAST_SAY = 0.01
LEAST_SIZE = 1e-9
"""So that no update's weight is zero."""


@dataclass(frozen=True)
class Work:
    device: str
    answer_tokens: int
    missed: int
    """Versions published since the one that the leg started from."""
    rate: float
    """The leg's learning rate, or any fixed multiple of it."""

    @property
    def say(self) -> float:
        """A longer leg has already moved further, so weighing it by all its tokens would count its length twice."""
        return math.sqrt(self.answer_tokens)


def clipped(device_half: Adapter, server_half: Adapter) -> Adapter:
    """The server took as many steps at the same rate, so its half is a yardstick even for an update that is alone."""
    needed = (size_of(device_half) / MOST_OVER_SERVER) ** 2 * len(server_half) / len(device_half)
    for energy in accumulate(map(_energy, server_half.values())):
        if energy >= needed:  # as a rule after a few matrices
            return device_half
    root = np.float64(energy / needed) ** 0.25
    return {key: Factors(*((factor * root).astype(np.float32) for factor in pair)) for key, pair in device_half.items()}


class Peers:
    """The median of what a cluster's latest devices did. Each has one vote, however many updates it hands in."""

    def __init__(self) -> None:
        self._votes: dict[str, tuple[float, float]] = {}
        self._done: defaultdict[str, float] = defaultdict(float)
        self._counted: defaultdict[str, float] = defaultdict(float)

    def note(self, work: Work, size: float) -> None:
        self._done[work.device] += work.say
        self._votes.pop(work.device, None)
        self._votes[work.device] = self._done[work.device], size / work.rate
        if len(self._votes) > PEERS:
            del self._votes[next(iter(self._votes))]

    def count_say(self, work: Work) -> float:
        """All of a device's updates in one cycle share one allowance, or many short legs would get round it."""
        allowed = MOST_OVER_PEERS * median_high(say for say, _ in self._votes.values())
        counted = max(LEAST_SAY, min(work.say, allowed - self._counted[work.device]))
        self._counted[work.device] += counted
        return counted

    def clipping(self, work: Work, size: float) -> float:
        """A device chooses its gradients and how many steps it takes, and so the size of the server's half too."""
        usual = work.rate * median_high(size for _, size in self._votes.values())
        allowed = MOST_OVER_PEERS * max(usual, LEAST_SIZE)
        return allowed / max(size, allowed)

    def end_cycle(self) -> None:
        self._done.clear()
        self._counted.clear()


def size_of(adapter: Adapter) -> float:
    return math.sqrt(sum(_energy(factors) for factors in adapter.values()))


def _energy(factors: Factors) -> float:
    """The product's squared norm. Huge rows that cancel would still flood the sum with rounding, so they count too."""
    a_RI, b_RO = factors.a_RI.astype(np.float64), factors.b_RO.astype(np.float64)
    overlaps_RR = (a_RI @ a_RI.T) * (b_RO @ b_RO.T)
    return max(float(overlaps_RR.sum()), 1e-3 * float(overlaps_RR.trace()))
