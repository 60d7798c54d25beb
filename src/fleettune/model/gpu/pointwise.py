"""The parts of a model between its products. On a GPU each is compiled, for any number of rows.

All compute in float32, and round once. Their gradients come from autograd, and work the part out again on the way,
so that a graph need not keep its output.
"""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast

import torch
from torch import Tensor
from torch.func import vjp
from torch.nn import functional

from fleettune.model.config import ModelConfig

F = TypeVar("F", bound=Callable[..., Any])
Gains = tuple[Tensor | None, Tensor | None]

COMPILED_ON = {"cuda"}
SOFTMAX_TIMES = 256.0
"""Keeps the weights of unlikely words above what float16 rounds to zero."""


def compiled(part: F) -> F:
    fused = torch.compile(part, fullgraph=True)

    @wraps(part)
    def call(*given: Any) -> Any:
        if given[0].device.type not in COMPILED_ON:
            return part(*given)
        for x in given:
            if isinstance(x, Tensor) and x.ndim > 1:
                torch._dynamo.maybe_mark_dynamic(x, 0)
        return fused(*given)

    return cast(F, call)


def _normalize(x: Tensor, gain: Tensor | None, config: ModelConfig) -> Tensor:
    x = x.float()
    return x if gain is None else x * (x.square().mean(-1, keepdim=True) + config.norm_epsilon).rsqrt() * gain


@compiled
def join(stream_TD: Tensor, added_TD: Tensor, gains: Gains, config: ModelConfig) -> tuple[Tensor, Tensor, Tensor]:
    """Adds one block's output to the stream. Returns that, a rounded copy to keep, and the next block's input.

    The gains are of the norms on that output and that input.
    """
    stream_TD = stream_TD + _normalize(added_TD, gains[0], config)
    return stream_TD, stream_TD.to(added_TD.dtype), _normalize(stream_TD, gains[1], config).to(added_TD.dtype)


@compiled
def join_gradient(
    kept_TD: Tensor, added_TD: Tensor | None, of_stream: Tensor, of_input: Tensor, gains: Gains, config: ModelConfig
) -> tuple[Tensor, Tensor, Tensor]:
    """The gradients of the stream and of what was added, and the next block's input again."""
    input_TD, pull = vjp(lambda x: _normalize(x, gains[1], config), kept_TD.float())
    of_added = of_stream = of_stream + pull(of_input.float())[0]
    if added_TD is not None:
        (of_added,) = vjp(lambda x: _normalize(x, gains[0], config), added_TD)[1](of_stream)
    return of_stream, of_added.to(kept_TD.dtype), input_TD.to(kept_TD.dtype)


def _heads(qkv_TO: Tensor, angles_T2H: Tensor, gains: Gains, config: ModelConfig) -> tuple[Tensor, ...]:
    def turned(x: Tensor, gain: Tensor | None) -> Tensor:
        normed = _normalize(x.flatten(1) if config.norms_span_heads else x, gain, config).view_as(x)
        (first, second), (cosine, sine) = _halves(normed, config), angles_T2H.chunk(2, 1)
        return torch.cat([first * cosine - second * sine, second * cosine + first * sine], -1).to(x.dtype)

    q, k, v = qkv_TO.unflatten(1, (-1, config.head_dim)).split([config.heads, config.kv_heads, config.kv_heads], 1)
    return turned(q, gains[0]), turned(k, gains[1]), v.contiguous()


def _halves(x: Tensor, config: ModelConfig) -> tuple[Tensor, ...]:
    """Of each head, in the order that `rope.head_order` gives. No family turns a different share in each layer."""
    rope = config.attention[0].rope
    if not rope or rope.share == 1:
        return x.chunk(2, -1)
    turned, passed = x.tensor_split([int(config.head_dim * rope.share)], -1)
    return tuple(torch.cat(parts, -1) for parts in zip(turned.chunk(2, -1), passed.chunk(2, -1), strict=True))


heads = compiled(_heads)
"""The queries, keys and values, with their norms and RoPE."""


@compiled
def heads_gradient(
    qkv_TO: Tensor, angles_T2H: Tensor, of_q: Tensor, of_k: Tensor, of_v: Tensor, gains: Gains, config: ModelConfig
) -> Tensor:
    return vjp(lambda x: _heads(x, angles_T2H, gains, config), qkv_TO)[1]((of_q, of_k, of_v))[0]


def _gate(gate_up_TO: Tensor, config: ModelConfig) -> Tensor:
    gate_TF, up_TF = gate_up_TO.float().chunk(2, 1)
    gate_TF = functional.silu(gate_TF) if config.activation == "silu" else functional.gelu(gate_TF, approximate="tanh")
    return (gate_TF * up_TF).to(gate_up_TO.dtype)


gate = compiled(_gate)


@compiled
def gate_gradient(gate_up_TO: Tensor, of_product: Tensor, config: ModelConfig) -> tuple[Tensor, Tensor]:
    """The gradient, and the gated product again."""
    product_TF, pull = vjp(lambda x: _gate(x, config), gate_up_TO)
    return pull(of_product)[0], product_TF


def softmax_of_the_rest(logits_AV: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """The likeliest word, and among all the others, the log-sum-exp and `SOFTMAX_TIMES` their softmax.

    Only the exact and half codecs need it, so it is not worth compiling at each start.
    """
    best_A = logits_AV.argmax(1)
    is_best_AV = torch.arange(logits_AV.shape[1], device=logits_AV.device) == best_A[:, None]
    rest_AV = logits_AV.float().masked_fill(is_best_AV, -torch.inf)
    log_sum_exp_A = rest_AV.logsumexp(1)
    return best_A, log_sum_exp_A, (SOFTMAX_TIMES * (rest_AV - log_sum_exp_A[:, None]).exp()).to(logits_AV.dtype)


@compiled
def peak_of_each_block(logits_ABW: Tensor) -> Tensor:
    return logits_ABW.amax(2)


@compiled
def log_sum_exp_of_each_block(logits_ABW: Tensor) -> Tensor:
    return logits_ABW.float().logsumexp(2)


@compiled
def scaled_sum(own_PN: Tensor, scales_P1: Tensor) -> Tensor:
    """A row whose scale is zero may have any values."""
    return torch.where(scales_P1 == 0, 0, own_PN * scales_P1).sum(0)
