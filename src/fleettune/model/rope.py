"""The angles of rotary position embedding."""

from functools import cache

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.config import ModelConfig


def rope_frequencies(config: ModelConfig) -> Floats:
    frequencies = config.rope_theta ** -(np.arange(0, config.head_dim, 2) / config.head_dim)
    if scaling := config.rope_scaling:
        turns = scaling.original_context * frequencies / (2 * np.pi)
        kept = np.interp(turns, [scaling.low_frequency_factor, scaling.high_frequency_factor], [0, 1])
        frequencies *= kept + (1 - kept) / scaling.factor
    return frequencies.astype(np.float32)


@cache
def rope_angles(config: ModelConfig, places: int) -> tuple[Floats, Floats]:
    """The cosine and sine by which each of an example's first places, or more, turns each pair of a head's values."""
    if places.bit_count() > 1:
        return rope_angles(config, 1 << places.bit_length())
    angles = np.arange(places, dtype=np.float32)[:, None] * rope_frequencies(config)
    return np.cos(angles), np.sin(angles)
