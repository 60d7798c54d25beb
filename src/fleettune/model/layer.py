"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.kernels.interface import Group, Heads, Kernels, Norm
from fleettune.model.projection import Projection, Start
from fleettune.model.rope import rope_angles


class Graph(NamedTuple):
    """What a layer's backward pass needs from its forward pass."""

    layout: Layout
    heads: Heads
    input_TD: Floats
    qkv: Sequence[Floats]
    attended: Floats
    middle_TD: Floats
    saved: tuple[Any, Any, Any]  # by the kernels, for the way into attention, the way out, and the MLP


class Layer:
    """Only the frozen embedding feeds the model's first layer, so that one gives no gradient for its input."""

    def __init__(self, start: Start, index: int, trained: Adapter, run: Kernels) -> None:
        base, config = start.base, start.base.config

        def group(gain_D: Floats | None, *names: str) -> Group:
            keys = [(index, name) for name in names]
            projections = (Projection(key, start.frozen(*key, run.fold), base.bias(*key), trained[key]) for key in keys)
            return Group(None if gain_D is None else Norm(gain_D, config.norm_epsilon), tuple(projections))

        self._qkv, self._out = group(base.attention_norm(index), "q", "k", "v"), group(None, "o")
        self._mlp = group(base.mlp_norm(index), "gate", "up", "down")
        self._run, self._config, self._is_first = run, config, index == 0

    def forward(self, input_TD: Floats, layout: Layout) -> tuple[Floats, Graph]:
        qkv, residual_TD, saved_qkv = self._into_attention(input_TD, layout)
        attended = self._run.attend(qkv, heads := self._heads(layout))
        [middle_TD], saved_out = self._run.project(self._out, attended, residual_TD)
        output_TD, saved_mlp = self._run.mlp(self._mlp, middle_TD)
        return output_TD, Graph(layout, heads, input_TD, qkv, attended, middle_TD, (saved_qkv, saved_out, saved_mlp))

    def backward(self, graph: Graph, gradient_TD: Floats, into: Adapter) -> Floats:
        """Uses up the graph, writes its factors' gradients, and returns the input's."""
        _, saved_out, saved_mlp = graph.saved
        middle_TD = self._run.mlp_gradient(self._mlp, graph.middle_TD, saved_mlp, gradient_TD, into)
        attended = self._run.project_gradient(self._out, graph.attended, saved_out, [middle_TD], into, None, True)
        qkv = self._run.attend_gradient(graph.qkv, graph.heads, attended)
        return self._back_from_attention(graph, qkv, middle_TD, into)

    def _heads(self, layout: Layout) -> Heads:
        return Heads(layout.lengths, layout.lengths, *rope_angles(self._config, max(layout.lengths)))

    def _into_attention(self, input_TD: Floats, layout: Layout) -> tuple[Sequence[Floats], Floats, Any]:
        qkv, saved = self._run.project(self._qkv, input_TD, None)
        return qkv, input_TD, saved

    def _back_from_attention(self, graph: Graph, qkv: Sequence[Floats], residual_TD: Floats, into: Adapter) -> Floats:
        saved, wanted = graph.saved[0], not self._is_first
        return self._run.project_gradient(self._qkv, graph.input_TD, saved, qkv, into, residual_TD, wanted)


class LastLayer(Layer):
    """Only the head reads its output, so a prompt's positions give keys and values and go no further."""

    def _heads(self, layout: Layout) -> Heads:
        return super()._heads(layout)._replace(queries=layout.answers)

    def _into_attention(self, input_TD: Floats, layout: Layout) -> tuple[Sequence[Floats], Floats, Any]:
        input_AD, (norm, projections) = input_TD[layout.answer_rows_A], self._qkv
        q, saved_q = self._run.project(Group(norm, projections[:1]), input_AD, None)
        kv, saved_kv = self._run.project(Group(norm, projections[1:]), input_TD, None)
        return (*q, *kv), input_AD, (saved_q, saved_kv)

    def _back_from_attention(self, graph: Graph, qkv: Sequence[Floats], residual_AD: Floats, into: Adapter) -> Floats:
        rows_A, (norm, projections), (saved_q, saved_kv) = graph.layout.answer_rows_A, self._qkv, graph.saved[0]
        back = self._run.project_gradient
        gradient_TD = back(Group(norm, projections[1:]), graph.input_TD, saved_kv, qkv[1:], into, None, True)
        gradient_TD[rows_A] += back(
            Group(norm, projections[:1]), graph.input_TD[rows_A], saved_q, qkv[:1], into, residual_AD, True
        )
        return gradient_TD
