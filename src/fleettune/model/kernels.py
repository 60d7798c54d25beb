"""The arithmetic between matrix products, each piece beside its gradient."""

from collections.abc import Iterator
from functools import cache

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.config import ModelConfig


def rms_norm(x_TD: Floats, gain_D: Floats, epsilon: float) -> Floats:
    return x_TD * _inverse_rms(x_TD, epsilon) * gain_D


def rms_norm_gradient(x_TD: Floats, gain_D: Floats, epsilon: float, gradient_TD: Floats) -> Floats:
    inverse_T1 = _inverse_rms(x_TD, epsilon)
    scaled_TD = gradient_TD * gain_D * inverse_T1
    return scaled_TD - x_TD * (_mean_product(scaled_TD, x_TD) * inverse_T1**2)


def swiglu(gate_TF: Floats, up_TF: Floats) -> Floats:
    product_TF = _sigmoid(gate_TF)
    product_TF *= gate_TF
    product_TF *= up_TF
    return product_TF


def swiglu_gradient(gate_TF: Floats, up_TF: Floats, gradient_TF: Floats) -> tuple[Floats, Floats]:
    slope_TF = _sigmoid(gate_TF)
    silu_TF = slope_TF * gate_TF
    slope_TF *= 1 + gate_TF - silu_TF
    slope_TF *= up_TF
    slope_TF *= gradient_TF
    silu_TF *= gradient_TF
    return slope_TF, silu_TF


def rope_angles(config: ModelConfig, places_T: Indices) -> tuple[Floats, Floats]:
    """The cosine and sine by which each position turns each pair of a head's values."""
    angles = places_T[:, None, None].astype(np.float32) * rope_frequencies(config)
    return np.cos(angles), np.sin(angles)


@cache
def rope_frequencies(config: ModelConfig) -> Floats:
    frequencies = config.rope_theta ** -(np.arange(0, config.head_dim, 2) / config.head_dim)
    if scaling := config.rope_scaling:
        turns = scaling.original_context * frequencies / (2 * np.pi)
        kept = np.interp(turns, [scaling.low_frequency_factor, scaling.high_frequency_factor], [0, 1])
        frequencies *= kept + (1 - kept) / scaling.factor
    return frequencies.astype(np.float32)


def rotate(x_TO: Floats, cosine: Floats, sine: Floats) -> Floats:
    """RoPE on every head. Its gradient is the same turn backwards: negate the sine."""
    halves = x_TO.reshape(len(x_TO), -1, 2, cosine.shape[-1])
    first, second = halves[:, :, 0], halves[:, :, 1]
    return np.stack([first * cosine - second * sine, second * cosine + first * sine], axis=2).reshape(x_TO.shape)


def attend(q: Floats, k: Floats, v: Floats, lengths: tuple[int, ...], config: ModelConfig) -> Floats:
    """Causal attention within each example."""
    attended = np.empty_like(q)
    for q_LK, k_LK, v_LK, out_LK in _by_example((q, k, v, attended), lengths, config):
        out_LK[...] = _attention_weights(q_LK, k_LK) @ v_LK
    return attended


def attend_gradient(
    q: Floats, k: Floats, v: Floats, lengths: tuple[int, ...], config: ModelConfig, gradient: Floats
) -> tuple[Floats, Floats, Floats]:
    """Works the weights out again, so that a graph's size does not depend on its examples' lengths."""
    gradients = np.empty_like(q), np.empty_like(k), np.empty_like(v)
    for q_LK, k_LK, v_LK, out_LK, dq_LK, dk_LK, dv_LK in _by_example((q, k, v, gradient, *gradients), lengths, config):
        weights_LL = _attention_weights(q_LK, k_LK)
        scores_LL = out_LK @ v_LK.mT
        scores_LL -= np.vecdot(scores_LL, weights_LL)[..., None]
        scores_LL *= weights_LL
        scores_LL *= config.head_dim**-0.5
        dq_LK[...] = scores_LL @ k_LK
        dk_LK[...] = (scores_LL.mT @ q_LK).sum(axis=1, keepdims=True)
        dv_LK[...] = (weights_LL.mT @ out_LK).sum(axis=1, keepdims=True)
    return gradients


def _by_example(tensors: tuple[Floats, ...], lengths: tuple[int, ...], config: ModelConfig) -> Iterator[list[Floats]]:
    """Each example's view of each tensor as (key head, query head that shares it, position, value)."""
    by_head = [x.reshape(len(x), config.kv_heads, -1, config.head_dim).transpose(1, 2, 0, 3) for x in tensors]
    start = 0
    for length in lengths:
        yield [x[:, :, start : start + length] for x in by_head]
        start += length


def _attention_weights(q_LK: Floats, k_LK: Floats) -> Floats:
    length, head_dim = q_LK.shape[-2:]
    scores_LL = (q_LK * head_dim**-0.5) @ k_LK.mT
    scores_LL += np.triu(np.full((length, length), -np.inf, np.float32), 1)
    scores_LL -= scores_LL.max(axis=-1, keepdims=True)
    np.exp(scores_LL, out=scores_LL)
    scores_LL /= scores_LL.sum(axis=-1, keepdims=True)
    return scores_LL


def _sigmoid(x: Floats) -> Floats:
    y = x * np.float32(0.5)  # by way of tanh, which cannot overflow
    np.tanh(y, out=y)
    y += 1
    y *= 0.5
    return y


def _mean_product(x_TD: Floats, y_TD: Floats) -> Floats:
    return np.vecdot(x_TD, y_TD)[:, None] / x_TD.shape[1]


def _inverse_rms(x_TD: Floats, epsilon: float) -> Floats:
    return 1 / np.sqrt(_mean_product(x_TD, x_TD) + epsilon)
