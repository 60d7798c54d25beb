"""The primitives in plain numpy, for any model on any machine. The other builds are held to these."""

import math
from collections.abc import Iterator, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from fleettune.model.arrays import Factors, Floats, Indices
from fleettune.model.weights import Weight, is_kept
from fleettune.progress import note_progress

Operand = Any
"""Rows in the form in which a build multiplies them."""
Adapted = Any
"""What `adapt` makes, in a form of the build's own."""

ACTIVATIONS = {"silu": (1.0, 0.0), "gelu_pytorch_tanh": (1.5957691216, 0.0713548163)}
"""Each is x * sigmoid(ax + bx³), with these a and b."""
BLOCK = 64
_SIGNS = np.array([1 - 2 * (0x9E3779B97F4A7C15 >> bit & 1) for bit in range(BLOCK)])
ROTATION = (_SIGNS[:, None] * reduce(np.kron, [np.array([[1, 1], [1, -1]])] * 6) / 8).astype(np.float32)
WORDS_AT_ONCE = 512
"""A run of the head's rows. Their logits stay in the cache."""
LIKELIEST, DRAWN = 8, 8
"""The tokens of a `Shortlist`, as in products.h."""
_POSITIONS_AT_ONCE = 256
_QUERIES_AT_ONCE = 64


class Norm(NamedTuple):
    gain_D: Floats
    epsilon: float


class Heads(NamedTuple):
    """How to read attention's tensors."""

    examples_E3: Floats  # each one's length, how many first positions it shares, and how many last ones are queries
    cosine: Floats  # RoPE's, for each place in an example and each pair of a head's values
    sine: Floats
    scale: float
    window: int
    cap: float = 0.0  # of the scores, for `soft_cap`


class Outer(NamedTuple):
    """A factor's gradient before it is summed over the positions: `thin.T @ x`."""

    thin: Floats
    x: Operand


class Shortlist(NamedTuple):
    """A few tokens that stand for each position's whole softmax."""

    tokens_AK: Indices  # the `LIKELIEST`, and then those `DRAWN` from the rest, each with the chance of its weight
    logits_AL: Floats  # those of the likeliest, and then the log-sum-exp of the rest

    @property
    def log_sum_exp_A(self) -> Floats:
        peak_A = self.logits_AL.max(axis=1)
        return peak_A + np.log(np.exp(self.logits_AL - peak_A[:, None]).sum(axis=1))

    @property
    def weights_AK(self) -> Floats:
        """The drawn tokens share the rest's weight. So on average over the draws, each word weighs its softmax."""
        shares_AL = np.exp(self.logits_AL - self.log_sum_exp_A[:, None])
        return np.hstack([shares_AL[:, :LIKELIEST], np.repeat(shares_AL[:, LIKELIEST:] / DRAWN, DRAWN, axis=1)])


def soft_cap(x: Floats, cap: float) -> Floats:
    """Squashes values to between -cap and cap. A cap of 0 is none."""
    return cap * np.tanh(x / cap) if cap else x


def times_cap_slope(x: Floats, capped: Floats, cap: float) -> Floats:
    """x times the derivative of `soft_cap` where it gave `capped`."""
    return x * (1 - np.square(capped / cap)) if cap else x


class Kernels:
    def empty(self, rows: int, columns: int) -> Floats:
        return np.empty((rows, columns), np.float32)

    def operand(self, x: Floats) -> Operand:
        return x

    def forward_operand(self, x: Floats) -> Operand:
        """The input of a projection. A build may keep more bits of it than of a gradient."""
        return self.operand(x)

    def as_operand(self, x: Operand) -> Operand:
        """What `operand` would have made of the rows of a `forward_operand`."""
        return x

    def adapt(self, weight: Weight, backward: bool, down: Floats, up: Floats, lasting: bool = False) -> Adapted:
        """A matrix and its factors, ready to multiply by. More trouble may be taken over one that is `lasting`."""
        return weight, backward, down, up

    def prepared_shapes(self, outputs: int, inputs: int, rank: int) -> list[tuple[int, int]]:
        """Of the arrays that `prepare` fills."""
        return [(rank, inputs), (rank, outputs)]

    def prepare(self, weight: Weight, factors: Factors, parts: Sequence[Floats]) -> None:
        """Does the work of a lasting `adapt`, both ways, into memory that processes may share."""
        parts[0][:], parts[1][:] = factors

    def prepared(self, weight: Weight, parts: Sequence[Floats]) -> tuple[Adapted, Adapted]:
        """Forward and backward, as views of whatever `prepare` last wrote there."""
        return (weight, False, *parts), (weight, True, *parts[::-1])

    def multiply_adapted(self, x: Operand, adapted: Adapted, start: Floats | None) -> tuple[Floats, Floats]:
        """start + x @ weight.T + thin @ up, and thin, which is x @ down.T. Backward, the weight is not transposed."""
        weight, backward, down, up = adapted
        out = (thin := self.thin(x, down)) @ up
        for rows, tile in weight.tiles():
            for some in _runs(len(x), _POSITIONS_AT_ONCE):
                if backward:
                    out[some] += x[some, rows] @ tile
                else:
                    out[some, rows] += x[some] @ tile.T
        return _plus(out, start), thin

    def thin(self, x: Operand, down: Floats) -> Floats:
        """x @ down.T. A build may add columns of zeros."""
        return x @ down.T

    def sum_outer(self, thin: Floats, x: Operand, out: Floats) -> None:
        """Fills `out` with the first rows of thin.T @ x, still rotated if the build's operands are."""
        np.matmul(thin[:, : len(out)].T, x, out=out)

    def add_squares(self, outer: Outer, spans_P2: Floats, squares_P: Floats) -> None:
        """For each span, which is a first row and an end, adds the square of the length of those rows' `sum_outer`."""
        for index, (first, end) in enumerate(spans_P2.astype(int)):
            own = (outer.thin[first:end].T @ outer.x[first:end]).ravel()
            squares_P[index] += own @ own

    def add_outers(self, outer: Outer, spans_P2: Floats, scales_P: Floats, start: Floats | None, out: Floats) -> None:
        """out = start + the very sums that `add_squares` measures, each times its scale. It needs at least one span."""
        out[:] = 0 if start is None else start
        for (first, end), scale in zip(spans_P2.astype(int), scales_P, strict=True):
            self.add_scaled(outer.thin[first:end].T @ outer.x[first:end], scale, out)

    def rotate_back(self, sums: Floats) -> Floats:
        """Undoes the rotation in place. It keeps lengths and sums, so once is enough, after the last addition."""
        return sums

    def add_scaled(self, x: Floats, scale: float, total: Floats) -> None:
        total += np.float32(scale) * x

    def gate(self, gate_TF: Floats, up_TF: Floats, activation: str) -> tuple[Operand, Any]:
        """activation(gate) * up as a `forward_operand`, and what its gradient needs. The arguments are used up."""
        product_TF = sigmoid(gate_TF, activation)
        product_TF *= gate_TF
        product_TF *= up_TF
        return product_TF, (gate_TF, up_TF)

    def gate_gradient(self, saved: Any, gradient_TF: Floats, activation: str) -> tuple[Operand, Operand]:
        """The gate's and the up's. It uses up its arguments, since these are a step's widest tensors."""
        (gate_TF, up_TF), (linear, cubic) = saved, ACTIVATIONS[activation]
        for some in _runs(len(gate_TF), _POSITIONS_AT_ONCE // 8):
            x, up, gradient = gate_TF[some], up_TF[some], gradient_TF[some]
            share = sigmoid(x, activation)
            gradient *= share
            up *= gradient * (1 + x * (1 - share) * (linear + 3 * cubic * x * x if cubic else linear))
            x *= gradient
        return up_TF, gate_TF

    def normalize(self, x_TD: Floats, norm: Norm) -> Floats:
        """Divides by the root of each row's mean square."""
        return x_TD * _inverse_rms(x_TD, norm) * norm.gain_D

    def normalize_gradient(self, x_TD: Floats, norm: Norm, gradient_TD: Floats, start: Floats | None = None) -> Floats:
        inverse_T1 = _inverse_rms(x_TD, norm)
        scaled_TD = gradient_TD * norm.gain_D * inverse_T1
        scaled_TD -= x_TD * (_mean_product(scaled_TD, x_TD) * inverse_T1**2)
        return _plus(scaled_TD, start)

    def attend(self, qkv: Sequence[Floats], heads: Heads) -> Floats:
        """RoPE, and then causal attention within each example."""
        out = np.empty_like(qkv[0])
        for block in _blocks(qkv, heads):
            out[block.asking] = _by_position(block.weights @ block.values)
        return out

    def attend_gradient(self, qkv: Sequence[Floats], heads: Heads, gradient: Floats) -> Sequence[Floats]:
        """Works the weights out again, so that a graph's size does not depend on its examples' lengths."""
        dq, dk, dv = map(np.zeros_like, qkv)
        for block in _blocks(qkv, heads):
            given = _by_head(gradient[block.asking], dk, heads)
            slopes = given @ block.values.mT
            slopes -= np.vecdot(slopes, block.weights)[..., None]
            slopes *= times_cap_slope(block.weights, block.scores, heads.cap)
            dq[block.asking] = _by_position(_turned(slopes @ block.keys, heads, block.query_places, -1)) * heads.scale
            key_slopes = (slopes.mT @ block.queries).sum(axis=1, keepdims=True)
            dk[block.seen] += _by_position(_turned(key_slopes, heads, block.key_places, -1))
            dv[block.seen] += _by_position((block.weights.mT @ given).sum(axis=1, keepdims=True))
        return dq, dk, dv

    def predict(self, head: Weight, hidden_AD: Floats, cap: float = 0.0) -> tuple[Floats, Floats]:
        """The softmax-weighted mean of the head's rows, and the log-sum-exp. The logits are never held whole.

        Under a `soft_cap`, each row counts times the cap's slope, so the mean is still the log-sum-exp's gradient.
        """
        peak_A1 = np.full((len(hidden_AD), 1), -np.inf, np.float32)
        total_A1, sum_AD = np.zeros_like(peak_A1), np.zeros_like(hidden_AD)
        for _, rows_VD in _runs_of(head):
            logits_AV = soft_cap(hidden_AD @ rows_VD.T, cap)
            last_peak_A1, peak_A1 = peak_A1, np.maximum(peak_A1, logits_AV.max(axis=1, keepdims=True))
            weights_AV = logits_AV - peak_A1
            np.exp(weights_AV, out=weights_AV)
            shrink_A1 = np.exp(last_peak_A1 - peak_A1)
            total_A1 = total_A1 * shrink_A1 + weights_AV.sum(axis=1, keepdims=True)
            sum_AD = sum_AD * shrink_A1 + times_cap_slope(weights_AV, logits_AV, cap) @ rows_VD
        return sum_AD / total_A1, (peak_A1 + np.log(total_A1))[:, 0]

    def shortlist(self, head: Weight, hidden_AD: Floats, chances_AR: Floats, cap: float = 0.0) -> Shortlist:
        """Picks the likeliest words and draws others, in one sweep over the head. The logits are never held whole.

        `chances_AR` has a uniform number from 0 to 1 for each position and each run of `WORDS_AT_ONCE` words. A run
        takes over each draw with the chance of its share of the rest so far, so all words end with their fair chance.
        """
        tokens_AK = np.zeros((len(hidden_AD), LIKELIEST + DRAWN), np.int64)
        best_AL = np.full((len(hidden_AD), LIKELIEST), -np.inf, np.float32)
        rest_A1 = np.zeros_like(best_AL[:, :1])  # in units of the weight of the last of the likeliest
        for (first, rows_VD), chances_A in zip(_runs_of(head), chances_AR.T, strict=True):
            last_floor_A1 = best_AL[:, -1:]
            logits_AV = np.hstack([best_AL, soft_cap(hidden_AD @ rows_VD.T, cap)])
            places_AL = np.argpartition(-logits_AV, LIKELIEST - 1)[:, :LIKELIEST]  # the least of them comes last
            best_AL = np.take_along_axis(logits_AV, places_AL, 1)
            np.put_along_axis(logits_AV, places_AL, -np.inf, 1)
            passed_AV = np.exp(logits_AV - best_AL[:, -1:]).cumsum(axis=1)
            rest_A1 = rest_A1 * np.exp(last_floor_A1 - best_AL[:, -1:]) + passed_AV[:, -1:]
            marks_AM = (chances_A[:, None] + np.arange(DRAWN, dtype=np.float32) / DRAWN) % 1 * rest_A1
            owners, draws = np.nonzero(marks_AM < passed_AV[:, -1:])
            marked = (passed_AV[owners] > marks_AM[owners, draws, None]).argmax(axis=1)
            words_AV = np.hstack(
                [tokens_AK[:, :LIKELIEST], np.tile(first + np.arange(len(rows_VD)), (len(best_AL), 1))]
            )
            tokens_AK[owners, LIKELIEST + draws] = words_AV[owners, marked]
            tokens_AK[:, :LIKELIEST] = np.take_along_axis(words_AV, places_AL, 1)
        rest_A, order_AL = log_of_the_rest(rest_A1[:, 0], best_AL), np.argsort(-best_AL)
        tokens_AK[:, :LIKELIEST] = np.take_along_axis(tokens_AK, order_AL, 1)
        return Shortlist(tokens_AK, np.column_stack([np.take_along_axis(best_AL, order_AL, 1), rest_A]))

    def log_sum_exp(self, head: Weight, hidden_AD: Floats, cap: float = 0.0) -> Floats:
        log_sum_exp_A = np.full(len(hidden_AD), -np.inf, np.float32)
        for _, rows_VD in _runs_of(head):
            logits_AV = soft_cap(hidden_AD @ rows_VD.T, cap)
            peak_A = np.maximum(log_sum_exp_A, logits_AV.max(axis=1))
            total_A = np.exp(log_sum_exp_A - peak_A) + np.exp(logits_AV - peak_A[:, None]).sum(axis=1)
            log_sum_exp_A = peak_A + np.log(total_A)
        return log_sum_exp_A

    def likeliest(self, head: Weight, hidden_AD: Floats) -> Indices:
        """The token with the highest logit."""
        peak_A, best_A = np.full(len(hidden_AD), -np.inf, np.float32), np.zeros(len(hidden_AD), np.int64)
        for rows, tile in head.tiles():
            note_progress()
            logits_AV = hidden_AD @ tile.T
            best_A = np.where(logits_AV.max(axis=1) > peak_A, logits_AV.argmax(axis=1) + (rows.start or 0), best_A)
            peak_A = np.maximum(peak_A, logits_AV.max(axis=1))
        return best_A

    def encode_half(self, rows: Floats) -> bytes:
        """Each row's scale as a float32, and then the levels in 16 bits."""
        scales = np.maximum(np.abs(rows).max(axis=1, keepdims=True), np.float32(1e-30)) / (2**15 - 1)
        return scales.astype("<f4").tobytes() + np.rint(rows / scales).astype("<i2").tobytes()

    def encode_blocks(self, blocks: Floats, bits: int) -> bytes:
        """Each rotated block's scale as a bfloat16, and then the levels. At 4 bits, a block's halves share bytes."""
        blocks = blocks @ ROTATION
        scales = np.maximum(np.abs(blocks).max(axis=1, keepdims=True), np.float32(1e-30)) / (2 ** (bits - 1) - 1)
        upper_bits = (scales.view(np.uint32) + 0xFFFF) >> 16  # rounded up, so that no level overflows
        levels = np.rint(blocks / (upper_bits << 16).view(np.float32)).astype(np.int8)
        if bits == 4:
            low, high = np.hsplit(levels, 2)
            levels = low & 15 | high << 4
        return upper_bits.astype("<u2").tobytes() + levels.tobytes()

    def decode_blocks(self, data: bytes, bits: int) -> Floats:
        upper_bits = np.frombuffer(data, "<u2", len(data) // (2 + BLOCK * bits // 8))
        levels = np.frombuffer(data, np.int8, offset=upper_bits.nbytes).reshape(len(upper_bits), -1)
        if bits == 4:
            levels = np.hstack([levels << 4 >> 4, levels >> 4])
        return levels * (upper_bits.astype(np.uint32) << 16).view(np.float32)[:, None] @ ROTATION.T


class _Block(NamedTuple):
    """A few of one example's queries, and the keys that they see. Its tensors are as `_by_head` gives them."""

    asking: slice  # the queries' rows
    seen: Indices  # the keys' rows
    query_places: slice
    key_places: slice
    queries: Floats
    keys: Floats
    values: Floats
    weights: Floats
    scores: Floats  # kept only under a cap


def _blocks(qkv: Sequence[Floats], heads: Heads) -> Iterator[_Block]:
    (q, k, v), path, next_key, next_query = qkv, np.arange(0), 0, 0
    for length, shared, asking in heads.examples_E3.astype(int):
        note_progress()
        path = np.concatenate([path[:shared], next_key + np.arange(length - shared)])
        keys, values = _turned(_by_head(k[path], k, heads), heads, slice(length), 1), _by_head(v[path], k, heads)
        next_key += length - shared
        for first in range(length - asking, length, _QUERIES_AT_ONCE):
            end = min(first + _QUERIES_AT_ONCE, length)
            own, seen = slice(first, end), slice(max(0, first + 1 - heads.window), end)
            rows = slice(next_query, next_query := next_query + end - first)
            queries = _turned(_by_head(q[rows] * heads.scale, k, heads), heads, own, 1)
            scores = soft_cap(queries @ keys[:, :, seen].mT, heads.cap)
            weights = scores.copy() if heads.cap else scores
            behind = np.arange(first, end)[:, None] - np.arange(seen.start, end)
            weights += np.where((behind >= 0) & (behind < heads.window), np.float32(0), -np.inf)
            weights -= weights.max(axis=-1, keepdims=True)
            np.exp(weights, out=weights)
            weights /= weights.sum(axis=-1, keepdims=True)
            yield _Block(rows, path[seen], own, seen, queries, keys[:, :, seen], values[:, :, seen], weights, scores)


def _by_head(x: Floats, k: Floats, heads: Heads) -> Floats:
    """A view as (key head, query head that shares it, position, value)."""
    width = 2 * heads.sine.shape[1]
    return x.reshape(len(x), k.shape[1] // width, -1, width).transpose(1, 2, 0, 3)


def _by_position(x: Floats) -> Floats:
    return x.transpose(2, 0, 1, 3).reshape(x.shape[2], -1)


def _turned(x: Floats, heads: Heads, places: slice, direction: int) -> Floats:
    half, cosine, sine = x.shape[-1] // 2, heads.cosine[places], direction * heads.sine[places]
    first, second = x[..., :half], x[..., half:]
    return np.concatenate([first * cosine - second * sine, second * cosine + first * sine], axis=-1)


def count_runs(vocab: int) -> int:
    return math.ceil(vocab / WORDS_AT_ONCE)


def log_of_the_rest(rest_A: Floats, best_AL: Floats) -> Floats:
    """The log-sum-exp of words that together weigh so many times the last of the likeliest."""
    return best_AL[:, -1] + np.log(np.maximum(rest_A, np.finfo(np.float32).tiny))


def _runs_of(head: Weight) -> Iterator[tuple[int, Floats]]:
    """Each run's first word, and its rows."""
    for first in range(0, head.shape[0], WORDS_AT_ONCE):
        note_progress()
        last = min(first + WORDS_AT_ONCE, head.shape[0])
        yield first, head.values[first:last] if is_kept(head.shape) else head.read(first, last)


def _runs(count: int, most: int) -> Iterator[slice]:
    return (slice(first, first + most) for first in range(0, count, most))


def _plus(x: Floats, start: Floats | None) -> Floats:
    return x if start is None else np.add(x, start, out=x)


def sigmoid(x: Floats, activation: str = "silu") -> Floats:
    """What the activation multiplies x by. SiLU's is the plain sigmoid."""
    linear, cubic = ACTIVATIONS[activation]
    y = x * (linear / 2 + cubic / 2 * x * x if cubic else linear / 2)  # by way of tanh, which cannot overflow
    np.tanh(y, out=y)
    y += 1
    y *= 0.5
    return y


def _mean_product(x_TD: Floats, y_TD: Floats) -> Floats:
    return np.vecdot(x_TD, y_TD)[:, None] / x_TD.shape[1]


def _inverse_rms(x_TD: Floats, norm: Norm) -> Floats:
    return 1 / np.sqrt(_mean_product(x_TD, x_TD) + norm.epsilon)
