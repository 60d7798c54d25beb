"""Examples packed end to end, without padding."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fleettune.model.arrays import Indices


@dataclass(frozen=True)
class Layout:
    """All that a split server is told about a batch."""

    lengths: tuple[int, ...]  # each example's input positions: all its tokens but the last
    answers: tuple[int, ...]  # how many of the last of those predict a completion token or the eos

    @property
    def positions(self) -> int:
        return sum(self.lengths)

    @property
    def answer_positions(self) -> int:
        return sum(self.answers)

    @property
    def tokens(self) -> int:
        return self.positions + len(self.lengths)

    @cached_property
    def answer_rows_A(self) -> Indices:
        prompt_positions_so_far = np.cumsum(np.subtract(self.lengths, self.answers))
        return np.arange(self.answer_positions) + np.repeat(prompt_positions_so_far, self.answers)


@dataclass(frozen=True)
class Batch:
    layout: Layout
    inputs_T: Indices
    labels_A: Indices

    @classmethod
    def of(cls, examples: Sequence[tuple[np.ndarray, int]]) -> "Batch":
        """Each example is all its token ids, and how many of the last are the completion and the eos."""
        layout = Layout(tuple(len(ids) - 1 for ids, _ in examples), tuple(int(answer) for _, answer in examples))
        inputs_T = np.concatenate([ids[:-1] for ids, _ in examples], dtype=np.int64)
        labels_A = np.concatenate([ids[len(ids) - int(answer) :] for ids, answer in examples], dtype=np.int64)
        return cls(layout, inputs_T, labels_A)
