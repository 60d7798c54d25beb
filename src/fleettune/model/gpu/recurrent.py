"""`mixers/convolution.py` and `mixers/delta_net.py` again, for a GPU, in PyTorch's own operations.

Their gradients come from autograd, which works the mixer out again, so a graph keeps only its input. Rows are fetched
by index, and a row of zeros after the last stands for what lies outside an example. So nothing, not even a NaN, passes
between examples.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from fleettune.model.batch import Layout
from fleettune.model.chunks import Chunk, chunks_of
from fleettune.model.config import ModelConfig
from fleettune.model.mixers.delta_net import LENGTH_EPSILON

CHUNK = 64


class Order(NamedTuple):
    """Which rows follow which, in a product."""

    earlier_RT: Tensor  # for each row, the one that is 1, 2, ... R positions before it
    rows_PC: Tensor  # those of each of the P chunks, in order of depth
    places_T: Tensor  # each row's place among those
    parents: list[Tensor]  # for each depth, where its chunks' parents are among the chunks of the depth before

    @classmethod
    def of(cls, layout: Layout, taps: int, upload: Callable[[np.ndarray], Tensor]) -> "Order":
        chunks, outside = chunks_of(layout, CHUNK), layout.positions
        previous = np.arange(-1, outside)
        previous[outside] = outside
        by_depth, parents = dict[int, list[Chunk]](), dict[int, list[int]]()
        for chunk in chunks:
            previous[chunk.rows.start] = chunk.before[-1] if chunk.depth else outside
            by_depth.setdefault(chunk.depth, []).append(chunk)
            parents.setdefault(chunk.depth, []).append(len(by_depth[chunk.depth - 1]) - 1 if chunk.depth else 0)
        earlier_JT = [np.arange(outside)]
        while len(earlier_JT) < taps:
            earlier_JT.append(previous[earlier_JT[-1]])
        bounds_P2 = np.array([(each.rows.start, each.rows.stop) for level in by_depth.values() for each in level])
        rows_PC = bounds_P2[:, :1] + np.arange(CHUNK)
        rows_PC[rows_PC >= bounds_P2[:, 1:]] = outside
        places_T = np.argsort(rows_PC, axis=None)[:outside]
        levels = [upload(np.array(each)) for each in parents.values()]
        return cls(upload(np.array(earlier_JT)[1:]), upload(rows_PC), upload(places_T), levels)

    @staticmethod
    def most_bytes(layout: Layout, taps: int) -> int:
        chunks = len(layout.lengths) + np.count_nonzero(layout.shared) + layout.positions // CHUNK
        return 8 * (taps * layout.positions + (CHUNK + 1) * int(chunks))


Arithmetic = Callable[[Tensor, Order, Mapping[str, Tensor], ModelConfig], Tensor]
"""Mixes the first projection's output, in float32, given the layer's constants."""


def convolution(wide_TO: Tensor, order: Order, constants: Mapping[str, Tensor], _: ModelConfig) -> Tensor:
    in_gate_TD, out_gate_TD, x_TD = wide_TO.chunk(3, 1)
    return out_gate_TD * (_convolve(in_gate_TD * x_TD, constants["taps"], order) + constants.get("taps_bias", 0))


def delta_net(wide_TO: Tensor, order: Order, constants: Mapping[str, Tensor], config: ModelConfig) -> Tensor:
    shape, names = config.delta, ("delta_qkv", "delta_gate", "delta_strength", "delta_decay")
    qkv_TO, gate_TI, strengths_TH, decays_TH = wide_TO.split([config.shape(name)[0] for name in names], 1)
    activated_TO = functional.silu(_convolve(qkv_TO, constants["taps"], order))
    q, k, v = activated_TO.split([shape.keys, shape.keys, shape.values], 1)

    def of_length_one(x: Tensor) -> Tensor:
        x_TGK = x.unflatten(1, (-1, shape.key_dim))
        x_TGK = x_TGK * (x_TGK.square().sum(2, keepdim=True) + LENGTH_EPSILON).rsqrt()
        return x_TGK.repeat_interleave(shape.sharers, 1)

    log_decays_TH = -constants["log_rates"].exp() * functional.softplus(decays_TH + constants["decay_bias"])
    read_THV = _delta_rule(
        order,
        of_length_one(q) * shape.key_dim**-0.5,
        of_length_one(k),
        v.unflatten(1, (-1, shape.value_dim)),
        strengths_TH.sigmoid()[..., None],
        log_decays_TH[..., None],
    )
    normed_THV = read_THV * (read_THV.square().mean(2, keepdim=True) + config.norm_epsilon).rsqrt()
    return (normed_THV * constants["head_gain"]).flatten(1) * functional.silu(gate_TI)


ARITHMETIC: dict[str, Arithmetic] = {"convolution": convolution, "delta_net": delta_net}


def _convolve(x_TC: Tensor, taps_JC: Tensor, order: Order) -> Tensor:
    out_TC, padded = x_TC * taps_JC[-1], _with_zeros(x_TC)
    for back, rows_T in enumerate(order.earlier_RT, 1):
        out_TC = out_TC.addcmul(padded.index_select(0, rows_T), taps_JC[-1 - back])
    return out_TC


def _delta_rule(order: Order, *inputs: Tensor) -> Tensor:
    """As `kernels/delta_rule.py`. All chunks' systems are solved at once, and then states go from depth to depth."""
    queries, keys, values, strengths, log_decays = (_with_zeros(x)[order.rows_PC].transpose(1, 2) for x in inputs)
    logs, identity = log_decays.cumsum(2), torch.eye(CHUNK, device=keys.device)
    between = (logs - logs.mT).tril().exp().tril()
    system = (strengths * (keys @ keys.mT) * between).tril(-1) + identity
    solver = torch.linalg.solve_triangular(system, identity, upper=False, unitriangular=True) * strengths.mT
    whole = queries, keys, values, solver, (queries @ keys.mT) * between, logs.exp(), (logs[:, :, -1:] - logs).exp()
    parts = zip(*(x.split(list(map(len, order.parents))) for x in whole), strict=True)
    states, outputs = keys.new_zeros(1, keys.shape[1], keys.shape[3], values.shape[3]), []
    for parents_P, part in zip(order.parents, parts, strict=True):
        queries, keys, values, solver, weights, since_start, until_end = part
        states = states.index_select(0, parents_P)
        corrections = solver @ (values - since_start * (keys @ states))
        outputs.append(weights @ corrections + since_start * (queries @ states))
        states = since_start[:, :, -1:] * states + keys.mT @ (until_end * corrections)
    return torch.cat(outputs).transpose(1, 2).flatten(0, 1).index_select(0, order.places_T)


def _with_zeros(x: Tensor) -> Tensor:
    return torch.cat([x, x.new_zeros(1, *x.shape[1:])])
