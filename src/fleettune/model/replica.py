"""A cluster's one copy of the layers above the cut: their weights, the optimizer, and the mean that is published.

The mean holds less noise than the weights, but it follows them late, and a night can end at any time. So part of each
step enters it at once. The rest is the weights' *lead*, which it takes in as later steps come.
"""

import math
from copy import copy
from itertools import product
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.muon import Muon, flatten, unflatten
from fleettune.model.probe import flat_probe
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
SLOW_WEIGHT = 0.5
MIXED_PASSES = 16
"""A step of so many devices' passes is a fair mixture of the fleet's data."""
MIXED_DEVICES = 0.08
"""It also takes this share of the devices that are usually at work. Fewer have the cluster to themselves."""
CAUTIOUS_NIGHT = 150
"""In what the fleet has had its say on, a cautious step goes its tokens' share of so many usual steps."""
KNOWN, NOVEL = 2.5, 8.0
"""The novelty up to which a gradient is like the fleet's, and from which it is wholly new."""
SURPRISING_ERROR, SURPRISING_NOVELTY = 20, 3
"""A fleet that answers well fills the correlations with its slightest doubts, and a new lesson stands out less. So a
gradient with so many times the fleet's error counts for so many times its novelty, as far as a small step goes."""
ERROR_RECENCY = 0.1
NOVEL_LENGTH, NOVEL_TOKENS = 4.5, 0.04
"""A new lesson's longest step, in usual ones. Down to this share of their tokens, it shortens by the root."""
LEARNT_ERROR, LEARNT_LENGTH = 0.05, 0.05
"""A cautious step whose tokens had less error than this is shorter in proportion, down to this share of its length."""
CAUTIOUS_WEIGHT = 0.5
"""What a cautious step's tokens count for in the correlations, which shield its lesson from the next newcomer."""
CAUTIOUS_REACH, NIGHT_BEYOND = 4.0, 10
"""A night's cautious steps go so many usual steps in one direction, then their tokens' share of so many."""
TRAIL_SAMPLE = slice(None, None, 61)
HARMLESS_TAIL = 0.5
"""In usual steps. Whether a longer tail has done harm is for the devices to measure."""
COMPANY = 1.5
"""With more devices than this usually at work, one that trains alone makes a tail."""


class Stride(NamedTuple):
    """What a replica needs beside its published mean, to go on where another stopped."""

    recent_tokens: float
    """This night's, and a fading share of earlier ones'."""
    usual_tokens: float
    """The size of the step that the quick lane's average token was in. A tail of small steps hardly moves it."""
    usual_passes: float
    earlier_tokens: float
    """The recent tokens as this night began."""
    lead: Floats
    trail: Floats
    """A sample of the values of this night's cautious steps, added up."""
    momentum: Floats
    usual_devices: float
    """How many were at work beside the quick lane's average token."""
    is_at_mean: bool
    """Whether the lead is set aside, for a few devices that have the cluster to themselves."""
    tail: float
    """How many usual steps the latest cautious ones have moved the mean, less what the fleet's have since."""
    usual_error: float
    """The geometric mean of the errors of the fleet's latest steps, so that one device's hardly move it."""


class Change(NamedTuple):
    """One step, in two parts. The fewer devices it has, the more of it is cautious."""

    usual: Floats
    cautious: Floats | None
    unit: float
    """The length of a usual step of the replica that made it."""


class Replica:
    """A cluster's upper layers and their optimizer. It can be made anew from any published version."""

    def __init__(
        self, config: ModelConfig, version: Adapter, cut: int, tokens_so_far: float, rate: float = Recipe.rate
    ) -> None:
        self._shapes = {key: version[key] for key in product(range(cut, config.layers), PROJECTIONS)}
        self.parameters = flatten(self._shapes)
        """Laid out as `Stack.parameters`. Steps move them in place."""
        self.tokens = tokens_so_far
        """The scored tokens behind these weights, from all nights."""
        self.optimizer = Muon(self._shapes)
        self.faded, self.travelled = 0.0, 0.0
        """For an audit: the logarithm of how far a lead has shrunk, and the steps' probes' lengths, shrunk alike."""
        self.devices_at_work = 0
        """Those that are training or waiting to, if whoever steps this knows."""
        self._base_rate = rate * math.sqrt(min(1.0, TUNED_WIDTH / config.width))
        self._momentum, self._lead = np.zeros_like(self.parameters), np.zeros_like(self.parameters)
        self._trail, self._is_at_mean = np.zeros_like(self.parameters[TRAIL_SAMPLE]), False
        self._recent_tokens = self._earlier_tokens = self._tail = 0.0
        self._usual_tokens = self._usual_passes = self._usual_devices = self._usual_error = 1.0

    @property
    def rate(self) -> float:
        """How far a step of the usual size moves each value, for each of its tokens."""
        return self._rate_after(self.tokens)

    @property
    def stride(self) -> Stride:
        arrays = self._lead.copy(), self._trail.copy(), self._momentum.copy()
        counts = self._recent_tokens, self._usual_tokens, self._usual_passes, self._earlier_tokens
        return Stride(*counts, *arrays, self._usual_devices, self._is_at_mean, self._tail, self._usual_error)

    def resume(
        self,
        recent_tokens: float,
        usual_tokens: float,
        usual_passes: float = 1.0,
        earlier_tokens: float = 0.0,
        lead: Floats | float = 0.0,
        trail: Floats | float = 0.0,
        momentum: Floats | float = 0.0,
        usual_devices: float = 1.0,
        is_at_mean: bool = False,
        tail: float = 0.0,
        usual_error: float = 1.0,
    ) -> None:
        """Takes up the stride of the replica whose mean this one was made from."""
        self._recent_tokens, self._earlier_tokens = recent_tokens, earlier_tokens
        self._usual_tokens, self._usual_passes = usual_tokens, usual_passes
        self._usual_devices, self._tail, self._usual_error = usual_devices, tail, usual_error
        self.parameters += lead
        self._lead += lead
        self._trail += trail
        self._momentum += momentum
        self._stand_at_mean(bool(is_at_mean))

    def begin_night(self) -> None:
        """Halves the mean's memory, so that it follows a lasting change, and learns the usual step anew."""
        self._recent_tokens = self._earlier_tokens = self._recent_tokens / 2
        self._trail[:] = self._momentum[:] = self._tail = 0
        self._stand_at_mean(False)

    def expect_newcomers(self, passes: int) -> None:
        """Called before a step of devices that have not trained tonight. All that came before is then the fleet's."""
        if self._mixing(passes) < 1:
            self.optimizer.settle()

    def step(self, gradient: Floats, tokens: float, passes: int) -> None:
        """Steps on the summed gradient of `passes` passes, which was computed at the present parameters."""
        if tokens > 0:
            share = tokens / (self._recent_tokens - self._earlier_tokens + tokens)
            self._usual_tokens += share * (max(tokens, 1.0) - self._usual_tokens)
            self._usual_passes += share * (passes - self._usual_passes)
            self._usual_devices += share * (self.devices_at_work - self._usual_devices)
            surprise = _error(gradient, tokens) / self._usual_error
            self._usual_error *= surprise ** (ERROR_RECENCY * self._mixing(passes))
            size = min(tokens / self._usual_tokens, 1.0)
            self.optimizer.observe(gradient, max(self._mixing(passes), CAUTIOUS_WEIGHT * size))
            self._momentum *= MOMENTUM
            self._momentum += gradient
            self._move(self._change(gradient, MOMENTUM * self._momentum, tokens, passes, 1.0), tokens, passes)

    def fork(self) -> "Replica":
        """A slow lane's replica. It takes one step, without momentum, and what this one does meanwhile is not in it."""
        slow = copy(self)
        slow.parameters, slow.optimizer = self.parameters.copy(), self.optimizer.copy()
        del slow._momentum, slow._lead, slow._trail
        return slow

    def add_slow_step(self, gradient: Floats, tokens: float, passes: int, slow: "Replica | None" = None) -> None:
        """Has the fork that made this gradient step on it, and merges the change. By default, a fork made just now."""
        if tokens > 0:
            slow = slow or self
            if slow._recent_tokens == slow._earlier_tokens:
                slow._usual_tokens, slow._usual_passes, slow._usual_devices = max(tokens, 1.0), passes, 1.0
            if self._recent_tokens == self._earlier_tokens:
                self._usual_tokens, self._usual_passes = slow._usual_tokens, slow._usual_passes
                self._usual_devices = slow._usual_devices
            self._move(slow._change(gradient, 0.0, tokens, passes, SLOW_WEIGHT), tokens, passes)

    def published(self) -> Adapter:
        """The running mean of the weights. It holds less noise than the latest, so the rate need not decay."""
        return unflatten(self.parameters - (0 if self._is_at_mean else self._lead), self._shapes)

    def _rate_after(self, tokens: float) -> float:
        age = max(tokens, WARM_STEPS * self._usual_tokens)
        useful = min(1.0, USEFUL_TOKENS / self._usual_tokens)
        return self._base_rate / math.sqrt(self._usual_tokens) * (useful / age) ** AGE_POWER

    def _fullness(self, passes: int) -> float:
        company = max(self.devices_at_work, passes) / (MIXED_DEVICES * max(self._usual_devices, self._usual_passes))
        return min(1.0, passes / min(self._usual_passes, MIXED_PASSES), company)

    def _mixing(self, passes: int) -> float:
        """How far a step speaks for the fleet: not at all with 60% of a mixture, and wholly with 90%."""
        return min(max(self._fullness(passes) / 0.3 - 2, 0.0), 1.0)

    def _change(self, gradient: Floats, momentum: Floats | float, tokens: float, passes: int, weight: float) -> Change:
        """A few devices may be thieves, or the only ones to know something, and nothing here can tell which.

        So they move the weights where the rest of the fleet's answers hardly depend on them.
        """
        mixing, optimizer, size = self._mixing(passes), self.optimizer, tokens / self._usual_tokens
        unit = self._rate_after(self.tokens + tokens) * self._usual_tokens
        downhill = -unit * min(1.0, max(optimizer.steps, 1) / WARM_STEPS)
        # Linear in a small step, so that a few devices gain nothing by taking many; with the root in a large one.
        usual = downhill * min(size, math.sqrt(size)) * mixing * weight * optimizer.direction(gradient + momentum)
        if mixing == 1:
            return Change(usual, None, unit)
        length = self._cautious_length(gradient, tokens)
        return Change(usual, downhill * length * (1 - mixing) * optimizer.cautious_direction(gradient), unit)

    def _cautious_length(self, gradient: Floats, tokens: float) -> float:
        """In usual steps. The fleet would not have opposed what is new to it, and would have outvoted the rest."""
        size, error, novelty = tokens / self._usual_tokens, _error(gradient, tokens), self.optimizer.novelty(gradient)
        # In a small cluster one device's step is much of a usual one, and several times that would overshoot.
        longest = NOVEL_LENGTH * min(max(self._usual_devices, self._usual_passes) / MIXED_PASSES, 1.0)
        unopposed = longest * min(size / math.sqrt(max(size, NOVEL_TOKENS)), 1.0)
        outvoted = CAUTIOUS_NIGHT * tokens / (self._recent_tokens + tokens)
        length = max(min(outvoted, unopposed), _newness(novelty) * unopposed)
        if error > SURPRISING_ERROR * self._usual_error:
            small_step = longest * math.sqrt(min(size, NOVEL_TOKENS))
            length = max(length, _newness(SURPRISING_NOVELTY * novelty) * small_step)
        return length * min(max(error / LEARNT_ERROR, LEARNT_LENGTH), 1.0)

    def _move(self, change: Change, tokens: float, passes: int) -> None:
        """The cautious part enters the mean whole. So does the rest, while the mean is still mostly earlier nights'."""
        self._stand_at_mean(False)
        self.tokens += tokens
        self._recent_tokens += tokens
        if change.cautious is not None:
            self._keep_within_reach(change.cautious, change.unit, tokens)
        for part in change.usual, change.cautious:
            if part is not None:
                self.parameters += part
                self.travelled += float(np.linalg.norm(flat_probe(part)))
        at_once = max(LEAST_SHARE, (self._earlier_tokens / self._recent_tokens) ** RECENCY_LATELY)
        counted = tokens * min(tokens / self._usual_tokens, self._fullness(passes))
        forgetting = counted * (RECENCY_LATELY / self._recent_tokens + RECENCY_EVER / self.tokens)
        self._lead += (1 - at_once) * change.usual
        self._lead *= math.exp(-forgetting)
        self.travelled *= math.exp(-forgetting)
        self.faded += forgetting
        self._follow_tail(change, passes, at_once, forgetting)
        self._stand_at_mean(self.devices_at_work > 0 and not self._mixing(max(self.devices_at_work, passes)))

    def _follow_tail(self, change: Change, passes: int, at_once: float, forgetting: float) -> None:
        """Partly cautious steps do not lengthen it, or a small fleet's uneven steps would make a tail of its night.

        Those of a device that is left alone do, however usual its own tokens have made them.
        """
        had_company = self._usual_devices > COMPANY or self._tail > HARMLESS_TAIL
        is_left_alone = had_company and self.devices_at_work == passes == 1
        if is_left_alone or (change.cautious is not None and not change.usual.any()):
            moved = sum(_length(part[TRAIL_SAMPLE]) for part in (change.usual, change.cautious) if part is not None)
            self._tail = min(self._tail + moved / change.unit, CAUTIOUS_REACH)
        else:
            answered = at_once * _length(change.usual[TRAIL_SAMPLE]) / change.unit
            self._tail = max(self._tail * math.exp(-forgetting) - answered, 0.0)

    def _keep_within_reach(self, cautious: Floats, unit: float, tokens: float) -> None:
        """Thieves push one way for as long as they may. Each direction has a reach of its own."""
        sample = cautious[TRAIL_SAMPLE]
        length = _length(sample)
        gone = float(self._trail @ sample) / len(sample) / length
        room = max(CAUTIOUS_REACH * unit - gone, NIGHT_BEYOND * unit * tokens / self._recent_tokens)
        cautious *= min(room / length, 1.0)
        self._trail += sample

    def _stand_at_mean(self, is_at_mean: bool) -> None:
        """The last few devices train the mean itself, or they would stop once a lesson was learnt only in the lead."""
        if is_at_mean != self._is_at_mean:
            self.parameters += -self._lead if is_at_mean else self._lead
            self._is_at_mean = is_at_mean


def _newness(novelty: float) -> float:
    return min((novelty - KNOWN) / (NOVEL - KNOWN), 1.0)


def _error(gradient: Floats, tokens: float) -> float:
    return float(np.linalg.norm(gradient)) / math.sqrt(tokens) + 1e-30


def _length(values: Floats) -> float:
    return math.sqrt(float(values @ values) / len(values)) + 1e-30
