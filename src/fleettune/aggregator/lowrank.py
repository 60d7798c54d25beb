"""One matrix's share of a merge: sum any number of low-rank changes, then cut the sum back to a given rank."""

from functools import cache

import numpy as np

from fleettune.model.adapter import Factors

BLOCK_RANK = 256


class StackedSum:
    """The product of stacked factors, multiplied out a block at a time so that the stack is never held whole."""

    def __init__(self, outputs: int, inputs: int) -> None:
        self._shape = (outputs, inputs)
        self._block_rank = min(BLOCK_RANK, outputs // 2, inputs // 2)
        self._sum_OI: np.ndarray | None = None
        self._stack: list[Factors] = []

    def add(self, factors: Factors, weight: float) -> None:
        root = np.float32(weight**0.5)  # on each factor: a clipped outlier's whole weight can underflow float32
        self._stack.append(Factors(*(np.multiply(factor, root, dtype=np.float32) for factor in factors)))
        if sum(len(stacked.a_RI) for stacked in self._stack) >= self._block_rank:
            self._fold()

    def take(self) -> np.ndarray:
        """Hand over the sum, and start again from zero."""
        if self._stack:
            self._fold()
        sum_OI, self._sum_OI = self._sum_OI, None
        return np.zeros(self._shape, np.float32) if sum_OI is None else sum_OI

    def _fold(self) -> None:
        a_RI = np.concatenate([stacked.a_RI for stacked in self._stack])
        b_RO = np.concatenate([stacked.b_RO for stacked in self._stack])
        self._stack.clear()
        if self._sum_OI is None:
            self._sum_OI = b_RO.T @ a_RI
        else:
            self._sum_OI += b_RO.T @ a_RI


def product(factors: Factors) -> np.ndarray:
    return factors.b_RO.T @ factors.a_RI


def truncate(matrix_OI: np.ndarray, guess_RI: np.ndarray, passes: int = 2) -> Factors:
    """Nearly the best approximation of the guess's rank, by subspace iteration from the guess and some random rows.

    The rows of `a_RI` are orthonormal, strongest direction first.
    """
    rank, inputs = guess_RI.shape
    basis_IK = np.concatenate([guess_RI, _random_rows(rank // 2, inputs)]).T
    for _ in range(passes):
        basis_IK = np.linalg.qr(matrix_OI.T @ (matrix_OI @ basis_IK))[0]
    image_OK = matrix_OI @ basis_IK
    turn_KR = np.linalg.eigh(image_OK.T @ image_OK)[1][:, ::-1][:, :rank]
    turn_KR = np.pad(turn_KR, ((0, 0), (0, rank - turn_KR.shape[1])))
    return Factors(turn_KR.T @ basis_IK.T, turn_KR.T @ image_OK.T)


@cache
def _random_rows(rows: int, inputs: int) -> np.ndarray:
    return np.random.default_rng(inputs).standard_normal((rows, inputs), np.float32)
