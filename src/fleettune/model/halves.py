"""The two halves of a leg. Together they are LoRA training of the whole model, and only the device sees a label.

A half that need not be `exact` multiplies in int8, if its processor gains by that. Each half decides for itself.
"""

from typing import NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Layout
from fleettune.model.kernels.portable import Norm
from fleettune.model.layer import Graph
from fleettune.model.optimizer import Optimizer
from fleettune.model.prediction import Prediction
from fleettune.model.projection import Start
from fleettune.model.stack import Stack


class DeviceHalf:
    """The embedding, the layers below the cut, and the loss."""

    _batch: Batch
    _graphs: list[Graph]

    def __init__(self, base: BaseModel, version: Adapter, cut: int, rank: int, rate: float, exact: bool = True) -> None:
        _check_cut(base, cut)
        self._base = base
        self._stack = Stack(Start(base, version, rank), range(cut), kernels.for_model(base.config, exact, sparing=True))
        self._optimizer = Optimizer(self._stack.parameters, self._stack.widths, rate)

    def forward(self, batch: Batch) -> Floats:
        self._batch = batch
        hidden_TD, self._graphs = self._stack.forward(self._base.embed(batch.inputs_T), batch.layout)
        return hidden_TD

    def loss(self, prediction: Prediction) -> tuple[float, Floats]:
        """The mean cross-entropy over the batch's answer positions, and its gradient at the head's input."""
        label_rows_AD = self._base.head.rows(self._batch.labels_A)
        losses_A = prediction.log_sum_exp_A - np.vecdot(prediction.hidden_AD, label_rows_AD)
        return float(losses_A.mean()), (prediction.mean_row_AD - label_rows_AD) / np.float32(len(losses_A))

    def backward(self, gradient_TD: Floats) -> None:
        """Takes one optimizer step."""
        self._optimizer.step(self._stack.backward(self._graphs, gradient_TD)[1])

    def change(self) -> Adapter:
        return self._stack.change()


class _Pending(NamedTuple):
    """A step between its two trips."""

    input_TD: Floats
    layout: Layout
    output_AD: Floats
    graphs: list[Graph]  # empty if they must be worked out again


class ServerHalf:
    """The layers above the cut, and the head."""

    def __init__(self, start: Start, cut: int, rate: float, exact: bool = True) -> None:
        self._base = base = start.base
        _check_cut(base, cut)
        self._run = kernels.for_model(base.config, exact)
        self._stack = Stack(start, range(cut, base.config.layers), self._run)
        self._optimizer = Optimizer(self._stack.parameters, self._stack.widths, rate)
        self._norm = Norm(base.final_norm, base.config.norm_epsilon)
        self._pending: _Pending | None = None

    def forward(self, hidden_TD: Floats, layout: Layout, keep_graph: bool) -> Prediction:
        output_AD, graphs = self._stack.forward(hidden_TD, layout, keep_graph)
        self._pending = _Pending(hidden_TD, layout, output_AD, graphs)
        normed_AD = self._run.normalize(output_AD, self._norm)
        mean_row_AD, log_sum_exp_A = self._run.predict(self._base.head, normed_AD)
        return Prediction(mean_row_AD, normed_AD, log_sum_exp_A)

    def backward(self, gradient_AD: Floats) -> Floats:
        """Takes one optimizer step, and returns the gradient at the cut."""
        if self._pending is None:
            raise ValueError("no forward pass awaits a gradient")
        (input_TD, layout, output_AD, graphs), self._pending = self._pending, None
        gradient_AD = self._run.normalize_gradient(output_AD, self._norm, np.ascontiguousarray(gradient_AD, np.float32))
        gradient_TD, gradient = self._stack.backward(graphs or self._stack.forward(input_TD, layout)[1], gradient_AD)
        self._optimizer.step(gradient)
        return gradient_TD

    def change(self) -> Adapter:
        return self._stack.change()


def _check_cut(base: BaseModel, cut: int) -> None:
    if not 1 <= cut < base.config.layers:
        raise ValueError(f"cannot cut {base.config.layers} layers at {cut}")
