"""Qwen 3.5's Gated DeltaNet: a short convolution, the gated delta rule, and a gated norm of each head's output.

Heads are independent until the last projection, so a few are computed at a time. Their states then stay in a core's
cache, and a device never holds the rule's inputs for more than those few. The graph has only the projections and the
rule's output: the backward pass works the rest out again.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.chunks import Chunk, chunks_of, chunks_of_one_text
from fleettune.model.kernels import delta_rule as rule
from fleettune.model.kernels.convolution import convolve, convolve_gradient, convolve_next, recent
from fleettune.model.kernels.delta_rule import Inputs, Solved, delta_rule, delta_rule_gradient
from fleettune.model.kernels.portable import Norm, Operand, sigmoid
from fleettune.model.layer_parts import Graph, LayerParts, at_every_position
from fleettune.model.mixers.mixer import Mixer, Prompt
from fleettune.model.projection import Sink

VALUE_HEADS_AT_ONCE = 4
LENGTH_EPSILON = 1e-6
"""Added to the squared length of each query and key, before it is divided by that length."""


class _Projected(NamedTuple):
    """What the projections give the rule. The last two have a column for each value head."""

    qkv_TO: Floats
    strengths_TH: Floats
    decays_TH: Floats


class _Group(NamedTuple):
    """Some key heads, with the value heads that they serve."""

    columns: tuple[slice, slice, slice]  # of their queries, keys and values in the projection
    value_heads: slice


class _Memory(NamedTuple):
    """One text's cache. Its size does not depend on the text's length."""

    recent_RO: Floats
    state_GNKV: Floats


class DeltaNet(Mixer):
    def __init__(self, parts: LayerParts) -> None:
        super().__init__(parts)
        self._shape, constants = self._config.delta, parts.base.constants(parts.index)
        self._taps_JO, self._decay_bias_H = constants["taps"], constants["decay_bias"]
        self._rates_H = np.exp(constants["log_rates"])
        self._output_norm = Norm(constants["head_gain"], self._config.norm_epsilon)
        width = self._shape.key_dim  # a root mean square is a length over the root of this
        self._key_norm = Norm(np.full(width, width**-0.5, np.float32), LENGTH_EPSILON / width)
        self._query_norm = Norm(np.full(width, 1 / width, np.float32), LENGTH_EPSILON / width)
        heads, step = self._shape.key_heads, max(1, VALUE_HEADS_AT_ONCE // self._shape.sharers)
        self._groups = [self._group(first, min(first + step, heads)) for first in range(0, heads, step)]
        self._all_heads = self._group(0, heads)

    def forward(self, normed_TD: Floats, layout: Layout, graph: Graph) -> Operand:
        x, chunks = self._run.forward_operand(normed_TD), chunks_of(layout, rule.CHUNK)
        projected = self._project(normed_TD, x, graph)
        read_TI = self._run.empty(len(x), self._shape.values)
        for group in self._groups:
            activated = [_silu(each) for each in self._convolved(projected, group, chunks)]
            delta_rule(self._inputs(activated, projected, group), chunks, self._heads_of(read_TI, group))
        if self._parts.is_last:
            x, read_TI = x[layout.answer_rows_A], read_TI[layout.answer_rows_A]
        gate_TI = self._parts.project("delta_gate", x, graph)
        graph["delta"], graph["delta_output"] = (normed_TD, projected, chunks), (read_TI, gate_TI)
        return self._gated(read_TI, gate_TI)

    def backward(self, graph: Graph, gradient: Floats, into: Sink) -> Floats | None:
        """Turns the saved projections into their own gradients."""
        parts, (_, projected, chunks) = self._parts, graph.pop("delta")
        of_read_TI, normed_TD = self._gated_gradient(graph, gradient, into)
        if parts.is_last:
            of_read_TI = at_every_position(of_read_TI, graph["layout"])
            normed_TD = None if normed_TD is None else at_every_position(normed_TD, graph["layout"])
        for group in self._groups:
            self._group_gradient(projected, group, chunks, self._heads_of(of_read_TI, group))
        gradients = {
            "delta_qkv": self._run.operand(projected.qkv_TO),
            "delta_strength": projected.strengths_TH,
            "delta_decay": projected.decays_TH,
        }
        return parts.input_gradient(gradients, graph, into, normed_TD)

    def kept(self, graph: Graph) -> Floats:
        """Only the input, since the projections are six times its size, and all layers' are kept at once."""
        return graph["delta"][0]

    def caches(self, kept: Floats, prompts: Sequence[Prompt]) -> list[_Memory]:
        whole, caches = self._project(kept, self._run.forward_operand(kept), Graph()), []
        for rows, _ in prompts:
            projected, chunks = _Projected(*(x[rows] for x in whole)), chunks_of_one_text(len(rows), rule.CHUNK)
            activated = [_silu(each) for each in self._convolved(projected, self._all_heads, chunks)]
            inputs = self._inputs(activated, projected, self._all_heads)
            state_GNKV = Solved(inputs, chunks[0].rows, None).state_after
            for chunk in chunks[1:]:
                state_GNKV = Solved(inputs, chunk.rows, state_GNKV).state_after
            caches.append(_Memory(recent(whole.qkv_TO, rows, self._taps_JO), state_GNKV))
        return caches

    def write(self, normed_ED: Floats, caches: Sequence[_Memory], places_E: Indices) -> Operand:
        x, graph = self._run.forward_operand(normed_ED), Graph()
        projected = self._project(normed_ED, x, graph)
        pairs = zip(projected.qkv_TO, caches, strict=True)
        convolved_EO = np.array([convolve_next(qkv_O, self._taps_JO, cache.recent_RO) for qkv_O, cache in pairs])
        activated = [_silu(convolved_EO[:, columns]) for columns in self._all_heads.columns]
        inputs, reads = self._inputs(activated, projected, self._all_heads), []
        for row, cache in enumerate(caches):
            solved = Solved(inputs, slice(row, row + 1), cache.state_GNKV)
            reads.append(solved.outputs().ravel())
            cache.state_GNKV[:] = solved.state_after
        return self._gated(np.array(reads), self._parts.project("delta_gate", x, graph))

    def _project(self, normed_TD: Floats, x: Operand, graph: Graph) -> _Projected:
        narrow = (self._parts.project(name, normed_TD, graph) for name in ("delta_strength", "delta_decay"))
        return _Projected(self._parts.project("delta_qkv", x, graph), *narrow)

    def _convolved(self, projected: _Projected, group: _Group, chunks: Sequence[Chunk]) -> list[Floats]:
        return [convolve(projected.qkv_TO[:, own], self._taps_JO[:, own], chunks) for own in group.columns]

    def _inputs(self, activated: Sequence[Floats], projected: _Projected, group: _Group) -> Inputs:
        (q, k, v), shape, own = activated, self._shape, group.value_heads
        q = self._run.normalize(q.reshape(-1, shape.key_dim), self._query_norm)
        k = self._run.normalize(k.reshape(-1, shape.key_dim), self._key_norm)
        strengths_TH = sigmoid(projected.strengths_TH[:, own])
        log_decays_TH = -self._rates_H[own] * np.logaddexp(0, projected.decays_TH[:, own] + self._decay_bias_H[own])
        return Inputs(
            queries_TG1K=q.reshape(len(v), -1, 1, shape.key_dim),
            keys_TG1K=k.reshape(len(v), -1, 1, shape.key_dim),
            values_TGNV=v.reshape(len(v), -1, shape.sharers, shape.value_dim),
            strengths_TGN1=strengths_TH.reshape(len(v), -1, shape.sharers, 1),
            log_decays_TGN1=log_decays_TH.reshape(len(v), -1, shape.sharers, 1),
        )

    def _group_gradient(self, projected: _Projected, group: _Group, chunks: Sequence[Chunk], of_read: Floats) -> None:
        """Replaces the group's columns of the projections by their gradients."""
        activated, slopes = zip(*map(_silu_and_slope, self._convolved(projected, group, chunks)), strict=True)
        inputs, own = self._inputs(activated, projected, group), group.value_heads
        of_q, of_k, of_v, of_strengths, of_log_decays = delta_rule_gradient(inputs, chunks, of_read)
        (q, k, _), by_head = activated, (-1, self._shape.key_dim)
        of_q = self._run.normalize_gradient(q.reshape(by_head), self._query_norm, of_q.reshape(by_head))
        of_k = self._run.normalize_gradient(k.reshape(by_head), self._key_norm, of_k.reshape(by_head))
        for gradient, slope, columns in zip((of_q, of_k, of_v), slopes, group.columns, strict=True):
            slope *= gradient.reshape(slope.shape)
            convolve_gradient(slope, self._taps_JO[:, columns], chunks, projected.qkv_TO[:, columns])
        of_strengths *= inputs.strengths_TGN1 * (1 - inputs.strengths_TGN1)
        projected.strengths_TH[:, own] = of_strengths.reshape(len(q), -1)
        decay_slopes_TH = -self._rates_H[own] * sigmoid(projected.decays_TH[:, own] + self._decay_bias_H[own])
        projected.decays_TH[:, own] = of_log_decays.reshape(len(q), -1) * decay_slopes_TH

    def _gated(self, read_TI: Floats, gate_TI: Floats) -> Operand:
        gated_TI = _silu(gate_TI)
        gated_TI *= self._normed(read_TI)
        return self._run.forward_operand(gated_TI)

    def _gated_gradient(self, graph: Graph, gradient_TI: Floats, into: Sink) -> tuple[Floats, Floats | None]:
        """Returns the gradient of the rule's output, and the gate's part of the input's."""
        read_TI, gate_TI = graph.pop("delta_output")
        of_normed_TI, of_gate_TI = _silu_and_slope(gate_TI)
        of_normed_TI *= gradient_TI
        of_gate_TI *= gradient_TI
        of_gate_TI *= self._normed(read_TI)
        read, of_normed = (x.reshape(-1, self._shape.value_dim) for x in (read_TI, of_normed_TI))
        of_read = self._run.normalize_gradient(read, self._output_norm, of_normed)
        of_input = self._parts.input_gradient({"delta_gate": self._run.operand(of_gate_TI)}, graph, into)
        return of_read.reshape(read_TI.shape), of_input

    def _normed(self, read_TI: Floats) -> Floats:
        return self._run.normalize(read_TI.reshape(-1, self._shape.value_dim), self._output_norm).reshape(read_TI.shape)

    def _heads_of(self, x_TI: Floats, group: _Group) -> Floats:
        """A view of the group's value heads, as the rule lays them out."""
        own_THV = x_TI.reshape(len(x_TI), -1, self._shape.value_dim)[:, group.value_heads]
        return own_THV.reshape(len(x_TI), -1, self._shape.sharers, self._shape.value_dim)

    def _group(self, first: int, end: int) -> _Group:
        shape = self._shape

        def columns(start: int, width: int) -> slice:
            return slice(start + first * width, start + end * width)

        values = columns(2 * shape.keys, shape.sharers * shape.value_dim)
        queries, keys = columns(0, shape.key_dim), columns(shape.keys, shape.key_dim)
        return _Group((queries, keys, values), columns(0, shape.sharers))


def _silu(x: Floats) -> Floats:
    activated = sigmoid(x)
    activated *= x
    return activated


def _silu_and_slope(x: Floats) -> tuple[Floats, Floats]:
    """Uses up its argument."""
    share = sigmoid(x)
    activated = np.multiply(x, share, out=x)
    slope = 1 - share
    slope *= activated
    slope += share
    return activated, slope
