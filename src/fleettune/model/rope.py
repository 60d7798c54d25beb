"""The angles of rotary position embedding."""

import math
from functools import cache
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats, Indices


class Llama3Scaling(NamedTuple):
    """Llama 3's scaling, which slows only rotations that make few turns in the original context."""

    original_context: int
    slowed_below_turns: float
    kept_above_turns: float

    def kept(self, frequencies: np.ndarray, theta: float) -> np.ndarray:
        """For each frequency, the share that is not slowed."""
        turns = self.original_context * frequencies / (2 * np.pi)
        return np.interp(turns, [self.slowed_below_turns, self.kept_above_turns], [0, 1])


class YarnScaling(NamedTuple):
    """YaRN, which does the same, but blends by a frequency's index, between two whole ones."""

    original_context: int
    slowed_below_turns: float = 1.0
    kept_above_turns: float = 32.0

    def kept(self, frequencies: np.ndarray, theta: float) -> np.ndarray:
        """For each frequency, the share that is not slowed."""
        pairs = len(frequencies)

        def index_with(turns: float) -> float:
            return pairs * math.log(self.original_context / (2 * math.pi * turns), theta)

        last_kept = max(math.floor(index_with(self.kept_above_turns)), 0)
        first_slowed = min(math.ceil(index_with(self.slowed_below_turns)), 2 * pairs - 1)
        return 1 - np.clip((np.arange(pairs) - last_kept) / (first_slowed - last_kept or 1), 0, 1)


class Rope(NamedTuple):
    theta: float = 10_000.0
    slowdown: float = 1.0
    scaling: Llama3Scaling | YarnScaling | None = None
    divisors: tuple[float, ...] = ()  # LongRoPE's, one for each frequency
    gain: float = 1.0  # on the values that it turns, in queries and in keys
    share: float = 1.0  # of a head's values. It turns the first ones, and the rest pass as they are

    def turned(self, head_dim: int) -> int:
        """How many of a head's values it turns. Each of the first half of those makes a pair with one of the second."""
        return int(head_dim * self.share)

    def frequencies(self, head_dim: int) -> Floats:
        """One for each pair."""
        turned = self.turned(head_dim)
        plain = self.theta ** -(np.arange(0, turned, 2) / turned) / np.array(self.divisors or 1)
        kept = self.scaling.kept(plain, self.theta) if self.scaling else np.zeros_like(plain)
        return (plain * (kept + (1 - kept) / self.slowdown)).astype(np.float32)


@cache
def rope_angles(rope: Rope | None, head_dim: int, places: int) -> tuple[Floats, Floats]:
    """The cosine and sine by which each of an example's first places, or more, turns each pair, times the gain.

    A pair is a value in a head's first half and that in its second, once the head is in `head_order`.
    """
    if places.bit_count() > 1:
        return rope_angles(rope, head_dim, 1 << places.bit_length())
    cosine, sine = np.ones((places, head_dim // 2), np.float32), np.zeros((places, head_dim // 2), np.float32)
    if rope:
        angles = np.arange(places, dtype=np.float32)[:, None] * rope.frequencies(head_dim)
        cosine[:, : angles.shape[1]] = rope.gain * np.cos(angles)
        sine[:, : angles.shape[1]] = rope.gain * np.sin(angles)
    return cosine, sine


def head_order(rope: Rope | None, head_dim: int) -> Indices | None:
    """The order of a head's values that puts each turned pair half a head apart. None if they are so already.

    Queries and keys are reordered alike, which leaves their products as they were. So kernels know only whole heads.
    """
    if not rope or (turned := rope.turned(head_dim)) == head_dim:
        return None
    return np.hstack([np.arange(turned).reshape(2, -1), np.arange(turned, head_dim).reshape(2, -1)]).ravel()
