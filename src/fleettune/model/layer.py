"""One transformer layer with its LoRA factors, forward and backward. Devices and split servers both run this."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.kernels.interface import Group, Heads, Kernels, Norm
from fleettune.model.kernels.portable import rms_norm, rms_norm_gradient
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
    unnormed: dict[str, Floats]  # projections' outputs that a norm follows


class Layer:
    """Only the frozen embedding feeds the model's first layer, so that one gives no gradient for its input."""

    def __init__(self, start: Start, index: int, trained: Adapter, run: Kernels) -> None:
        base, config = start.base, start.base.config

        self._norms = norms = {role: Norm(gain, config.norm_epsilon) for role, gain in base.gains(index).items()}

        def projections(*names: str) -> tuple[Projection, ...]:
            keys = [(index, name) for name in names]
            return tuple(Projection(key, start.frozen(*key, run.fold), base.bias(*key), trained[key]) for key in keys)

        self._qkv = Group(norms["attention_input"], projections("q", "k", "v"))
        self._out = Group(None, projections("o"))
        mlp = projections("gate", "up", "down")
        self._mlp = Group(norms["mlp_input"], mlp, config.activation, norms.get("mlp_output"))
        self._run, self._config, self._is_first = run, config, index == 0
        self._attention = config.attention_at(index)

    def forward(self, input_TD: Floats, layout: Layout) -> tuple[Floats, Graph]:
        qkv, residual_TD, saved_qkv = self._into_attention(input_TD, layout)
        unnormed = {}
        if "q" in self._norms:
            unnormed["q"], unnormed["k"], v = qkv
            qkv = [*(rms_norm(self._by_head(x), self._norms[side]).reshape(x.shape) for side, x in unnormed.items()), v]
        attended = self._run.attend(qkv, heads := self._heads(layout))
        if norm := self._norms.get("attention_output"):
            [unnormed["o"]], saved_out = self._run.project(self._out, attended, None)
            middle_TD = residual_TD + rms_norm(unnormed["o"], norm)
        else:
            [middle_TD], saved_out = self._run.project(self._out, attended, residual_TD)
        output_TD, saved_mlp = self._run.mlp(self._mlp, middle_TD)
        saved = saved_qkv, saved_out, saved_mlp
        return output_TD, Graph(layout, heads, input_TD, qkv, attended, middle_TD, saved, unnormed)

    def backward(self, graph: Graph, gradient_TD: Floats, into: Adapter) -> Floats:
        """Uses up the graph, writes its factors' gradients, and returns the input's."""
        _, saved_out, saved_mlp = graph.saved
        out_TD = middle_TD = self._run.mlp_gradient(self._mlp, graph.middle_TD, saved_mlp, gradient_TD, into)
        if norm := self._norms.get("attention_output"):
            out_TD = rms_norm_gradient(graph.unnormed["o"], norm, middle_TD)
        attended = self._run.project_gradient(self._out, graph.attended, saved_out, [out_TD], into, None, True)
        qkv = list(self._run.attend_gradient(graph.qkv, graph.heads, attended))
        for i, side in enumerate("qk" if "q" in self._norms else ""):
            x = graph.unnormed[side]
            qkv[i] = rms_norm_gradient(self._by_head(x), self._norms[side], self._by_head(qkv[i])).reshape(x.shape)
        return self._back_from_attention(graph, qkv, middle_TD, into)

    def _by_head(self, x: Floats) -> Floats:
        return x.reshape(-1, self._config.head_dim)

    def _heads(self, layout: Layout) -> Heads:
        angles = rope_angles(self._attention.rope, self._config.head_dim, max(layout.lengths))
        return Heads(layout.lengths, layout.lengths, *angles, self._config.score_scale, self._attention.window)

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
        input_AD, (norm, projections) = input_TD[layout.answer_rows_A], self._qkv[:2]
        q, saved_q = self._run.project(Group(norm, projections[:1]), input_AD, None)
        kv, saved_kv = self._run.project(Group(norm, projections[1:]), input_TD, None)
        return (*q, *kv), input_AD, (saved_q, saved_kv)

    def _back_from_attention(self, graph: Graph, qkv: Sequence[Floats], residual_AD: Floats, into: Adapter) -> Floats:
        rows_A, (norm, projections), (saved_q, saved_kv) = graph.layout.answer_rows_A, self._qkv[:2], graph.saved[0]
        back = self._run.project_gradient
        gradient_TD = back(Group(norm, projections[1:]), graph.input_TD, saved_kv, qkv[1:], into, None, True)
        gradient_TD[rows_A] += back(
            Group(norm, projections[:1]), graph.input_TD[rows_A], saved_q, qkv[:1], into, residual_AD, True
        )
        return gradient_TD
