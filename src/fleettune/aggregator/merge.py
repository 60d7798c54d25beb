"""Turns a cycle's updates into the cluster's next version: stack, add Nesterov momentum, recompress."""

import math
from dataclasses import dataclass

import numpy as np

from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.model.adapter import ROW_NORM, VERSION_CODEC, Adapter, Factors, pack, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.probe import SIZE, probe, probe_matrix

ROUNDING = 1e-5
"""A generous bound on a probe's float32 rounding, relative to the size of all that was summed."""


@dataclass(frozen=True)
class Arithmetic:
    """Probes of the real matrices of one merge. Within the tolerances:

    sum = SUM weights[i] * probe(update i)
    velocity = momentum * the last merge's velocity + sum
    version + residual = the parent's version + sum + momentum * velocity
    """

    sum: np.ndarray
    momentum: float
    velocity: np.ndarray
    residual: np.ndarray
    """What recompression cut off."""
    version: np.ndarray
    sum_tolerance: float
    state_tolerance: float


@dataclass(frozen=True)
class Merged:
    version: bytes
    arithmetic: Arithmetic
    dropped: float
    """The share of the norm that recompression cut off."""


class Merge:
    """One cluster's merges, cycle after cycle. It can begin again from any version, and loses only its velocity."""

    def __init__(self, config: ModelConfig, version: Adapter) -> None:
        self.version = version
        self._config = config
        self._sums = {key: StackedSum(*config.shape(key[1])) for key in version}
        self._velocity: dict[tuple[int, str], np.ndarray] = {}
        self._summed_size = 0.0

    def add(self, change: Adapter, weight: float) -> None:
        for key, factors in change.items():
            self._sums[key].add(factors, weight)
        self._summed_size += weight * math.sqrt(sum(map(_row_energy, change.values())))

    def finish(self, momentum: float) -> Merged:
        """Closes the cycle, and begins the next."""
        sum_probe, velocity_probe, target_probe = np.zeros((3, SIZE))
        version: Adapter = {}
        target_energy = kept_energy = 0.0
        for key, stacked in self._sums.items():
            parent, matrix_OI = self.version[key], stacked.take()
            sum_probe += probe_matrix(key, matrix_OI)
            velocity_OI = self._velocity[key] = np.float32(momentum) * self._velocity.get(key, 0) + matrix_OI
            velocity_probe += probe_matrix(key, velocity_OI)
            matrix_OI += np.float32(momentum) * velocity_OI
            matrix_OI += product(parent)
            target_probe += probe_matrix(key, matrix_OI)
            a_RI, b_RO = truncate(matrix_OI, parent.a_RI)
            version[key] = Factors(a_RI * ROW_NORM, b_RO / ROW_NORM)
            target_energy += float(np.vdot(matrix_OI, matrix_OI))
            kept_energy += float(np.vdot(b_RO, b_RO))

        packed = pack(version, VERSION_CODEC)
        self.version = unpack(packed, self._config, range(self._config.layers), len(a_RI), VERSION_CODEC)
        version_probe, rounding = probe(self.version), ROUNDING * math.sqrt(SIZE)
        sum_tolerance, self._summed_size = rounding * self._summed_size, 0.0
        arithmetic = Arithmetic(
            sum=sum_probe,
            momentum=momentum,
            velocity=velocity_probe,
            residual=target_probe - version_probe,
            version=version_probe,
            sum_tolerance=sum_tolerance,
            state_tolerance=sum_tolerance + rounding * math.sqrt(target_energy),
        )
        dropped = math.sqrt(max(0.0, 1 - kept_energy / target_energy)) if target_energy else 0.0
        return Merged(packed, arithmetic, dropped)


def _row_energy(factors: Factors) -> float:
    """The squared norm that the product would have if its directions did not overlap."""
    a_R, b_R = (np.vecdot(factor, factor).astype(np.float64) for factor in factors)
    return float(a_R @ b_R)
