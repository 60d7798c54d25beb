"""`model/layer.py` again, for autograd: only the forward pass, as one function that `torch.compile` can fuse."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional

from fleettune.model.architectures import Attention
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.gpu.packing import CHUNK
from fleettune.model.rope import rope_angles


class Frozen(NamedTuple):
    """One layer's weights."""

    matrices: dict[str, Tensor]
    biases: dict[str, Tensor]
    gains: dict[str, Tensor]


class Positions(NamedTuple):
    """A `Packing` on the GPU, and what one kind of attention needs besides."""

    owners_C: Tensor
    paths_EL: Tensor
    places_T: Tensor
    cosine: Tensor
    sine: Tensor
    visible_LL: Tensor | None  # only if there is a window


def positions(indices: Sequence[Tensor], attention: Attention, head_dim: int) -> Positions:
    owners_C, paths_EL, places_T = indices
    longest, device, visible_LL = paths_EL.shape[1], paths_EL.device, None
    cosine, sine = (torch.tensor(x[:longest], device=device) for x in rope_angles(attention.rope, head_dim, longest))
    if attention.window:
        visible_LL = torch.ones(longest, longest, dtype=torch.bool, device=device).tril().triu(1 - attention.window)
    at = Positions(owners_C, paths_EL, places_T, cosine, sine, visible_LL)
    for x, dimensions in zip(at, ([0], [0, 1], [0], [0], [0], [0, 1]), strict=True):
        if x is not None:
            of_any_size(x, dimensions)
    return at


def of_any_size(x: Tensor, dimensions: Sequence[int] = (0,)) -> Tensor:
    """Tells the compiler that these sizes will vary. All others are constants to it."""
    for dimension in dimensions:
        torch._dynamo.maybe_mark_dynamic(x, dimension)
    return x


class _Product(torch.autograd.Function):
    """x @ w.T. The gradient of `w` goes to `probe_POI`, whose values are never read, and is each pass's apart."""

    @staticmethod
    def forward(context: Any, x_TI: Tensor, w_OI: Tensor, probe_POI: Tensor, owners_C: Tensor) -> Tensor:
        context.save_for_backward(x_TI, w_OI, probe_POI, owners_C)
        return x_TI @ w_OI.T

    @staticmethod
    def backward(context: Any, gradient_TO: Tensor) -> tuple[Tensor | None, ...]:
        x_TI, w_OI, probe_POI, owners_C = context.saved_tensors
        chunks_COI = gradient_TO.unflatten(0, (-1, CHUNK)).mT @ x_TI.unflatten(0, (-1, CHUNK))
        passes_POI = probe_POI.new_zeros(probe_POI.shape).index_add(0, owners_C, chunks_COI.float())
        return gradient_TO @ w_OI, None, passes_POI, None


def layer(
    x_TD: Tensor, factors_N: Tensor, probe_PN: Tensor, frozen: Frozen, at: Positions, config: ModelConfig
) -> Tensor:
    """The residual stream, the norms and RoPE are in float32, and the rest in the factors' type.

    The layer's N parameters lie end to end. The gradient of `probe_PN` is theirs, for each pass.
    """
    dtype, widths = factors_N.dtype, [width for name in PROJECTIONS for width in config.shape(name)[::-1]]
    rank = len(factors_N) // sum(widths)
    factors, probes = (x.split([rank * width for width in widths], -1) for x in (factors_N, probe_PN))

    def project(name: str, x: Tensor) -> Tensor:
        index, x = 2 * PROJECTIONS.index(name), x.to(dtype)
        a, b, probe_a, probe_b = (y.unflatten(-1, (rank, -1)) for y in (*factors[index:][:2], *probes[index:][:2]))
        adapted = _Product.apply(_Product.apply(x, a, probe_a, at.owners_C), b.T, probe_b.mT, at.owners_C)
        return functional.linear(x, frozen.matrices[name], frozen.biases.get(name)) + adapted

    def normalize(role: str, x: Tensor) -> Tensor:
        if (gain := frozen.gains.get(role)) is None:
            return x
        return functional.rms_norm(x.float(), gain.shape, gain, config.norm_epsilon)

    def turned(x: Tensor) -> Tensor:
        first, second = x.chunk(2, -1)
        return torch.cat([first * at.cosine - second * at.sine, second * at.cosine + first * at.sine], -1).to(dtype)

    normed_TD = normalize("attention_input", x_TD)
    q, k, v = (project(name, normed_TD).float().unflatten(1, (-1, config.head_dim)) for name in "qkv")
    q, k, v = (x[at.paths_EL].transpose(1, 2) for x in (normalize("query", q), normalize("key", k), v))
    k, v = (x.repeat_interleave(config.heads // config.kv_heads, 1) for x in (turned(k), v.to(dtype)))
    attended = functional.scaled_dot_product_attention(
        turned(q), k, v, at.visible_LL, is_causal=at.visible_LL is None, scale=config.score_scale
    )
    attended_TO = attended.transpose(1, 2).flatten(2).flatten(0, 1).float()[at.places_T]
    x_TD = x_TD + normalize("attention_output", project("o", attended_TO))
    normed_TD = normalize("mlp_input", x_TD)
    gate_TF = project("gate", normed_TD)
    gate_TF = functional.silu(gate_TF) if config.activation == "silu" else functional.gelu(gate_TF, approximate="tanh")
    return x_TD + normalize("mlp_output", project("down", gate_TF * project("up", normed_TD)))
