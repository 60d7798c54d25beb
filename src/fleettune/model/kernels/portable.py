"""The kernels in plain numpy, for any model on any machine."""

from collections.abc import Iterator, Sequence

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.kernels.interface import Group, Heads, Norm, Pace
from fleettune.model.projection import Folded, Projection
from fleettune.model.weights import Weight

_WORDS_AT_ONCE = 512
_LOGIT = {"silu": (1.0, 0.0), "gelu_pytorch_tanh": (1.5957691216, 0.0713548163)}
"""An activation is x * sigmoid(ax + bx³), with these a and b."""


def fold(matrix_OI: Floats) -> Folded:
    return Folded(matrix_OI, matrix_OI.T.copy())


def project(group: Group, x: Floats, start: Floats | None) -> tuple[Sequence[Floats], None]:
    normed = rms_norm(x, group.norm) if group.norm else x
    outputs = [_forward(projection, normed) for projection in group.projections]
    if start is not None:
        outputs[0] += start
    return outputs, None


def project_gradient(
    group: Group, x: Floats, saved: None, gradients: Sequence[Floats], into: Adapter, start: Floats | None, wanted: bool
) -> Floats:
    normed = rms_norm(x, group.norm) if group.norm else x
    total = np.zeros_like(x if wanted else x[:0])
    for projection, gradient_TO in zip(group.projections, gradients, strict=True):
        gradient_TR = _factor_gradients(projection, normed, gradient_TO, into)
        if wanted:
            total += _backward(projection, gradient_TO, gradient_TR)
    if wanted and group.norm:
        total = rms_norm_gradient(x, group.norm, total)
    return start + total if wanted and start is not None else total


def mlp(group: Group, x_TD: Floats) -> tuple[Floats, Sequence[Floats]]:
    (gate_TF, up_TF), _ = project(Group(group.norm, group.projections[:2]), x_TD, None)
    product_TF = _sigmoid(gate_TF, group.activation)
    product_TF *= gate_TF
    product_TF *= up_TF
    y_TD = _forward(group.projections[2], product_TF)
    if group.output_norm:
        return x_TD + rms_norm(y_TD, group.output_norm), (gate_TF, up_TF, y_TD)
    return x_TD + y_TD, (gate_TF, up_TF)


def mlp_gradient(group: Group, x_TD: Floats, saved: Sequence[Floats], gradient_TD: Floats, into: Adapter) -> Floats:
    """Works in the memory of what was saved: these are a step's widest tensors."""
    (gate_TF, up_TF), down = saved[:2], group.projections[2]
    y_TD = rms_norm_gradient(saved[2], group.output_norm, gradient_TD) if group.output_norm else gradient_TD
    active_TF = _sigmoid(gate_TF, group.activation)
    active_TF *= gate_TF
    gradient_TR = _factor_gradients(down, active_TF * up_TF, y_TD, into)
    up_TF *= _sigmoid(gate_TF, group.activation)
    linear, cubic = _LOGIT[group.activation]
    gate_TF[:] = 1 + (gate_TF - active_TF) * (linear + 3 * cubic * gate_TF**2) if cubic else gate_TF - active_TF + 1
    gate_TF *= up_TF
    product_TF = _backward(down, y_TD, gradient_TR)
    gate_TF *= product_TF
    np.multiply(active_TF, product_TF, out=up_TF)
    del active_TF, product_TF
    return project_gradient(Group(group.norm, group.projections[:2]), x_TD, None, saved[:2], into, gradient_TD, True)


def rms_norm(x_TD: Floats, norm: Norm) -> Floats:
    return x_TD * _inverse_rms(x_TD, norm) * norm.gain_D


def rms_norm_gradient(x_TD: Floats, norm: Norm, gradient_TD: Floats) -> Floats:
    inverse_T1 = _inverse_rms(x_TD, norm)
    scaled_TD = gradient_TD * norm.gain_D * inverse_T1
    scaled_TD -= x_TD * (_mean_product(scaled_TD, x_TD) * inverse_T1**2)
    return scaled_TD


def attend(qkv: Sequence[Floats], heads: Heads) -> Floats:
    (q, k, v), out = qkv, np.empty_like(qkv[0])
    _rotate(q, k, heads, heads.sine)
    for q_LK, out_LK, k_LK, v_LK in _by_example((q, out), (k, v), heads):
        out_LK[:] = _attention_weights(q_LK, k_LK, heads) @ v_LK
    return out


def attend_gradient(qkv: Sequence[Floats], heads: Heads, gradient: Floats) -> Sequence[Floats]:
    (q, k, v), (dq, dk, dv) = qkv, map(np.empty_like, qkv)
    for q_LK, gradient_LK, dq_LK, k_LK, v_LK, dk_LK, dv_LK in _by_example((q, gradient, dq), (k, v, dk, dv), heads):
        weights_LL = _attention_weights(q_LK, k_LK, heads)
        slopes_LL = gradient_LK @ v_LK.mT
        slopes_LL -= np.vecdot(slopes_LL, weights_LL)[..., None]
        slopes_LL *= weights_LL
        slopes_LL *= heads.scale
        dq_LK[:] = slopes_LL @ k_LK
        dk_LK[:] = (slopes_LL.mT @ q_LK).sum(axis=1, keepdims=True)
        dv_LK[:] = (weights_LL.mT @ gradient_LK).sum(axis=1, keepdims=True)
    _rotate(dq, dk, heads, -heads.sine)
    return dq, dk, dv


def predict(head: Weight, hidden_AD: Floats) -> tuple[Floats, Floats]:
    peak_A1 = np.full((len(hidden_AD), 1), -np.inf, np.float32)
    total_A1, sum_AD = np.zeros_like(peak_A1), np.zeros_like(hidden_AD)
    for _, tile in head.tiles():
        for first in range(0, len(tile), _WORDS_AT_ONCE):
            rows_VD = tile[first : first + _WORDS_AT_ONCE]
            weights_AV = hidden_AD @ rows_VD.T
            last_peak_A1, peak_A1 = peak_A1, np.maximum(peak_A1, weights_AV.max(axis=1, keepdims=True))
            weights_AV -= peak_A1
            np.exp(weights_AV, out=weights_AV)
            shrink_A1 = np.exp(last_peak_A1 - peak_A1)
            total_A1 = total_A1 * shrink_A1 + weights_AV.sum(axis=1, keepdims=True)
            sum_AD = sum_AD * shrink_A1 + weights_AV @ rows_VD
    return sum_AD / total_A1, (peak_A1 + np.log(total_A1))[:, 0]


def step_factors(values: Floats, gradient: Floats, squares: Floats, widths: Floats, pace: Pace) -> None:
    rank = len(values) // int(widths.sum())
    for width in map(int, widths):
        size, rows_R, columns_W = rank * width, squares[:rank], squares[rank : rank + width]
        gradient_RW = gradient[:size].reshape(rank, width)
        rows_R += pace.blend * (np.square(gradient_RW).mean(axis=1) - rows_R)
        step_RW = gradient_RW / (np.sqrt(rows_R[:, None]) + pace.epsilon)
        columns_W += pace.blend * (np.square(step_RW).mean(axis=0) - columns_W)
        values[:size] -= (step_RW * (pace.rate / np.sqrt(columns_W + pace.floor))).ravel()
        values, gradient, squares = values[size:], gradient[size:], squares[rank + width :]


def encode_blocks(blocks: Floats, rotation: Floats, bits: int) -> bytes:
    blocks = blocks @ rotation
    scales = np.maximum(np.abs(blocks).max(axis=1, keepdims=True) / (2 ** (bits - 1) - 1), np.float32(1e-30))
    upper_bits = (scales.view(np.uint32) + 0xFFFF) >> 16  # rounded up, so that no level overflows
    levels = np.rint(blocks / (upper_bits << 16).view(np.float32)).astype(np.int8)
    if bits == 4:
        low, high = np.hsplit(levels, 2)
        levels = low & 15 | high << 4
    return upper_bits.astype("<u2").tobytes() + levels.tobytes()


def decode_blocks(data: bytes, rotation: Floats, bits: int) -> Floats:
    upper_bits = np.frombuffer(data, "<u2", len(data) // (2 + len(rotation) * bits // 8))
    levels = np.frombuffer(data, np.int8, offset=upper_bits.nbytes).reshape(len(upper_bits), -1)
    if bits == 4:
        levels = np.hstack([levels << 4 >> 4, levels >> 4])
    return levels * (upper_bits.astype(np.uint32) << 16).view(np.float32)[:, None] @ rotation


def _forward(projection: Projection, x_TI: Floats) -> Floats:
    y_TO = projection.frozen.forward(x_TI)
    y_TO += x_TI @ projection.trained.a_RI.T @ projection.trained.b_RO
    if projection.bias_O is not None:
        y_TO += projection.bias_O
    return y_TO


def _factor_gradients(projection: Projection, x_TI: Floats, gradient_TO: Floats, into: Adapter) -> Floats:
    """Returns the gradient between the two factors."""
    gradient_TR = gradient_TO @ projection.trained.b_RO.T
    np.matmul(gradient_TR.T, x_TI, out=into[projection.key].a_RI)
    np.matmul((x_TI @ projection.trained.a_RI.T).T, gradient_TO, out=into[projection.key].b_RO)
    return gradient_TR


def _backward(projection: Projection, gradient_TO: Floats, gradient_TR: Floats) -> Floats:
    gradient_TI = projection.frozen.backward(gradient_TO)
    gradient_TI += gradient_TR @ projection.trained.a_RI
    return gradient_TI


def _rotate(q: Floats, k: Floats, heads: Heads, sines: Floats) -> None:
    for x, counts in (q, heads.queries), (k, heads.keys):
        places = np.concatenate([np.arange(keys - count, keys) for keys, count in zip(heads.keys, counts, strict=True)])
        halves = x.reshape(len(x), -1, 2, heads.width // 2)
        first, second, cosine, sine = halves[:, :, 0], halves[:, :, 1], heads.cosine[places, None], sines[places, None]
        first[:], second[:] = first * cosine - second * sine, second * cosine + first * sine


def _by_example(asked: Sequence[Floats], keyed: Sequence[Floats], heads: Heads) -> Iterator[list[Floats]]:
    """Each example's view of each tensor as (key head, query head that shares it, position, value)."""
    shape = keyed[0].shape[1] // heads.width, -1, heads.width
    asked, keyed = ([x.reshape(len(x), *shape).transpose(1, 2, 0, 3) for x in side] for side in (asked, keyed))
    query = key = 0
    for queries, keys in zip(heads.queries, heads.keys, strict=True):
        yield [x[:, :, query : query + queries] for x in asked] + [x[:, :, key : key + keys] for x in keyed]
        query, key = query + queries, key + keys


def _attention_weights(q_LK: Floats, k_LK: Floats, heads: Heads) -> Floats:
    queries, keys = q_LK.shape[-2], k_LK.shape[-2]
    scores_LL = (q_LK * heads.scale) @ k_LK.mT
    behind_LL = np.arange(keys - queries, keys)[:, None] - np.arange(keys)
    scores_LL += np.where((behind_LL >= 0) & (behind_LL < (heads.window or keys)), np.float32(0), -np.inf)
    scores_LL -= scores_LL.max(axis=-1, keepdims=True)
    np.exp(scores_LL, out=scores_LL)
    scores_LL /= scores_LL.sum(axis=-1, keepdims=True)
    return scores_LL


def _sigmoid(x: Floats, activation: str) -> Floats:
    linear, cubic = _LOGIT[activation]
    y = x * (linear / 2 + cubic / 2 * x * x if cubic else 0.5)  # by way of tanh, which cannot overflow
    np.tanh(y, out=y)
    y += 1
    y *= 0.5
    return y


def _mean_product(x_TD: Floats, y_TD: Floats) -> Floats:
    return np.vecdot(x_TD, y_TD)[:, None] / x_TD.shape[1]


def _inverse_rms(x_TD: Floats, norm: Norm) -> Floats:
    return 1 / np.sqrt(_mean_product(x_TD, x_TD) + norm.epsilon)
