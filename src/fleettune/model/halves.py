"""A device's half of the model: it alone sees tokens and labels. `server_half.py` has the other.

A half that need not be `exact` multiplies in int8, if its processor gains by that. Each half decides for itself.
"""

import math

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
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
        if not 1 <= cut < base.config.layers:
            raise ValueError(f"cannot cut {base.config.layers} layers at {cut}")
        self._base = base
        self._stack = Stack(Start(base, version, rank), range(cut), kernels.for_model(base.config, exact, sparing=True))
        self._optimizer = Optimizer(self._stack.parameters, self._stack.widths, rate)

    def forward(self, batch: Batch, keep_graph: bool = True) -> Floats:
        self._batch = batch
        hidden_TD, self._graphs = self._stack.forward(self._base.embed(batch.inputs_T), batch.layout, keep_graph)
        return hidden_TD

    def loss(self, prediction: Prediction) -> tuple[float, Floats]:
        """The mean cross-entropy over the batch's scored positions, and its `gradient`."""
        return float(self.losses(prediction)[self._batch.scored_A].mean()), self.gradient(prediction.mean_row_AD)

    def losses(self, prediction: Prediction) -> Floats:
        """At each of the answers' positions, scored or not."""
        return prediction.log_sum_exp_A - np.vecdot(prediction.hidden_AD, self._base.head.rows(self._batch.labels_A))

    def gradient(self, mean_row_AD: Floats) -> Floats:
        """At the head's input, of the summed loss over the number of answer positions, which a server knows."""
        weights_A1 = self._batch.scored_A[:, None] / np.float32(len(mean_row_AD))
        return (mean_row_AD - self._base.head.rows(self._batch.labels_A)) * weights_A1

    def backward(self, gradient_TD: Floats, most_rate: float = math.inf) -> None:
        """Takes one optimizer step."""
        self._optimizer.step(self._stack.backward(self._graphs, gradient_TD)[1], most_rate)

    def change(self) -> Adapter:
        return self._stack.change()
