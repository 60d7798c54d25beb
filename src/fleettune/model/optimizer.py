"""A leg's local optimizer: a factor's gradient over the running size of each row, and then of each column.

Adam keeps such a size for every value. A leg is too short to measure those, so its steps are little more than the
gradient's signs, and waste what the examples said.
"""

import math
from collections.abc import Sequence

import numpy as np

from fleettune.model import kernels
from fleettune.model.arrays import Floats
from fleettune.model.kernels.portable import Pace

DECAY = 0.99
EPSILON = 1e-8
FLOOR = 0.01
"""Added to a column's mean square, which is 1 on average, so that one with next to no gradient is not blown up."""
FULL_STEPS = 4
"""After this many steps they get shorter, or a quick device's long leg would make the outer step overshoot."""


def pace(step: int, rate: float) -> Pace:
    """The first step's blend is 1, so the running means need no correction for having started at zero."""
    return Pace((1 - DECAY) / (1 - DECAY**step), rate * min(FULL_STEPS / step, 1.0) ** 0.5, EPSILON, FLOOR)


class Optimizer:
    def __init__(self, parameters: Floats, widths: Sequence[int], rate: float) -> None:
        """The parameters are factors of one rank and these widths, end to end."""
        self._parameters = parameters
        self._widths = np.array(widths, np.float32)
        self._rate = rate
        self._squares = np.zeros(len(parameters) // sum(widths) * len(widths) + sum(widths), np.float32)
        self._steps = 0

    def step(self, gradient: Floats, most_rate: float = math.inf) -> None:
        """Moves the parameters in place."""
        self._steps += 1
        kernels.fastest.step_factors(
            self._parameters, gradient, self._squares, self._widths, pace(self._steps, min(self._rate, most_rate))
        )
