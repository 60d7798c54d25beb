"""The layers above the cut and the head, at a version's whole rank, trained by many devices at once.

Each device makes its own passes, from its own cut. Their gradients add up, and `step` applies the sum: so a step is
LoRA training on their joined batches.
"""

import math
import time
from collections import deque
from statistics import median_high
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import ROW_NORM, change_between, initial_adapter
from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor
from fleettune.model.footprint import server_flops
from fleettune.model.kernels.portable import Norm
from fleettune.model.layer import Graph
from fleettune.model.muon import Muon
from fleettune.model.prediction import Prediction
from fleettune.model.projection import Start
from fleettune.model.recipe import step_length
from fleettune.model.stack import Stack
from fleettune.model.weights import Weight

if TYPE_CHECKING:
    from fleettune.model.gpu.engine import Gpu

MOST_OVER_MEDIAN = 2.0
"""Limits one device's share of a step: its gradient against those of the latest passes."""
COMPARED_PASSES = 32
ROUNDING = 1.25


class Activations(NamedTuple):
    """What a backward pass needs from its forward pass."""

    input_TD: Floats
    layout: Layout
    cut: int
    output_AD: Floats
    graphs: list[Graph]  # empty if they must be worked out again


class ServerHalf:
    def __init__(self, base: BaseModel, version: Adapter, exact: bool = True, gpu: "Gpu | None" = None) -> None:
        """On a GPU the products are in that one's type, whether or not they should be `exact`."""
        self._base, self.width, layers = base, base.config.width, range(1, base.config.layers)
        self._run = kernels.for_model(base.config, exact)
        version = {key: _balanced(factors) for key, factors in version.items() if key[0] in layers}
        start = Start(base, version, len(version[1, "q"].a_RI))
        self._stack = stack = gpu.stack(start, layers) if gpu else Stack(start, layers, self._run)
        self._predict = (gpu or self._run).predict
        self._norm = Norm(base.final_norm, base.config.norm_epsilon)
        self._optimizer = Muon(
            stack.parameters, len(layers), stack.widths[: len(stack.widths) // len(layers)], stack.arrays
        )
        self._anchor = stack.read()
        """The weights from which the next change is measured."""
        self._sum: Floats | None = None
        self._examples = 0
        self._norms: deque[float] = deque(maxlen=COMPARED_PASSES)

    def forward(self, hidden_TD: Floats, layout: Layout, cut: int, keep_graph: bool) -> tuple[Prediction, Activations]:
        if not 1 <= cut < self._base.config.layers:
            raise ValueError(f"cannot cut {self._base.config.layers} layers at {cut}")
        output_AD, graphs = self._stack.forward(hidden_TD, layout, keep_graph, skip=cut - 1)
        normed_AD = self._run.normalize(output_AD, self._norm)
        mean_row_AD, log_sum_exp_A = self._predict(self._base.head, normed_AD)
        return Prediction(mean_row_AD, normed_AD, log_sum_exp_A), Activations(hidden_TD, layout, cut, output_AD, graphs)

    def backward(self, activations: Activations, gradient_AD: Floats) -> Floats:
        """Adds to the step's sum, unless the result is not finite. Returns the gradient at the cut."""
        input_TD, layout, cut, output_AD, graphs = activations
        graphs = graphs or self._stack.forward(input_TD, layout, skip=cut - 1)[1]
        gradient_AD = self._run.normalize_gradient(output_AD, self._norm, np.ascontiguousarray(gradient_AD, np.float32))
        gradient_TD, gradient = self._stack.backward(graphs, gradient_AD)
        # The device's loss is a mean over its answers' tokens, and here each token counts alike.
        norm = layout.answer_positions * math.sqrt(gradient @ gradient)
        if not math.isfinite(norm):
            raise BadTensor("the gradient of these activations is not finite")
        self._norms.append(norm)
        gradient *= layout.answer_positions * min(1.0, MOST_OVER_MEDIAN * median_high(self._norms) / max(norm, 1e-30))
        self._sum = gradient if self._sum is None else self._stack.arrays.add(self._sum, gradient, out=self._sum)
        self._examples += len(layout.lengths)
        return gradient_TD

    def step(self, rate: float) -> None:
        if self._sum is not None:
            self._optimizer.step(self._sum, step_length(rate, self._examples))
        self._sum, self._examples = None, 0

    def take_change(self) -> Adapter:
        """What the steps have done since this was last called."""
        before, self._anchor = self._anchor, self._stack.read()
        return change_between(self._stack.as_factors(before), self._stack.as_factors(self._anchor))

    def adopt(self, version: Adapter) -> None:
        """Goes on from a newer version, and keeps whatever change has not been taken yet.

        Recompression turns a version's factors. They are turned back to lie nearest to this half's own, which leaves
        their product as it is, and keeps that change and the optimizer's momentum meaningful.
        """
        untaken = self._stack.read() - self._anchor
        for key, (a_RI, b_RO) in self._stack.as_factors(self._anchor).items():
            new = _balanced(version[key])
            left_RR, _, right_RR = np.linalg.svd(a_RI @ new.a_RI.T + b_RO @ new.b_RO.T)
            turn_RR = left_RR @ right_RR
            a_RI[:], b_RO[:] = turn_RR @ new.a_RI, turn_RR @ new.b_RO
        self._stack.write(untaken + self._anchor)


def warm_up(base: BaseModel, rank: int, gpu: "Gpu | None" = None) -> float:
    """A first pass packs the frozen matrices, or compiles the GPU's layer, which takes longer than a device waits.

    Returns the operations a second of another.
    """
    half, layout = ServerHalf(base, initial_adapter(base.config, rank), False, gpu), Layout((41,) * 3, (10,) * 3)
    hidden_TD = np.random.default_rng(0).standard_normal((layout.positions, half.width), np.float32)
    for _ in range(2):
        started = time.thread_time()
        prediction, activations = half.forward(hidden_TD, layout, 1, True)
        half.backward(activations, prediction.mean_row_AD)
    flops = layout.positions * server_flops(base.config, 1, rank, layout.answer_positions / layout.positions)
    return flops / max(time.thread_time() - started, 1e-3)


def longest_row(head: Weight) -> float:
    return max(float(np.linalg.norm(tile, axis=1).max()) for _, tile in head.tiles())


def is_possible_gradient(gradient_AD: Floats, longest_head_row: float) -> bool:
    """Each row of a true one is a mean of the head's rows less one of them, over the number of rows."""
    with np.errstate(over="ignore"):
        longest = math.sqrt(np.vecdot(gradient_AD, gradient_AD).max())
    return longest * len(gradient_AD) <= 2 * longest_head_row * ROUNDING


def _balanced(factors: Factors) -> Factors:
    """The same product, with each direction shared between the factors as plain training would share it."""
    a_R1, b_R1 = (np.linalg.norm(factor, axis=1, keepdims=True) for factor in factors)
    wanted_R1 = np.sqrt(ROW_NORM**2 / 2 + np.sqrt(ROW_NORM**4 / 4 + (a_R1 * b_R1) ** 2))
    scale_R1 = wanted_R1 / np.maximum(a_R1, 1e-6)
    return Factors(factors.a_RI * scale_R1, factors.b_RO / scale_R1)
