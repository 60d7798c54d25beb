"""Turns a cycle's updates into the cluster's next version: weigh, clip, sum, level, recompress."""

import math
from dataclasses import dataclass

import numpy as np

from fleettune.aggregator.clipping import Peers, Work, size_of
from fleettune.aggregator.levelling import Leveller
from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.model.adapter import ROW_NORM, VERSION_CODEC, Adapter, Factors, pack, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.probe import SIZE, probe, probe_matrix
from fleettune.model.recipe import Recipe

ROUNDING = 1e-5
"""A generous bound on a probe's float32 rounding, relative to the size of all that was summed."""
FIRST_HELD = 8
"""A new merge has no peers to weigh an update against, so its first ones wait for each other."""


@dataclass(frozen=True)
class Arithmetic:
    """Probes of the real matrices of one merge. Within the tolerances:

    sum = SUM weights[i] * probe(update i)
    version + residual = the parent's version + sum - excess
    """

    sum: np.ndarray
    excess: np.ndarray
    """What levelling took off the sum."""
    residual: np.ndarray
    """What recompression cut off."""
    version: np.ndarray
    sum_tolerance: float
    state_tolerance: float


@dataclass(frozen=True)
class Merged:
    version: bytes
    weights: list[float]
    arithmetic: Arithmetic
    dropped: float
    """The share of the norm that recompression cut off."""


class Merge:
    """One cluster's merges, cycle after cycle. It can begin again from any version, and needs nothing else."""

    def __init__(self, config: ModelConfig, recipe: Recipe, version: Adapter) -> None:
        self.version = version
        self._config = config
        self._recipe = recipe
        self._sums = {key: StackedSum(*config.shape(key[1])) for key in version}
        self._levellers = self._new_levellers()
        self._peers = Peers()
        self._seen = 0
        self._held: list[tuple[Adapter, Work, float]] = []  # with its size
        self._added: list[tuple[float, float, float]] = []  # the say counted, the weight before scaling, and the size

    def add(self, device_half: Adapter, server_half: Adapter, work: Work) -> None:
        for key, change in server_half.items():  # a device's half could be anything
            self._levellers[key].sample(change)
        update = device_half | server_half
        self._peers.note(work, size := size_of(update))
        self._held.append((update, work, size))
        self._seen += 1
        if self._seen >= FIRST_HELD:
            self._sum_held()

    def finish(self, share: float = 1.0) -> Merged:
        """Close the cycle, which holds this share of all that the cluster has trained tonight, and begin the next."""
        self._sum_held()
        self._peers.end_cycle()
        added, self._added = self._added, []
        levellers, self._levellers = self._levellers, self._new_levellers()
        says = [say for say, _, _ in added]
        stride = self._recipe.stride(_worth_in_equal_legs(says))
        scale = stride * self._recipe.trust(share) / (sum(says) or 1)
        sum_probe, target_probe = np.zeros((2, SIZE))
        excess: Adapter = {}
        version: Adapter = {}
        target_energy = kept_energy = 0.0
        for key, stacked in self._sums.items():
            parent = self.version[key]
            matrix_OI = stacked.take()
            matrix_OI *= np.float32(scale)
            sum_probe += probe_matrix(key, matrix_OI)
            excess[key] = levellers[key].excess(matrix_OI, parent, stride)
            matrix_OI += product(parent)
            matrix_OI -= product(excess[key])
            target_probe += probe_matrix(key, matrix_OI)
            a_RI, b_RO = truncate(matrix_OI, parent.a_RI)
            version[key] = Factors(a_RI * ROW_NORM, b_RO / ROW_NORM)
            target_energy += float(np.vdot(matrix_OI, matrix_OI))
            kept_energy += float(np.vdot(b_RO, b_RO))

        packed = pack(version, VERSION_CODEC)
        self.version = unpack(packed, self._config, range(self._config.layers), len(a_RI), VERSION_CODEC)
        version_probe = probe(self.version)
        rounding = ROUNDING * math.sqrt(SIZE)
        sum_tolerance = rounding * scale * sum(weight * size for _, weight, size in added)
        arithmetic = Arithmetic(
            sum=sum_probe,
            excess=probe(excess),
            residual=target_probe - version_probe,
            version=version_probe,
            sum_tolerance=sum_tolerance,
            state_tolerance=sum_tolerance + rounding * math.sqrt(target_energy),
        )
        dropped = math.sqrt(max(0.0, 1 - kept_energy / target_energy)) if target_energy else 0.0
        return Merged(packed, [scale * weight for _, weight, _ in added], arithmetic, dropped)

    def _sum_held(self) -> None:
        held, self._held = self._held, []
        for update, work, size in held:
            say = self._peers.count_say(work)
            weight = self._peers.clipping(work, size) * say / (1 + work.missed)
            for key, factors in update.items():
                self._sums[key].add(factors, weight)
            self._added.append((say, weight, size))

    def _new_levellers(self) -> dict[tuple[int, str], Leveller]:
        return {key: Leveller(factors.a_RI.shape[1]) for key, factors in self.version.items()}


def _worth_in_equal_legs(says: list[float]) -> float:
    squares = sum(say**2 for say in says)
    return sum(says) ** 2 / squares if squares else 1.0
