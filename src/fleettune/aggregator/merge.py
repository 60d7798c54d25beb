"""Turns a cycle's updates into the cluster's next version: weigh, clip, sum, add momentum, recompress."""

import math
from dataclasses import dataclass

import numpy as np

from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.model.adapter import VERSION_CODEC, Adapter, Factors, initial_adapter, pack, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.probe import SIZE, probe, probe_matrix
from fleettune.model.recipe import Recipe

ROUNDING = 1e-5
"""A generous bound on a probe's float32 rounding, relative to the size of all that was summed."""


@dataclass(frozen=True)
class Work:
    examples: int
    answer_tokens: int
    steps: int
    missed: int
    """Versions published since the one that the leg started from."""


@dataclass(frozen=True)
class Arithmetic:
    """Probes of the real matrices of one merge. With ' for the parent version's, and within the tolerances:

    sum = SUM weights[i] * probe(update i)
    momentum = momentum_decay * momentum' + sum
    version + residual = version' + residual_decay * residual' + momentum_gain * momentum + sum_gain * sum
    """

    sum: np.ndarray
    momentum: np.ndarray
    residual: np.ndarray
    version: np.ndarray
    momentum_decay: float
    residual_decay: float
    momentum_gain: float
    sum_gain: float
    sum_tolerance: float
    state_tolerance: float


@dataclass(frozen=True)
class Merged:
    version: bytes
    carry: bytes
    weights: list[float]
    arithmetic: Arithmetic
    dropped: float
    """The share of the norm that recompression cut off."""


class Merge:
    """One cluster's merges, cycle after cycle. Between cycles its whole state is the last version and carry."""

    def __init__(self, config: ModelConfig, recipe: Recipe, version: Adapter, carry: bytes | None) -> None:
        self._config = config
        self._recipe = recipe
        self._sums = {key: StackedSum(*config.shape(key[1])) for key in version}
        self._begin(version, carry)

    def add(self, device_half: Adapter, server_half: Adapter, work: Work) -> None:
        device_size, server_size = _size(device_half), _size(server_half)
        allowed = self._recipe.clip * server_size * math.sqrt(len(device_half) / max(len(server_half), 1))
        clipping = allowed / device_size if device_size > allowed else 1.0
        weight = clipping * work.answer_tokens / (1 + work.missed)
        for key, factors in (device_half | server_half).items():
            self._sums[key].add(factors, weight)
        self._weights.append(weight)
        self._answer_tokens += work.answer_tokens
        self._steps += work.steps
        self._summed_size += weight * (device_size + server_size)

    def finish(self, progress: float) -> Merged:
        """Close the cycle, `progress` of the way through the cluster's examples, and begin the next."""
        recipe = self._recipe
        # A cycle with less work than one normal leg pulls the version that much less far.
        scale = min(1.0, self._steps / recipe.leg_steps) / max(self._answer_tokens, 1)
        sum_probe, momentum_probe, target_probe = np.zeros((3, SIZE))
        version: Adapter = {}
        momentum: Adapter = {}
        target_energy = kept_energy = 0.0
        for key, stacked in self._sums.items():
            matrix_OI = stacked.take()
            matrix_OI *= np.float32(scale)
            sum_probe += probe_matrix(key, matrix_OI)
            matrix_OI += np.float32(recipe.momentum) * product(self._momentum[key])
            momentum_probe += probe_matrix(key, matrix_OI)
            momentum[key] = truncate(matrix_OI, self._momentum[key].a_RI, passes=1)
            matrix_OI += product(self._version[key])
            target_probe += probe_matrix(key, matrix_OI)
            version[key] = truncate(matrix_OI, self._version[key].a_RI)
            target_energy += float(np.vdot(matrix_OI, matrix_OI))
            kept_energy += float(np.vdot(version[key].b_RO, version[key].b_RO))

        packed = pack(version, VERSION_CODEC)
        carry = momentum_probe.tobytes() + pack(momentum, VERSION_CODEC)
        served = self._unpack(packed)
        version_probe = probe(served)
        rounding = ROUNDING * math.sqrt(SIZE)
        arithmetic = Arithmetic(
            sum=sum_probe,
            momentum=momentum_probe,
            residual=target_probe - version_probe,
            version=version_probe,
            momentum_decay=recipe.momentum,
            residual_decay=0.0,
            momentum_gain=1.0,
            sum_gain=0.0,
            sum_tolerance=rounding * scale * self._summed_size,
            state_tolerance=rounding * (math.sqrt(target_energy) + scale * self._summed_size)
            + recipe.momentum * self._momentum_lost,
        )
        weights = [scale * weight for weight in self._weights]
        dropped = math.sqrt(max(0.0, 1 - kept_energy / target_energy)) if target_energy else 0.0
        self._begin(served, carry)
        return Merged(packed, carry, weights, arithmetic, dropped)

    def _begin(self, version: Adapter, carry: bytes | None) -> None:
        self._version = version
        if carry:
            whole_probe = np.frombuffer(carry, np.float64, SIZE)
            self._momentum = self._unpack(carry[whole_probe.nbytes :])
            self._momentum_lost = float(np.linalg.norm(whole_probe - probe(self._momentum)))
        else:
            self._momentum = initial_adapter(self._config, self._recipe.version_rank)
            self._momentum_lost = 0.0
        self._weights: list[float] = []
        self._answer_tokens = self._steps = 0
        self._summed_size = 0.0

    def _unpack(self, data: bytes) -> Adapter:
        return unpack(data, self._config, range(self._config.layers), self._recipe.version_rank, VERSION_CODEC)


def _size(half: Adapter) -> float:
    return math.sqrt(sum(_energy(factors) for factors in half.values()))


def _energy(factors: Factors) -> float:
    """The product's squared norm. Huge rows that cancel would still flood the sum with rounding, so they count too."""
    a_RI, b_RO = factors.a_RI.astype(np.float64), factors.b_RO.astype(np.float64)
    overlaps_RR = (a_RI @ a_RI.T) * (b_RO @ b_RO.T)
    return max(float(overlaps_RR.sum()), 1e-3 * float(overlaps_RR.trace()))
