"""The kernels in plain numpy: the definition that the native builds are tested against, and the fallback."""

from collections.abc import Iterator

import numpy as np

from fleettune.model.arrays import Floats

Counts = tuple[int, ...]


def misalignment(x: Floats) -> int:
    """How many values to skip to reach the start of a cache line."""
    return -x.ctypes.data % 64 // x.itemsize


def multiply(a: Floats, b: Floats, start: Floats | None, out: Floats) -> None:
    if start is None:
        np.matmul(a, b, out=out)
    else:
        np.add(start, a @ b, out=out)


def rms_norm(x_TD: Floats, gain_D: Floats, epsilon: float, out_TD: Floats) -> None:
    np.multiply(x_TD, _inverse_rms(x_TD, epsilon), out=out_TD)
    out_TD *= gain_D


def rms_norm_gradient(x_TD: Floats, gain_D: Floats, epsilon: float, gradient_TD: Floats, start_TD: Floats) -> None:
    inverse_T1 = _inverse_rms(x_TD, epsilon)
    gradient_TD *= gain_D
    gradient_TD -= x_TD * (_mean_product(gradient_TD, x_TD) * inverse_T1**2)
    gradient_TD *= inverse_T1
    gradient_TD += start_TD


def swiglu(gate_TF: Floats, up_TF: Floats, out_TF: Floats) -> None:
    _sigmoid(gate_TF, out_TF)
    out_TF *= gate_TF
    out_TF *= up_TF


def swiglu_gradient(gate_TF: Floats, up_TF: Floats, gradient_TF: Floats) -> None:
    for first in range(0, len(gate_TF), 32):  # a few rows at a time, so that the temporaries stay small
        gate, up, gradient = (x[first : first + 32] for x in (gate_TF, up_TF, gradient_TF))
        sigmoid = _sigmoid(gate, np.empty_like(gate))
        silu = sigmoid * gate
        gate[:], up[:], gradient[:] = gradient * up * sigmoid * (1 + gate - silu), gradient * silu, silu * up


def rotate(x_TO: Floats, cosine: Floats, sine: Floats) -> None:
    halves = x_TO.reshape(len(x_TO), -1, 2, cosine.shape[1])
    first, second, cosine, sine = halves[:, :, 0], halves[:, :, 1], cosine[:, None], sine[:, None]
    first[:], second[:] = first * cosine - second * sine, second * cosine + first * sine


def attend(q: Floats, k: Floats, v: Floats, lengths: Counts, queries: Counts, head_dim: int, out: Floats) -> None:
    split = k.shape[1] // head_dim, head_dim
    for (q_LK, out_LK), (k_LK, v_LK) in zip(_heads(queries, split, q, out), _heads(lengths, split, k, v), strict=True):
        out_LK[:] = _attention_weights(q_LK, k_LK) @ v_LK


def attend_gradient(
    q: Floats, k: Floats, v: Floats, lengths: Counts, queries: Counts, head_dim: int, gradient: Floats, *out: Floats
) -> None:
    (dq, dk, dv), split = out, (k.shape[1] // head_dim, head_dim)
    examples = zip(_heads(queries, split, q, gradient, dq), _heads(lengths, split, k, v, dk, dv), strict=True)
    for (q_LK, gradient_LK, dq_LK), (k_LK, v_LK, dk_LK, dv_LK) in examples:
        weights_LL = _attention_weights(q_LK, k_LK)
        slopes_LL = gradient_LK @ v_LK.mT
        slopes_LL -= np.vecdot(slopes_LL, weights_LL)[..., None]
        slopes_LL *= weights_LL
        slopes_LL *= head_dim**-0.5
        dq_LK[:] = slopes_LL @ k_LK
        dk_LK[:] = (slopes_LL.mT @ q_LK).sum(axis=1, keepdims=True)
        dv_LK[:] = (weights_LL.mT @ gradient_LK).sum(axis=1, keepdims=True)


def running_softmax(logits_AV: Floats, peak_A: Floats, total_A: Floats, sum_AD: Floats) -> None:
    new_peak_A = np.maximum(peak_A, logits_AV.max(axis=1))
    logits_AV -= new_peak_A[:, None]
    np.exp(logits_AV, out=logits_AV)
    shrink_A = np.exp(peak_A - new_peak_A)
    peak_A[:], total_A[:] = new_peak_A, total_A * shrink_A + logits_AV.sum(axis=1)
    sum_AD *= shrink_A[:, None]


def adam_step(values: Floats, gradient: Floats, mean_square: Floats, blend: float, rate: float, epsilon: float) -> None:
    mean_square += blend * (np.square(gradient) - mean_square)
    values -= rate * (gradient / (np.sqrt(mean_square) + epsilon))


def quantize(blocks: Floats, top_level: int) -> bytes:
    scales = np.maximum(np.abs(blocks).max(axis=1, keepdims=True) / top_level, np.float32(1e-30))
    upper_bits = (scales.view(np.uint32) + 0xFFFF) >> 16  # rounded up, so that no level overflows
    levels = np.rint(blocks / (upper_bits << 16).view(np.float32))
    return upper_bits.astype("<u2").tobytes() + levels.astype(np.int8).tobytes()


def _heads(counts: Counts, split: tuple[int, int], *tensors: Floats) -> Iterator[list[Floats]]:
    """Each example's view of each tensor as (key head, query head that shares it, position, value)."""
    by_head = [x.reshape(len(x), split[0], -1, split[1]).transpose(1, 2, 0, 3) for x in tensors]
    start = 0
    for count in counts:
        yield [x[:, :, start : start + count] for x in by_head]
        start += count


def _attention_weights(q_LK: Floats, k_LK: Floats) -> Floats:
    (queries, head_dim), keys = q_LK.shape[-2:], k_LK.shape[-2]
    scores_LL = (q_LK * head_dim**-0.5) @ k_LK.mT
    scores_LL += np.triu(np.full((queries, keys), -np.inf, np.float32), 1 + keys - queries)
    scores_LL -= scores_LL.max(axis=-1, keepdims=True)
    np.exp(scores_LL, out=scores_LL)
    scores_LL /= scores_LL.sum(axis=-1, keepdims=True)
    return scores_LL


def _sigmoid(x: Floats, out: Floats) -> Floats:
    np.tanh(np.multiply(x, 0.5, out=out), out=out)  # by way of tanh, which cannot overflow
    out += 1
    out *= 0.5
    return out


def _mean_product(x_TD: Floats, y_TD: Floats) -> Floats:
    return np.vecdot(x_TD, y_TD)[:, None] / x_TD.shape[1]


def _inverse_rms(x_TD: Floats, epsilon: float) -> Floats:
    return 1 / np.sqrt(_mean_product(x_TD, x_TD) + epsilon)
