"""One layer with its LoRA factors, forward and backward: a mixer, and then an MLP. Devices and split servers run this.

Only the frozen embedding feeds the model's first layer, so that one gives no gradient for its input. Only the head
reads the last, so there a prompt's positions go no further than the mixer.
"""

from collections.abc import Sequence

import numpy as np

from fleettune.model.arrays import Adapter, Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.config import MIXER_PROJECTIONS
from fleettune.model.kernels.portable import Kernels, Operand
from fleettune.model.layer_parts import Graph, LayerParts, at_every_position
from fleettune.model.mixers import MIXERS
from fleettune.model.mixers.mixer import Cache
from fleettune.model.projection import Sink, Start


class Layer:
    def __init__(self, start: Start, index: int, trained: Adapter, run: Kernels) -> None:
        self._run, self._config = run, start.base.config
        self._parts = LayerParts(start, index, trained, run)
        kind = self._config.mixer_at(index)
        self.mixer = MIXERS[kind](self._parts)
        self._mixer_output = MIXER_PROJECTIONS[kind][-1]

    def forward(self, input_TD: Floats, layout: Layout) -> tuple[Floats, Graph]:
        graph: Graph = {"layout": layout}
        return self._mlp(self._mix(input_TD, layout, graph), graph), graph

    def backward(self, graph: Graph, gradient_TD: Floats, into: Sink) -> Floats:
        """Uses up the graph, hands over its factors' gradients, and returns the input's."""
        return self._mix_gradient(graph, self._mlp_gradient(graph, gradient_TD, into), into)

    def write(self, input_ED: Floats, caches: Sequence[Cache], places_E: Indices) -> Floats:
        """Takes one more position of each text through the layer, given the mixer's cache of what came before."""
        graph = Graph()
        mixed = self.mixer.write(self._parts.normalize("attention_input", input_ED, graph), caches, places_E)
        return self._mlp(self._add_to_stream(input_ED, self._mixer_output, "attention_output", mixed, graph), graph)

    def use(self, prepared: dict[str, list[Floats]]) -> None:
        for name, parts in prepared.items():
            self._parts.projections[name].use(parts)

    def forget_factors(self) -> None:
        for projection in self._parts.projections.values():
            projection.forget()

    def _mix(self, input_TD: Floats, layout: Layout, graph: Graph) -> Floats:
        mixed = self.mixer.forward(self._parts.normalize("attention_input", input_TD, graph), layout, graph)
        if self._parts.is_last:
            input_TD = input_TD[layout.answer_rows_A]
        return self._add_to_stream(input_TD, self._mixer_output, "attention_output", mixed, graph)

    def _mix_gradient(self, graph: Graph, stream_TD: Floats, into: Sink) -> Floats:
        mixed = self._back_from_stream(stream_TD, self._mixer_output, "attention_output", graph, into)
        normed_TD = self.mixer.backward(graph, mixed, into)
        if normed_TD is None:
            return stream_TD[:0]
        if self._parts.is_last:
            stream_TD = at_every_position(stream_TD, graph["layout"])
        return self._parts.normalize_gradient("attention_input", normed_TD, graph, stream_TD)

    def _mlp(self, input_TD: Floats, graph: Graph) -> Floats:
        parts = self._parts
        x = self._run.forward_operand(parts.normalize("mlp_input", input_TD, graph))
        gate_TF, up_TF = parts.project("gate", x, graph), parts.project("up", x, graph)
        product, graph["activation"] = self._run.gate(gate_TF, up_TF, self._config.activation)
        return self._add_to_stream(input_TD, "down", "mlp_output", product, graph)

    def _mlp_gradient(self, graph: Graph, stream_TD: Floats, into: Sink) -> Floats:
        parts = self._parts
        product_TF = self._back_from_stream(stream_TD, "down", "mlp_output", graph, into)
        gate, up = self._run.gate_gradient(graph.pop("activation"), product_TF, self._config.activation)
        normed_TD = parts.project_gradient("up", up, graph, into, parts.project_gradient("gate", gate, graph, into))
        return parts.normalize_gradient("mlp_input", normed_TD, graph, stream_TD)

    def _add_to_stream(self, stream_TD: Floats, projection: str, norm: str, x: Operand, graph: Graph) -> Floats:
        if norm not in self._parts.norms:
            return self._parts.project(projection, x, graph, stream_TD)
        normed_TD = self._parts.normalize(norm, self._parts.project(projection, x, graph), graph)
        return np.add(normed_TD, stream_TD, out=normed_TD)

    def _back_from_stream(self, stream_TD: Floats, projection: str, norm: str, graph: Graph, into: Sink) -> Floats:
        gradient = self._run.operand(self._parts.normalize_gradient(norm, stream_TD, graph))
        return self._parts.project_gradient(projection, gradient, graph, into)
