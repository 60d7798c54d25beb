"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Factors
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.config import ModelConfig
from fleettune.model.weights import Weight


@dataclass(frozen=True)
class Projection:
    """A frozen matrix, the version's frozen directions, and the directions that this leg trains."""

    weight: Weight
    bias_O: Floats | None
    frozen: Factors
    trained: Factors

    def forward(self, x_TI: Floats) -> Floats:
        y_TO = x_TI @ self.trained.a_RI.T @ self.trained.b_RO
        y_TO += x_TI @ self.frozen.a_RI.T @ self.frozen.b_RO
        for rows, tile in self.weight.tiles():
            y_TO[:, rows] += x_TI @ tile.T
        if self.bias_O is not None:
            y_TO += self.bias_O
        return y_TO

    def backward(self, x_TI: Floats, gradient_TO: Floats, into: Factors) -> Floats:
        """Writes the trained factors' gradient, and returns the input's."""
        gradient_TR = gradient_TO @ self.trained.b_RO.T
        np.matmul(gradient_TR.T, x_TI, out=into.a_RI)
        np.matmul(self.trained.a_RI @ x_TI.T, gradient_TO, out=into.b_RO)
        gradient_TI = gradient_TR @ self.trained.a_RI
        gradient_TI += gradient_TO @ self.frozen.b_RO.T @ self.frozen.a_RI
        for rows, tile in self.weight.tiles():
            gradient_TI += gradient_TO[:, rows] @ tile
        return gradient_TI


class Graph(NamedTuple):
    """What a layer's backward pass needs from its forward pass."""

    input_TD: Floats
    q: Floats
    k: Floats
    v: Floats
    attended: Floats
    middle_TD: Floats
    gate_TF: Floats
    up_TF: Floats


@dataclass(frozen=True)
class Layer:
    config: ModelConfig
    attention_gain_D: Floats
    mlp_gain_D: Floats
    projections: dict[str, Projection]

    def forward(self, input_TD: Floats, layout: Layout) -> tuple[Floats, Graph]:
        config, project = self.config, self.projections
        cosine, sine = kernels.rope_angles(config, layout.places_T)
        normed_TD = kernels.rms_norm(input_TD, self.attention_gain_D, config.norm_epsilon)
        q = kernels.rotate(project["q"].forward(normed_TD), cosine, sine)
        k = kernels.rotate(project["k"].forward(normed_TD), cosine, sine)
        v = project["v"].forward(normed_TD)
        attended = kernels.attend(q, k, v, layout.lengths, config)
        middle_TD = input_TD + project["o"].forward(attended)

        normed_TD = kernels.rms_norm(middle_TD, self.mlp_gain_D, config.norm_epsilon)
        gate_TF, up_TF = project["gate"].forward(normed_TD), project["up"].forward(normed_TD)
        output_TD = middle_TD + project["down"].forward(kernels.swiglu(gate_TF, up_TF))
        return output_TD, Graph(input_TD, q, k, v, attended, middle_TD, gate_TF, up_TF)

    def backward(self, graph: Graph, layout: Layout, gradient_TD: Floats, into: dict[str, Factors]) -> Floats:
        """Writes each projection's gradient, and returns the input's."""
        gradient_TD = gradient_TD + self._mlp_backward(graph, gradient_TD, into)
        return gradient_TD + self._attention_backward(graph, layout, gradient_TD, into)

    def _mlp_backward(self, graph: Graph, gradient_TD: Floats, into: dict[str, Factors]) -> Floats:
        down = self.projections["down"]
        gradient_TF = down.backward(kernels.swiglu(graph.gate_TF, graph.up_TF), gradient_TD, into["down"])
        gate_TF, up_TF = kernels.swiglu_gradient(graph.gate_TF, graph.up_TF, gradient_TF)
        return self._normed_backward(graph.middle_TD, self.mlp_gain_D, {"gate": gate_TF, "up": up_TF}, into)

    def _attention_backward(
        self, graph: Graph, layout: Layout, gradient_TD: Floats, into: dict[str, Factors]
    ) -> Floats:
        cosine, sine = kernels.rope_angles(self.config, layout.places_T)
        attended = self.projections["o"].backward(graph.attended, gradient_TD, into["o"])
        q, k, v = kernels.attend_gradient(graph.q, graph.k, graph.v, layout.lengths, self.config, attended)
        gradients = {"q": kernels.rotate(q, cosine, -sine), "k": kernels.rotate(k, cosine, -sine), "v": v}
        return self._normed_backward(graph.input_TD, self.attention_gain_D, gradients, into)

    def _normed_backward(
        self, x_TD: Floats, gain_D: Floats, gradients: dict[str, Floats], into: dict[str, Factors]
    ) -> Floats:
        """Back through the projections that read one norm, and through that norm."""
        normed_TD = kernels.rms_norm(x_TD, gain_D, self.config.norm_epsilon)
        gradient_TD = np.zeros_like(x_TD)
        for name, gradient_TO in gradients.items():
            gradient_TD += self.projections[name].backward(normed_TD, gradient_TO, into[name])
        return kernels.rms_norm_gradient(x_TD, gain_D, self.config.norm_epsilon, gradient_TD)
