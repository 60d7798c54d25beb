"""LoRA adapters: a pair of thin factors for each projection of each layer, and their form as bytes."""

from collections import Counter
from itertools import accumulate, pairwise
from typing import BinaryIO

import numpy as np

from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.codec import BadTensor, Codec, decode, encode, encoded_size
from fleettune.model.config import ALL_PROJECTIONS, ModelConfig
from fleettune.progress import note_progress

VERSION_CODEC = Codec.HALF
ROW_NORM = 1.0
"""The length of each row of a version's `a_RI`. Under one learning rate, it sets how fast `b` learns beside `a`."""


def keys_of(config: ModelConfig, layers: range) -> list[tuple[int, str]]:
    """Each projection of those layers, in the order in which their factors are packed."""
    return [(layer, name) for layer in layers for name in config.projections(layer)]


def place_of(key: tuple[int, str]) -> tuple[int, int]:
    """Sorts keys into that order."""
    return key[0], ALL_PROJECTIONS.index(key[1])


def factor_widths(config: ModelConfig, layer: int) -> list[int]:
    """The columns of each of a layer's factors, in that order."""
    return [width for name in config.projections(layer) for width in config.shape(name)[::-1]]


def initial_adapter(config: ModelConfig, rank: int) -> Adapter:
    """Changes nothing yet, and is the same on every machine."""
    return {key: _initial_factors(config, *key, rank) for key in keys_of(config, range(config.layers))}


def initial_bytes(config: ModelConfig, rank: int, layers: range) -> bytes:
    """Those layers of the initial adapter, as a version would store them."""
    factors = (each for key in keys_of(config, layers) for each in _initial_factors(config, *key, rank))
    return b"".join(encode(each, VERSION_CODEC) for each in factors)


def _initial_factors(config: ModelConfig, layer: int, projection: str, rank: int) -> Factors:
    note_progress()
    outputs, inputs = config.shape(projection)
    random = np.random.default_rng([layer, config.projections(layer).index(projection)])
    a_RI = random.uniform(-1, 1, (rank, inputs)) * ROW_NORM * np.sqrt(3 / inputs)
    return Factors(a_RI.astype(np.float32), np.zeros((rank, outputs), np.float32))


def widened(adapter: Adapter, config: ModelConfig, rank: int) -> Adapter:
    """The same adapter with at least that rank. Its new directions are the initial adapter's, and change nothing."""
    wider = dict(adapter)
    for key, factors in adapter.items():
        if (own := len(factors.a_RI)) < rank:
            pairs = zip(factors, _initial_factors(config, *key, rank), strict=True)
            wider[key] = Factors(*(np.vstack([old, new[own:]]) for old, new in pairs))
    return wider


def at_rank(adapter: Adapter, config: ModelConfig, rank: int) -> tuple[Adapter, float]:
    """The nearest adapter in the form of a version, and the share of the norm that had no room in it.

    Every row of `a_RI` has the length `ROW_NORM`, even where it changes nothing yet: a row of zeros would never learn.
    """
    fitted, whole, kept = {}, 0.0, 0.0
    for key, spare in initial_adapter(config, rank).items():
        a_RI, b_RO = adapter[key]
        _, strengths_R, directions_RI = np.linalg.svd(np.linalg.qr(b_RO.T, "r") @ a_RI, full_matrices=False)
        basis_IK = np.linalg.qr(np.vstack([directions_RI[strengths_R > 0], spare.a_RI])[:rank].T)[0]
        fitted[key] = Factors(basis_IK.T * ROW_NORM, (a_RI @ basis_IK).T @ b_RO / ROW_NORM)
        whole, kept = whole + float(np.sum(strengths_R**2.0)), kept + float(np.sum(strengths_R[:rank] ** 2.0))
    return fitted, (1 - kept / whole) ** 0.5 if whole > kept else 0.0


def of_layers(adapter: Adapter, layers: range) -> Adapter:
    return {key: factors for key, factors in adapter.items() if key[0] in layers}


def pack(adapter: Adapter, codec: Codec) -> bytes:
    """Layer after layer, so a slice of the bytes is the pack of those layers."""
    return b"".join(encode(factor, codec) for key in sorted(adapter, key=place_of) for factor in adapter[key])


def packed_size(config: ModelConfig, layers: range, rank: int, codec: Codec) -> int:
    kinds = Counter(map(config.projections, layers))
    return sum(count * _size(config, projections, rank, codec) for projections, count in kinds.items())


def _size(config: ModelConfig, projections: tuple[str, ...], rank: int, codec: Codec) -> int:
    return sum(encoded_size((rank, width), codec) for name in projections for width in config.shape(name))


def by_layer(version: bytes, config: ModelConfig) -> list[bytes]:
    """Cuts a version's bytes, of any rank, into its layers'. They differ in size if their mixers differ."""
    sizes = [_size(config, config.projections(layer), 1, VERSION_CODEC) for layer in range(config.layers)]
    ends = [len(version) * end // sum(sizes) for end in accumulate(sizes, initial=0)]
    return [version[start:stop] for start, stop in pairwise(ends)]


def unpack(data: bytes, config: ModelConfig, layers: range, rank: int, codec: Codec) -> Adapter:
    if len(data) != packed_size(config, layers, rank, codec):
        raise BadTensor(f"{len(data)} bytes are not {len(layers)} layers of rank {rank} in {Codec(codec).name}")
    rest = memoryview(data)

    def take(width: int) -> Floats:
        nonlocal rest
        size = encoded_size((rank, width), codec)
        taken, rest = rest[:size], rest[size:]
        return decode(taken, (rank, width), codec)

    adapter = {}
    for layer, projection in keys_of(config, layers):
        outputs, inputs = config.shape(projection)
        adapter[layer, projection] = Factors(take(inputs), take(outputs))
    return adapter


class PackedFile:
    """A packed adapter that stays in its file, from which one projection's factors are read at a time."""

    def __init__(self, file: BinaryIO, config: ModelConfig, rank: int, codec: Codec) -> None:
        self._file, self._config, self._rank, self._codec = file, config, rank, codec

    def __getitem__(self, key: tuple[int, str]) -> Factors:
        (layer, projection), config, rank, codec = key, self._config, self._rank, self._codec
        projections = config.projections(layer)
        in_layer = _size(config, projections[: projections.index(projection)], rank, codec)
        self._file.seek(packed_size(config, range(layer), rank, codec) + in_layer)
        shapes = ((rank, width) for width in reversed(config.shape(projection)))
        return Factors(*(decode(self._file.read(encoded_size(shape, codec)), shape, codec) for shape in shapes))
