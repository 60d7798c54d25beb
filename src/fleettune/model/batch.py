"""Examples packed end to end, without padding.

Examples that begin alike may be packed as a prefix tree, depth first: each then leaves out the positions that it has
in common with the one before. Those positions' activations are the same in both, and their gradients add up, so
nothing is approximated.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain

import numpy as np

from fleettune.model.arrays import Indices

Tokens = tuple[np.ndarray, int] | tuple[np.ndarray, int, Sequence[int]]
"""An example's token ids, how many of the last are its answer, and any places in the answer that are not scored."""


@dataclass(frozen=True)
class Layout:
    """All that a split server is told about a batch."""

    lengths: tuple[int, ...]  # each example's input positions: all its tokens but the last
    answers: tuple[int, ...]  # how many of the last of those predict a completion token or the eos
    shared: tuple[int, ...] = ()  # how many first positions each has in common with the one before; none, if empty

    @classmethod
    def joined(cls, layouts: Sequence["Layout"]) -> "Layout":
        """Several batches, one after another."""
        parts = zip(*((each.lengths, each.answers, each.shared_lengths) for each in layouts), strict=True)
        return cls(*(tuple(chain.from_iterable(part)) for part in parts))

    @property
    def shared_lengths(self) -> tuple[int, ...]:
        return self.shared or (0,) * len(self.lengths)

    @property
    def is_a_tree(self) -> bool:
        """Whether what each example shares is there to be shared, and is none of its answer."""
        limits = zip(self.shared_lengths, (0, *self.lengths), self.lengths, self.answers, strict=False)
        fits = all(shared <= min(before, length - answer) for shared, before, length, answer in limits)
        return fits and len(self.shared_lengths) == len(self.lengths)

    @cached_property
    def own_lengths(self) -> tuple[int, ...]:
        return tuple(length - shared for length, shared in zip(self.lengths, self.shared_lengths, strict=True))

    @cached_property
    def positions(self) -> int:
        """Those that are computed and sent."""
        return sum(self.own_lengths)

    @property
    def answer_positions(self) -> int:
        return sum(self.answers)

    @property
    def tokens(self) -> int:
        return sum(self.lengths) + len(self.lengths)

    @cached_property
    def answer_rows_A(self) -> Indices:
        prompt_positions_so_far = np.cumsum(np.subtract(self.own_lengths, self.answers))
        return np.arange(self.answer_positions) + np.repeat(prompt_positions_so_far, self.answers)


@dataclass(frozen=True)
class Batch:
    layout: Layout
    inputs_T: Indices
    labels_A: Indices
    scored_A: np.ndarray  # booleans
    is_repeat: bool = False  # of a later epoch

    @classmethod
    def of(cls, examples: Sequence[Tokens]) -> "Batch":
        layout = Layout(tuple(len(each[0]) - 1 for each in examples), tuple(int(each[1]) for each in examples))
        inputs_T = np.concatenate([each[0][:-1] for each in examples], dtype=np.int64)
        labels_A = np.concatenate([each[0][len(each[0]) - int(each[1]) :] for each in examples], dtype=np.int64)
        scored_A, first = np.ones(len(labels_A), bool), 0
        for each, answer in zip(examples, layout.answers, strict=True):
            if len(each) > 2 and len(each[2]):
                scored_A[first + np.asarray(each[2])] = False
            first += answer
        return cls(layout, inputs_T, labels_A, scored_A)

    @classmethod
    def as_tree(cls, examples: Sequence[Tokens]) -> "Batch":
        """The same examples in another order, with shared text only once. An answer's positions are never left out."""
        examples = sorted(examples, key=lambda example: example[0].tolist())
        inputs = [each[0][:-1] for each in examples]
        shared = [0] + [
            _common(before, each[0][: -1 - each[1]]) for before, each in zip(inputs, examples[1:], strict=False)
        ]
        whole, own = cls.of(examples), [ids[first:] for ids, first in zip(inputs, shared, strict=True)]
        return replace(
            whole, layout=replace(whole.layout, shared=tuple(shared)), inputs_T=np.concatenate(own, dtype=np.int64)
        )


def in_batches(examples: Iterable[Tokens], size: float, max_positions: int) -> Iterator[Batch]:
    """The examples in their order, in batches of at most so many positions. `size` is rounded up and down in turn."""
    batch: list[Tokens] = []
    positions, due = 0, size
    for example in examples:
        if len(batch) >= max(due - 0.5, 1) or positions + len(example[0]) - 1 > max_positions:
            yield Batch.as_tree(batch)
            batch, positions, due = [], 0, size + min(due - len(batch), 0.5)
        batch.append(example)
        positions += len(example[0]) - 1
    if batch:
        yield Batch.as_tree(batch)


def _common(first: np.ndarray, second: np.ndarray) -> int:
    """How many ids they begin with alike."""
    shorter = min(len(first), len(second))
    return int(np.append(first[:shorter] != second[:shorter], True).argmax())
