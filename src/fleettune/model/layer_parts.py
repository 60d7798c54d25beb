"""A layer's projections and norms, by name. Each leaves in the graph what its gradient needs."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.kernels import for_projection
from fleettune.model.kernels.portable import Kernels, Norm, Operand
from fleettune.model.projection import Projection, Sink, Start

Graph = dict[str, Any]
"""What a layer's backward pass needs from its forward pass, by the name of the part that left it."""


class LayerParts:
    def __init__(self, start: Start, index: int, trained: Adapter, run: Kernels) -> None:
        config = start.base.config
        self.base, self.index, self.run = start.base, index, run
        self.is_first, self.is_last = index == 0, index == config.layers - 1
        self.projections = {
            name: Projection(start, (index, name), trained[index, name], for_projection(run, name))
            for name in config.projections(index)
        }
        self.norms = {role: Norm(gain, config.norm_epsilon) for role, gain in start.base.gains(index).items()}

    def project(self, name: str, x: Operand, graph: Graph, start: Floats | None = None) -> Floats:
        y, graph[name] = self.projections[name].forward(x, start)
        return y

    def project_gradient(
        self, name: str, gradient: Operand, graph: Graph, into: Sink, start: Floats | None = None
    ) -> Floats:
        return self.projections[name].backward(graph.pop(name), gradient, into, start)

    def input_gradient(
        self, gradients: Mapping[str, Operand], graph: Graph, into: Sink, start: Floats | None = None
    ) -> Floats | None:
        """Goes back through these projections of the layer's input, and adds up what they give.

        Only the frozen embedding feeds the model's first layer, so there it gives only the factors' gradients.
        """
        for name, gradient in gradients.items():
            if self.is_first:
                self.projections[name].backward_to_factors(graph.pop(name), gradient, into)
            else:
                start = self.project_gradient(name, gradient, graph, into, start)
        return start

    def normalize(self, role: str, x: Floats, graph: Graph) -> Floats:
        """Applies a norm, if the layer has it. One that is narrower than the rows acts on each head."""
        if not (norm := self.norms.get(role)):
            return x
        graph[role] = x.reshape(-1, len(norm.gain_D)), norm
        return self.run.normalize(*graph[role]).reshape(x.shape)

    def normalize_gradient(self, role: str, gradient: Floats, graph: Graph, start: Floats | None = None) -> Floats:
        if role not in graph:
            return gradient if start is None else gradient + start
        x, norm = graph.pop(role)
        return self.run.normalize_gradient(x, norm, gradient.reshape(x.shape), start).reshape(gradient.shape)


def at_every_position(x_AD: Floats, layout: Layout) -> Floats:
    """The answers' rows among all the positions, with zeros for the others."""
    x_TD = np.zeros((layout.positions, x_AD.shape[1]), np.float32)
    x_TD[layout.answer_rows_A] = x_AD
    return x_TD
