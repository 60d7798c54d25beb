"""The fleet's optimizer: Muon on each LoRA factor, in coordinates where its gradients have no correlations.

A factor has only `rank` rows, so orthogonalizing it needs only their small Gram matrix. Its columns are whitened in
blocks, and a few blocks are refreshed in each step, so that no step takes much longer than another.
"""

import math
from copy import copy
from functools import cached_property
from itertools import accumulate, groupby, pairwise

import numpy as np

from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.progress import note_progress

BLOCK, SMALL_BLOCK, MANY_COLUMNS = 128, 32, 1 << 15
"""A step's time grows with the block. An adapter with many columns gets the small one."""
REFRESH_STEPS = 20
DECAY = 0.98
FLOOR = 1e-3
"""Added to each variance, as a share of their mean, so that a direction with next to no gradient is not blown up."""
NEWTON_SCHULZ = 3.4445, -4.7750, 2.0315
ITERATIONS = 5


def flatten(adapter: Adapter) -> Floats:
    """The factors end to end, in the adapter's order."""
    return np.concatenate([factor.ravel() for factors in adapter.values() for factor in factors], dtype=np.float32)


def unflatten(flat: Floats, like: Adapter) -> Adapter:
    """Views of `flat` with the shapes of `like`."""
    parts = iter(np.split(flat, np.cumsum([factor.size for factors in like.values() for factor in factors])))
    return {key: Factors(*(next(parts).reshape(x.shape) for x in factors)) for key, factors in like.items()}


class Muon:
    """Turns gradients into directions in which each factor's values have a root mean square of one."""

    def __init__(self, adapter: Adapter) -> None:
        """Gradients are laid out as this adapter, flattened."""
        layers = groupby(adapter, key=lambda key: key[0])
        widths = [[x.shape[1] for key in keys for x in adapter[key]] for _, keys in layers]
        self._rank = len(next(iter(adapter.values())).a_RI)
        widest = SMALL_BLOCK if sum(map(sum, widths)) > MANY_COLUMNS else BLOCK
        blocks = {x: max(size for size in range(1, widest + 1) if x % size == 0) for x in set().union(*widths)}
        self._blocks = [[(width, blocks[width]) for width in own] for own in widths]
        self.state_floats = max(sum(_state_sizes(self._rank, own)) for own in self._blocks)
        """The size of a row that holds any one layer's covariances, and also of one for their roots."""
        self.layer_floats = self._rank * max(map(sum, widths))
        """The size of a row that holds any one layer's factors."""
        self.steps = self._first = 0

    def over(self, roots_LS: Floats, covariances_LS: Floats, first: int, steps: int) -> "Muon":
        """One for only some layers, from the `first`, whose state is in that memory and has seen so many steps."""
        part = copy(self)
        part._state, part._first, part.steps = (roots_LS, covariances_LS), first, steps
        vars(part).pop("_runs", None)
        return part

    def forget(self) -> None:
        """Sets the state to that of no correlations."""
        for run in self._runs:
            for factor in run.factors:
                factor.forget()

    def observe(self, gradient: Floats) -> None:
        """Learns the gradients' correlations."""
        self.steps += 1
        blend = max(1 - DECAY, 1 / (self.steps + 1))
        for run in self._runs:
            for index, (factor, gradient_LRW) in enumerate(zip(run.factors, run.split(gradient), strict=True)):
                factor.observe(gradient_LRW, blend)
                turn = (self.steps + index * len(self._blocks) - run.first) % REFRESH_STEPS
                factor.refresh(slice(turn, None, REFRESH_STEPS))

    def direction(self, gradient: Floats) -> Floats:
        direction = np.empty_like(gradient)
        for run in self._runs:
            pairs = zip(run.factors, run.split(gradient), strict=True)
            whites, grams = zip(*(factor.whitened(gradient_LRW) for factor, gradient_LRW in pairs), strict=True)
            roots_FLRR = np.array([factor.row_root_LRR for factor in run.factors])
            turns_FLRR = roots_FLRR @ _orthogonalizer(roots_FLRR @ np.array(grams) @ roots_FLRR) @ roots_FLRR
            for turn_LRR, white_LRW, out_LRW in zip(turns_FLRR, whites, run.split(direction), strict=True):
                _normalized(turn_LRR @ white_LRW, out_LRW)
        return direction

    def copy(self) -> "Muon":
        """One that gives the directions that this gives now. It cannot observe."""
        return self.over(self._state[0].copy(), self._state[1][:0], self._first, self.steps)

    @cached_property
    def _state(self) -> tuple[Floats, Floats]:
        roots_LS, covariances_LS = np.zeros((2, len(self._blocks), self.state_floats), np.float32)
        self.over(roots_LS, covariances_LS, 0, 0).forget()
        return roots_LS, covariances_LS

    @cached_property
    def _runs(self) -> list["_Run"]:
        runs, row, start = [], 0, 0
        for blocks, alike in groupby(self._blocks[self._first : self._first + len(self._state[0])]):
            rows = slice(row, row + len(list(alike)))
            runs.append(_Run(self._rank, blocks, [x_LS[rows] for x_LS in self._state], self._first + row, start))
            row, start = rows.stop, runs[-1].values.stop
        return runs


def _state_sizes(rank: int, blocks: list[tuple[int, int]]) -> list[int]:
    return [rank**2 + width * block for width, block in blocks]


class _Run:
    """Neighbouring layers of one shape, which are computed together. Their values begin at `start` in a gradient."""

    def __init__(self, rank: int, blocks: list[tuple[int, int]], state: list[Floats], first: int, start: int) -> None:
        self._rank, self._layers, self.first = rank, len(state[0]), first
        self._ends = [0, *accumulate(rank * width for width, _ in blocks)]
        self.values = slice(start, start + self._layers * self._ends[-1])
        places = pairwise(accumulate(_state_sizes(rank, blocks), initial=0))
        self.factors = [
            _Whitener(rank, *sizes, *(x_LS[:, begin:end] for x_LS in state))
            for sizes, (begin, end) in zip(blocks, places, strict=True)
        ]

    def split(self, flat: Floats) -> list[Floats]:
        flat_LN = flat[self.values].reshape(self._layers, -1)
        return [flat_LN[:, begin:end].reshape(self._layers, self._rank, -1) for begin, end in pairwise(self._ends)]


class _Whitener:
    """One factor of some layers: the covariance of its gradient's rows, and of each block of its columns."""

    def __init__(self, rank: int, width: int, block: int, roots_LS: Floats, covariances_LS: Floats) -> None:
        def sides(x_LS: Floats) -> tuple[Floats, Floats]:
            rows, columns = x_LS[:, : rank * rank], x_LS[:, rank * rank :]
            return rows.reshape(len(x_LS), rank, rank), columns.reshape(len(x_LS), width // block, block, block)

        self._block = block
        self._rows_LRR, self._columns_LNBB = sides(covariances_LS)
        self.row_root_LRR, self._column_root_LNBB = sides(roots_LS)

    def forget(self) -> None:
        self._rows_LRR[:] = self.row_root_LRR[:] = np.eye(self.row_root_LRR.shape[-1])
        self._columns_LNBB[:] = self._column_root_LNBB[:] = np.eye(self._block)

    def observe(self, gradient_LRW: Floats, blend: float) -> None:
        """Each side is measured with the other whitened, as in KL-Shampoo."""
        gradient_LRW = _normalized(gradient_LRW)
        x_LNRB = self._in_blocks(self.row_root_LRR @ self.row_root_LRR @ gradient_LRW)
        self._columns_LNBB *= 1 - blend
        self._columns_LNBB += (x_LNRB.mT * np.float32(blend / x_LNRB.shape[2])) @ x_LNRB
        y_LRW = self._whiten_columns(gradient_LRW)
        self._rows_LRR += blend * (y_LRW @ y_LRW.mT / y_LRW.shape[2] - self._rows_LRR)

    def refresh(self, layers: slice) -> None:
        if len(self._rows_LRR[layers]):
            root_LRR, _ = _square_roots(_floored(self._rows_LRR[layers]))
            _, self.row_root_LRR[layers] = _square_roots(root_LRR)
            _, self._column_root_LNBB[layers] = _square_roots(_floored(self._columns_LNBB[layers]))

    def whitened(self, gradient_LRW: Floats) -> tuple[Floats, Floats]:
        """The gradient with its columns whitened, and its rows' Gram matrix in that metric."""
        white_LRW = self._whiten_columns(gradient_LRW := _normalized(gradient_LRW))
        return white_LRW, white_LRW @ gradient_LRW.mT

    def _whiten_columns(self, x_LRW: Floats) -> Floats:
        white_LRW = np.empty(x_LRW.shape, np.float32)
        np.matmul(self._in_blocks(x_LRW), self._column_root_LNBB, out=self._in_blocks(white_LRW))
        return white_LRW

    def _in_blocks(self, x_LRW: Floats) -> Floats:
        return x_LRW.reshape(*x_LRW.shape[:2], -1, self._block).swapaxes(1, 2)


def _floored(covariance: Floats) -> Floats:
    size = covariance.shape[-1]
    floor = FLOOR * np.linalg.trace(covariance)[..., None, None] / size + 1e-6
    return covariance + floor * np.eye(size, dtype=np.float32)


def _square_roots(matrix: Floats) -> tuple[Floats, Floats]:
    """The square root of each matrix of a stack, and its inverse, by the coupled Newton-Schulz iteration.

    No eigenvalue may be under `FLOOR` times their mean. That bound says how far each iteration may stretch the least.
    """
    identity = np.eye(matrix.shape[-1], dtype=np.float32)
    scale = 1.01 * np.linalg.trace(matrix)[..., None, None]  # over the largest eigenvalue, whatever is rounded
    root, inverse = matrix / scale, identity
    least = 0.9 * math.sqrt(FLOOR / len(identity))  # bounds the roots of the eigenvalues of `inverse @ root`
    while least < 1 - 1e-5:
        note_progress()
        stretch = math.sqrt(3 / (1 + least + least**2))
        turn = inverse @ root
        turn *= -(stretch**3) / 2
        turn += 1.5 * stretch * identity
        root, inverse = root @ turn, turn @ inverse
        least = 1.5 * stretch * least - (stretch * least) ** 3 / 2
    return root * np.sqrt(scale), inverse / np.sqrt(scale)


def _orthogonalizer(gram_RR: Floats) -> Floats:
    """For each Gram matrix of a stack, a multiple of the matrix that makes such rows nearly orthonormal."""
    gram_RR = gram_RR / (np.linalg.trace(gram_RR)[..., None, None] + 1e-30)
    turn_RR = identity_RR = np.eye(gram_RR.shape[-1], dtype=np.float32)
    a, b, c = NEWTON_SCHULZ
    for _ in range(ITERATIONS):
        note_progress()
        factor_RR = a * identity_RR + (b * identity_RR + c * gram_RR) @ gram_RR
        turn_RR, gram_RR = factor_RR @ turn_RR, factor_RR @ gram_RR @ factor_RR
    return turn_RR


def _normalized(x_LRW: Floats, out_LRW: Floats | None = None) -> Floats:
    note_progress()
    x_L1N = x_LRW.reshape(len(x_LRW), 1, -1)
    root_mean_square_L11 = np.sqrt(x_L1N @ x_L1N.mT / x_L1N.shape[2])
    return np.multiply(x_LRW, 1 / (root_mean_square_L11 + 1e-20), out=out_LRW)
