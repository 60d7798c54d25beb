"""Tensors as bytes. Each row (a token, or an adapter's direction) is scaled by itself.

EXACT        float32
HALF         int16 under one float32 scale a row: finer than float16, and neither underflows nor overflows
INT8, INT4   blocks of 64 under one bfloat16 scale each, rotated first so that an outlier spreads over its block

A vector holds one value a token, so it has nothing to share a scale with and always travels exact.
"""

import math
from enum import IntEnum

import numpy as np

from fleettune.model import kernels
from fleettune.model.arrays import Floats
from fleettune.model.kernels.portable import BLOCK
from fleettune.progress import note_progress


class Codec(IntEnum):
    EXACT = 0
    HALF = 1
    INT8 = 2
    INT4 = 3


class BadTensor(ValueError):
    """Bytes that are not a finite tensor of the expected shape."""


_BITS = {Codec.INT8: 8, Codec.INT4: 4}
LEAST_SPREAD = 1e-3


def encoded_size(shape: tuple[int, ...], codec: Codec) -> int:
    if codec == Codec.EXACT or len(shape) < 2:
        return 4 * math.prod(shape)
    rows, width = math.prod(shape[:-1]), shape[-1]
    if codec == Codec.HALF:
        return rows * (4 + 2 * width)
    return rows * math.ceil(width / BLOCK) * (2 + (BLOCK if codec == Codec.INT8 else BLOCK // 2))


def encode(array: Floats, codec: Codec) -> bytes:
    """A value that is not finite gives bytes that `decode` refuses."""
    note_progress()
    if codec == Codec.EXACT or array.ndim < 2:
        return array.astype("<f4", copy=False).tobytes()
    rows = array.astype(np.float32, copy=False).reshape(-1, array.shape[-1])
    with np.errstate(all="ignore"):
        return kernels.fastest.encode_half(rows) if codec == Codec.HALF else _encode_blocks(rows, codec)


def encode_and_round(array: Floats, codec: Codec) -> tuple[bytes, Floats]:
    """The bytes, and the array as the receiver will see it."""
    data = encode(array, codec)
    return data, _decode(data, array.shape, codec)


def encode_activations(hidden_TD: Floats, codec: Codec) -> tuple[bytes, bytes]:
    """The rows, and at four bits each column's mean and spread, which are taken out of them first.

    A real model has a few columns far larger than the rest, and four bits shared with those leave the rest too few.
    """
    if codec != Codec.INT4:
        return encode(hidden_TD, codec), b""
    columns, (mean_D, spread_D) = encode_and_round(np.stack([hidden_TD.mean(0), hidden_TD.std(0)]), Codec.HALF)
    return encode((hidden_TD - mean_D) / np.maximum(spread_D, LEAST_SPREAD), codec), columns


def decode_activations(rows: bytes, columns: bytes, shape: tuple[int, int], codec: Codec) -> Floats:
    hidden_TD = decode(rows, shape, codec)
    if codec != Codec.INT4 or not columns:
        return hidden_TD
    mean_D, spread_D = decode(columns, (2, shape[1]), Codec.HALF)
    return hidden_TD * np.maximum(spread_D, LEAST_SPREAD) + mean_D


def decode(data: bytes | memoryview, shape: tuple[int, ...], codec: Codec) -> Floats:
    note_progress()
    if len(data) != encoded_size(shape, codec):
        raise BadTensor(f"{len(data)} bytes are not a tensor of shape {shape} in {Codec(codec).name}")
    array = _decode(data, shape, codec)
    if not np.isfinite(array).all():
        raise BadTensor("a value is not finite")
    return array


def encode_flat(x: Floats, exact: bool) -> bytes:
    """A replica's weights or a sum of gradients, between servers: float32, or HALF in rows of 64 after a count."""
    if exact:
        return encode(x, Codec.EXACT)
    rows = np.pad(x, (0, -len(x) % BLOCK)) if len(x) % BLOCK else x
    return len(x).to_bytes(4, "little") + encode(rows.reshape(-1, BLOCK), Codec.HALF)


def decode_flat(data: bytes, exact: bool) -> Floats:
    if exact:
        return decode(data, (len(data) // 4,), Codec.EXACT)
    count = int.from_bytes(data[:4], "little")
    return decode(memoryview(data)[4:], (math.ceil(count / BLOCK), BLOCK), Codec.HALF).ravel()[:count]


def _decode(data: bytes | memoryview, shape: tuple[int, ...], codec: Codec) -> Floats:
    with np.errstate(all="ignore"):
        if codec == Codec.EXACT or len(shape) < 2 or not data:
            array = np.frombuffer(data, "<f4").astype(np.float32)
        elif codec == Codec.HALF:
            array = _decode_half(data, math.prod(shape[:-1]))
        else:
            array = _decode_blocks(bytes(data), math.prod(shape[:-1]), shape[-1], codec)
    return array.reshape(shape)


def _decode_half(data: bytes | memoryview, rows: int) -> Floats:
    scales = np.frombuffer(data, "<f4", rows)
    return np.frombuffer(data, "<i2", offset=scales.nbytes).reshape(rows, -1) * scales[:, None]


def _encode_blocks(rows: Floats, codec: Codec) -> bytes:
    if rows.shape[1] % BLOCK:
        rows = np.pad(rows, ((0, 0), (0, -rows.shape[1] % BLOCK)))
    blocks = np.ascontiguousarray(rows).reshape(-1, BLOCK)
    return kernels.fastest.encode_blocks(blocks, _BITS[codec])


def _decode_blocks(data: bytes, rows: int, width: int, codec: Codec) -> Floats:
    blocks = kernels.fastest.decode_blocks(data, _BITS[codec])
    return np.ascontiguousarray(blocks.reshape(rows, -1)[:, :width])
