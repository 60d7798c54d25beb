"""The angles of rotary position embedding."""

from functools import cache
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats


class Llama3Scaling(NamedTuple):
    """Llama 3's scaling, which slows only rotations that make few turns in the original context."""

    original_context: int
    slowed_below_turns: float
    kept_above_turns: float


class Rope(NamedTuple):
    theta: float = 10_000.0
    slowdown: float = 1.0
    scaling: Llama3Scaling | None = None
    divisors: tuple[float, ...] = ()  # LongRoPE's, one for each frequency

    def frequencies(self, head_dim: int) -> Floats:
        frequencies = self.theta ** -(np.arange(0, head_dim, 2) / head_dim) / np.array(self.divisors or 1)
        kept = np.zeros_like(frequencies)
        if self.scaling:
            kept = np.interp(self.scaling.original_context * frequencies / (2 * np.pi), self.scaling[1:], [0, 1])
        return (frequencies * (kept + (1 - kept) / self.slowdown)).astype(np.float32)


@cache
def rope_angles(rope: Rope | None, head_dim: int, places: int) -> tuple[Floats, Floats]:
    """The cosine and sine by which each of an example's first places, or more, turns each pair of a head's values."""
    if places.bit_count() > 1:
        return rope_angles(rope, head_dim, 1 << places.bit_length())
    frequencies = rope.frequencies(head_dim) if rope else np.zeros(head_dim // 2, np.float32)
    angles = np.arange(places, dtype=np.float32)[:, None] * frequencies
    return np.cos(angles), np.sin(angles)
