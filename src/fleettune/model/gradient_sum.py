"""The sum of many passes' gradients, in which each has a set length.

What is scaled and added is, bit for bit, what was measured, and passes share no rounding. So the length holds for any
activations, even ones made to cancel, and no pass changes another's part (journal/small-passes.md).
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.kernels.portable import Kernels, Outer
from fleettune.progress import note_progress

SHORTEST = 1e-12
"""A shorter gradient counts as zero: its squares underflow in float32, so its length cannot be trusted."""


class Share(NamedTuple):
    """A pass's rows among its group's positions and among the answers', and the length that it is to have."""

    rows: slice
    answers: slice
    length: float

    def scale(self, found: float) -> float:
        return self.length / found if SHORTEST < found < math.inf else 0.0


class Place(NamedTuple):
    """Where a factor lies in a flat array, and the kernels that compute its gradient."""

    start: int
    shape: tuple[int, int]
    run: Kernels

    def of(self, flat: Floats) -> Floats:
        return flat[self.start : self.start + self.shape[0] * self.shape[1]].reshape(self.shape)


class GradientSum:
    def __init__(self, run: Kernels, places: Sequence[Place], total: Floats, fits_cache: bool) -> None:
        """`total` has factors at these places, and maybe gaps between them. The first `add` overwrites the factors."""
        self._run, self._places, self._total, self._fits_cache = run, places, total, fits_cache
        self._is_begun = False

    def add(self, outers: Sequence[Outer], positions: int, shares: Sequence[Share]) -> list[float]:
        """Returns each pass's length before scaling. One whose length is not finite is left out."""
        lengths = (self._by_pass if self._fits_cache else self._by_factor)(outers, positions, shares)
        self._is_begun = True
        return lengths

    def _by_pass(self, outers: Sequence[Outer], positions: int, shares: Sequence[Share]) -> list[float]:
        """Forms each pass's whole gradient, once."""
        own, lengths = self._run.empty(1, len(self._total))[0], []
        factors = [place.of(own) for place in self._places]
        if sum(factor.size for factor in factors) < len(own):
            own.fill(0)
        if not self._is_begun:
            self._total.fill(0)
        for share in shares:
            note_progress()
            for (thin, x), place, factor in zip(outers, self._places, factors, strict=True):
                some = share.rows if len(x) == positions else share.answers
                place.run.sum_outer(thin[some], x[some], factor)
            lengths.append(math.sqrt(own @ own))
            if scale := share.scale(lengths[-1]):
                self._run.add_scaled(own, scale, self._total)
        return lengths

    def _by_factor(self, outers: Sequence[Outer], positions: int, shares: Sequence[Share]) -> list[float]:
        """Forms each factor's gradients in the cache twice: to measure them, and then to add them."""
        rows_P2 = np.array([(each.rows.start, each.rows.stop) for each in shares], np.float32)
        answers_P2 = np.array([(each.answers.start, each.answers.stop) for each in shares], np.float32)
        squares_P = np.zeros(len(shares), np.float32)
        for outer, place in zip(outers, self._places, strict=True):
            note_progress()
            place.run.add_squares(outer, rows_P2 if len(outer.x) == positions else answers_P2, squares_P)
        lengths = [math.sqrt(square) for square in squares_P]
        scales_P = np.array(list(map(Share.scale, shares, lengths)), np.float32)
        rows_P2, answers_P2, scales_P = (x[scales_P != 0] for x in (rows_P2, answers_P2, scales_P))
        if len(scales_P):
            for outer, place in zip(outers, self._places, strict=True):
                note_progress()
                out = place.of(self._total)
                spans_P2 = rows_P2 if len(outer.x) == positions else answers_P2
                place.run.add_outers(outer, spans_P2, scales_P, out if self._is_begun else None, out)
        elif not self._is_begun:
            self._total.fill(0)
        return lengths


def pieces(flat: Floats, shapes: Sequence[tuple[int, int]]) -> Iterator[Floats]:
    """Views of matrices that lie end to end."""
    end = 0
    for rows, columns in shapes:
        yield flat[end : (end := end + rows * columns)].reshape(rows, columns)
