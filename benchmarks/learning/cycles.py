"""One cluster's night as the servers would run it, with cycles counted rather than timed."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count
from typing import Protocol

import numpy as np
from fleettune.model.engine import Engine

from benchmarks.learning.fleet import Device, Example
from fleettune.aggregator.clipping import Work, clipped
from fleettune.model.adapter import Adapter, Factors
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.halves import DeviceHalf

SLOW_SHARE_OF_STEPS = 0.25
MOST_VERSIONS_MISSED = 3


class Merger(Protocol):
    version: Adapter

    def add(self, device_half: Adapter, server_half: Adapter, work: Work) -> None: ...

    def finish(self, share: float) -> object: ...


@dataclass(frozen=True)
class Pace:
    legs: int
    """Normal devices that train at once. Up to a third as many slow ones start beside them."""
    leg_steps: int
    server_rank: int
    batch: int
    overlap: float = 0.0
    """The share of normal legs that land one version late, as they do when no barrier ends a cycle."""
    huge: float = 0.0
    """The share of legs whose device half is multiplied by 1,000."""


def run_night(
    base: BaseModel,
    merger: Merger,
    devices: Sequence[Device],
    pace: Pace,
    rate: Callable[[float], float],
    rng: np.random.Generator,
) -> None:
    sizes = np.array([len(device.examples) for device in devices])
    slow = np.array([device.slow for device in devices])
    taken, free_from = np.zeros_like(sizes), np.zeros_like(sizes)
    landing: dict[int, list[tuple[int, Adapter, Adapter, Work]]] = defaultdict(list)
    merged = 0
    for cycle in count():
        if merged == sizes.sum():
            return
        time_needed = (sizes - taken) * np.where(slow, 6, 1) * (free_from <= cycle)
        for index in _seated(time_needed * rng.uniform(0.5, 1.5, len(sizes)), slow, pace.legs):
            steps, missed = _timing(slow[index], pace, rng)
            examples = devices[index].examples[taken[index] :][: steps * pace.batch]
            taken[index] += len(examples)
            free_from[index] = cycle + missed + 1
            batches = [Batch.of(examples[first:][: pace.batch]) for first in range(0, len(examples), pace.batch)]
            leg_rate = rate(merged / sizes.sum())
            lower, upper = _leg(base, merger.version, devices[index], batches, pace, leg_rate)
            if rng.random() < pace.huge:
                lower = clipped({key: Factors(a_RI * 1000, b_RO * 1000) for key, (a_RI, b_RO) in lower.items()}, upper)
            work = Work(str(index), sum(answer for _, answer in examples), missed, leg_rate)
            landing[cycle + missed].append((len(examples), lower, upper, work))
        if updates := landing.pop(cycle, None):
            for trained, lower, upper, work in updates:
                merger.add(lower, upper, work)
                merged += trained
            merger.finish(sum(trained for trained, *_ in updates) / merged)


def heldout_loss(base: BaseModel, version: Adapter, examples: Sequence[Example]) -> float:
    engine = Engine(base)
    lower, upper = DeviceHalf(base, version, 1, 1, 0.0), engine.open(engine.load(version, 1), 1, 0.0)
    total = 0.0
    for first in range(0, len(examples), 16):
        batch = Batch.of(examples[first : first + 16])
        [prediction] = engine.forward([(upper, lower.forward(batch), batch.layout, False)])
        total += lower.loss(prediction)[0] * batch.layout.answer_positions
    return total / sum(answer for _, answer in examples)


def _seated(time_needed: np.ndarray, slow: np.ndarray, legs: int) -> list[int]:
    waiting = [index for index in np.argsort(-time_needed) if time_needed[index]]
    return [i for i in waiting if not slow[i]][:legs] + [i for i in waiting if slow[i]][: max(1, legs // 3)]


def _timing(slow: bool, pace: Pace, rng: np.random.Generator) -> tuple[int, int]:
    """The steps that a leg gets, and the versions that it misses."""
    if slow:
        return max(1, round(pace.leg_steps * SLOW_SHARE_OF_STEPS)), int(rng.integers(MOST_VERSIONS_MISSED)) + 1
    return max(1, round(pace.leg_steps * rng.uniform(2 / 3, 4 / 3))), int(rng.random() < pace.overlap)


def _leg(
    base: BaseModel, version: Adapter, device: Device, batches: Sequence[Batch], pace: Pace, rate: float
) -> tuple[Adapter, Adapter]:
    engine = Engine(base)
    lower = DeviceHalf(base, version, device.cut, device.rank, rate)
    upper = engine.open(engine.load(version, pace.server_rank), device.cut, rate)
    for batch in batches:
        [prediction] = engine.forward([(upper, lower.forward(batch), batch.layout, True)])
        [gradient_TD] = engine.backward([(upper, lower.loss(prediction)[1])])
        lower.backward(gradient_TD)
    return lower.change(), upper.change()
