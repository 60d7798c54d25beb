"""Every matrix product in int8, which a core does four times as fast as float32.

Both operands are rotated in blocks of 64 along the summed dimension, as on the wire, so that an outlier spreads out.
Then each row is rounded under one scale. Norms, attention, the residual stream and the factors stay in float32.
"""

from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Factors, Floats, Indices
from fleettune.model.kernels import packed
from fleettune.model.kernels.compiled import Compiled
from fleettune.model.kernels.portable import (
    ACTIVATIONS,
    BLOCK,
    DRAWN,
    LIKELIEST,
    WORDS_AT_ONCE,
    Operand,
    Outer,
    Shortlist,
    count_runs,
    log_of_the_rest,
    soft_cap,
    times_cap_slope,
)
from fleettune.model.weights import Weight, widen
from fleettune.progress import note_progress

_THIN = 32  # as in products.h


class _Adapted(NamedTuple):
    """A matrix and its factors, packed. If `up` is None, their product has been added to the matrix."""

    matrix: packed.Packed
    down: Floats
    up: Floats | None
    up_scales: Floats | None


class Int8(Compiled):
    def __init__(self, build: ModuleType, shared: bool, sparing: bool) -> None:
        """If `shared`, the frozen matrices are packed into files, which all the machine's processes map."""
        super().__init__(build)
        self._shared, self._sparing = shared, sparing

    def operand(self, x: Floats) -> Operand:
        self._build.operand(x, out := self._empty_operand(*x.shape))
        return out

    def adapt(self, weight: Weight, backward: bool, down: Floats, up: Floats, lasting: bool = False) -> _Adapted:
        shapes = _shapes(up.shape[1], down.shape[1], len(down), merged=lasting and not self._shared)
        self._pack_factors(weight, backward, (down, up), parts := [self.empty(*shape) for shape in shapes])
        return self._adapted(weight, backward, parts)

    def prepared_shapes(self, outputs: int, inputs: int, rank: int) -> list[tuple[int, int]]:
        return _shapes(outputs, inputs, rank, not self._shared) + _shapes(inputs, outputs, rank, not self._shared)

    def prepare(self, weight: Weight, factors: Factors, parts: Sequence[Floats]) -> None:
        self._pack_factors(weight, False, factors, parts[: len(parts) // 2])
        self._pack_factors(weight, True, factors[::-1], parts[len(parts) // 2 :])

    def prepared(self, weight: Weight, parts: Sequence[Floats]) -> tuple[_Adapted, _Adapted]:
        middle = len(parts) // 2
        return self._adapted(weight, False, parts[:middle]), self._adapted(weight, True, parts[middle:])

    def _pack_factors(self, weight: Weight, backward: bool, factors: Sequence[Floats], parts: Sequence[Floats]) -> None:
        down, up = factors
        self._build.pack(down, parts[0])
        if len(parts) == 2:
            whole = up.T @ down
            whole += weight.values.T if backward else weight.values
            self._build.pack(whole, parts[1])
        else:
            self._build.pack_upright(up, *parts[1:])

    def _adapted(self, weight: Weight, backward: bool, parts: Sequence[Floats]) -> _Adapted:
        if len(parts) == 2:
            return _Adapted(packed.Packed(parts[1]), parts[0], None, None)
        return _Adapted(self._packed(weight, self._columns if backward else self._rows), *parts)

    def multiply_adapted(self, x: Operand, adapted: _Adapted, start: Floats | None) -> tuple[Floats, Floats]:
        matrix, down, up, scales = adapted
        out, thin = self.empty(len(x), len(matrix.words)), self.empty(len(x), len(down))
        self._build.multiply_adapted(x, matrix.words, down, up, scales, start, thin, out)
        if self._sparing:
            matrix.release()
        return out, thin

    def thin(self, x: Operand, down: Floats) -> Floats:
        self._build.multiply(x, self._panels(down), None, thin := self.empty(len(x), padded(len(down))))
        return thin

    def sum_outer(self, thin: Floats, x: Operand, out: Floats) -> None:
        self._build.sum_outer(thin, x, out)

    def add_squares(self, outer: Outer, spans_P2: Floats, squares_P: Floats) -> None:
        self._build.outers(*outer, spans_P2, squares_P, None, None)

    def add_outers(self, outer: Outer, spans_P2: Floats, scales_P: Floats, start: Floats | None, out: Floats) -> None:
        self._build.outers(*outer, spans_P2, scales_P, start, out)

    def rotate_back(self, sums: Floats) -> Floats:
        self._build.rotate_back(sums)
        return sums

    def gate(self, gate_TF: Floats, up_TF: Floats, activation: str) -> tuple[Operand, Floats]:
        self._build.gate(gate_TF, up_TF, *ACTIVATIONS[activation], gate_TF, out := self._empty_operand(*up_TF.shape))
        return out, gate_TF

    def gate_gradient(self, saved: Floats, gradient_TF: Floats, activation: str) -> tuple[Operand, Operand]:
        gradients = self._empty_operand(*saved.shape), self._empty_operand(*saved.shape)
        self._build.gate_gradient(saved, gradient_TF, *ACTIVATIONS[activation], *gradients)
        return gradients

    def shortlist(self, head: Weight, hidden_AD: Floats, chances_AR: Floats, cap: float = 0.0) -> Shortlist:
        """Rounded logits choose the tokens. The likeliest then get exact ones, on which a small gradient rests."""
        (answers, width), vocab, build, hidden = hidden_AD.shape, head.shape[0], self._build, self.operand(hidden_AD)
        to_logits = self._packed(head, self._rows_in_runs).words.reshape(-1, WORDS_AT_ONCE, width // 4 + 1)
        logits_AV, tokens_AK = self.empty(answers, WORDS_AT_ONCE), np.zeros((answers, LIKELIEST + DRAWN), np.int32)
        best_AL, rest_A = np.full((answers, LIKELIEST), -np.inf, np.float32), np.zeros(answers, np.float32)
        firsts = range(0, vocab, WORDS_AT_ONCE)
        for first, to_run, chances_A in zip(firsts, to_logits, chances_AR.T.copy(), strict=True):
            note_progress()
            build.multiply(hidden, to_run, None, logits_AV)
            words = min(WORDS_AT_ONCE, vocab - first)
            build.shortlist_run(logits_AV, first, words, cap, chances_A, tokens_AK, best_AL, rest_A)
        rest_A = log_of_the_rest(rest_A, best_AL)
        for some_AD, some_AK, out_AL in zip(*(_runs(x, BLOCK) for x in (hidden_AD, tokens_AK, best_AL)), strict=True):
            np.vecdot(widen(head.mapped[some_AK[:, :LIKELIEST]]), some_AD[:, None], out=out_AL)
        return Shortlist(tokens_AK.astype(np.int64), np.column_stack([soft_cap(best_AL, cap), rest_A]))

    def predict(self, head: Weight, hidden_AD: Floats, cap: float = 0.0) -> tuple[Floats, Floats]:
        """The likeliest words' rows stay in float32, since a sure prediction's gradient is what is left of them."""
        shortlist, (answers, width) = self._undrawn_shortlist(head, hidden_AD, cap), hidden_AD.shape
        tokens_AL, log_sum_exp_A = shortlist.tokens_AK[:, :LIKELIEST], shortlist.log_sum_exp_A
        pulls_AL = times_cap_slope(shortlist.weights_AK[:, :LIKELIEST], shortlist.logits_AL[:, :LIKELIEST], cap)
        mean_row_AD, logits_AV = np.zeros_like(hidden_AD), self.empty(answers, WORDS_AT_ONCE)
        for tokens_A, pulls_A in zip(tokens_AL.T, pulls_AL.T, strict=True):
            mean_row_AD += pulls_A[:, None] * widen(head.mapped[tokens_A])
        hidden, (runs_AL, places_AL) = self.operand(hidden_AD), np.divmod(tokens_AL, WORDS_AT_ONCE)
        to_logits = self._packed(head, self._rows_in_runs).words.reshape(-1, WORDS_AT_ONCE, width // 4 + 1)
        from_weights = self._packed(head, self._columns_in_runs).words.reshape(-1, width, WORDS_AT_ONCE // 4 + 1)
        for run, (to_run, from_run) in enumerate(zip(to_logits, from_weights, strict=True)):
            note_progress()
            self._build.multiply(hidden, to_run, None, logits_AV)
            capped_AV = soft_cap(logits_AV, cap)
            weights_AV = capped_AV - log_sum_exp_A[:, None]
            np.exp(weights_AV, out=weights_AV)
            weights_AV[np.nonzero(runs_AL == run)[0], places_AL[runs_AL == run]] = 0
            weights_AV[:, head.shape[0] - run * WORDS_AT_ONCE :] = 0
            pulls = self.operand(times_cap_slope(weights_AV, capped_AV, cap))
            self._build.multiply(pulls, from_run, mean_row_AD, mean_row_AD)
        return mean_row_AD, log_sum_exp_A

    def log_sum_exp(self, head: Weight, hidden_AD: Floats, cap: float = 0.0) -> Floats:
        return self._undrawn_shortlist(head, hidden_AD, cap).log_sum_exp_A

    def likeliest(self, head: Weight, hidden_AD: Floats) -> Indices:
        tokens_AK, logits_AL = self._undrawn_shortlist(head, hidden_AD)
        return tokens_AK[np.arange(len(tokens_AK)), logits_AL[:, :LIKELIEST].argmax(axis=1)]

    def _undrawn_shortlist(self, head: Weight, hidden_AD: Floats, cap: float = 0.0) -> Shortlist:
        """For a caller that has no use for the drawn tokens."""
        return self.shortlist(head, hidden_AD, np.zeros((len(hidden_AD), count_runs(head.shape[0])), np.float32), cap)

    def _empty_operand(self, rows: int, values: int) -> Operand:
        return self.empty(rows, values // 4 + 2)

    def _panels(self, matrix: Floats) -> Floats:
        note_progress()
        self._build.pack(matrix, words := self.empty(padded(len(matrix)), matrix.shape[1] // 4 + 1))
        return words

    def _packed(self, weight: Weight, pieces: Callable[[np.ndarray], Iterator[np.ndarray]]) -> packed.Packed:
        """Made once. The pieces, one below another, are the transpose of what operands are multiplied by."""
        if (form := f"{self._build.__name__.rpartition('_')[2]}{pieces.__name__}") not in weight.derived:

            def pack() -> Iterator[Floats]:
                return map(self._panels, map(widen, pieces(weight.map())))

            weight.derived[form] = packed.in_file(weight, form, pack) if self._shared else packed.in_memory(pack)
        return weight.derived[form]

    @staticmethod
    def _rows(stored: np.ndarray) -> Iterator[np.ndarray]:
        return _runs(stored, BLOCK)

    @staticmethod
    def _columns(stored: np.ndarray) -> Iterator[np.ndarray]:
        return (np.ascontiguousarray(run.T).T for run in _runs(stored.T, BLOCK))

    @staticmethod
    def _rows_in_runs(stored: np.ndarray) -> Iterator[np.ndarray]:
        return (np.pad(run, ((0, WORDS_AT_ONCE - len(run)), (0, 0))) for run in _runs(stored))

    @staticmethod
    def _columns_in_runs(stored: np.ndarray) -> Iterator[np.ndarray]:
        return (run.T for run in Int8._rows_in_runs(stored))


def _shapes(outputs: int, inputs: int, rank: int, merged: bool) -> list[tuple[int, int]]:
    """Of `down`, and then of `up` and its scales, or of the matrix with the factors' product `merged` into it.

    Merging saves each pass a third of the factors' arithmetic, which pays for a small matrix.
    """
    down = (rank := padded(rank)), inputs // 4 + 1
    return [down, (outputs, inputs // 4 + 1)] if merged else [down, (outputs, rank // 4 + 1), (1, rank)]


def padded(rows: int) -> int:
    """How many columns the kernels want in a thin matrix of that rank."""
    return rows + -rows % _THIN


def _runs(matrix: np.ndarray, rows: int = WORDS_AT_ONCE) -> Iterator[np.ndarray]:
    return (matrix[first : first + rows] for first in range(0, len(matrix), rows))
