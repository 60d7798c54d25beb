"""The angles of rotary position embedding."""

from functools import cache

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.config import ModelConfig


@cache
def rope_frequencies(config: ModelConfig) -> Floats:
    frequencies = config.rope_theta ** -(np.arange(0, config.head_dim, 2) / config.head_dim)
    if scaling := config.rope_scaling:
        turns = scaling.original_context * frequencies / (2 * np.pi)
        kept = np.interp(turns, [scaling.low_frequency_factor, scaling.high_frequency_factor], [0, 1])
        frequencies *= kept + (1 - kept) / scaling.factor
    return frequencies.astype(np.float32)


def rope_angles(config: ModelConfig, places_T: Indices) -> tuple[Floats, Floats]:
    """The cosine and sine by which each position turns each pair of a head's values."""
    angles = np.arange(places_T.max() + 1, dtype=np.float32)[:, None] * rope_frequencies(config)
    return np.cos(angles).take(places_T, axis=0), np.sin(angles).take(places_T, axis=0)
