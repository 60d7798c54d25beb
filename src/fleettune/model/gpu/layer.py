"""`model/layer.py` again, for autograd: only the forward pass, as one function that `torch.compile` can fuse."""

from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from fleettune.model.architectures import Attention
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.rope import rope_angles


class Frozen(NamedTuple):
    """One layer's weights."""

    matrices: dict[str, Tensor]
    biases: dict[str, Tensor]
    gains: dict[str, Tensor]


class Positions(NamedTuple):
    cosine: Tensor
    sine: Tensor
    visible_TT: Tensor  # whether the row's position sees the column's


def positions(layout: Layout, attention: Attention, head_dim: int, device: torch.device) -> Positions:
    """A batch is a tree in depth-first order, so a position is seen by itself and the run of positions after it."""
    places_T, ends_T = np.zeros((2, layout.positions), np.int64)
    path, end = np.arange(0), 0
    for length, shared in zip(layout.lengths, layout.shared_lengths, strict=True):
        path = np.concatenate([path[:shared], np.arange(end, end := end + length - shared)])
        places_T[path], ends_T[path] = np.arange(length), end
    angles = (torch.tensor(x[places_T, None], device=device) for x in rope_angles(attention.rope, head_dim, end))
    rows, places, ends = torch.tensor(np.stack([np.arange(end), places_T, ends_T]), device=device)
    near = places[:, None] - places < (attention.window or end)
    return Positions(next(angles), next(angles), (rows <= rows[:, None]) & (rows[:, None] < ends) & near)


def layer(x_TD: Tensor, factors: list[Tensor], frozen: Frozen, at: Positions, config: ModelConfig) -> Tensor:
    """The residual stream, the norms and RoPE are in float32, and the rest in the factors' type."""
    dtype = factors[0].dtype

    def project(name: str, x: Tensor) -> Tensor:
        index, x = 2 * PROJECTIONS.index(name), x.to(dtype)
        y = functional.linear(x, frozen.matrices[name], frozen.biases.get(name))
        return torch.addmm(y, x @ factors[index].T, factors[index + 1])

    def normalize(role: str, x: Tensor) -> Tensor:
        if (gain := frozen.gains.get(role)) is None:
            return x
        return functional.rms_norm(x.float(), gain.shape, gain, config.norm_epsilon)

    def turned(x: Tensor) -> Tensor:
        first, second = x.chunk(2, -1)
        return torch.cat([first * at.cosine - second * at.sine, second * at.cosine + first * at.sine], -1).to(dtype)

    normed_TD = normalize("attention_input", x_TD)
    q, k, v = (project(name, normed_TD).unflatten(1, (-1, config.head_dim)) for name in "qkv")
    q, k = turned(normalize("query", q)), turned(normalize("key", k))
    k, v = (x.repeat_interleave(config.heads // config.kv_heads, 1) for x in (k, v))  # no masked kernel shares heads
    q, k, v = (x.transpose(0, 1)[None] for x in (q, k, v))
    attended = functional.scaled_dot_product_attention(q, k, v, at.visible_TT, scale=config.score_scale)
    x_TD = x_TD + normalize("attention_output", project("o", attended[0].transpose(0, 1).flatten(1)))
    normed_TD = normalize("mlp_input", x_TD)
    gate_TF = project("gate", normed_TD)
    gate_TF = functional.silu(gate_TF) if config.activation == "silu" else functional.gelu(gate_TF, approximate="tanh")
    return x_TD + normalize("mlp_output", project("down", gate_TF * project("up", normed_TD)))
