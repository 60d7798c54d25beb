"""How a cluster's one copy of the layers above the cut moves: its weights, and their mean, which is published.

The mean holds less noise than the weights, but it follows them late, and a night can end at any time. So part of each
step enters it at once. The rest is the weights' *lead*, which it takes in as later steps come.
"""

import math
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.config import ModelConfig
from fleettune.model.muon import Muon
from fleettune.model.noise import with_noise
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
LEAST_SHARE = 0.25
"""Of any step, at least so much enters the mean at once."""


class Checkpoint(NamedTuple):
    """What a schedule needs beside its tokens, to go on where another stopped."""

    recent_tokens: float
    """This night's, and a fading share of earlier ones'."""
    usual_tokens: float
    """The size of the step that the average token was in. A run of small steps hardly moves it."""
    earlier_tokens: float = 0.0
    """The recent tokens as this night began."""


class Move(NamedTuple):
    """All of a step that is the same for every layer. Given this, each layer can be stepped apart, anywhere."""

    length: float
    at_once: float
    """The share of the change that enters the mean now."""
    forgetting: float
    noise: float = 0.0
    """If it is set, the sum may reach the weights only through `with_noise`, whose state replaces the momentum."""

    def change(self, gradient: Floats, optimizer: Muon, momentum: Floats) -> Floats:
        if self.noise:
            return -self.length * with_noise(gradient, self.noise, momentum)
        optimizer.observe(gradient)
        momentum *= MOMENTUM
        momentum += gradient
        change = optimizer.direction(gradient + MOMENTUM * momentum)
        change *= -self.length * min(1.0, max(optimizer.steps, 1) / WARM_STEPS)
        return change

    def apply(self, change: Floats, parameters: Floats, lead: Floats) -> None:
        parameters += change
        lead += (1 - self.at_once) * change
        lead *= math.exp(-self.forgetting)


class Schedule:
    """Plans a replica's steps, which its holders take."""

    deviation = 0.0
    """That of the noise in each step's sum: see `private_replica.py`."""

    def __init__(self, config: ModelConfig, tokens_so_far: float, rate: float = Recipe.rate) -> None:
        self.tokens = tokens_so_far
        """The scored tokens behind the weights, from all nights."""
        self.faded, self.travelled = 0.0, 0.0
        """For an audit: the logarithm of how far a lead has shrunk, and the steps' probes' lengths, shrunk alike."""
        self._base_rate = rate * math.sqrt(min(1.0, TUNED_WIDTH / config.width))
        self._recent_tokens, self._earlier_tokens, self._usual_tokens = 0.0, 0.0, 1.0

    @property
    def rate(self) -> float:
        """How far a step of the usual size moves each value, for each of its tokens."""
        return self._rate_after(self.tokens)

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self._recent_tokens, self._usual_tokens, self._earlier_tokens)

    def resume(self, checkpoint: Checkpoint) -> None:
        self._recent_tokens, self._usual_tokens, self._earlier_tokens = checkpoint

    def begin_night(self) -> None:
        """Halves the mean's memory, so that it follows a lasting change, and learns the usual step anew."""
        self._recent_tokens = self._earlier_tokens = self._recent_tokens / 2

    def plan_step(self, tokens: float, discounted: float = 0.0) -> Move:
        """Counts a step, which must then be taken.

        `discounted` tokens were rehearsed in it, and add no length, for want of allowance. The mean takes in as much of
        such a step as of a whole one, or a latecomer's lesson would stay in the lead.
        """
        share = tokens / (self._recent_tokens - self._earlier_tokens + tokens)
        self._usual_tokens += share * (max(tokens, 1.0) - self._usual_tokens)
        move = self._plan(self._length(tokens), tokens)
        times = max(1.0, min(tokens + discounted, self._usual_tokens) / tokens)
        at_once = max(move.at_once, min(times * LEAST_SHARE, 1.0))
        return move._replace(at_once=at_once, forgetting=times * move.forgetting)

    def note_taken(self, move: Move, probe: np.ndarray) -> None:
        """`probe` is the flat probe of the step's change."""
        self.travelled = (self.travelled + float(np.linalg.norm(probe))) * math.exp(-move.forgetting)
        self.faded += move.forgetting

    def _rate_after(self, tokens: float) -> float:
        age = max(tokens, WARM_STEPS * self._usual_tokens)
        useful = min(1.0, USEFUL_TOKENS / self._usual_tokens)
        return self._base_rate / math.sqrt(self._usual_tokens) * (useful / age) ** AGE_POWER

    def _length(self, tokens: float) -> float:
        """Linear in a small step, so that a few devices gain nothing by taking many; with the root in a large one."""
        size = tokens / self._usual_tokens
        return self._rate_after(self.tokens + tokens) * self._usual_tokens * min(size, math.sqrt(size))

    def _plan(self, length: float, tokens: float) -> Move:
        """Nearly all of a change enters the mean at once, while that is still mostly earlier nights'."""
        self.tokens += tokens
        self._recent_tokens += tokens
        at_once = max(LEAST_SHARE, (self._earlier_tokens / self._recent_tokens) ** RECENCY_LATELY)
        counted = tokens * min(tokens / self._usual_tokens, 1.0)
        forgetting = counted * (RECENCY_LATELY / self._recent_tokens + RECENCY_EVER / self.tokens)
        return Move(length=length, at_once=at_once, forgetting=forgetting)
