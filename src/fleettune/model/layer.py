"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this."""

from typing import NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.projection import Projection

_NO_GRADIENT = np.empty((0, 0), np.float32)


class Graph(NamedTuple):
    """What a layer's backward pass needs from its forward pass, and then writes over."""

    layout: Layout
    angles: tuple[Floats, Floats]
    projections: dict[str, Projection]
    input_TD: Floats
    q: Floats
    k: Floats
    v: Floats
    attended: Floats
    middle_TD: Floats
    gate_TF: Floats
    up_TF: Floats


class Layer:
    """The model's two ends do less.

    Only the head reads the last layer, so there the prompt's positions give keys and values and no output. Only the
    frozen embedding feeds the first, so nothing needs the gradient of its input.
    """

    def __init__(self, base: BaseModel, index: int, frozen: Adapter, trained: Adapter) -> None:
        self._index, self._is_first, self._is_last = index, index == 0, index == base.config.layers - 1
        self._head_dim = base.config.head_dim
        self._attention_norm = base.attention_norm(index), base.config.norm_epsilon
        self._mlp_norm = base.mlp_norm(index), base.config.norm_epsilon
        self._parts = {
            name: (base.matrix(index, name), base.bias(index, name), frozen[index, name], trained[index, name])
            for name in PROJECTIONS
        }

    def forward(self, input_TD: Floats, layout: Layout, angles: tuple[Floats, Floats]) -> tuple[Floats, Graph]:
        project = {name: Projection(*parts) for name, parts in self._parts.items()}
        (cosine, sine), (rows, queries) = angles, self._outputs(layout)
        normed_TD = kernels.rms_norm(input_TD, *self._attention_norm)
        q = kernels.rotate(project["q"].forward(normed_TD[rows]), cosine[rows], sine[rows])
        k = kernels.rotate(project["k"].forward(normed_TD), cosine, sine)
        v = project["v"].forward(normed_TD)
        attended = kernels.attend(q, k, v, layout.lengths, queries, self._head_dim)
        middle_TD = project["o"].forward(attended, input_TD[rows])

        normed_TD = kernels.rms_norm(middle_TD, *self._mlp_norm)
        gate_TF, up_TF = project["gate"].forward(normed_TD), project["up"].forward(normed_TD)
        output_TD = project["down"].forward(kernels.swiglu(gate_TF, up_TF), middle_TD)
        return output_TD, Graph(layout, angles, project, input_TD, q, k, v, attended, middle_TD, gate_TF, up_TF)

    def backward(self, graph: Graph, gradient_TD: Floats, into: Adapter) -> Floats:
        """Writes the gradient of each of its factors, and returns the input's."""
        return self._attention_backward(graph, self._mlp_backward(graph, gradient_TD, into), into)

    def _mlp_backward(self, graph: Graph, gradient_TD: Floats, into: Adapter) -> Floats:
        gate, up, down = (graph.projections[name] for name in ("gate", "up", "down"))
        gate_TF, up_TF, product_TF = kernels.swiglu_gradient(
            graph.gate_TF, graph.up_TF, down.input_gradient(gradient_TD)
        )
        down.factor_gradients(product_TF, gradient_TD, into[self._index, "down"])
        normed_TD = kernels.rms_norm(graph.middle_TD, *self._mlp_norm)
        gate.factor_gradients(normed_TD, gate_TF, into[self._index, "gate"])
        sum_TD = gate.input_gradient(gate_TF)
        up.factor_gradients(normed_TD, up_TF, into[self._index, "up"])
        up.input_gradient(up_TF, sum_TD)
        return kernels.rms_norm_gradient(graph.middle_TD, *self._mlp_norm, sum_TD, gradient_TD)

    def _attention_backward(self, graph: Graph, gradient_TD: Floats, into: Adapter) -> Floats:
        project, (cosine, sine), (rows, queries) = graph.projections, graph.angles, self._outputs(graph.layout)
        project["o"].factor_gradients(graph.attended, gradient_TD, into[self._index, "o"])
        attended = project["o"].input_gradient(gradient_TD)
        q, k, v = kernels.attend_gradient(
            graph.q, graph.k, graph.v, graph.layout.lengths, queries, self._head_dim, attended
        )
        kernels.rotate(q, cosine[rows], -sine[rows])
        kernels.rotate(k, cosine, -sine)
        normed_TD = kernels.rms_norm(graph.input_TD, *self._attention_norm)
        project["q"].factor_gradients(normed_TD[rows], q, into[self._index, "q"])
        project["k"].factor_gradients(normed_TD, k, into[self._index, "k"])
        project["v"].factor_gradients(normed_TD, v, into[self._index, "v"])
        if self._is_first:
            return _NO_GRADIENT
        sum_TD = self._everywhere(project["q"].input_gradient(q), graph.layout)
        project["k"].input_gradient(k, sum_TD)
        project["v"].input_gradient(v, sum_TD)
        bypass_TD = self._everywhere(gradient_TD, graph.layout)
        return kernels.rms_norm_gradient(graph.input_TD, *self._attention_norm, sum_TD, bypass_TD)

    def _outputs(self, layout: Layout) -> tuple[Indices | slice, tuple[int, ...]]:
        """The positions that get an output, and how many that is in each example."""
        return (layout.answer_rows_A, layout.answers) if self._is_last else (slice(None), layout.lengths)

    def _everywhere(self, gradient: Floats, layout: Layout) -> Floats:
        """From the positions that got an output to all of them."""
        if not self._is_last:
            return gradient
        gradient_TD = np.zeros((layout.positions, gradient.shape[1]), np.float32)
        gradient_TD[layout.answer_rows_A] = gradient
        return gradient_TD
