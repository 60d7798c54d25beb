"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this."""

from typing import Any, NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter, Factors
from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.kernels.interface import Group, Heads, Norm
from fleettune.model.projection import Projection, Start

Angles = tuple[Floats, Floats]  # the cosines and the sines


class Graph(NamedTuple):
    """What a layer's backward pass needs from its forward pass."""

    layout: Layout
    angles: Angles
    input_TD: Floats
    q: Floats
    k: Floats
    v: Floats
    attended: Floats
    middle_TD: Floats
    saved: tuple[Any, ...]  # by the kernels, for each of the layer's groups


class Layer:
    """The model's two ends do less.

    Only the head reads the last layer, so there the prompt's positions give keys and values but no output. Only the
    frozen embedding feeds the first, so nothing needs the gradient of its input.
    """

    def __init__(self, start: Start, index: int, trained: Adapter) -> None:
        base, config = start.base, start.base.config

        def group(gain_D: Floats | None, *names: str) -> Group:
            projections = [Projection(start.frozen(index, x), base.bias(index, x), trained[index, x]) for x in names]
            return Group(None if gain_D is None else Norm(gain_D, config.norm_epsilon), projections)

        self._query, self._key_value = (
            group(base.attention_norm(index), "q"),
            group(base.attention_norm(index), "k", "v"),
        )
        self._out, self._mlp = group(None, "o"), group(base.mlp_norm(index), "gate", "up", "down")
        self._index, self._is_first, self._is_last = index, index == 0, index == config.layers - 1
        self._kernels, self._head_dim = kernels.for_model(config), config.head_dim

    def forward(self, input_TD: Floats, layout: Layout, angles: Angles) -> tuple[Floats, Graph]:
        run, (cosine, sine), (rows, heads) = self._kernels, angles, self._outputs(layout)
        [k, v], saved_key_value = run.project(self._key_value, input_TD, None)
        run.rotate(k, cosine, sine)
        [q], saved_query = run.project(self._query, input_TD[rows], None)
        run.rotate(q, cosine[rows], sine[rows])
        attended = run.attend(q, k, v, heads)
        [middle_TD], saved_out = run.project(self._out, attended, input_TD[rows])
        output_TD, saved_mlp = run.mlp(self._mlp, middle_TD)
        saved = saved_key_value, saved_query, saved_out, saved_mlp
        return output_TD, Graph(layout, angles, input_TD, q, k, v, attended, middle_TD, saved)

    def backward(self, graph: Graph, gradient_TD: Floats, gradients: Adapter) -> Floats:
        """Uses up the graph, writes its factors' gradients, and returns the input's (in the first layer, a part of it)."""

        def into(*names: str) -> list[Factors]:
            return [gradients[self._index, name] for name in names]

        run, (cosine, sine), (rows, heads) = self._kernels, graph.angles, self._outputs(graph.layout)
        saved_key_value, saved_query, saved_out, saved_mlp = graph.saved
        gradient_TD = run.mlp_gradient(self._mlp, graph.middle_TD, saved_mlp, gradient_TD, into("gate", "up", "down"))
        attended = np.zeros_like(graph.attended)
        run.project_gradient(self._out, graph.attended, saved_out, [gradient_TD], into("o"), attended)
        q, k, v = run.attend_gradient(graph.q, graph.k, graph.v, heads, attended)

        run.rotate(q, cosine[rows], -sine[rows])
        sum_TD = None if self._is_first else gradient_TD
        run.project_gradient(self._query, graph.input_TD[rows], saved_query, [q], into("q"), sum_TD)
        if self._is_last:
            sum_TD = np.zeros_like(graph.input_TD)
            sum_TD[rows], gradient_TD = gradient_TD, sum_TD
        run.rotate(k, cosine, -sine)
        run.project_gradient(self._key_value, graph.input_TD, saved_key_value, [k, v], into("k", "v"), sum_TD)
        return gradient_TD

    def _outputs(self, layout: Layout) -> tuple[Indices | slice, Heads]:
        """The positions that get an output."""
        if self._is_last:
            return layout.answer_rows_A, Heads(layout.lengths, layout.answers, self._head_dim)
        return slice(None), Heads(layout.lengths, layout.lengths, self._head_dim)
