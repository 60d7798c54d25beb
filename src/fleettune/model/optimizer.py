"""A leg's local optimizer: Adam without a first moment, over one flat vector of factors."""

import numpy as np

from fleettune.model import kernels
from fleettune.model.arrays import Floats

DECAY = 0.99
EPSILON = 1e-8


class Optimizer:
    def __init__(self, parameters: Floats, rate: float) -> None:
        self._parameters = parameters
        self._rate = rate
        self._mean_square = np.zeros_like(parameters)
        self._steps = 0

    def step(self, gradient: Floats) -> None:
        """Moves the parameters in place."""
        self._steps += 1
        blend = (1 - DECAY) / (1 - DECAY**self._steps)  # Adam's bias correction, folded into the running mean
        kernels.fastest.adam_step(self._parameters, gradient, self._mean_square, blend, self._rate, EPSILON)
