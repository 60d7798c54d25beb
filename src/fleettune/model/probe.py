"""Small linear checksums of adapters, with which an audit can redo a merge's arithmetic."""

import zlib
from functools import lru_cache

import numpy as np

from fleettune.model.arrays import Adapter, Factors, Floats

SIDE = 8
SIZE = SIDE * SIDE
FLAT_SIZE = 16


def probe(adapter: Adapter) -> np.ndarray:
    """`SIZE` values, each about as large as the product's Frobenius norm. Probes of parts add up."""
    total_SS = np.zeros((SIDE, SIDE))
    for key, factors in adapter.items():
        left_OS, right_IS = _directions(key, factors.b_RO.shape[1], factors.a_RI.shape[1])
        total_SS += (factors.b_RO @ left_OS).T @ (factors.a_RI @ right_IS)
    return total_SS.ravel()


def quick_probe(key: tuple[int, str], factors: Factors, scales_R: np.ndarray | float = 1.0) -> np.ndarray:
    """As `probe` of one matrix whose rows' products have those scales. The long sums are in float32, so it is several
    times quicker, and is off by about a millionth of those products."""
    left_OS, right_IS = _directions(key, factors.b_RO.shape[1], factors.a_RI.shape[1], np.float32)
    left_SR = (factors.b_RO @ left_OS).T.astype(np.float64) * scales_R
    return (left_SR @ (factors.a_RI @ right_IS)).ravel()


def flat_probe(values: Floats, first: int = 0, whole: int = 0) -> np.ndarray:
    """`FLAT_SIZE` sums of the factors' own values, laid end to end. So the probes of steps add up.

    So do those of parts: these values may begin at the `first` of a `whole` that has so many.
    """
    ends = np.maximum((whole or len(values)) // FLAT_SIZE * np.arange(1, FLAT_SIZE + 1) - first, 0)
    return np.array([part.sum(dtype=np.float64) for part in np.split(values, ends)[:FLAT_SIZE]])


@lru_cache(16)  # those of all layers would take 19 MB in each engine, at 135M
def _directions(
    key: tuple[int, str], outputs: int, inputs: int, kind: type = np.float64
) -> tuple[np.ndarray, np.ndarray]:
    # Signs from a bit generator's raw stream, which numpy keeps the same from release to release.
    bits = np.random.PCG64(zlib.crc32(f"{key[0]}.{key[1]}".encode())).random_raw((outputs + inputs, SIDE))
    signs: np.ndarray = np.where(bits & np.uint64(1), 1.0, -1.0).astype(kind, copy=False)
    return signs[:outputs], signs[outputs:]
