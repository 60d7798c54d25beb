"""Examples packed end to end, without padding.

Examples that begin alike may be packed as a prefix tree, depth first: each then leaves out the positions that it has
in common with the one before. Those positions' activations are the same in both, and their gradients add up, so
nothing is approximated.

An example is one sequence of tokens, unless its chat template writes a turn otherwise once others follow it. It then
has a `Branch` for each such turn, which is trained in the same pass and is no further example.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Indices

MOST_SEQUENCES = 16
"""Of one example. A GPU gathers the keys of shared text again for each."""


class Branch(NamedTuple):
    """A further sequence of an example, without the ids that it shares with the sequence before it."""

    shared: int
    own_ids: Sequence[int]
    answer: int
    ignored: tuple[int, ...]


Tokens = (
    tuple[np.ndarray, int]
    | tuple[np.ndarray, int, Sequence[int]]
    | tuple[np.ndarray, int, Sequence[int], Sequence[Branch]]
)
"""An example's ids, how many of the last are its answer, any places in that which are not scored, and any branches.

Only training reads the branches. An example is measured and placed by the sequence that ends in its last answer.
"""


@dataclass(frozen=True)
class Layout:
    """All that a split server is told about a batch."""

    lengths: tuple[int, ...]  # each sequence's input positions: all its tokens but the last
    answers: tuple[int, ...]  # how many of the last of those predict a completion token or the eos
    shared: tuple[int, ...] = ()  # how many first positions each has in common with the one before; none, if empty
    branches: tuple[int, ...] = ()  # the indices of the sequences that belong to the same example as the one before

    @classmethod
    def joined(cls, layouts: Sequence["Layout"]) -> "Layout":
        """Several batches' sequences, one after another."""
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
        has_sound_branches = self.branches == tuple(sorted(set(self.branches) & set(range(1, len(self.lengths)))))
        return fits and has_sound_branches and len(self.shared_lengths) == len(self.lengths)

    @property
    def examples(self) -> int:
        return len(self.lengths) - len(self.branches)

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
    def example_positions(self) -> int:
        """Text that several examples share counts for each, and text that one example's sequences share counts once."""
        return sum(self.lengths) - sum(self.shared_lengths[index] for index in self.branches)

    @property
    def tokens(self) -> int:
        return self.example_positions + len(self.lengths)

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
        """The examples in their order, without their branches."""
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
        sequences, branches = list[Tokens](), list[int]()
        for example in sorted(examples, key=lambda example: example[0].tolist()):
            first = len(sequences)
            sequences += sequences_of(example)
            branches += range(first + 1, len(sequences))
        shared = [0, *(shareable(before[0], each[0], each[1]) for before, each in pairwise(sequences))]
        own = [each[0][first:-1] for each, first in zip(sequences, shared, strict=True)]
        whole = cls.of(sequences)
        layout = replace(whole.layout, shared=tuple(shared), branches=tuple(branches))
        return replace(whole, layout=layout, inputs_T=np.concatenate(own, dtype=np.int64))


def sequences_of(example: Tokens) -> list[Tokens]:
    """The example's own sequence, and then its branches in full."""
    sequences = [example]
    for branch in _branches_of(example):
        ids = np.concatenate([sequences[-1][0][: branch.shared], branch.own_ids])
        sequences.append((ids, branch.answer, branch.ignored))
    return sequences


def shareable(before: np.ndarray, ids: np.ndarray, answer: int) -> int:
    """How many first positions a sequence can take from the one before it."""
    return _common(before[:-1], ids[: -1 - answer])


def size_of(example: Tokens) -> int:
    """Its tokens, with those that its branches add."""
    return len(example[0]) + sum(len(branch.own_ids) for branch in _branches_of(example))


def _branches_of(example: Tokens) -> Sequence[Branch]:
    return example[3] if len(example) > 3 else ()


def in_batches(
    examples: Iterable[Tokens],
    size: float,
    max_positions: int,
    most_answers: Callable[[], float] = lambda: math.inf,
    extra_examples: Callable[[], int] = lambda: 0,
) -> Iterator[Batch]:
    """The examples in their order, in batches of at most so many positions. `size` is rounded up and down in turn.

    `most_answers` is asked as each batch is begun. It limits the answer positions of a batch of several examples.
    So is `extra_examples`, which adds to its size.
    """
    batch: list[Tokens] = []
    positions, due, answers_left = 0, size, most_answers()
    for example in examples:
        own_positions = size_of(example) - 1
        own_answers = example[1] + sum(branch.answer for branch in _branches_of(example))
        is_full = len(batch) >= due - 0.5 or own_answers > answers_left
        if (batch and is_full) or positions + own_positions > max_positions:
            yield Batch.as_tree(batch)
            due = size + extra_examples() + min(due - len(batch), 0.5)
            batch, positions, answers_left = [], 0, most_answers()
        batch.append(example)
        positions += own_positions
        answers_left -= own_answers
    if batch:
        yield Batch.as_tree(batch)


def _common(first: np.ndarray, second: np.ndarray) -> int:
    """How many ids they begin with alike."""
    shorter = min(len(first), len(second))
    return int(np.append(first[:shorter] != second[:shorter], True).argmax())
