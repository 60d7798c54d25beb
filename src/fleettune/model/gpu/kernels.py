"""What lies between the matrix products. Each function is compiled for a GPU, and computes in float32."""

from collections.abc import Callable
from functools import wraps
from typing import Any

import torch
from torch import Tensor


def fused(function: Callable[..., Any]) -> Callable[..., Any]:
    compiled = torch.compile(function)

    @wraps(function)
    def run(first: Tensor, *rest: Any) -> Any:
        return (compiled if first.is_cuda else function)(first, *rest)

    return run


@fused
def rms_norm(x_TD: Tensor, gain_D: Tensor, epsilon: float) -> Tensor:
    wide_TD = x_TD.float()
    return (wide_TD * _inverse_rms(wide_TD, epsilon) * gain_D).to(x_TD.dtype)


@fused
def rms_norm_gradient(x_TD: Tensor, gain_D: Tensor, epsilon: float, gradient_TD: Tensor, bypass_TD: Tensor) -> Tensor:
    """`bypass_TD` is the gradient that went round the block."""
    wide_TD = x_TD.float()
    inverse_T1 = _inverse_rms(wide_TD, epsilon)
    scaled_TD = gradient_TD * gain_D * inverse_T1
    along_T1 = (scaled_TD * wide_TD).mean(1, keepdim=True) * inverse_T1**2
    return (bypass_TD + scaled_TD - wide_TD * along_T1).to(x_TD.dtype)


@fused
def gated(gate_TF: Tensor, up_TF: Tensor) -> Tensor:
    return (torch.nn.functional.silu(gate_TF.float()) * up_TF).to(up_TF.dtype)


@fused
def gated_gradient(gate_TF: Tensor, up_TF: Tensor, gradient_TF: Tensor) -> tuple[Tensor, ...]:
    """The product again, and the gradients of the gate and of what it gates."""
    sigmoid_TF = gate_TF.float().sigmoid()
    silu_TF = sigmoid_TF * gate_TF
    results = silu_TF * up_TF, sigmoid_TF * (1 + gate_TF.float() - silu_TF) * up_TF * gradient_TF, silu_TF * gradient_TF
    return tuple(result.to(up_TF.dtype) for result in results)


@fused
def spread(q: Tensor, k: Tensor, v: Tensor, rows_EL: Tensor, turns: Tensor) -> tuple[Tensor, ...]:
    """From packed positions to (example, place, head, value), with queries and keys rotated."""
    q, k, v = (x.unflatten(1, (-1, turns.shape[-1]))[rows_EL] for x in (q, k, v))
    cosine, sine = turns[:, : rows_EL.shape[1]]
    return _rotate(q, cosine, sine), _rotate(k, cosine, sine), v


@fused
def spread_gradient(q: Tensor, k: Tensor, v: Tensor, example_T: Tensor, place_T: Tensor, turns: Tensor) -> list[Tensor]:
    q, k, v = (x[example_T, place_T] for x in (q, k, v))
    cosine, sine = turns[:, place_T]
    return [x.flatten(1) for x in (_rotate(q, cosine, -sine), _rotate(k, cosine, -sine), v)]


@fused
def gather(x_ELHK: Tensor, example_T: Tensor, place_T: Tensor) -> Tensor:
    return x_ELHK[example_T, place_T].flatten(1)


@fused
def gather_gradient(gradient_THK: Tensor, rows_EL: Tensor, real_EL: Tensor) -> Tensor:
    return torch.where(real_EL[:, :, None, None], gradient_THK[rows_EL], 0)


@fused
def unnormalized_softmax(logits_AV: Tensor, dtype: torch.dtype) -> tuple[Tensor, Tensor, Tensor]:
    """The weights, their sum and the peak logit. The largest weight is 1, which rounding leaves exact."""
    peak_A1 = logits_AV.amax(1, keepdim=True)
    weights_AV = (logits_AV - peak_A1).exp()
    return weights_AV.to(dtype), weights_AV.sum(1, keepdim=True), peak_A1


def _inverse_rms(x_TD: Tensor, epsilon: float) -> Tensor:
    return (x_TD.square().mean(1, keepdim=True) + epsilon).rsqrt()


def _rotate(x: Tensor, cosine: Tensor, sine: Tensor) -> Tensor:
    """`sine` has its first half negated."""
    return (x * cosine + x.roll(x.shape[-1] // 2, -1) * sine).to(x.dtype)
