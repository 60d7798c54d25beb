"""The noise that `privacy.epsilon` adds to each step's sum, and its accountant. See `docs/differential-privacy.md`.

Each step takes back a part of the noise of those before it, so that little adds up in the weights. This is a buffered
linear Toeplitz mechanism with one buffer. The steps' noise is `inverse(C) @ z`, for white `z` and a lower triangular
`C` whose every column is 1, TAKEN_BACK, and then smaller by `KEPT + TAKEN_BACK` in each row.
"""

import math
import ssl
import sys
from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats

KEPT, TAKEN_BACK = 0.9, 0.098
"""The best for a night of 3,000 steps (journal/differential-privacy.md). The guarantee holds for any number."""
LONGEST_COLUMN = math.sqrt(1 + TAKEN_BACK**2 / (1 - (KEPT + TAKEN_BACK) ** 2))
SENSITIVITY = 2.02
"""An example's gradient has a length of at most 1, and another's may be opposite. The rest is for rounding."""
USUAL_DELTA = 1e-8
ERROR_GAIN = 8.0
"""Multiplies an example's error before `pass_length`, so that all but the well answered use their whole bound."""


class Guarantee(NamedTuple):
    epsilon: float
    delta: float = USUAL_DELTA

    @property
    def multiplier(self) -> float:
        """The least deviation, in millionths, with which a Gaussian mechanism of sensitivity 1 gives this."""
        return bisect_left(range(10**12), True, 1, key=lambda x: delta_at(x / 1e6, self.epsilon) <= self.delta) / 1e6

    @property
    def deviation(self) -> float:
        """That of the fresh noise in each value of a step's sum."""
        return self.multiplier * SENSITIVITY * LONGEST_COLUMN


def delta_at(multiplier: float, epsilon: float) -> float:
    """Exact, for one Gaussian mechanism."""
    tail, far_tail = (math.erfc((epsilon * multiplier + x / multiplier) / math.sqrt(2)) / 2 for x in (-0.5, 0.5))
    return tail - math.exp(epsilon) * far_tail


def with_noise(sum_N: Floats, deviation: float, earlier_N: Floats) -> Floats:
    """A step's sum plus its noise, for numpy's arrays or PyTorch's.

    `earlier_N` is what remains of earlier steps' noise, and is updated. It is as secret as the examples, and must never
    be stored or copied. Zeros begin an independent series, which is always safe, and is required after a call that
    was cut short.
    """
    fresh_N = deviation * _secret_normals(sum_N)
    noisy_N = sum_N + (fresh_N - TAKEN_BACK * earlier_N)
    earlier_N *= KEPT
    earlier_N += fresh_N
    return noisy_N


def _secret_normals(like: Floats) -> Floats:
    """Box and Muller's, from OpenSSL's generator, which each fork seeds anew. With 63 bits, the tails reach 9.3."""
    xp, count = sys.modules[type(like).__module__], math.prod(like.shape)
    bits_P, turns_P = (
        xp.asarray(np.frombuffer(bytearray(ssl.RAND_bytes(size * -(-count // 2))), f"i{size}"), device=like.device)
        for size in (8, 4)
    )
    radii_P = xp.sqrt(-2 * xp.log((abs(xp.asarray(bits_P, dtype=xp.float32)) + 1) * 2.0**-63))
    angles_P = xp.asarray(turns_P, dtype=xp.float32) * (math.pi * 2.0**-31)
    return xp.concat([radii_P * xp.cos(angles_P), radii_P * xp.sin(angles_P)])[:count].reshape(like.shape)
