"""How long a night is likely to take, from its opening to its last version (journal/plan.md)."""

import math
from collections.abc import Iterable, Sequence
from functools import partial

from fleettune.aggregator.sizing import size_of_step
from fleettune.model.adapter import packed_size
from fleettune.model.codec import Codec
from fleettune.model.recipe import PASSES_A_STEP
from fleettune.ops.capacity.device_night import DeviceNight
from fleettune.ops.capacity.workload import Site, Task, Work

START_S = 4.0
"""Devices hear of the round, read their examples and are counted."""
LEG_S = 1.5
"""A leg's waits for its ticket, a version and its acknowledgement."""
PASS_S_A_LAYER = 0.0019
"""What a pass costs a core for each layer, whatever its size."""
STEP_S_A_BYTE = 36e-9
"""What a step costs a core for each byte of the servers' factors, however few its passes."""
STEPS_A_PASS = 1.3
"""A cluster's steps for each pass of one device. Legs do not all begin together."""


def core_s(work: Work, arithmetic_s: float, passes: float, steps: float) -> float:
    """Returns a usual core's time for some work, with what its passes and steps cost beside their arithmetic."""
    layers = range(work.recipe.cut, work.config.layers)
    factors = packed_size(work.config, layers, work.recipe.version_rank, Codec.HALF)
    return arithmetic_s + passes * PASS_S_A_LAYER * len(layers) + steps * STEP_S_A_BYTE * factors


def serving_s(by_task: Sequence[Sequence[DeviceNight]], work: Work, site: Site) -> float:
    """Returns how long one core or GPU would be busy, given each task's nights."""
    flops = sum(night.devices * night.server_flops for nights in by_task for night in nights)
    if site.core is None:
        return flops / site.server_flops_per_s
    passes = [sum(night.devices * night.share_in_window * night.passes for night in nights) for nights in by_task]
    steps = sum(map(partial(_steps, work), work.tasks, passes))
    return site.core.slowness * core_s(work, flops / site.core.flops_per_s, sum(passes), steps)


def _steps(work: Work, task: Task, passes: float) -> float:
    devices = max(work.devices * task.share / task.clusters, 1)
    if devices <= PASSES_A_STEP:
        return STEPS_A_PASS * passes / devices
    examples = work.examples * task.share / task.clusters
    quota = size_of_step(
        legs=math.ceil(devices), has_rehearsal=False, night_examples=examples, example_tokens=task.tokens
    ).quota
    return task.clusters * examples / quota


def finished_s(busiest: Iterable[DeviceNight], serving: float) -> float:
    """Returns when the last of these devices finishes, if the servers are busy for `serving` seconds.

    A device's own time and the servers' overlap in part, so they add up as the sides of a right triangle do.
    """
    return START_S + max(math.hypot(night.own_s, serving) + night.legs * LEG_S for night in busiest)


def slow_tail_s(busiest: Iterable[DeviceNight]) -> float:
    """Returns what these slow devices add. Steps can seldom wait for them, so they work mostly after the others."""
    return max((night.own_s + night.legs * LEG_S for night in busiest), default=0.0)
