"""A cluster's one copy of the layers above the cut: their weights, the optimizer, and the mean that is published."""

import math
from itertools import product

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.recipe import Recipe

TUNED_WIDTH = 128
"""A step moves every value about as far, so the same length moves a wider model's outputs further."""
MOMENTUM = 0.8
WARM_STEPS = 10
AGE_POWER = 0.25
USEFUL_TOKENS = 4096
"""A step of more tokens is no longer than one of so many: beyond that, curvature limits it and not noise."""
RECENCY_LATELY, RECENCY_EVER = 3, 6
"""The mean forgets at these multiples of a step's share of the recent tokens, and of all tokens so far."""
SLOW_WEIGHT = 0.5
MIXED_PASSES = 16
"""A step of so many devices' passes is a fair mixture of the fleet's data."""


class Replica:
    """A cluster's upper layers and their optimizer. It can be made anew from any published version."""

    def __init__(
        self, config: ModelConfig, version: Adapter, cut: int, tokens_so_far: int, rate: float = Recipe.rate
    ) -> None:
        self._shapes = {key: version[key] for key in product(range(cut, config.layers), PROJECTIONS)}
        self.parameters = flatten(self._shapes)
        """Laid out as `Stack.parameters`. Steps move them in place."""
        self.tokens = tokens_so_far
        """The scored tokens behind these weights, from all nights."""
        self._base_rate = rate * math.sqrt(min(1.0, TUNED_WIDTH / config.width))
        self._optimizer = Muon(self._shapes)
        self._momentum, self._mean = np.zeros_like(self.parameters), self.parameters.copy()
        self._steps = self._recent_tokens = self._quick_tokens = 0
        self._usual_tokens = 1.0
        """The size of the step that the quick lane's average token was in. A tail of small steps hardly moves it."""
        self._usual_passes = 1.0

    @property
    def rate(self) -> float:
        """How far a step of the usual size moves each value, for each of its tokens."""
        age = max(self.tokens, WARM_STEPS * self._usual_tokens)
        useful = min(1.0, USEFUL_TOKENS / self._usual_tokens)
        return self._base_rate / math.sqrt(self._usual_tokens) * (useful / age) ** AGE_POWER

    @property
    def stride(self) -> tuple[int, float]:
        """The recent tokens, which are this night's and a fading share of earlier ones', and those of a usual step."""
        return self._recent_tokens, self._usual_tokens

    def resume(self, recent_tokens: int, usual_tokens: float) -> None:
        """Takes up an earlier replica's stride. Otherwise a night's last few devices would count as a whole night."""
        self._recent_tokens = self._quick_tokens = recent_tokens
        self._usual_tokens = usual_tokens

    def begin_night(self) -> None:
        """Halves the mean's memory, so that it follows a lasting change, and learns the usual step anew."""
        self._recent_tokens, self._quick_tokens = self._recent_tokens // 2, 0

    def step(self, gradient: Floats, tokens: int, passes: int) -> None:
        """Steps on the summed gradient of `passes` passes, which was computed at the present parameters."""
        if tokens > 0:
            self._steps, self._quick_tokens = self._steps + 1, self._quick_tokens + tokens
            self._usual_tokens += tokens / self._quick_tokens * (tokens - self._usual_tokens)
            self._usual_passes += tokens / self._quick_tokens * (passes - self._usual_passes)
            self._optimizer.observe(gradient)
            self._momentum *= MOMENTUM
            self._momentum += gradient
            self._move(gradient + MOMENTUM * self._momentum, tokens, passes, 1.0)

    def add_slow_step(self, gradient: Floats, tokens: int, passes: int) -> None:
        """Merges the one step of a slow replica, whose gradient was computed at earlier parameters."""
        if tokens > 0:
            if not self._quick_tokens:
                self._usual_tokens = tokens
            self._move(gradient, tokens, passes, SLOW_WEIGHT)

    def published(self) -> Adapter:
        """The running mean of the weights. It holds less noise than the latest, so the rate need not decay."""
        return unflatten(self._mean.copy(), self._shapes)

    def _move(self, gradient: Floats, tokens: int, passes: int, weight: float) -> None:
        self.tokens += tokens
        self._recent_tokens += tokens
        # Linear in a small step, so that a few devices gain nothing by taking many; with the root in a large one.
        length = weight * self.rate * min(tokens, math.sqrt(tokens * self._usual_tokens))
        self.parameters -= length * min(1.0, max(self._steps, 1) / WARM_STEPS) * self._optimizer.direction(gradient)
        # A step of few tokens or few devices may be unlike the fleet's data, so it hardly enters the mean.
        counted = tokens * min(1.0, tokens / self._usual_tokens, passes / min(self._usual_passes, MIXED_PASSES))
        forgetting = counted * (RECENCY_LATELY / self._recent_tokens + RECENCY_EVER / self.tokens)
        self._mean += -math.expm1(-forgetting) * (self.parameters - self._mean)
