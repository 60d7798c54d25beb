"""The layers above the cut and the head, at a version's whole rank, for many devices' passes at once.

The passes go through the layers as one batch, in which no position's result depends on another pass's. Only the last
sum over positions, which gives the factors' gradient, is taken for each pass apart, so that each can be scaled to a
set length before it joins the sum.
"""

import math
import mmap
from collections.abc import Sequence
from copy import copy
from functools import cached_property, lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple, Self

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import factor_widths, keys_of
from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec, decode_activations, decode_flat, encode
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import graph_bytes, server_flops
from fleettune.model.gradient_sum import GradientSum, Place, Share, pieces
from fleettune.model.kernels import for_projection
from fleettune.model.kernels.portable import Norm, count_runs
from fleettune.model.layer import Graph, Layer
from fleettune.model.prediction import (
    EncodedPrediction,
    MeanRow,
    Prediction,
    Summary,
    chances_for,
    encode_summary,
    has_hidden,
    hidden_codec,
    is_shortlisted,
    part_of,
)
from fleettune.model.projection import Start
from fleettune.model.recipe import pass_length
from fleettune.model.stack import Layers, Stack
from fleettune.model.weights import Weight

ROUNDING = 1.25
_GROUP_FLOPS = 2e11
"""About half a second of a core."""


class Pass(NamedTuple):
    """One device's batch, as it came off the wire. Its layout has been checked."""

    layout: Layout
    hidden: bytes
    columns: bytes
    codec: Codec
    with_loss: bool


class Activations(NamedTuple):
    """What a backward call needs from its forward call. It serves once."""

    passes: Sequence[Pass]
    layout: Layout
    input_TD: Floats
    output_AD: Floats
    graphs: list[Graph]  # empty if they must be worked out again


class ServerHalf:
    """A replica's weights as one engine computes with them, and the sum of the gradients that it has found there."""

    _prepared_LP: Floats

    def __init__(self, base: BaseModel, version: Adapter, cut: int, exact: bool = True) -> None:
        if not 1 <= cut < base.config.layers:
            raise ValueError(f"cannot cut {base.config.layers} layers at {cut}")
        self._base, self._exact, self.width, layers = base, exact, base.config.width, range(cut, base.config.layers)
        self._run = kernels.for_model(base.config, exact)
        version = {key: factors for key, factors in version.items() if key[0] in layers}
        self._longest_row = longest_row(base.head)
        self._cut, self._rank = cut, len(version[cut, "down"].a_RI)
        self._start = Start(base, version, self._rank, is_steady=True)
        self._layers = layers
        self._floats = [self._rank * sum(factor_widths(base.config, layer)) for layer in layers]
        self.layer_floats = max(self._floats)
        """The size of a layer's row in a sum. A layer with fewer values uses the start of its row."""
        self._adding: GradientSum | None = None
        self._norm = Norm(base.final_norm, base.config.norm_epsilon)
        self._sum: Floats | None = None
        self.group_positions = min(max(int(_GROUP_FLOPS / server_flops(base.config, cut, self._rank, 0.2)), 128), 1024)
        """How many positions one forward call should have. With fewer, reading the matrices is most of its time, and
        with more, its tensors leave the cache."""

    @cached_property
    def _own_stack(self) -> Stack:
        """A copy of the version. A half that is only a template, for `prepare` and `at`, never makes it."""
        return Stack(self._start, self._layers, self._run)

    @cached_property
    def _stack(self) -> Layers:
        return self._own_stack

    @cached_property
    def _prepared_shapes(self) -> list[dict[str, list[tuple[int, int]]]]:
        def shapes(name: str) -> list[tuple[int, int]]:
            return for_projection(self._run, name).prepared_shapes(*self._base.config.shape(name), self._rank)

        return [{name: shapes(name) for name in self._base.config.projections(layer)} for layer in self._layers]

    @cached_property
    def _places(self) -> list[list[Place]]:
        """Of each layer's factors, in its row of a sum."""
        config, layers = self._base.config, []
        for layer in self._layers:
            places, start = [], 0
            for name in config.projections(layer):
                for width in config.shape(name)[::-1]:
                    places.append(Place(start, (self._rank, width), for_projection(self._run, name)))
                    start += self._rank * width
            layers.append(places)
        return layers

    @cached_property
    def prepared_floats(self) -> int:
        """The size of a row that holds any one layer's weights, once they are prepared."""
        return max(sum(math.prod(x) for shapes in own.values() for x in shapes) for own in self._prepared_shapes)

    def load(self, parameters: bytes) -> None:
        """Sets the weights from `encode_flat`'s bytes. No forward call may still be waiting for its backward one."""
        self._own_stack.write(decode_flat(parameters, self._exact))

    def prepare(self, layer: int, parameters_N: Floats, prepared_P: Floats) -> None:
        """Writes a layer's weights as halves like this one compute with them. Layer 0 is the first above the cut."""
        widths = factor_widths(self._base.config, self._layers[layer])
        factors = pieces(parameters_N, [(self._rank, width) for width in widths])
        for name, parts in self._parts(layer, prepared_P).items():
            weight = self._base.matrix(self._layers[layer], name)
            for_projection(self._run, name).prepare(weight, Factors(next(factors), next(factors)), parts)

    def at(self, prepared_LP: Floats) -> Self:
        """A half like this one, whose weights are the prepared layers in that memory. `refresh` it before use."""
        twin, layers = copy(self), [Layer(self._start, i, self._start.version, self._run) for i in self._layers]
        for row, (layer, prepared_P) in enumerate(zip(layers, prepared_LP, strict=True)):
            layer.use(self._parts(row, prepared_P))
        twin._stack, twin._sum, twin._adding = Layers(layers), None, None
        return twin

    def _parts(self, layer: int, prepared_P: Floats) -> dict[str, list[Floats]]:
        own = self._prepared_shapes[layer]
        parts = pieces(prepared_P, [shape for shapes in own.values() for shape in shapes])
        return {name: [next(parts) for _ in shapes] for name, shapes in own.items()}

    def refresh(self) -> None:
        """Its prepared weights have changed. A core reads them where they lie, so it has nothing to do."""

    def begin_sum(self, total: Floats) -> None:
        """After each later `backward`, that memory holds the sum of the gradients from now on, as `plain` reads it.

        It has `layer_floats` for each layer. Until the first, it holds what it held.
        """
        self._sum, self._adding = total, None

    def write_sum(self) -> Sequence[None]:
        """Brings the sum's memory up to date, once the result has been read. Only a GPU adds anywhere else."""
        return ()

    def plain(self, layer: int, total_N: Floats) -> Floats:
        """Turns a layer's row of a sum, or of several added up, into the weights' own layout. It may work in place."""
        for place in self._places[layer]:
            place.run.rotate_back(place.of(total_N))
        return total_N[: self._floats[layer]]

    def take_sum(self) -> Floats | None:
        """The gradients added since this was last called, laid out as the weights are."""
        taken, self._sum, self._adding = self._sum, None, None
        return None if taken is None else self._end_to_end(taken)

    def _end_to_end(self, total: Floats) -> Floats:
        return np.concatenate([self.plain(*each) for each in enumerate(total.reshape(len(self._layers), -1))])

    def graph_bytes(self, layouts: Sequence[Layout]) -> int:
        """What keeping these passes' graph takes."""
        return graph_bytes(self._base.config, self._cut, sum(each.positions for each in layouts))

    def predict(self, hidden_TD: Floats, layout: Layout) -> Prediction:
        """A forward pass that no backward pass will follow."""
        hidden_AD = self._run.normalize(self._stack.forward(hidden_TD, layout, keep_graph=False)[0], self._norm)
        return Prediction(hidden_AD, self._run.log_sum_exp(self._base.head, hidden_AD, self._base.config.logit_cap))

    @np.errstate(all="ignore")
    def forward(
        self, passes: Sequence[Pass], keep_graph: bool
    ) -> tuple[Sequence[EncodedPrediction | BadTensor], Activations]:
        layout, errors = Layout.joined([each.layout for each in passes]), {}
        input_TD = np.zeros((layout.positions, self.width), np.float32)
        for index, (each, rows, _) in enumerate(with_rows(passes)):
            try:
                input_TD[rows] = decode_activations(each.hidden, each.columns, input_TD[rows].shape, each.codec)
            except BadTensor as error:
                errors[index] = BadTensor(str(error))  # its traceback would keep this frame's graphs in a cycle
        output_AD, graphs = self._stack.forward(input_TD, layout, keep_graph)
        hidden_AD, config = self._run.normalize(output_AD, self._norm), self._base.config
        summaries = self._summaries(passes, hidden_AD)
        replies: list[EncodedPrediction | BadTensor] = []
        for index, ((each, _, answers), summary) in enumerate(zip(with_rows(passes), summaries, strict=True)):
            if index in errors or not all(np.isfinite(part).all() for part in summary):
                replies.append(errors.get(index) or BadTensor("the prediction from these activations is not finite"))
                continue
            is_sent = has_hidden(config, each.with_loss)
            hidden = encode(hidden_AD[answers], hidden_codec(config, each.codec)) if is_sent else b""
            replies.append(EncodedPrediction(encode_summary(summary, each.codec), hidden))
        return replies, Activations(passes, layout, input_TD, output_AD, graphs)

    @np.errstate(all="ignore")
    def backward(
        self, activations: Activations, gradients: Sequence[Floats | None], weights: Sequence[float]
    ) -> Sequence[bytes | BadTensor | None]:
        """Adds each pass's gradient to the sum, at a length of its weight times `pass_length`.

        Returns each one's gradient at the cut, which is not scaled, and is empty unless the pass is `with_loss`.
        """
        passes, layout, input_TD, output_AD, graphs = activations
        if all(gradient is None for gradient in gradients):
            if self._sum is not None and not self._adding:
                self._sum.fill(0)
            return [None] * len(passes)
        gradient_AD = np.zeros_like(output_AD)
        for (_, _, answers), gradient in zip(with_rows(passes), gradients, strict=True):
            if gradient is not None:
                gradient_AD[answers] = gradient
        graphs = graphs or self._stack.forward(input_TD, layout)[1]
        gradient_AD = self._run.normalize_gradient(output_AD, self._norm, gradient_AD)
        gradient_TD, outers = self._stack.backward_unsummed(graphs, gradient_AD)
        shares = {}
        for index, (each, rows, answers) in enumerate(with_rows(passes)):
            if (given_AD := gradients[index]) is not None:
                length = weights[index] * pass_length(given_AD, each.layout.examples, self._longest_row)
                shares[index] = Share(rows, answers, length)
        replies: list[bytes | BadTensor | None] = [None] * len(passes)
        lengths = self._gradient_sum().add(outers, layout.positions, list(shares.values()))
        for (index, share), length in zip(shares.items(), lengths, strict=True):
            if math.isfinite(length):
                each = passes[index]
                replies[index] = encode(gradient_TD[share.rows], each.codec) if each.with_loss else b""
            else:
                replies[index] = BadTensor("the gradient of these activations is not finite")
        return replies

    def _gradient_sum(self) -> GradientSum:
        if self._sum is None:
            self._sum = self._run.empty(len(self._layers), self.layer_floats).ravel()
        if not self._adding:
            places = [
                place._replace(start=row * self.layer_floats + place.start)
                for row, own in enumerate(self._places)
                for place in own
            ]
            self._adding = GradientSum(self._run, places, self._sum, fits_cache=self._base.config.is_small)
        return self._adding

    def _summaries(self, passes: Sequence[Pass], hidden_AD: Floats) -> list[Summary]:
        """Each pass's, in the form of its codec. A product seldom has both forms, and then both are made for all."""
        head, cap = self._base.head, self._base.config.logit_cap
        if any(is_shortlisted(each.codec) for each in passes):
            shortlist = self._run.shortlist(head, hidden_AD, chances_of(passes, count_runs(head.shape[0])), cap)
        if not all(is_shortlisted(each.codec) for each in passes):
            mean_row = MeanRow(*self._run.predict(head, hidden_AD, cap))
        return [
            part_of(shortlist if is_shortlisted(each.codec) else mean_row, answers)
            for each, _, answers in with_rows(passes)
        ]


def chances_of(passes: Sequence[Pass], count: int) -> Floats:
    """So many for each of their answer positions."""
    return np.concatenate([chances_for(each.hidden, each.layout.answer_positions, count) for each in passes])


def with_rows(passes: Sequence[Pass]) -> list[tuple[Pass, slice, slice]]:
    """Each pass with its rows among all the positions, and among the answers'."""
    rows = pairwise(accumulate((each.layout.positions for each in passes), initial=0))
    answers = pairwise(accumulate((each.layout.answer_positions for each in passes), initial=0))
    return [(each, slice(*own), slice(*asked)) for each, own, asked in zip(passes, rows, answers, strict=True)]


def warm_up(half: ServerHalf) -> None:
    """A first pass packs the frozen matrices, or compiles the GPU's layer, which takes longer than a device waits."""
    layout = Layout((21,) * 3, (4,) * 3)
    hidden_TD = np.random.default_rng(0).standard_normal((layout.positions, half.width), np.float32)
    passes = [Pass(layout, encode(hidden_TD, Codec.INT8), b"", Codec.INT8, True)] * max(2, half.group_positions // 512)
    gradients = [hidden_TD[: layout.answer_positions]] * len(passes)
    twin = half.at(_zero_pages(len(half._layers), half.prepared_floats))
    twin.refresh()
    twin.begin_sum(_zero_pages(len(half._layers), half.layer_floats).ravel())
    twin.backward(twin.forward(passes, True)[1], gradients, [1.0] * len(passes))


def _zero_pages(rows: int, columns: int) -> Floats:
    """Unlike the heap's memory, they go back to the system when they are dropped."""
    return np.ndarray((rows, columns), np.float32, mmap.mmap(-1, 4 * rows * columns, mmap.MAP_PRIVATE))


def blank_adapter(config: ModelConfig, rank: int) -> Adapter:
    """Zeros that take no memory, from which to make a template."""
    return {
        key: Factors(*(np.broadcast_to(np.float32(0), (rank, width)) for width in config.shape(key[1])[::-1]))
        for key in keys_of(config, range(config.layers))
    }


@lru_cache(maxsize=1)
def longest_row(head: Weight) -> float:
    return max(float(np.linalg.norm(tile, axis=1).max()) for _, tile in head.tiles())


def is_possible_gradient(gradient_AD: Floats, longest_head_row: float) -> bool:
    """Each row of a true one is a mean of the head's rows less one of them, over the number of rows."""
    with np.errstate(over="ignore"):
        longest = math.sqrt(np.vecdot(gradient_AD, gradient_AD).max())
    return longest * len(gradient_AD) <= 2 * longest_head_row * ROUNDING
