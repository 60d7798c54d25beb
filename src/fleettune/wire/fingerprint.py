"""A fingerprint's bytes: six sketches of a device's work, each a direction and the share of it that is not noise."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

VOCABULARY, FREQUENCIES, ANSWER_LENGTHS, PROMPT_WORDS, PROMPT_LENGTHS, MAPPING = PARTS = range(6)
"""Which words the answers use, how often and how many; which words the prompts use and how many; which go together."""

WIDTHS = (256, 128, 20, 64, 30, 512)
WEIGHTS = (1.0, 0.3, 0.5, 0.1, 0.4, 0.7)
"""How much each part counts in the likeness of two fingerprints. Those that depots sway count least."""

SIZE = sum(WIDTHS) + len(PARTS) + 1
"""An int8 for each value, a byte for each part's signal, and one for the number of examples."""

_EDGES = np.cumsum((0, *WIDTHS))
_SHARES = np.array(WEIGHTS, np.float32) / sum(WEIGHTS)

Sketch = tuple[np.ndarray, float]
"""A vector, and the share of its square that other examples of the same work would repeat."""


@dataclass(frozen=True)
class Sketches:
    """One part of N fingerprints."""

    directions_ND: np.ndarray  # of unit length
    signal_N: np.ndarray


def encode(parts: Sequence[Sketch], examples: int) -> bytes:
    values = [np.rint(vector / max(np.abs(vector).max(), 1e-9) * 127).astype(np.int8) for vector, _ in parts]
    signals = [round(min(max(signal, 0), 1) * 255) for _, signal in parts]
    return b"".join(part.tobytes() for part in values) + bytes([*signals, examples])


def decode(fingerprints: Sequence[bytes]) -> list[Sketches]:
    """By part. Any bytes of the right size decode to finite numbers."""
    bytes_NB = np.frombuffer(b"".join(fingerprints), np.uint8).reshape(-1, SIZE)
    signals_NP = np.maximum(bytes_NB[:, _EDGES[-1] :], 1) / np.float32(255)
    values_NB = bytes_NB.view(np.int8)
    return [
        Sketches(unit(values_NB[:, _EDGES[part] : _EDGES[part + 1]].astype(np.float32)), signals_NP[:, part])
        for part in PARTS
    ]


def examples_in(fingerprint: bytes) -> int:
    return fingerprint[-1]


def is_valid(data: bytes) -> bool:
    return len(data) == SIZE


def points(sketches: Sequence[Sketches], parts: Sequence[int] = PARTS) -> np.ndarray:
    """N x D, such that the product of two rows is the weighted mean of their parts' cosines."""
    total = sum(WEIGHTS[part] for part in parts)
    return np.hstack([sketches[part].directions_ND * (WEIGHTS[part] / total) ** 0.5 for part in parts])


def point(fingerprint: bytes) -> np.ndarray:
    """One row of `points`, at a tenth of the cost. A coordinator needs it for every call."""
    values_D = np.frombuffer(fingerprint, np.int8, _EDGES[-1]).astype(np.float32)
    squares_P = np.maximum(np.add.reduceat(values_D * values_D, _EDGES[:-1]), 1e-12)
    return values_D * np.sqrt(_SHARES / squares_P).repeat(WIDTHS)


def project(fingerprints: Sequence[bytes]) -> np.ndarray:
    """N x 2, for a map on which like work lies together."""
    if not fingerprints:
        return np.zeros((0, 2), np.float32)
    points_ND = points(decode(fingerprints))
    points_ND -= points_ND.mean(axis=0)
    return points_ND @ principal_axes(points_ND, 2)


def principal_axes(centred_ND: np.ndarray, count: int) -> np.ndarray:
    """D x count, by subspace iteration from a fixed start, so that like points get like axes."""
    axes_DA = np.random.default_rng(0).standard_normal((centred_ND.shape[1], count), np.float32)
    for _ in range(8):
        axes_DA = np.linalg.qr(centred_ND.T @ (centred_ND @ axes_DA)).Q
    return axes_DA


def unit(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.sqrt(np.maximum(np.einsum("...d,...d->...", vectors, vectors), 1e-12))[..., None]
