"""A server half on a GPU. Its weights and its sum stay there, and only the wire's bytes come and go."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple, Self, TypeVar

import numpy as np
import torch
from torch import Tensor

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.codec import LEAST_SPREAD, BadTensor, Codec, decode, decode_flat, encode, encoded_size
from fleettune.model.footprint import graph_bytes
from fleettune.model.gpu.codec import Blocks, decode_rows, encode_rows
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.layer import of_any_size, positions
from fleettune.model.gpu.packing import Packing
from fleettune.model.gpu.plain import PlainHalf
from fleettune.model.gradient_sum import SHORTEST
from fleettune.model.kernels.portable import BLOCK
from fleettune.model.prediction import EncodedPrediction, Prediction, encode_prediction
from fleettune.model.recipe import pass_length
from fleettune.model.server_half import Pass, with_rows

MOST_PASSES = 64
"""The most passes in one product. For a moment, each takes as much memory as the weights."""
_NO_MEMORY = "the GPU has no memory for this batch"

T = TypeVar("T")
Checked = tuple[int, Pass, Floats | None]
"""A pass, with its place among the call's, and its columns."""


class Graph(NamedTuple):
    """Autograd's, by its two ends."""

    hidden_AD: Tensor
    leaves: list[Tensor]  # the input, and each layer's probe


class Product(NamedTuple):
    """Passes of one codec that went forward together."""

    indices: list[int]
    """Among the call's passes."""
    passes: list[Pass]
    input_TD: Tensor
    graph: Graph | None

    def part(self, part: range) -> "Product":
        if len(part) == len(self.passes):
            return self
        starts, own = [0, *accumulate(each.layout.positions for each in self.passes)], slice(part.start, part.stop)
        return Product(self.indices[own], self.passes[own], self.input_TD[starts[part.start] : starts[part.stop]], None)


def _in_parts_that_fit(work: Callable[[range], list[T | BadTensor]], passes: range) -> list[T | BadTensor]:
    """Halves the passes while memory runs out. One that does not fit alone is refused, so that it stops no others."""
    with suppress(torch.OutOfMemoryError):
        return work(passes)
    if (middle := len(passes) // 2) == 0:
        return [BadTensor(_NO_MEMORY)]
    return _in_parts_that_fit(work, passes[:middle]) + _in_parts_that_fit(work, passes[middle:])


class GpuHalf(PlainHalf):
    def __init__(self, gpu: Gpu, version: Adapter, cut: int, exact: bool = True) -> None:
        """The products are in the GPU's type, whether or not the weights travel `exact`."""
        gpu.make_current()  # a half is made on the thread that computes with it
        super().__init__(gpu.base, version, cut, exact)
        self._gpu, self._layers, self.group_positions = gpu, range(cut, gpu.config.layers), 8192
        self._write(self._own_stack.parameters)
        self._sum_LN: Tensor | None = None
        del self._own_stack

    def load(self, parameters: bytes) -> None:
        self._write(decode_flat(parameters, self._exact))

    def at(self, prepared_LP: Floats) -> Self:
        twin = copy(self)
        twin._prepared_LP, twin._sum, twin._sum_LN = prepared_LP, None, None
        return twin

    def refresh(self) -> None:
        """The next pass uploads them, so that running out of memory there refuses only it."""
        self._factors: list[Tensor] = []

    def begin_sum(self, total: Floats) -> None:
        super().begin_sum(total)
        self._sum_LN = None

    def write_sum(self) -> None:
        torch.from_numpy(self._sum).copy_(torch.zeros(()) if self._sum_LN is None else self._sum_LN.flatten())

    def take_sum(self) -> Floats | None:
        taken, self._sum_LN = self._sum_LN, None
        return None if taken is None else taken.flatten().numpy(force=True)

    def graph_bytes(self, layouts: Sequence[Layout]) -> int:
        """Rows are padded to whole chunks, and every example to the longest. Each pass has a gradient of its own."""
        config, packing = self._gpu.config, Packing.of(layouts)
        attention = 4 * packing.paths_EL.size * config.heads * config.head_dim * len(self._layers)
        gradients = (min(len(layouts), MOST_PASSES) + 1) * self._weights_LN.numel()
        padded_bytes = graph_bytes(config, self._cut, len(packing.places_T))
        return padded_bytes + self._gpu.dtype.itemsize * attention + torch.float32.itemsize * gradients

    @torch.no_grad()
    def predict(self, hidden_TD: Floats, layout: Layout) -> Prediction:
        with suppress(torch.OutOfMemoryError):
            with torch.enable_grad():  # as in training, or the layer would be compiled again
                hidden_AD = self._through_layers(self._gpu.tensor(hidden_TD), [layout]).hidden_AD
            mean_row_AD, log_sum_exp_A = self._gpu.predict(hidden_AD)
            return Prediction(*(x.numpy(force=True) for x in (mean_row_AD, hidden_AD, log_sum_exp_A)))
        raise BadTensor(_NO_MEMORY)

    def forward(self, passes: Sequence[Pass], keep_graph: bool) -> tuple[list[EncodedPrediction | BadTensor], Any]:
        replies: dict[int, EncodedPrediction | BadTensor] = {}
        by_codec, products = defaultdict(list), list[Product]()
        for index, each in enumerate(passes):
            try:
                by_codec[each.codec].append((index, each, self._check(each)))
            except BadTensor as error:
                replies[index] = BadTensor(str(error))  # its traceback would keep this frame's graphs in a cycle
        for alike in by_codec.values():
            for first in range(0, len(alike), MOST_PASSES):
                some = alike[first : first + MOST_PASSES]
                own = _in_parts_that_fit(partial(self._forward, some, keep_graph, products), range(len(some)))
                replies.update(zip((index for index, _, _ in some), own, strict=True))
        return [replies[index] for index in range(len(passes))], products

    def _forward(
        self, checked: list[Checked], keep_graph: bool, products: list[Product], part: range
    ) -> list[EncodedPrediction | BadTensor]:
        indices, passes, columns = map(list, zip(*checked[part.start : part.stop], strict=True))
        input_TD = self._decode(passes, columns)
        graph = self._through_layers(input_TD, [each.layout for each in passes])
        replies = self._predictions(passes, graph.hidden_AD.detach())
        products.append(Product(indices, passes, input_TD, graph if keep_graph and len(part) == len(checked) else None))
        return replies

    @np.errstate(all="ignore")
    def backward(
        self, activations: Any, gradients: Sequence[Floats | None], weights: Sequence[float]
    ) -> list[bytes | BadTensor | None]:
        replies: list[bytes | BadTensor | None] = [None] * len(gradients)
        for product in activations:
            given = [gradients[index] for index in product.indices]
            if any(gradient is not None for gradient in given):
                own = _in_parts_that_fit(partial(self._backward, product, gradients, weights), range(len(given)))
                for index, gradient, reply in zip(product.indices, given, own, strict=True):
                    replies[index] = None if gradient is None else reply
        return replies

    def _backward(
        self, whole: Product, gradients: Sequence[Floats | None], weights: Sequence[float], part: range
    ) -> list[bytes | BadTensor]:
        product = whole.part(part)
        layouts, codec = [each.layout for each in product.passes], product.passes[0].codec
        graph = product.graph or self._through_layers(product.input_TD, layouts)
        gradient_AD = np.zeros(graph.hidden_AD.shape, np.float32)
        wanted = np.zeros(len(layouts) + 1, np.float32)
        for place, (each, _, answers) in enumerate(with_rows(product.passes)):
            if (given_AD := gradients[index := product.indices[place]]) is not None:
                gradient_AD[answers] = given_AD
                wanted[place] = weights[index] * pass_length(given_AD, len(each.layout.lengths), self._longest_row)
        wanted_P = self._gpu.tensor(wanted)
        gradient_TD, *layers = torch.autograd.grad(graph.hidden_AD, graph.leaves, self._gpu.tensor(gradient_AD))
        lengths_P = torch.stack([torch.linalg.vector_norm(own_PN, dim=1) for own_PN in layers]).norm(dim=0)
        scales_P = torch.where(lengths_P > SHORTEST, wanted_P / lengths_P, 0)
        if self._sum_LN is None:
            self._sum_LN = torch.zeros(self._weights_LN.shape, device=self._gpu.device)
        rows = [rows for each, rows, _ in with_rows(product.passes) if each.with_loss]
        encoded, replies = iter(self._encode(gradient_TD, rows, codec)), []
        for each, length in zip(product.passes, lengths_P[:-1].tolist(), strict=True):
            data = next(encoded) if each.with_loss else b""
            replies.append(data if math.isfinite(length) else BadTensor("the gradient is not finite"))
        for sum_N, own_PN in zip(self._sum_LN, layers, strict=True):  # last, since all before it may be tried again
            sum_N.addmv_(own_PN.nan_to_num_(0, 0, 0).T, scales_P)
        return replies

    def _write(self, parameters: Floats) -> None:
        self._weights_LN = self._gpu.tensor(parameters).to(self._gpu.dtype).view(len(self._layers), -1)
        self._factors = [factors_N.clone() for factors_N in self._weights_LN]  # views would each compile anew

    def _through_layers(self, input_TD: Tensor, layouts: Sequence[Layout]) -> Graph:
        if not self._factors:
            self._write(self._prepared_LP.ravel())
        gpu, config, leaves = self._gpu, self._gpu.config, [input_TD.detach().requires_grad_()]
        real_rows, answer_rows_A, *indices = map(gpu.tensor, Packing.of(layouts))
        at = {kind: positions(indices, kind, config.head_dim) for kind in set(config.attention)}
        x_TD = input_TD.new_zeros(len(indices[-1]), self.width).index_copy(0, real_rows, leaves[0])
        nothing = input_TD.new_zeros(()).expand(len(layouts) + 1, self._weights_LN.shape[1])
        for index, factors_N in zip(self._layers, self._factors, strict=True):
            leaves.append(probe_PN := of_any_size(nothing.detach().requires_grad_()))
            x_TD = gpu.layer(
                of_any_size(x_TD), factors_N, probe_PN, gpu.frozen[index], at[config.attention_at(index)], config
            )
        return Graph(gpu.normalize(x_TD.index_select(0, answer_rows_A)), leaves)

    def _has_blocks(self, codec: Codec) -> bool:
        """Other codecs are left to the host."""
        return codec in (Codec.INT8, Codec.INT4) and self.width % BLOCK == 0

    def _check(self, each: Pass) -> Floats | None:
        """Raises `BadTensor` for a wrong size. Returns the columns' means and spreads, if it has them."""
        if len(each.hidden) != encoded_size(shape := (each.layout.positions, self.width), each.codec):
            raise BadTensor(f"{len(each.hidden)} bytes are not a tensor of shape {shape} in {each.codec.name}")
        if not self._has_blocks(each.codec):
            decode(each.hidden, shape, each.codec)
        return decode(each.columns, (2, self.width), Codec.HALF) if each.codec == Codec.INT4 and each.columns else None

    def _decode(self, passes: list[Pass], columns: list[Floats | None]) -> Tensor:
        gpu, codec, counts = self._gpu, passes[0].codec, [each.layout.positions for each in passes]
        if self._has_blocks(codec):
            input_TD = decode_rows(Blocks.join([each.hidden for each in passes], self.width, codec), codec, gpu.device)
        else:
            rows = [decode(each.hidden, (each.layout.positions, self.width), codec) for each in passes]
            input_TD = gpu.tensor(np.concatenate(rows))
        if codec != Codec.INT4:
            return input_TD
        plain_2D = np.repeat(np.array([[0], [1]], np.float32), self.width, 1)
        columns_P2D = gpu.tensor(np.stack([plain_2D if own is None else own for own in columns]))
        mean_TD, spread_TD = columns_P2D[gpu.tensor(np.repeat(np.arange(len(passes)), counts))].unbind(1)
        return input_TD * spread_TD.clamp(min=LEAST_SPREAD) + mean_TD

    def _encode(self, x: Tensor, tensors: list[slice], codec: Codec) -> list[bytes]:
        if not tensors:
            return []
        if self._has_blocks(codec):
            return list(map(encode_rows(x, codec)[0].bytes_of, tensors))
        values = x.numpy(force=True)
        return [encode(values[rows], codec) for rows in tensors]

    def _predictions(self, passes: list[Pass], hidden_AD: Tensor) -> list[EncodedPrediction | BadTensor]:
        """The predictions, as `encode_prediction` gives them."""
        (mean_row_AD, log_sum_exp_A), replies = self._gpu.predict(hidden_AD), []
        if self._has_blocks(codec := passes[0].codec):
            coarse, coarse_AD = encode_rows(mean_row_AD, Codec.INT8)
            fine, _ = encode_rows(mean_row_AD - coarse_AD, Codec.INT4)
            hidden, rounded_AD = encode_rows(hidden_AD, Codec.INT4)
            values_A = (log_sum_exp_A + ((rounded_AD - hidden_AD) * mean_row_AD).sum(1)).numpy(force=True)
            for each, _, rows in with_rows(passes):
                for_loss = (hidden.bytes_of(rows), values_A[rows].tobytes()) if each.with_loss else (b"", b"")
                replies.append(EncodedPrediction(coarse.bytes_of(rows) + fine.bytes_of(rows), *for_loss))
        else:
            *_, values_A = parts = [x.numpy(force=True) for x in (mean_row_AD, hidden_AD, log_sum_exp_A)]
            for each, _, rows in with_rows(passes):
                replies.append(encode_prediction(Prediction(*(x[rows] for x in parts)), codec, each.with_loss))
        return [
            reply if np.isfinite(values_A[rows]).all() else BadTensor("the prediction is not finite")
            for reply, (_, _, rows) in zip(replies, with_rows(passes), strict=True)
        ]
