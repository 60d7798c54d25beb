"""A fingerprint's bytes: six sketches of a device's work, each a direction and the share of it that is not noise."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

VOCABULARY, FREQUENCIES, ANSWER_LENGTHS, PROMPT_WORDS, PROMPT_LENGTHS, MAPPING = PARTS = range(6)
"""Which words the answers use, how often, and how many; the same of the prompts; which of those go with which."""

WIDTHS = (256, 128, 20, 64, 30, 512)
WEIGHTS = [1.0, 0.3, 0.5, 0.1, 0.4, 0.7]
SIZE = sum(WIDTHS) + len(PARTS)

_EDGES = np.cumsum((0, *WIDTHS))


@dataclass(frozen=True)
class Sketches:
    """One part of N fingerprints."""

    directions_ND: np.ndarray  # of unit length
    signal_N: np.ndarray  # the share of each that other examples of the same work would repeat

    def __getitem__(self, rows: np.ndarray) -> "Sketches":
        return Sketches(self.directions_ND[rows], self.signal_N[rows])


def encode(parts: Sequence[tuple[np.ndarray, float]]) -> bytes:
    """From each part's vector, of any length, and its share of signal."""
    values = [np.rint(vector * (127 / max(np.abs(vector).max(), 1e-30))).astype(np.int8) for vector, _ in parts]
    signals = [min(max(round(signal * 255), 1), 255) for _, signal in parts]
    return b"".join(part.tobytes() for part in values) + bytes(signals)


def decode(fingerprints: Sequence[bytes]) -> list[Sketches]:
    """By part. Any bytes of the right size decode to finite numbers."""
    bytes_NB = np.frombuffer(b"".join(fingerprints), np.uint8).reshape(-1, SIZE)
    signals_NP = np.maximum(bytes_NB[:, _EDGES[-1] :], 1) / np.float32(255)
    values_NB = bytes_NB.view(np.int8)
    return [
        Sketches(unit(values_NB[:, _EDGES[part] : _EDGES[part + 1]].astype(np.float32)), signals_NP[:, part])
        for part in PARTS
    ]


def is_valid(data: bytes) -> bool:
    return len(data) == SIZE and any(data[: WIDTHS[VOCABULARY]])


def points(sketches: Sequence[Sketches], parts: Sequence[int] = PARTS) -> np.ndarray:
    """N x D, of unit length: the product of two is the weighted mean of their parts' cosines."""
    total = sum(WEIGHTS[part] for part in parts)
    return np.hstack([sketches[part].directions_ND * (WEIGHTS[part] / total) ** 0.5 for part in parts])


def project(fingerprints: Sequence[bytes]) -> np.ndarray:
    """N x 2 points for a map, on which like work lies together: the first two principal components."""
    if not fingerprints:
        return np.zeros((0, 2), np.float32)
    points_ND = points(decode(fingerprints))
    points_ND -= points_ND.mean(axis=0)
    axes_D2 = np.linalg.eigh(points_ND.T @ points_ND).eigenvectors[:, :-3:-1]
    return points_ND @ (axes_D2 * np.where(axes_D2.sum(axis=0) < 0, -1, 1))


def unit(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.sqrt(np.maximum(np.einsum("...d,...d->...", vectors, vectors), 1e-12))[..., None]
