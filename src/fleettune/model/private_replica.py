"""The schedule of a replica's steps under `privacy.epsilon`: plain gradient descent, at a rate that changes slowly.

Nearly all of one step's sum is noise, so Muon would find nothing in it to go by. And a step can take back an earlier
one's noise only if both have about the same rate.
"""

import math

from fleettune.model.config import ModelConfig
from fleettune.model.replica import Move, Schedule

NOISE_RATE = 16.0
"""How far one step's noise moves each value, in multiples of the recipe's rate."""
STEP_RATE = 3000.0
"""The most that a step moves the weights, likewise, if its examples all pull one way."""
AGE_POWER = 0.75
"""Each night leaves noise of its own in the weights. Above a half, that of all nights together is bounded."""


class PrivateSchedule(Schedule):
    """Its tokens are examples, since their lengths must not steer a step."""

    def __init__(self, config: ModelConfig, tokens_so_far: float, rate: float, *, deviation: float) -> None:
        super().__init__(config, tokens_so_far, rate)
        self.deviation = deviation

    def _plan(self, length: float, tokens: float) -> Move:
        move = super()._plan(length, tokens)
        rate = self._base_rate / math.hypot(self.deviation / NOISE_RATE, self._usual_tokens / STEP_RATE)
        return move._replace(length=rate * (self._recent_tokens / self.tokens) ** AGE_POWER, noise=self.deviation)
