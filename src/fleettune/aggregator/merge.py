"""Merges devices' updates into the layers below the cut: stack them, recompress to the version's rank, and step."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleettune.ledger.state import Saved
from fleettune.model.adapter import VERSION_CODEC, pack, unpack
from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.probe import SIZE, probe, quick_probe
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
_LEAST_SQUARE, _MOST_SQUARE = 1e-24, 1e24
"""Rows whose squared lengths lie between these can be multiplied and summed in float32."""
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


class _Rows(NamedTuple):
    """A change to one matrix: the sum of its rows' products, each times its scale."""

    a_RI: Floats
    b_RO: Floats
    scales_R: np.ndarray


class Merge:
    """One cluster's merges. It can begin again from any version."""

    def __init__(self, config: ModelConfig, lower_layers: Adapter) -> None:
        self.version = lower_layers
        """The lower layers as last published."""
        self._config, self.optimizer = config, Muon(lower_layers)
        self._parameters = flatten(lower_layers)
        self._gradient, self._momentum = np.zeros_like(self._parameters), np.zeros_like(self._parameters)
        self._stack: list[dict[tuple[int, str], _Rows]] = []
        self._sum_probe, self._summed_size = np.zeros(SIZE), 0.0
        self._stacked_tokens = self._stepped_tokens = 0.0

    def add(self, change: Adapter, examples: int, weight: float = 1.0, answer_tokens: float = 1.0) -> float:
        """Stacks an update, and returns what it was multiplied by. That is 0 if it is empty."""
        (rows, size), wanted = _measured(change), weight * math.sqrt(min(examples, MOST_EXAMPLES))
        if not (size > 1e-30 and wanted > 0):
            return 0.0
        for each in rows.values():
            each.scales_R[:] *= wanted / size
        self._stack.append(rows)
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
        tolerances = rounding * self._summed_size, rounding * _measured(self.version)[1]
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
            a_KI, b_KO, scales_K = map(np.concatenate, zip(*(each[key] for each in self._stack), strict=True))
            gradients[key].a_RI[:] -= (b_RO @ b_KO.T * scales_K).astype(np.float32) @ a_KI
            gradients[key].b_RO[:] -= (a_RI @ a_KI.T * scales_K).astype(np.float32) @ b_KO
            self._sum_probe += quick_probe(key, Factors(a_KI, b_KO), scales_K)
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


def _measured(adapter: Adapter) -> tuple[dict[tuple[int, str], _Rows], float]:
    """Returns its rows, and the products' norm.

    Huge rows that cancel would still flood the sum with rounding, so they count too.
    """
    rows, energy = {}, 0.0
    for key, factors in adapter.items():
        note_progress()
        a_RI, a_scales_R, a_overlaps_RR = _in_range(factors.a_RI)
        b_RO, b_scales_R, b_overlaps_RR = _in_range(factors.b_RO)
        rows[key] = _Rows(a_RI, b_RO, a_scales_R * b_scales_R)
        overlaps_RR = a_overlaps_RR * b_overlaps_RR
        energy += max(float(overlaps_RR.sum()), 1e-3 * float(overlaps_RR.trace()))
    return rows, math.sqrt(energy)


def _in_range(factor_RW: Floats) -> tuple[Floats, np.ndarray, np.ndarray]:
    """Returns rows that float32 can work with, the scales that make them the factor's, and the factor's overlaps.

    Rows from training are in range as they are, and are not copied.
    """
    with np.errstate(all="ignore"):
        overlaps_RR = (factor_RW @ factor_RW.T).astype(np.float64)
    squares_R = overlaps_RR.diagonal()
    if squares_R.min() > _LEAST_SQUARE and squares_R.max() < _MOST_SQUARE:
        return factor_RW, np.ones(len(factor_RW)), overlaps_RR
    wide_RW = factor_RW.astype(np.float64)
    overlaps_RR = wide_RW @ wide_RW.T
    lengths_R = np.sqrt(overlaps_RR.diagonal())
    return (wide_RW / np.maximum(lengths_R, 1e-300)[:, None]).astype(np.float32), lengths_R, overlaps_RR
