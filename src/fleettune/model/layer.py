"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this.

Only the frozen embedding feeds the model's first layer, so that one gives no gradient for its input. Only the head
reads the last, so there a prompt's positions give keys and values and go no further.
"""

from typing import Any

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.kernels.portable import Heads, Kernels, Norm, Operand
from fleettune.model.projection import Projection, Sink, Start
from fleettune.model.rope import rope_angles

Graph = dict[str, Any]
"""What a layer's backward pass needs from its forward pass, by the name of the part that left it."""


class Layer:
    def __init__(self, start: Start, index: int, trained: Adapter, run: Kernels) -> None:
        self._run, self._config = run, start.base.config
        self._projections = {name: Projection(start, (index, name), trained[index, name], run) for name in PROJECTIONS}
        self._norms = {role: Norm(gain, self._config.norm_epsilon) for role, gain in start.base.gains(index).items()}
        self._attention = self._config.attention_at(index)
        self._is_first, self._is_last = index == 0, index == self._config.layers - 1

    def forward(self, input_TD: Floats, layout: Layout) -> tuple[Floats, Graph]:
        graph: Graph = {"layout": layout}
        return self._mlp(self._attend(input_TD, layout, graph), graph), graph

    def backward(self, graph: Graph, gradient_TD: Floats, into: Sink) -> Floats:
        """Uses up the graph, hands over its factors' gradients, and returns the input's."""
        return self._attend_gradient(graph, self._mlp_gradient(graph, gradient_TD, into), into)

    def use(self, prepared: dict[str, list[Floats]]) -> None:
        for name, parts in prepared.items():
            self._projections[name].use(parts)

    def forget_factors(self) -> None:
        for projection in self._projections.values():
            projection.forget()

    def _attend(self, input_TD: Floats, layout: Layout, graph: Graph) -> Floats:
        asking = x = self._run.operand(self._normalize("attention_input", input_TD, graph))
        if self._is_last:
            asking, input_TD = x[layout.answer_rows_A], input_TD[layout.answer_rows_A]
        q = self._normalize("query", self._project("q", asking, graph), graph)
        k = self._normalize("key", self._project("k", x, graph), graph)
        graph["attend"] = (q, k, self._project("v", x, graph)), self._heads(layout)
        attended = self._run.operand(self._run.attend(*graph["attend"]))
        return self._add_to_stream(input_TD, "o", "attention_output", attended, graph)

    def _attend_gradient(self, graph: Graph, stream_TD: Floats, into: Sink) -> Floats:
        attended = self._back_from_stream(stream_TD, "o", "attention_output", graph, into)
        qkv, heads = graph.pop("attend")
        q, k, v = self._run.attend_gradient(qkv, heads, attended)
        q, k = self._normalize_gradient("query", q, graph), self._normalize_gradient("key", k, graph)
        q, k, v = map(self._run.operand, (q, k, v))
        if self._is_first:
            for name, gradient in zip("qkv", (q, k, v), strict=True):
                self._projections[name].backward_to_factors(graph.pop(name), gradient, into)
            return stream_TD[:0]
        normed_TD = self._project_gradient("q", q, graph, into)
        if self._is_last:
            normed_TD, stream_TD = (_at_every_position(x, graph["layout"]) for x in (normed_TD, stream_TD))
        for name, gradient in ("k", k), ("v", v):
            normed_TD = self._project_gradient(name, gradient, graph, into, normed_TD)
        return self._normalize_gradient("attention_input", normed_TD, graph, stream_TD)

    def _mlp(self, input_TD: Floats, graph: Graph) -> Floats:
        x = self._run.operand(self._normalize("mlp_input", input_TD, graph))
        gate_TF, up_TF = self._project("gate", x, graph), self._project("up", x, graph)
        product, graph["activation"] = self._run.gate(gate_TF, up_TF, self._config.activation)
        return self._add_to_stream(input_TD, "down", "mlp_output", product, graph)

    def _mlp_gradient(self, graph: Graph, stream_TD: Floats, into: Sink) -> Floats:
        product_TF = self._back_from_stream(stream_TD, "down", "mlp_output", graph, into)
        gate, up = self._run.gate_gradient(graph.pop("activation"), product_TF, self._config.activation)
        normed_TD = self._project_gradient("up", up, graph, into, self._project_gradient("gate", gate, graph, into))
        return self._normalize_gradient("mlp_input", normed_TD, graph, stream_TD)

    def _add_to_stream(self, stream_TD: Floats, projection: str, norm: str, x: Operand, graph: Graph) -> Floats:
        if norm not in self._norms:
            return self._project(projection, x, graph, stream_TD)
        normed_TD = self._normalize(norm, self._project(projection, x, graph), graph)
        return np.add(normed_TD, stream_TD, out=normed_TD)

    def _back_from_stream(self, stream_TD: Floats, projection: str, norm: str, graph: Graph, into: Sink) -> Floats:
        gradient = self._run.operand(self._normalize_gradient(norm, stream_TD, graph))
        return self._project_gradient(projection, gradient, graph, into)

    def _project(self, name: str, x: Operand, graph: Graph, start: Floats | None = None) -> Floats:
        y, graph[name] = self._projections[name].forward(x, start)
        return y

    def _project_gradient(
        self, name: str, gradient: Operand, graph: Graph, into: Sink, start: Floats | None = None
    ) -> Floats:
        return self._projections[name].backward(graph.pop(name), gradient, into, start)

    def _normalize(self, role: str, x: Floats, graph: Graph) -> Floats:
        """Applies a norm, if the layer has it. One that is narrower than the rows acts on each head."""
        if not (norm := self._norms.get(role)):
            return x
        graph[role] = x.reshape(-1, len(norm.gain_D)), norm
        return self._run.normalize(*graph[role]).reshape(x.shape)

    def _normalize_gradient(self, role: str, gradient: Floats, graph: Graph, start: Floats | None = None) -> Floats:
        if role not in graph:
            return gradient
        x, norm = graph.pop(role)
        return self._run.normalize_gradient(x, norm, gradient.reshape(x.shape), start).reshape(gradient.shape)

    def _heads(self, layout: Layout) -> Heads:
        longest, (rope, window) = max(layout.lengths), self._attention
        queries = layout.answers if self._is_last else layout.own_lengths
        examples_E3 = np.array([layout.lengths, layout.shared_lengths, queries], np.float32).T.copy()
        angles, window = rope_angles(rope, self._config.head_dim, longest), min(window or longest, longest)
        return Heads(examples_E3, *angles, self._config.score_scale, window, self._config.score_cap)


def _at_every_position(x_AD: Floats, layout: Layout) -> Floats:
    x_TD = np.zeros((layout.positions, x_AD.shape[1]), np.float32)
    x_TD[layout.answer_rows_A] = x_AD
    return x_TD
