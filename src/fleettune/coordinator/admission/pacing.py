"""The size of each device's passes, such that a cluster's devices finish together. Pure functions."""

import math
from typing import NamedTuple

from fleettune.model.recipe import MIXED_DEVICES, PASSES_A_STEP

MOST_STRETCH = 4
"""A small cluster's night lasts for its largest device, up to so many times its mean one's examples."""
LAST_PART = 1 / 3
"""The last third of a cluster's night has a third of each device's allowance, so none can save up for the end."""
REHEARSAL_TIMES, LEAST_REHEARSAL = 2, 100
"""In a night a device rehearses at most so many times its examples, or so many."""
REHEARSAL_RATIO = 8
"""A step has about so many rehearsed examples for each of latecomers', who could all be thieves. With 3, a late
tenth still cost ten points in `benchmarks/robustness/latecomers.py`."""
REHEARSAL_FADE = 0.25


class Load(NamedTuple):
    """A cluster's work in this round."""

    examples: int
    devices: int
    largest: int = 0
    """The most examples of one device."""
    trained: int = 0
    epochs: int = 1

    @property
    def mean(self) -> float:
        return max(self.examples, 1) / max(self.devices, 1)


def passes_a_night(load: Load, batch: int) -> float:
    """How many passes each device is to spread one epoch over. A useful step grows with the root of the data."""
    devices = min(max(load.devices, 1), PASSES_A_STEP)
    passes = load.mean * devices / math.sqrt(max(load.examples, 1) * load.epochs)
    largest = min(load.largest, MOST_STRETCH * load.mean) if load.devices <= MIXED_DEVICES else 0
    return max(passes, largest / batch)


def pass_examples(own: int, left: int, load: Load, batch: int) -> float:
    """The mean examples in a pass of a device that has `left` of its night's `own`.

    One that is behind takes larger passes, but never so large that it has under half a night's: it would teach little.
    """
    passes = passes_a_night(load, batch)
    passes_left = passes * max(1 - load.trained / max(load.examples, 1), 0.5)
    return max(1, min(max(own / passes, left / passes_left), batch, left))


def closing_pass_examples(left: int, stored: int, load: Load, batch: int) -> float:
    """The pass with which a device would finish with its cluster, up to twice a usual one.

    `stored` examples are trained and not yet acknowledged. A step for a last few takes nearly as long as a full one.
    """
    passes = passes_a_night(load, batch)
    passes_left = max(passes * (1 - (load.trained + stored) / max(load.examples, 1)), 1)
    return min(left / passes_left, math.ceil(2 * load.mean / passes), batch)


def rehearsal_pass_examples(own: int, load: Load, batch: int, for_latecomers: bool = True) -> int:
    """Its usual pass. For latecomers it is larger where fewer rehearse than usually meet, so steps keep their size."""
    fewer = max(1.0, min(load.devices, PASSES_A_STEP) / MIXED_DEVICES) if for_latecomers else 1.0
    return max(1, min(round(fewer * own / passes_a_night(load, batch)), batch, own))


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
