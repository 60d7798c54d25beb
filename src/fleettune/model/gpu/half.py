"""A server half on a GPU. Its weights and its sum stay there, and only the wire's bytes come and go.

`forward` and `backward` only issue their work. Their replies wait for the GPU when they are first read.
"""

import logging
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from functools import partial
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from torch import Tensor

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.batch import Layout
from fleettune.model.codec import LEAST_SPREAD, BadTensor, Codec, decode, decode_flat, encode, encoded_size
from fleettune.model.gpu.codec import Blocks, decode_rows, encode_rows
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.layer import Chain, Graph
from fleettune.model.gpu.packing import FILLER
from fleettune.model.gpu.plain import PlainHalf
from fleettune.model.gpu.pointwise import scaled_sum
from fleettune.model.gpu.projection import fused
from fleettune.model.gpu.recurrent import Order
from fleettune.model.gpu.shortlist import CHANCES
from fleettune.model.gpu.transfers import Pending, download
from fleettune.model.gradient_sum import SHORTEST
from fleettune.model.kernels.portable import BLOCK, Shortlist
from fleettune.model.prediction import (
    SHORTLIST_BYTES,
    EncodedPrediction,
    MeanRow,
    Prediction,
    Summary,
    encode_summary,
    hidden_codec,
    is_shortlisted,
    part_of,
)
from fleettune.model.recipe import pass_length
from fleettune.model.server_half import Pass, chances_of, with_rows
from fleettune.model.stack import Stack

log = logging.getLogger(__name__)

MOST_PASSES, MOST_POSITIONS, PRODUCT_SHARE = 256, 16_384, 0.09
"""Of one product. Its graph, and its passes' gradients, may each take that share of the GPU's free memory."""
_NO_MEMORY = "the GPU has no memory for this batch"


class Checked(NamedTuple):
    place: int  # among the call's passes
    work: Pass
    columns: Floats | None


Replies = Callable[[], Sequence[Any]]
"""Waits for some passes' replies."""
Issued = list[tuple[Sequence[Checked], Replies]]
Products = list[tuple[list[Checked], list[Graph]]]
"""Passes of one codec that went forward together, with their graph if it was kept."""


def _in_parts_that_fit(issue: Callable[[list[Checked]], Replies], passes: list[Checked]) -> Issued:
    """Halves the passes while memory runs out. One that does not fit alone is refused, so that it stops no others."""
    with suppress(torch.OutOfMemoryError):
        return [(passes, issue(passes))]
    log.warning("the GPU has no memory for a product of %d passes", len(passes))
    if (middle := len(passes) // 2) == 0:
        return [(passes, lambda: [BadTensor(_NO_MEMORY)])]
    return _in_parts_that_fit(issue, passes[:middle]) + _in_parts_that_fit(issue, passes[middle:])


def _by_place(issued: Issued) -> dict[int, Any]:
    return {each.place: reply for passes, wait in issued for each, reply in zip(passes, wait(), strict=True)}


class GpuHalf(PlainHalf):
    def __init__(self, gpu: Gpu, version: Adapter, cut: int, exact: bool = True) -> None:
        """The products are in the GPU's type, whether or not the weights travel `exact`."""
        gpu.make_current()  # a half is made on the thread that computes with it
        super().__init__(gpu.base, version, cut, exact)
        self._gpu, self._prepared_LP = gpu, self._in_rows(Stack(self._start, self._layers, self._run).parameters)
        self._chain: Chain | None = None
        self._sum_LN: Tensor | None = None
        room, position = PRODUCT_SHARE * gpu.free_bytes, self.graph_bytes([Layout((1024,), (1024,))]) / 1024
        self.group_positions = min(math.ceil(room / position), MOST_POSITIONS)
        self._most_passes = min(math.ceil(room / self._prepared_LP.size / gpu.dtype.itemsize), MOST_PASSES)

    def load(self, parameters: bytes) -> None:
        self._prepared_LP, self._chain = self._in_rows(decode_flat(parameters, self._exact)), None

    def _in_rows(self, parameters: Floats) -> Floats:
        layers = np.split(parameters, np.cumsum(self._floats)[:-1])
        return np.stack([np.pad(each, (0, self.layer_floats - len(each))) for each in layers])

    def at(self, prepared_LP: Floats) -> Self:
        twin = copy(self)
        twin._prepared_LP, twin._sum, twin._sum_LN = prepared_LP, None, None
        return twin

    def refresh(self) -> None:
        """The next pass uploads them, so that running out of memory there refuses only it."""
        self._chain = None

    def begin_sum(self, total: Floats) -> None:
        self._sum, self._sum_LN = total, None

    def write_sum(self) -> Sequence[None]:
        wait = download(torch.zeros(()) if self._sum_LN is None else self._sum_LN.flatten())
        write = partial(np.copyto, np.asarray(self._sum))
        return Pending(lambda: [*map(write, wait())])

    def take_sum(self) -> Floats | None:
        taken, self._sum_LN = self._sum_LN, None
        return None if taken is None else self._end_to_end(taken.numpy(force=True))

    def graph_bytes(self, layouts: Sequence[Layout]) -> int:
        config, whole = self._gpu.config, Layout.joined([*layouts, FILLER])
        stream, values = (1 + config.output_norms) * config.width, 0
        for layer in self._layers:
            projections = config.projections(layer)
            early = (
                stream + sum(config.shape(name)[0] for name in fused(projections)[0]) + len(projections) * self._rank
            )
            late = stream + 2 * config.mlp_width
            if config.mixer_at(layer) == "attention":
                late += config.heads * (config.head_dim + 2)
            is_last = layer == self._layers[-1]
            values += whole.positions * early + (whole.answer_positions if is_last else whole.positions) * late
        values += whole.answer_positions * stream
        angles = config.head_dim * len(set(config.attention)) * whole.positions
        order = Order.most_bytes(whole, config.taps) if config.taps else 0
        return self._gpu.dtype.itemsize * values + 4 * angles + 32 * sum(whole.lengths) + order

    def predict(self, hidden_TD: Floats, layout: Layout) -> Prediction:
        with suppress(torch.OutOfMemoryError):
            hidden_AD, _ = self._through_layers(self._gpu.tensor(hidden_TD), [layout], keep_graph=False)
            _, logits_AL = self._gpu.shortlist(hidden_AD, hidden_AD.new_zeros(len(hidden_AD), CHANCES))
            wait = download(hidden_AD, logits_AL.logsumexp(1))
            return Prediction(*(x[: layout.answer_positions] for x in wait()))
        raise BadTensor(_NO_MEMORY)

    def forward(self, passes: Sequence[Pass], keep_graph: bool) -> tuple[Sequence[EncodedPrediction | BadTensor], Any]:
        by_codec, refused = defaultdict(list), {}
        for place, each in enumerate(passes):
            try:
                by_codec[each.codec].append(Checked(place, each, self._check(each)))
            except BadTensor as error:
                refused[place] = BadTensor(str(error))  # its traceback would keep this frame's graphs in a cycle
        issued: Issued = []
        products: Products = []
        for alike in by_codec.values():
            for first in range(0, len(alike), self._most_passes):
                some = alike[first : first + self._most_passes]
                issued += _in_parts_that_fit(partial(self._forward, products, len(some) * keep_graph), some)
        return Pending(lambda: [*map((refused | _by_place(issued)).__getitem__, range(len(passes)))]), products

    def _forward(self, products: Products, whole: int, checked: list[Checked]) -> Replies:
        """Keeps the graph only if so many passes have fitted together."""
        passes, keeps = [each.work for each in checked], len(checked) == whole
        hidden_AD, graph = self._through_layers(self._decode(checked), [each.layout for each in passes], keeps)
        replies = self._predictions(passes, hidden_AD)
        products.append((checked, [graph] * keeps))
        return replies

    @np.errstate(all="ignore")
    def backward(
        self, activations: Any, gradients: Sequence[Floats | None], weights: Sequence[float]
    ) -> Sequence[bytes | BadTensor | None]:
        issued: Issued = []
        for checked, graphs in activations:
            if any(gradients[each.place] is not None for each in checked):
                issued += _in_parts_that_fit(partial(self._backward, graphs, gradients, weights), checked)
        places = [-1 if gradient is None else place for place, gradient in enumerate(gradients)]
        return Pending(lambda: [*map(_by_place(issued).get, places)])

    def _backward(
        self, graphs: list[Graph], gradients: Sequence[Floats | None], weights: Sequence[float], checked: list[Checked]
    ) -> Replies:
        passes, layouts = [each.work for each in checked], [each.work.layout for each in checked]
        graph = graphs.pop() if graphs else self._through_layers(self._decode(checked), layouts, keep_graph=True)[1]
        gradient_AD = np.zeros((len(graph.at.answer_rows_A), self.width), np.float32)
        wanted_P = np.zeros(len(passes) + 1, np.float32)
        for index, (each, _, answers) in enumerate(with_rows(passes)):
            if (given_AD := gradients[place := checked[index].place]) is not None:
                gradient_AD[answers] = given_AD
                wanted_P[index] = weights[place] * pass_length(given_AD, each.layout.examples, self._longest_row)
        gradient_TD, layers = self._uploaded().backward(graph, self._gpu.tensor(gradient_AD))
        lengths_P = torch.stack([torch.linalg.vector_norm(x, dim=1, dtype=torch.float32) for x in layers]).norm(dim=0)
        scales_P1 = torch.where(lengths_P > SHORTEST, self._gpu.tensor(wanted_P) / lengths_P, 0)[:, None].clone()
        added_LN = torch.stack([scaled_sum(own_PN, scales_P1) for own_PN in layers])
        encoded = self._encode(gradient_TD, [rows for x, rows, _ in with_rows(passes) if x.with_loss], passes[0].codec)
        are_finite = download(lengths_P[:-1].isfinite())
        self._sum_LN = (
            added_LN if self._sum_LN is None else self._sum_LN.add_(added_LN)
        )  # last: the rest may be retried

        def replies() -> list[bytes | BadTensor]:
            wanted = iter(encoded())
            datas = [next(wanted) if each.with_loss else b"" for each in passes]
            both = zip(datas, *are_finite(), strict=True)
            return [data if is_finite else BadTensor("the gradient is not finite") for data, is_finite in both]

        return replies

    def _uploaded(self) -> Chain:
        self._chain = self._chain or self._gpu.chain(self._prepared_LP)
        return self._chain

    def _through_layers(self, input_TD: Tensor, layouts: list[Layout], keep_graph: bool) -> tuple[Tensor, Graph]:
        filled_TD, at = (
            torch.nn.functional.pad(input_TD, (0, 0, 0, FILLER.positions)),
            self._gpu.positions([*layouts, FILLER]),
        )
        hidden_AD, graph = self._uploaded().forward(filled_TD, at, keep_graph)
        return hidden_AD.float(), graph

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

    def _decode(self, checked: list[Checked]) -> Tensor:
        gpu, passes, codec = self._gpu, [each.work for each in checked], checked[0].work.codec
        if self._has_blocks(codec):
            scales, levels = Blocks.join([each.hidden for each in passes], self.width, codec)
            input_TD = decode_rows(gpu.tensor(scales), gpu.tensor(levels), codec)
        else:
            rows = [decode(each.hidden, (each.layout.positions, self.width), codec) for each in passes]
            input_TD = gpu.tensor(np.concatenate(rows))
        if codec != Codec.INT4:
            return input_TD
        plain_2D = np.repeat(np.array([[0], [1]], np.float32), self.width, 1)
        columns_P2D = gpu.tensor(np.stack([plain_2D if each.columns is None else each.columns for each in checked]))
        owners_T = np.repeat(np.arange(len(passes)), [each.layout.positions for each in passes])
        columns_P2D[:, 1].clamp_(min=LEAST_SPREAD)
        mean_TD, spread_TD = columns_P2D[gpu.tensor(owners_T)].unbind(1)
        return mean_TD.addcmul(input_TD, spread_TD)

    def _encode(self, x: Tensor, tensors: list[slice], codec: Codec) -> Callable[[], list[bytes]]:
        if not tensors:
            return list
        if self._has_blocks(codec):
            wait = download(*encode_rows(x, codec))
            return lambda: [*map(Blocks(*wait()).bytes_of, tensors)]
        wait = download(x)
        return lambda: [encode(wait()[0][rows], codec) for rows in tensors]

    def _predictions(self, passes: list[Pass], hidden_AD: Tensor) -> Replies:
        codec = passes[0].codec
        if is_shortlisted(codec):
            chances_AC = np.pad(chances_of(passes, CHANCES), ((0, FILLER.answer_positions), (0, 0)))
            wait = download(*self._gpu.shortlist(hidden_AD, self._gpu.tensor(chances_AC)))
        else:
            wait = download(*self._gpu.predict(hidden_AD))
        with_loss = [answers for each, _, answers in with_rows(passes) if each.with_loss]
        hiddens = self._encode(hidden_AD, with_loss, hidden_codec(self._gpu.config, codec))
        form = Shortlist if is_shortlisted(codec) else MeanRow
        return lambda: encoded_predictions(passes, form(*wait()), hiddens())


@np.errstate(all="ignore")
def encoded_predictions(
    passes: Sequence[Pass], whole: Summary, hiddens: list[bytes]
) -> list[EncodedPrediction | BadTensor]:
    """The replies to passes of one codec, given the head's input of those that are `with_loss`.

    One thread serves a GPU, so the shortlists are encoded all at once.
    """
    codec, next_hidden = passes[0].codec, iter(hiddens)
    shortlists = encode_summary(whole, codec) if is_shortlisted(codec) else b""
    is_finite_A = np.isfinite(whole.log_sum_exp_A)
    replies: list[EncodedPrediction | BadTensor] = []
    for each, _, answers in with_rows(passes):
        hidden = next(next_hidden) if each.with_loss else b""
        if not is_finite_A[answers].all():
            replies.append(BadTensor("the prediction is not finite"))
        elif shortlists:
            own = shortlists[answers.start * SHORTLIST_BYTES : answers.stop * SHORTLIST_BYTES]
            replies.append(EncodedPrediction(own, hidden))
        else:
            replies.append(EncodedPrediction(encode_summary(part_of(whole, answers), codec), hidden))
    return replies
