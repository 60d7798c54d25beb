"""Causal attention with RoPE."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.kernels.portable import Heads, Operand, sigmoid, soft_cap
from fleettune.model.layer_parts import Graph, LayerParts, at_every_position
from fleettune.model.mixers.mixer import Mixer, Prompt
from fleettune.model.projection import Sink
from fleettune.model.rope import head_order, rope_angles


class KeysAndValues(NamedTuple):
    """One text's, with room for all that may be written. The keys have RoPE."""

    keys_GLK: Floats
    values_GLK: Floats


class Attention(Mixer):
    """In the model's last layer, a prompt's positions give keys and values and go no further.

    With `gated_attention`, the queries' projection also gives a gate for each value of the output.
    """

    def __init__(self, parts: LayerParts) -> None:
        super().__init__(parts)
        self._kind = self._config.attention_at(parts.index)
        self._order_K = head_order(self._kind.rope, self._config.head_dim)

    def forward(self, normed_TD: Floats, layout: Layout, graph: Graph) -> Operand:
        x = self._run.forward_operand(normed_TD)
        asking = x[layout.answer_rows_A] if self._parts.is_last else x
        graph["attend"] = self._queries_keys_values(asking, x, graph), self._heads(layout)
        return self._gated(self._run.attend(*graph["attend"]), graph)

    def backward(self, graph: Graph, gradient: Floats, into: Sink) -> Floats | None:
        parts, (qkv, heads) = self._parts, graph.pop("attend")
        of_gates = self._gates_gradient(graph, gradient) if self._config.gated_attention else None
        q, k, v = self._run.attend_gradient(qkv, heads, gradient)
        if self._order_K is not None:
            q, k = (_reordered(x, np.argsort(self._order_K)) for x in (q, k))
        q, k = parts.normalize_gradient("query", q, graph), parts.normalize_gradient("key", k, graph)
        if of_gates is not None:
            q = np.hstack([x.reshape(-1, self._config.head_dim) for x in (q, of_gates)]).reshape(len(q), -1)
        q, k, v = map(self._run.operand, (q, k, v))
        normed_TD = parts.input_gradient({"q": q}, graph, into)
        if parts.is_last and normed_TD is not None:
            normed_TD = at_every_position(normed_TD, graph["layout"])
        return parts.input_gradient({"k": k, "v": v}, graph, into, normed_TD)

    def kept(self, graph: Graph) -> Sequence[Floats]:
        (_, k, v), _ = graph["attend"]
        return k, v

    def caches(self, kept: Sequence[Floats], prompts: Sequence[Prompt]) -> list[KeysAndValues]:
        (k, v), config, caches = kept, self._config, []
        for rows, room in prompts:
            keys_GLK, values_GLK = np.empty((2, config.kv_heads, len(rows) + room, config.head_dim), np.float32)
            keys_GLK[:, : len(rows)] = self._turned(k[rows], np.arange(len(rows))).swapaxes(0, 1)
            values_GLK[:, : len(rows)] = v[rows].reshape(len(rows), config.kv_heads, -1).swapaxes(0, 1)
            caches.append(KeysAndValues(keys_GLK, values_GLK))
        return caches

    def write(self, normed_ED: Floats, caches: Sequence[KeysAndValues], places_E: Indices) -> Operand:
        config, graph, x = self._config, Graph(), self._run.forward_operand(normed_ED)
        q, k, v = self._queries_keys_values(x, x, graph)
        q, k = self._turned(q, places_E) * config.score_scale, self._turned(k, places_E)
        q, v = q.reshape(*k.shape[:2], -1, config.head_dim), v.reshape(k.shape)
        attended = self._run.empty(len(q), config.heads * config.head_dim)
        for row, ((keys_GLK, values_GLK), place) in enumerate(zip(caches, places_E.tolist(), strict=True)):
            keys_GLK[:, place], values_GLK[:, place] = k[row], v[row]
            seen = slice(max(0, place + 1 - (self._kind.window or place + 1)), place + 1)
            weights = soft_cap(q[row] @ keys_GLK[:, seen].mT, config.score_cap)
            weights = np.exp(weights - weights.max(axis=-1, keepdims=True))
            attended[row] = (weights @ values_GLK[:, seen] / weights.sum(axis=-1, keepdims=True)).ravel()
        return self._gated(attended, graph)

    def _queries_keys_values(self, asking: Operand, x: Operand, graph: Graph) -> tuple[Floats, Floats, Floats]:
        parts = self._parts
        q = parts.project("q", asking, graph)
        if self._config.gated_attention:
            halves = np.hsplit(q.reshape(-1, 2 * self._config.head_dim), 2)
            q, graph["gates"] = (np.ascontiguousarray(half).reshape(len(q), -1) for half in halves)
        q = parts.normalize("query", q, graph)
        k = parts.normalize("key", parts.project("k", x, graph), graph)
        if self._order_K is not None:
            q, k = (_reordered(each, self._order_K) for each in (q, k))
        return q, k, parts.project("v", x, graph)

    def _gated(self, attended: Floats, graph: Graph) -> Operand:
        if self._config.gated_attention:
            shares = sigmoid(graph["gates"])
            attended *= shares
            graph["gates"] = shares, attended
        return self._run.forward_operand(attended)

    def _gates_gradient(self, graph: Graph, gradient: Floats) -> Floats:
        """Returns the gates' gradient, and turns the output's into that of what was gated."""
        shares, gated = graph.pop("gates")
        of_gates = gradient * gated * (1 - shares)
        gradient *= shares
        return of_gates

    def _heads(self, layout: Layout) -> Heads:
        longest, (rope, window) = max(layout.lengths), self._kind
        queries = layout.answers if self._parts.is_last else layout.own_lengths
        examples_E3 = np.array([layout.lengths, layout.shared_lengths, queries], np.float32).T.copy()
        angles, window = rope_angles(rope, self._config.head_dim, longest), min(window or longest, longest)
        return Heads(examples_E3, *angles, self._config.score_scale, window, self._config.score_cap)

    def _turned(self, x: Floats, places: Indices) -> Floats:
        """With RoPE, as (position, head, value)."""
        angles = rope_angles(self._kind.rope, self._config.head_dim, int(places.max()) + 1)
        cosine, sine = (each[places, None] for each in angles)
        halves = x.reshape(len(x), -1, 2, self._config.head_dim // 2)
        first, second = halves[:, :, 0], halves[:, :, 1]
        return np.concatenate([first * cosine - second * sine, second * cosine + first * sine], axis=-1)


def _reordered(x: Floats, order_K: Indices) -> Floats:
    """With each head's values in that order."""
    return np.take(x.reshape(-1, len(order_K)), order_K, axis=1).reshape(x.shape)
