"""Decides how large a step may be.

Coordinators size a small cluster's passes so that one of each leg makes a useful step. A larger cluster's steps close
at a quota, so some legs send their passes while the others' are in a step. journal/legs-take-turns.md has the figures.
"""

import math
import sys
from typing import NamedTuple

from fleettune.model.recipe import PASSES_A_STEP
from fleettune.wire.steps import Callee

MOST_ROOTS = 2.0
"""The largest quota, in roots of the night's examples. Larger steps keep engines busier, and fewer steps learn less."""
MOST_TOKENS = 1_000_000
MOST_TURNS = 3
"""A step that waits for a slow pass may grow to so many usual ones. More would cost loss, and fewer the slow turns."""


class Size(NamedTuple):
    quota: int = sys.maxsize
    """The examples at which the step closes."""
    turns: int = 1
    """The most passes of one leg."""
    stretch: float = 1.0
    """While a slow pass is out, the step may take so many times its quota."""

    @property
    def growth(self) -> float:
        """The most usual steps that it can take meanwhile."""
        return self.turns if self.quota == sys.maxsize else self.stretch


def size_of_step(legs: int, has_rehearsal: bool, night_examples: float, example_tokens: float) -> Size:
    """Beside rehearsal each leg has one pass, since latecomers are to get a fixed share of a step."""
    if has_rehearsal:
        return Size()
    if legs <= PASSES_A_STEP:
        return Size(turns=MOST_TURNS)
    most_examples = MOST_TOKENS / example_tokens
    roots = min(max(legs / 2 / PASSES_A_STEP, 1.0), MOST_ROOTS)
    quota = max(int(min(roots * math.sqrt(night_examples), most_examples)), PASSES_A_STEP)
    return Size(quota=quota, turns=MOST_TURNS, stretch=min(max(most_examples / quota, 1.0), MOST_TURNS))


def share_out(quota: int, callees: list[Callee]) -> None:
    """Gives each split server its part of the quota. That goes by its legs, of which a stronger one asks for more."""
    legs = sum(each.named for each in callees)
    for each in callees:
        each.quota = max(quota * each.named // legs, 1)
