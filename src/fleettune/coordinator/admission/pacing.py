"""The size of each device's passes, such that a cluster's devices finish together. Pure functions."""

import math
from typing import NamedTuple

from fleettune.model.recipe import MIXED_DEVICES, PASSES_A_STEP

SPARE_WINDOW = 0.1
"""A cluster that waits for its neediest device may fall so far behind a pace that would take half of its window."""
LAST_PART = 1 / 3
"""The last third of a cluster's night has a third of each device's allowance, so none can save up for the end."""
REHEARSAL_TIMES, LEAST_REHEARSAL = 2, 100
"""In a night a device rehearses at most so many times its examples, or so many."""
REHEARSAL_RATIO = 8
"""A step has about so many rehearsed examples for each of latecomers', who could all be thieves. With 3, a late
tenth still cost ten points in `benchmarks/robustness/latecomers.py`."""
REHEARSAL_FADE = 0.25
SLOW_STEPS = 3
"""A slow device is in about one step of so many, since it spends the others sending its next pass."""


class Load(NamedTuple):
    """A cluster's work in this round."""

    examples: int
    devices: int
    most_passes: float = 0.0
    """The most passes that any device at work needs for its night's examples, if each is as large as it can take."""
    slow_passes: float = 0.0
    """The same, of the slow devices. Only rehearsal is paced by them."""
    trained: int = 0
    epochs: int = 1
    window_used: float = 0.0
    """The share of the cluster's time that has gone, from its roll call to the round's last call."""

    @property
    def mean(self) -> float:
        return max(self.examples, 1) / max(self.devices, 1)


def passes_a_night(load: Load) -> float:
    """How many passes each device is to spread one epoch over.

    A useful step grows with the root of the data. But the night has at least as many steps as its neediest device
    needs passes, or that one would be left alone. No claim counts for more than the mean device's examples, one a pass.
    The largest steps have the passes of two useful ones.
    """
    devices = max(load.devices, 1)
    in_a_step = min(devices, PASSES_A_STEP)
    useful = load.mean * in_a_step / math.sqrt(max(load.examples, 1) * load.epochs)
    steps_needed = min(load.most_passes, load.mean)
    return max(useful, steps_needed * min(devices, 2 * PASSES_A_STEP) / devices)


def _passes_of_new_work(load: Load) -> float:
    """A cluster that is short of time stops waiting for its neediest device. Rehearsal still keeps to that one."""
    is_short_of_time = load.window_used > SPARE_WINDOW + load.trained / max(load.examples, 1) / 2
    return passes_a_night(load._replace(most_passes=0.0) if is_short_of_time else load)


def _passes_of_rehearsal(load: Load) -> float:
    """Rehearsal must last until the neediest device has finished, even if that is a slow one."""
    return passes_a_night(load._replace(most_passes=max(load.most_passes, load.slow_passes)))


def pass_examples(own: int, left: int, load: Load, batch: int) -> float:
    """The mean examples in a pass of a device that has `left` of its night's `own`.

    One that is behind takes larger passes, but never so large that it has under half a night's: it would teach little.
    """
    passes = _passes_of_new_work(load)
    passes_left = passes * max(1 - load.trained / max(load.examples, 1), 0.5)
    return max(1, min(max(own / passes, left / passes_left), batch, left))


def slow_pass_examples(usual: float, left: int, load: Load, batch: int) -> float:
    """A slow device makes up for the steps that it has missed in earlier legs.

    It never gets ahead of its cluster, whose later steps would unteach what only it knows.
    """
    passes_left = max(_passes_of_new_work(load) * (1 - load.trained / max(load.examples, 1)), 1)
    return min(max(left / passes_left, usual), batch, left)


def closing_pass_examples(left: int, stored: int, load: Load, batch: int) -> float:
    """The pass with which a device would finish with its cluster, up to twice a usual one.

    `stored` examples are trained and not yet acknowledged. A step for a last few takes nearly as long as a full one.
    """
    passes = _passes_of_new_work(load)
    passes_left = max(passes * (1 - (load.trained + stored) / max(load.examples, 1)), 1)
    return min(left / passes_left, math.ceil(2 * load.mean / passes), batch)


def rehearsal_pass_examples(own: int, load: Load, batch: int, for_latecomers: bool = True) -> int:
    """Its usual pass. For latecomers it is larger where fewer rehearse than usually meet, so steps keep their size."""
    fewer = max(1.0, min(load.devices, PASSES_A_STEP) / MIXED_DEVICES) if for_latecomers else 1.0
    return max(1, min(round(fewer * own / _passes_of_rehearsal(load)), batch, own))


def rehearsal_ratio(latecomers: int, reserve: int) -> float:
    """Less than `REHEARSAL_RATIO` where latecomers of the usual size would otherwise use over half of the rehearsal."""
    return min(REHEARSAL_RATIO, REHEARSAL_TIMES / 2 * reserve / max(latecomers, 1))


def late_pass_examples(latecomers: int, finished: int, pull: float, load: Load, batch: int) -> int:
    """The most in a latecomer's pass. Together they get a fixed share of a step, so more of them take longer.

    `pull` is the rehearsed examples that each of its own is to have beside it.
    """
    rehearsed = min(finished, MIXED_DEVICES) * rehearsal_pass_examples(math.ceil(load.mean), load, batch)
    return max(1, round(rehearsed / (pull * min(max(latecomers, 1), MIXED_DEVICES))))


def rehearsal_length(latecomers: int, own: int, rehearsed: int) -> float:
    """What a rehearsed example adds to a step's length, beside a new one, once so many have come late in a round.

    A lone latecomer has few steps, and needs them whole. Several have so many that whole ones would overfit free text.
    So can one, by light or small passes, so it also fades with each time that the device has been through its `own`.
    """
    return min(max(1 / max(latecomers, 1), REHEARSAL_FADE), math.pow(REHEARSAL_FADE, rehearsed / max(own, 1)))


def rehearsal_turn(own: int, wanted: int, reserve: int) -> int:
    """The most examples in one leg of rehearsal. The reserve takes turns, or a few devices' would be overfitted."""
    return math.ceil(rehearsal_left(own, 0) * max(wanted, MIXED_DEVICES) / max(reserve, wanted, MIXED_DEVICES))


def rehearsal_left(own: int, rehearsed: int) -> int:
    return max(max(REHEARSAL_TIMES * own, LEAST_REHEARSAL) - rehearsed, 0)
