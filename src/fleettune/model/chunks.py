"""A batch's positions as a tree of short runs, for mixers that carry a state from each position to the next.

A chunk ends wherever an example ends or another branches off. So all its positions belong to the same examples, and
the state after it is the one from which each chunk that follows it starts.
"""

from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Indices
from fleettune.model.batch import Layout


class Chunk(NamedTuple):
    rows: slice
    depth: int
    """How many chunks come before it in its text. The nearest of them is the latest one with a depth of one less."""
    before: Indices
    """The rows of all earlier positions of its text."""


def chunks_of(layout: Layout, most: int) -> list[Chunk]:
    """Cuts the batch into chunks of at most so many positions, in the order of their rows."""
    paths = list(_paths(layout))
    forks = {int(path[shared - 1]) + 1 for path, shared in zip(paths, layout.shared_lengths, strict=True) if shared}
    examples = pairwise(accumulate(layout.own_lengths, initial=0))
    chunks, depth_after = list[Chunk](), dict[int, int]()
    for (first, end), path, shared in zip(examples, paths, layout.shared_lengths, strict=True):
        depth = depth_after[int(path[shared - 1])] if shared else 0
        for start, stop in _cut([first, *sorted(fork for fork in forks if first < fork < end), end], most):
            chunks.append(Chunk(slice(start, stop), depth, path[: shared + start - first]))
            depth += 1
            depth_after[stop - 1] = depth
    return chunks


def chunks_of_one_text(length: int, most: int) -> list[Chunk]:
    return chunks_of(Layout((length,), (length,)), most)


def _paths(layout: Layout) -> Iterator[Indices]:
    """Each example's rows, with those that it shares."""
    path, first = np.arange(0), 0
    for shared, own in zip(layout.shared_lengths, layout.own_lengths, strict=True):
        path = np.concatenate([path[:shared], first + np.arange(own)])
        first += own
        yield path


def _cut(bounds: list[int], most: int) -> Iterator[tuple[int, int]]:
    """Cuts each stretch between two bounds into the fewest pieces, of nearly equal length."""
    for first, end in pairwise(bounds):
        count = -(-(end - first) // most)
        yield from pairwise(first + (end - first) * piece // count for piece in range(count + 1))
