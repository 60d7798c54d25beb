"""The engines' own account of what they compute with, for the audit. No step is decided by it.

It is kept in the margins of the blocks, and is copied, sent and added up with their contents. A layer's margin has its
*age*: the steps that it has had since its replica began. A sum's has the total of its passes' entries.
"""

import numpy as np

from fleettune.wire.steps import WEIGHT_UNITS, PassKey, Tally, mark_of

WIDTH = 5
BYTES = 8 * WIDTH


def entry_of(key: PassKey, weight: float, ages_L: np.ndarray) -> np.ndarray:
    return np.array([1, mark_of(key), int(WEIGHT_UNITS * weight**2), ages_L.sum(), ages_L @ ages_L])


def tally_of(total_W: np.ndarray, age: int, layers: int) -> Tally:
    """Of a sum whose passes should have met so many layers, all of that age."""
    passes, marks, weight, ages, squares = total_W.tolist()
    return Tally(passes=passes, marks=marks, weight=weight, drift=squares - 2 * age * ages + passes * layers * age**2)


def parted(data: bytes) -> tuple[np.ndarray, bytes]:
    """A layer or a sum as it travels between machines: its margin, and then its values."""
    return np.frombuffer(data, np.int64, WIDTH), data[BYTES:]
