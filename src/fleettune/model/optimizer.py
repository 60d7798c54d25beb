"""A leg's local optimizer: Adam without a first moment, over one flat vector of factors."""

import numpy as np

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
        self._mean_square += (1 - DECAY) / (1 - DECAY**self._steps) * (np.square(gradient) - self._mean_square)
        self._parameters -= self._rate * gradient / (np.sqrt(self._mean_square) + EPSILON)
