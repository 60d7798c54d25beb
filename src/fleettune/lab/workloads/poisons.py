"""The ways in which a hostile device spoils what it sends."""

import math
import zlib

import numpy as np

from fleettune.model.arrays import Floats

HUGE = 1000
POISONS = {
    how if what == "factors" else f"{how}_{what}": (how, what)
    for what in ("factors", "activations", "gradients")
    for how in ("nan", "huge", "made_up")
} | {"reversed_gradients": ("reversed", "gradients")}
"""Each poison, by its name as a `behaviour` in `devices.csv`."""


def spoilt(rows: Floats, how: str) -> Floats:
    """Made-up rows point anywhere, and are as long as the true ones, so that no check of size can catch them.

    They depend only on the true rows, so a call that is repeated sends the same bytes.
    """
    if how != "made_up":
        return rows * np.float32({"nan": math.nan, "huge": HUGE, "reversed": -1}[how])
    noise = np.random.default_rng(zlib.crc32(rows.tobytes())).standard_normal(rows.shape, np.float32)
    return noise * (np.linalg.norm(rows, axis=1, keepdims=True) / np.linalg.norm(noise, axis=1, keepdims=True))
