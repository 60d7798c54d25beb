"""A run of layers in training: a copy of a version's top directions, and the passes that give their gradient."""

import numpy as np

from fleettune.model.adapter import Adapter, Factors, keys_of, place_of
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.kernels import for_projection
from fleettune.model.kernels.portable import Kernels, Outer
from fleettune.model.layer import Graph, Layer
from fleettune.model.projection import Sink, Start


class Layers:
    """Layers whose factors are kept elsewhere."""

    def __init__(self, layers: list[Layer]) -> None:
        self._layers = layers

    def forward(self, hidden_TD: Floats, layout: Layout, keep_graph: bool = True) -> tuple[Floats, list[Graph]]:
        """The model's last layer gives only the answer positions."""
        graphs = []
        hidden_TD = np.ascontiguousarray(hidden_TD, np.float32)
        for layer in self._layers:
            hidden_TD, graph = layer.forward(hidden_TD, layout)
            if keep_graph:
                graphs.append(graph)
            del graph  # or it would live through the next layer
        return hidden_TD, graphs

    def backward_unsummed(self, graphs: list[Graph], gradient_TD: Floats) -> tuple[Floats, list[Outer]]:
        """Uses up the graphs. Returns the input's gradient, and each factor's, not yet summed over the positions."""
        outers: dict[tuple[int, str], tuple[Outer, ...]] = {}
        gradient_TD = self._backward(graphs, gradient_TD, lambda key, *pair: outers.update({key: pair}))
        return gradient_TD, [outer for key in sorted(outers, key=place_of) for outer in outers[key]]

    def _backward(self, graphs: list[Graph], gradient_TD: Floats, into: Sink) -> Floats:
        gradient_TD = np.ascontiguousarray(gradient_TD, np.float32)
        for layer in reversed(self._layers):
            gradient_TD = layer.backward(graphs.pop(), gradient_TD, into)
        return gradient_TD


class Stack(Layers):
    def __init__(self, start: Start, layers: range, run: Kernels) -> None:
        self._start = {key: start.top(*key) for key in keys_of(start.base.config, layers)}
        self.parameters = np.concatenate([x.ravel() for pair in self._start.values() for x in pair], dtype=np.float32)
        """The trained factors, end to end. An optimizer moves them in place."""
        self._trained = self.as_factors(self.parameters)
        self._run = run
        super().__init__([Layer(start, i, self._trained, run) for i in layers])

    def backward(self, graphs: list[Graph], gradient_TD: Floats) -> tuple[Floats, Floats]:
        """Uses up the graphs, and returns the gradients of the input and of the parameters."""
        gradients = self.as_factors(gradient := np.empty_like(self.parameters))

        def write(key: tuple[int, str], *outers: Outer) -> None:
            run = for_projection(self._run, key[1])
            for outer, out in zip(outers, gradients[key], strict=True):
                run.sum_outer(*outer, out)
                run.rotate_back(out)

        return self._backward(graphs, gradient_TD, write), gradient

    def write(self, parameters: Floats) -> None:
        self.parameters[:] = parameters
        for layer in self._layers:
            layer.forget_factors()

    def as_factors(self, flat: Floats) -> Adapter:
        adapter, offset = {}, 0
        for key, (a_RI, b_RO) in self._start.items():
            middle, end = offset + a_RI.size, offset + a_RI.size + b_RO.size
            adapter[key] = Factors(flat[offset:middle].reshape(a_RI.shape), flat[middle:end].reshape(b_RO.shape))
            offset = end
        return adapter
