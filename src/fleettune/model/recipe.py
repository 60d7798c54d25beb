"""The settings that shape a night's training. `docs/learning.md` explains them."""

import math
from dataclasses import dataclass

import numpy as np

from fleettune.errors import UserError
from fleettune.model.arrays import Floats
from fleettune.model.config import ModelConfig

PASSES_A_STEP = 32
"""How many devices' passes make a useful step, in a cluster that has that many."""
MOST_EPOCHS = 10
MIXED_DEVICES = 16
"""A step of so many devices is a fair mixture of a cluster's data."""


@dataclass(frozen=True)
class Recipe:
    version_rank: int = 32
    """The LoRA rank of each published adapter. Only `fleettune rebase` changes it."""
    cut: int = 1
    """How many of the model's first layers the devices run. A new deployment gets the fewest that its model allows."""
    batch: int = 16
    """The most examples in one device's pass, if it has the memory for them."""
    # Three took twenty devices of 200 banking77 examples from 84 to 89% right. At 1, since each is as much work as the
    # first, text is past its best after two, and repeats memorise. Raise it for small labelling tasks
    # (journal/company.md).
    epochs: int = 1
    """How often devices pass over each example, in a task for which `fleettune epochs` has set no number."""
    rate: float = 0.0015
    """Scales every step. `Schedule` fits it to the model's width, the step's size and the tokens so far."""

    def check_fits(self, config: ModelConfig) -> None:
        """Raises `UserError` if the model cannot be cut there."""
        if self.cut < config.least_cut:
            raise UserError(
                f"recipe.cut is {self.cut}, and so few of this model's layers see only the last few tokens, for which "
                f"devices would send a fixed code: make it at least {config.least_cut}."
            )
        if self.cut >= config.layers:
            most = config.layers - 1
            raise UserError(f"recipe.cut is {self.cut}, and leaves the servers no layer: make it at most {most}.")


def pass_length(gradient_AD: Floats, examples: int, longest_head_row: float) -> float:
    """The length to which a pass's gradient is scaled: its error at the head, and at most the root of its examples.

    So a pass that was answered well pulls little. If all pulled alike, small passes would teach the model to be
    certain of its likeliest answer.
    """
    return min(math.sqrt(examples), len(gradient_AD) * float(np.linalg.norm(gradient_AD)) / longest_head_row)


def update_rank(rank: int) -> int:
    """The rank of the update of a device that trains this many directions."""
    return 2 * rank
