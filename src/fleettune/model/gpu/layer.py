"""`model/layer.py` again, for a GPU: the layers above the cut as a chain of blocks, a mixer and an MLP in turn.

A block is a projection, some mixing, and a second projection. Its graph keeps the stream and the first one's output.
Only the head reads the last layer, so there a prompt's positions go no further than the mixer.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import torch
from torch import Tensor
from torch.func import vjp

from fleettune.model.architectures import Attention
from fleettune.model.config import ModelConfig
from fleettune.model.gpu import pointwise
from fleettune.model.gpu.attention import Examples, attend, attend_gradient
from fleettune.model.gpu.pointwise import Gains
from fleettune.model.gpu.projection import Projection, Sink
from fleettune.model.gpu.recurrent import Arithmetic, Order


class Positions(NamedTuple):
    """A product's layout on the GPU. Each pair is of all positions, and then of the answers' alone."""

    pass_bounds: tuple[Tensor, Tensor]
    examples: tuple[Examples, Examples]
    answer_rows_A: Tensor
    paths_K: Tensor | None  # only if some text is shared
    angles_T2H: Mapping[Attention, Tensor]
    order: Order | None  # only if some mixer is not attention


class Mix(Protocol):
    """What a block does between its two projections."""

    def forward(self, wide_TO: Tensor, at: Positions, /) -> tuple[Tensor, tuple[Tensor, ...]]:
        """The output, and what `backward` needs besides the input."""

    def backward(
        self, wide_TO: Tensor, at: Positions, kept: tuple[Tensor, ...], gradient: Tensor, /
    ) -> tuple[Tensor, Tensor]:
        """The input's gradient, and the output again."""


class Attend(NamedTuple):
    config: ModelConfig
    kind: Attention
    gains: Gains
    only_answers: bool

    def forward(self, qkv_TO: Tensor, at: Positions) -> tuple[Tensor, tuple[Tensor, ...]]:
        attended = attend(*self._inputs(qkv_TO, at))
        return attended[0].flatten(1), attended

    def backward(
        self, qkv_TO: Tensor, at: Positions, attended: tuple[Tensor, ...], gradient: Tensor
    ) -> tuple[Tensor, Tensor]:
        q, *kv = attend_gradient(*self._inputs(qkv_TO, at), attended, gradient.view_as(attended[0]))
        if self.only_answers:
            q = q.new_zeros(len(qkv_TO), *q.shape[1:]).index_copy_(0, at.answer_rows_A, q)
        if at.paths_K is not None:
            shape = len(qkv_TO), *kv[0].shape[1:]
            kv = [x.new_zeros(shape, dtype=torch.float32).index_add_(0, at.paths_K, x.float()).to(x.dtype) for x in kv]
        given = qkv_TO, at.angles_T2H[self.kind], q.contiguous(), kv[0].contiguous(), kv[1].contiguous()
        return pointwise.heads_gradient(*given, self.gains, self.config), attended[0].flatten(1)

    def _inputs(self, qkv_TO: Tensor, at: Positions) -> tuple[tuple[Tensor, ...], Examples]:
        q, *kv = pointwise.heads(qkv_TO, at.angles_T2H[self.kind], self.gains, self.config)
        q = q.index_select(0, at.answer_rows_A) if self.only_answers else q
        kv = kv if at.paths_K is None else [x.index_select(0, at.paths_K) for x in kv]
        return (q, *kv), at.examples[self.only_answers]._replace(window=self.kind.window)


class GatedAttend(NamedTuple):
    """Attention whose first projection also gives, after each head's query, a gate for that head's output."""

    plain: Attend

    def forward(self, wide_TO: Tensor, at: Positions) -> tuple[Tensor, tuple[Tensor, ...]]:
        qkv_TO, gates = self._apart(wide_TO, at)
        attended, kept = self.plain.forward(qkv_TO, at)
        return attended * gates.sigmoid(), kept

    def backward(
        self, wide_TO: Tensor, at: Positions, kept: tuple[Tensor, ...], gradient: Tensor
    ) -> tuple[Tensor, Tensor]:
        (qkv_TO, gates), pull = vjp(lambda x: self._apart(x, at), wide_TO)
        shares = gates.float().sigmoid()
        of_qkv_TO, attended = self.plain.backward(qkv_TO, at, kept, (gradient * shares).to(gradient.dtype))
        gated = attended * shares
        return pull((of_qkv_TO, (gradient * gated * (1 - shares)).to(gates.dtype)))[0], gated.to(gates.dtype)

    def _apart(self, wide_TO: Tensor, at: Positions) -> tuple[Tensor, Tensor]:
        config = self.plain.config
        both, kv = wide_TO.tensor_split([config.shape("q")[0]], 1)
        q, gates = (x.flatten(1) for x in both.unflatten(1, (config.heads, 2, -1)).unbind(2))
        return torch.cat([q, kv], 1), gates.index_select(0, at.answer_rows_A) if self.plain.only_answers else gates


class Recur(NamedTuple):
    """A mixer that carries a state from each position to the next."""

    config: ModelConfig
    arithmetic: Arithmetic
    constants: Mapping[str, Tensor]
    only_answers: bool

    def forward(self, wide_TO: Tensor, at: Positions) -> tuple[Tensor, tuple[Tensor, ...]]:
        assert at.order
        mixed = self.arithmetic(wide_TO.float(), at.order, self.constants, self.config).to(wide_TO.dtype)
        return mixed.index_select(0, at.answer_rows_A) if self.only_answers else mixed, ()

    def backward(self, wide_TO: Tensor, at: Positions, _: object, gradient: Tensor) -> tuple[Tensor, Tensor]:
        mixed, pull = vjp(lambda x: self.forward(x, at)[0], wide_TO)
        return pull(gradient)[0], mixed


class Gate(NamedTuple):
    config: ModelConfig

    def forward(self, gate_up_TO: Tensor, _: Positions) -> tuple[Tensor, tuple[Tensor, ...]]:
        return pointwise.gate(gate_up_TO, self.config), ()

    def backward(self, gate_up_TO: Tensor, _: Positions, __: object, gradient: Tensor) -> tuple[Tensor, Tensor]:
        return pointwise.gate_gradient(gate_up_TO, gradient, self.config)


class Block(NamedTuple):
    first: Projection
    mix: Mix
    second: Projection


class Graph(NamedTuple):
    """What a backward pass needs from its forward pass, which it uses up."""

    at: Positions
    joins: list[tuple[Tensor, Tensor | None]]
    blocks: list[tuple[Tensor, Tensor, Tensor, tuple[Tensor, ...]]]


class Chain(NamedTuple):
    config: ModelConfig
    blocks: Sequence[Block]
    gains: Sequence[Gains]
    """Of the norms between each two blocks, and at both ends. The last is the model's final norm."""
    layer_floats: int
    """The size of a row that holds any one layer's parameters."""

    def forward(self, stream: Tensor, at: Positions, keep_graph: bool) -> tuple[Tensor, Graph]:
        """What the head is given, and the graph, which is empty unless it is kept."""
        added, graph = torch.zeros_like(stream, dtype=self.blocks[0].first.a_KI.dtype), Graph(at, [], [])
        for block, gains in zip([*self.blocks, None], self.gains, strict=True):
            if len(added) < len(stream):
                stream = stream.index_select(0, at.answer_rows_A)
            stream, kept, x = pointwise.join(stream, added, gains, self.config)
            if keep_graph:
                graph.joins.append((kept, None if gains[0] is None else added))
            if block:
                wide, first_thin = block.first.forward(x)
                mixed, rest = block.mix.forward(wide, at)
                added, second_thin = block.second.forward(mixed)
                if keep_graph:
                    graph.blocks.append((wide, first_thin, second_thin, rest))
        return x, graph

    def backward(self, graph: Graph, gradient_AD: Tensor) -> tuple[Tensor, list[Tensor]]:
        """The input's gradient, and for each layer its parameters', with a row for each pass."""
        at, config, gains, layers = graph.at, self.config, [*self.gains], list[Tensor]()
        last = self.blocks[-1].second

        def sink(x: Tensor) -> Sink:
            return Sink(layers[0], at.pass_bounds[len(x) == len(at.answer_rows_A)])

        given = torch.zeros_like(gradient_AD), gradient_AD.to(last.a_KI.dtype)
        stream, added, _ = pointwise.join_gradient(*graph.joins.pop(), *given, gains.pop(), config)
        for block in reversed(self.blocks):
            if isinstance(block.mix, Gate):
                layers.insert(0, added.new_empty(len(at.pass_bounds[0]) - 1, self.layer_floats))
                layers[0][:, block.second.first + block.second.a_KI.numel() + block.second.b_KO.numel() :] = 0
            wide, first_thin, second_thin, rest = graph.blocks.pop()
            of_mixed, of_thin = block.second.backward(added)
            of_wide, mixed = block.mix.backward(wide, at, rest, of_mixed)
            block.second.write_gradients((of_thin, mixed), (second_thin, added), sink(added))
            of_x, of_thin = block.first.backward(of_wide)
            if len(stream) < len(of_x):
                stream = stream.new_zeros(of_x.shape).index_copy_(0, at.answer_rows_A, stream)
            stream, added, x = pointwise.join_gradient(*graph.joins.pop(), stream, of_x, gains.pop(), config)
            block.first.write_gradients((of_thin, x), (first_thin, of_wide), sink(x))
        return stream, layers
