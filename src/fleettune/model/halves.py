"""The two halves of a leg. Together they are LoRA training of the whole model, and only the device sees a label."""

from typing import NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Layout
from fleettune.model.layer import Graph
from fleettune.model.prediction import Prediction
from fleettune.model.stack import Stack
from fleettune.model.weights import Weight


class DeviceHalf:
    """The embedding, the layers below the cut, and the loss."""

    _batch: Batch
    _graphs: list[Graph]

    def __init__(self, base: BaseModel, version: Adapter, cut: int, rank: int, rate: float) -> None:
        _check_cut(base, cut)
        self._base = base
        self._stack = Stack(base, version, range(cut), rank, rate)

    def forward(self, batch: Batch) -> Floats:
        self._batch = batch
        hidden_TD, self._graphs = self._stack.forward(self._base.embedding.rows(batch.inputs_T), batch.layout)
        return hidden_TD

    def loss(self, prediction: Prediction) -> tuple[float, Floats]:
        """The mean cross-entropy over the batch's answer positions, and its gradient at the head's input."""
        label_rows_AD = self._base.head.rows(self._batch.labels_A)
        losses_A = prediction.log_sum_exp_A - np.vecdot(prediction.hidden_AD, label_rows_AD)
        return float(losses_A.mean()), (prediction.mean_row_AD - label_rows_AD) / np.float32(len(losses_A))

    def backward(self, gradient_TD: Floats) -> None:
        """Takes one optimizer step."""
        self._stack.backward(self._graphs, self._batch.layout, gradient_TD)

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

    def __init__(self, base: BaseModel, version: Adapter, cut: int, rank: int, rate: float) -> None:
        _check_cut(base, cut)
        self._base = base
        self._stack = Stack(base, version, range(cut, base.config.layers), rank, rate)
        self._pending: _Pending | None = None

    def forward(self, hidden_TD: Floats, layout: Layout, keep_graph: bool) -> Prediction:
        output_TD, graphs = self._stack.forward(hidden_TD, layout, keep_graph)
        output_AD = output_TD[layout.answer_rows_A]
        self._pending = _Pending(hidden_TD, layout, output_AD, graphs)
        normed_AD = kernels.rms_norm(output_AD, self._base.final_norm, self._base.config.norm_epsilon)
        return predict(self._base.head, normed_AD)

    def backward(self, gradient_AD: Floats) -> Floats:
        """Takes one optimizer step, and returns the gradient at the cut."""
        if self._pending is None:
            raise ValueError("no forward pass awaits a gradient")
        (input_TD, layout, output_AD, graphs), self._pending = self._pending, None
        gradient_TD = np.zeros_like(input_TD)
        gradient_TD[layout.answer_rows_A] = kernels.rms_norm_gradient(
            output_AD, self._base.final_norm, self._base.config.norm_epsilon, gradient_AD
        )
        return self._stack.backward(graphs or self._stack.forward(input_TD, layout)[1], layout, gradient_TD)

    def change(self) -> Adapter:
        return self._stack.change()


def predict(head: Weight, hidden_AD: Floats) -> Prediction:
    """A running softmax over the head's tiles, so that the logits are never held whole."""
    peak_A1 = np.full((len(hidden_AD), 1), -np.inf, np.float32)
    total_A1, sum_AD = np.zeros_like(peak_A1), np.zeros_like(hidden_AD)
    for _, tile_VD in head.tiles():
        weights_AV = hidden_AD @ tile_VD.T
        last_peak_A1, peak_A1 = peak_A1, np.maximum(peak_A1, weights_AV.max(axis=1, keepdims=True))
        weights_AV -= peak_A1
        np.exp(weights_AV, out=weights_AV)
        shrink_A1 = np.exp(last_peak_A1 - peak_A1)
        total_A1 = total_A1 * shrink_A1 + weights_AV.sum(axis=1, keepdims=True)
        sum_AD = sum_AD * shrink_A1 + weights_AV @ tile_VD
    return Prediction(sum_AD / total_A1, hidden_AD, (peak_A1 + np.log(total_A1))[:, 0])


def _check_cut(base: BaseModel, cut: int) -> None:
    if not 1 <= cut < base.config.layers:
        raise ValueError(f"cannot cut {base.config.layers} layers at {cut}")
