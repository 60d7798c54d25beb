"""Causal attention over examples of any lengths, end to end. No example's values can reach another's.

An example's queries are the last of its positions. FlashAttention computes it where it can, and `_plain` says how.
"""

from itertools import pairwise
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.func import vjp


class Examples(NamedTuple):
    query_bounds: Tensor
    key_bounds: Tensor
    most_queries: int
    most_keys: int
    window: int | None
    scale: float


def attend(qkv: tuple[Tensor, ...], at: Examples) -> tuple[Tensor, ...]:
    """The output, and then whatever else `attend_gradient` needs."""
    if not _suits_flash(qkv[0]):
        return (_plain(qkv, at),)
    return torch.ops.aten._flash_attention_forward(*qkv, *at[:4], 0.0, True, False, **_options(at))[:4]


def attend_gradient(
    qkv: tuple[Tensor, ...], at: Examples, attended: tuple[Tensor, ...], gradient: Tensor
) -> tuple[Tensor, ...]:
    if not _suits_flash(qkv[0]):
        return vjp(lambda *qkv: _plain(qkv, at), *qkv)[1](gradient)
    output, log_sum_exp, *random_state = attended
    given = gradient, *qkv, output, log_sum_exp, *at[:4], 0.0, True, *random_state
    return torch.ops.aten._flash_attention_backward(*given, **_options(at))


def _suits_flash(q: Tensor) -> bool:
    return q.is_cuda and q.dtype != torch.float32 and q.shape[-1] % 8 == 0


def _options(at: Examples) -> dict[str, Any]:
    return {"scale": at.scale, "window_size_left": (at.window or 0) - 1, "window_size_right": 0}


def _plain(qkv: tuple[Tensor, ...], at: Examples) -> Tensor:
    queries, keys = ([stop - first for first, stop in pairwise(x.tolist())] for x in at[:2])
    outputs = []
    for q, k, v in zip(*map(torch.split, qkv, (queries, keys, keys)), strict=True):
        earlier = len(k) - len(q)
        visible = q.new_ones(len(q), len(k), dtype=torch.bool).tril(earlier).triu(earlier + 1 - (at.window or len(k)))
        given = *(x.transpose(0, 1)[None] for x in (q, k, v)), visible
        output = torch.nn.functional.scaled_dot_product_attention(*given, scale=at.scale, enable_gqa=True)
        outputs.append(output[0].transpose(0, 1))
    return torch.cat(outputs)
