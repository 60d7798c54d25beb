"""Merges devices' updates into the layers below the cut: stack them, recompress to the version's rank, and step."""

import math
from dataclasses import dataclass

import numpy as np

from fleettune.ledger.state import Saved
from fleettune.model.adapter import VERSION_CODEC, pack, unpack
from fleettune.model.arrays import Adapter, Factors
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.probe import SIZE, probe
from fleettune.progress import note_progress

MOST_EXAMPLES = 1024
"""An update's size is the root of its examples, up to this many, whatever its device sent."""
SPEED = 0.1
"""How far these layers move for each token, against the replica's. Their gradients are a leg old."""
LONGEST_STEP = 0.01
LAST_SHARE = 0.25
"""Of that speed, for an update that no step of the replica may follow. The upper layers could not adapt to more."""
MEMORY = 0.002
"""The share of all tokens since the merge began over which its momentum fades."""
MOST_MOMENTUM = 0.75
"""So an update has a quarter of its effect at once, even if no later step comes."""
STACKED_RANK = 256
ROUNDING = 1e-5
"""A generous bound on a probe's float32 rounding, relative to the size of all that was summed."""


@dataclass(frozen=True)
class Arithmetic:
    """Probes of the real matrices of one merge, of the lower layers only. Within the tolerances:

    sum = SUM factor[i] * probe(update i), with the factors that `Merge.add` returned
    version = the parent's version + step
    """

    sum: np.ndarray
    step: np.ndarray
    """What the optimizer made of the sum, with the rounding to a version's 16 bits."""
    version: np.ndarray
    sum_tolerance: float
    state_tolerance: float
    distance: float
    """The root mean square of the step, in the factors and before rounding."""
    along: tuple[float, float]
    """The step's inner products, to first order, with the sum and with the momentum of earlier sums. No probe's."""


@dataclass(frozen=True)
class Merged:
    version: bytes
    """The lower layers, packed. The upper layers' bytes follow them in a whole version."""
    arithmetic: Arithmetic


class Merge:
    """One cluster's merges. It can begin again from any version."""

    def __init__(self, config: ModelConfig, lower_layers: Adapter) -> None:
        self.version = lower_layers
        """The lower layers as last published."""
        self._config, self.optimizer = config, Muon(lower_layers)
        self._parameters = flatten(lower_layers)
        self._gradient, self._momentum = np.zeros_like(self._parameters), np.zeros_like(self._parameters)
        self._stack: list[Adapter] = []
        self._sum_probe, self._summed_size = np.zeros(SIZE), 0.0
        self._stacked_tokens = self._stepped_tokens = 0.0

    def add(self, change: Adapter, examples: int, weight: float = 1.0, answer_tokens: float = 1.0) -> float:
        """Stacks an update, and returns what it was multiplied by. That is 0 if it is empty."""
        size, wanted = _size(change), weight * math.sqrt(min(examples, MOST_EXAMPLES))
        if not (size > 1e-30 and wanted > 0):
            return 0.0
        self._stack.append({key: _scaled(factors, wanted / size) for key, factors in change.items()})
        self._stacked_tokens += examples * weight * answer_tokens
        self._summed_size += wanted * math.sqrt(1e3)
        if sum(len(next(iter(each.values())).a_RI) for each in self._stack) >= STACKED_RANK:
            self._recompress()
        return wanted / size

    def finish(self, rate: float) -> Merged:
        """Steps on what was stacked since the last call. `rate` is the replica's."""
        self._recompress()
        parent_probe = probe(self.version)
        moved = self._step(rate) if self._stacked_tokens else (0.0, (0.0, 0.0))
        packed = pack(unflatten(self._parameters, self.version), VERSION_CODEC)
        layers, rank = range(max(self.version)[0] + 1), len(self.version[0, "down"].a_RI)
        self.version = unpack(packed, self._config, layers, rank, VERSION_CODEC)
        version_probe, rounding = probe(self.version), ROUNDING * math.sqrt(SIZE)
        tolerances = rounding * self._summed_size, rounding * _size(self.version)
        arithmetic = Arithmetic(self._sum_probe, version_probe - parent_probe, version_probe, *tolerances, *moved)
        self._sum_probe, self._summed_size = np.zeros(SIZE), 0.0
        return Merged(packed, arithmetic)

    def _recompress(self) -> None:
        """Keeps the part of the stack's product that the version's rank can follow, and never multiplies it out."""
        if not self._stack:
            return
        gradients = unflatten(self._gradient, self.version)
        for key, (a_RI, b_RO) in unflatten(self._parameters, self.version).items():
            note_progress()
            a_KI, b_KO = (np.concatenate(parts) for parts in zip(*(each[key] for each in self._stack), strict=True))
            gradients[key].a_RI[:] -= b_RO @ b_KO.T @ a_KI
            gradients[key].b_RO[:] -= a_RI @ a_KI.T @ b_KO
            self._sum_probe += probe({key: Factors(a_KI, b_KO)})
        self._stack.clear()

    def _step(self, rate: float) -> tuple[float, tuple[float, float]]:
        """Its length goes by the updates' own tokens, so it matters little when, or how often, this is called."""
        tokens, self._stacked_tokens = self._stacked_tokens, 0.0
        self._stepped_tokens += tokens
        self.optimizer.observe(self._gradient)
        self._momentum *= min(math.exp(-tokens / (MEMORY * self._stepped_tokens)), MOST_MOMENTUM)
        self._momentum += self._gradient
        step = min(SPEED * rate * tokens, LONGEST_STEP) * self.optimizer.direction(self._momentum)
        self._parameters -= step
        own, whole = (float(np.sum(step * each, dtype=np.float64)) for each in (self._gradient, self._momentum))
        self._gradient[:] = 0
        return float(np.sqrt(np.mean(np.square(step, dtype=np.float64)))), (own, whole - own)


def answer_tokens_of(saved: Saved, is_done: bool) -> float:
    """What each of its examples adds to the step. It may be a night's last if its device is done, or stopped early."""
    assignment = saved.leg.assignment
    tokens, may_be_last = assignment.answer_tokens, is_done or saved.update.work.examples < assignment.examples
    return min(tokens, max(LAST_SHARE * tokens, 1.0)) if may_be_last else tokens


def _scaled(factors: Factors, scale: float) -> Factors:
    """The product times the scale, with rows of `a` of length one, so that no value leaves float32's range."""
    a_RI, b_RO = (factor.astype(np.float64) for factor in factors)
    lengths_R1 = np.linalg.norm(a_RI, axis=1, keepdims=True)
    a_RI, b_RO = a_RI / np.maximum(lengths_R1, 1e-300), b_RO * (lengths_R1 * scale)
    return Factors(a_RI.astype(np.float32), b_RO.astype(np.float32))


def _size(adapter: Adapter) -> float:
    """The products' norm. Huge rows that cancel would still flood the sum with rounding, so they count too."""
    energy = 0.0
    for factors in adapter.values():
        note_progress()
        a_RI, b_RO = (factor.astype(np.float64) for factor in factors)
        overlaps_RR = (a_RI @ a_RI.T) * (b_RO @ b_RO.T)
        energy += max(float(overlaps_RR.sum()), 1e-3 * float(overlaps_RR.trace()))
    return math.sqrt(energy)
