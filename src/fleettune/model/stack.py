"""A run of layers in training: a copy of a version's top directions, and the passes that give their gradient."""

from typing import Any

import numpy as np

from fleettune.model.adapter import Adapter, Factors, change_between
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.kernels.portable import Kernels
from fleettune.model.layer import Graph, Layer
from fleettune.model.projection import Start


class Stack:
    arrays: Any = np
    """The library whose arrays the parameters and their gradient are."""

    def __init__(self, start: Start, layers: range, run: Kernels) -> None:
        self._start = {(layer, name): start.top(layer, name) for layer in layers for name in PROJECTIONS}
        self.parameters = np.concatenate([x.ravel() for pair in self._start.values() for x in pair], dtype=np.float32)
        """The trained factors, end to end. An optimizer moves them in place."""
        self.widths = [x.shape[1] for pair in self._start.values() for x in pair]
        self._trained = self.as_factors(self.parameters)
        self._layers = [Layer(start, i, self._trained, run) for i in layers]

    def forward(
        self, hidden_TD: Floats, layout: Layout, keep_graph: bool = True, skip: int = 0
    ) -> tuple[Floats, list[Graph]]:
        """Through all but the first `skip` layers. The model's last layer gives only the answer positions."""
        graphs = []
        hidden_TD = np.ascontiguousarray(hidden_TD, np.float32)
        for layer in self._layers[skip:]:
            hidden_TD, graph = layer.forward(hidden_TD, layout)
            if keep_graph:
                graphs.append(graph)
            del graph  # or it would live through the next layer
        return hidden_TD, graphs

    def backward(self, graphs: list[Graph], gradient_TD: Floats) -> tuple[Floats, Floats]:
        """Uses up the graphs, and returns the gradients of the input and of the parameters."""
        gradient, skip = np.empty_like(self.parameters), len(self._layers) - len(graphs)
        gradient[: skip * len(gradient) // len(self._layers)] = 0
        gradients, gradient_TD = self.as_factors(gradient), np.ascontiguousarray(gradient_TD, np.float32)
        for layer in reversed(self._layers[skip:]):
            gradient_TD = layer.backward(graphs.pop(), gradient_TD, gradients)
        return gradient_TD, gradient

    def read(self) -> Floats:
        """A copy of the parameters."""
        return self.parameters.copy()

    def write(self, parameters: Floats) -> None:
        self.parameters[:] = parameters

    def change(self) -> Adapter:
        return change_between(self._start, self._trained)

    def as_factors(self, flat: Floats) -> Adapter:
        adapter, offset = {}, 0
        for key, (a_RI, b_RO) in self._start.items():
            middle, end = offset + a_RI.size, offset + a_RI.size + b_RO.size
            adapter[key] = Factors(flat[offset:middle].reshape(a_RI.shape), flat[middle:end].reshape(b_RO.shape))
            offset = end
        return adapter
