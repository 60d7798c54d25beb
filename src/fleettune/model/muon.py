"""The server half's optimizer: Muon on each LoRA factor, with its columns brought to a like size.

A factor has only `rank` rows, so orthogonalizing it needs only their small Gram matrix, and costs little at any width.
The arrays may be PyTorch's, so only what both libraries spell alike is used.
"""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from fleettune.model.arrays import Floats

MOMENTUM = 0.6
DECAY = 0.98
FLOOR = 0.01
"""Added to a column's mean square, which is 1 on average, so that one with next to no gradient is not blown up."""
A_OVER_B = 1.5
"""How much further a step moves the first factor than the second."""
NEWTON_SCHULZ = 3.4445, -4.7750, 2.0315
ITERATIONS = 5


class Muon:
    def __init__(self, parameters: Floats, layers: int, widths: Sequence[int], arrays: Any = np) -> None:
        """The parameters are layers of the same shape, end to end. Each is factors of one rank and these widths."""
        self._layers, self._widths, self._arrays = layers, widths, arrays
        self._factors = self._split(parameters)
        self.momentum = arrays.zeros_like(parameters)
        self._squares = [arrays.zeros_like(factor_LRW[:, :1]) for factor_LRW in self._factors]
        self._steps = 0

    def step(self, gradient: Floats, rate: float) -> None:
        """Moves the parameters in place, each value by about the rate. Uses up the gradient."""
        self._steps += 1
        blend = (1 - DECAY) / (1 - DECAY**self._steps)
        self.momentum *= MOMENTUM
        self.momentum += gradient
        parts = zip(self._factors, self._split(gradient), self._split(self.momentum), self._squares, strict=True)
        for index, (factor_LRW, step_LRW, momentum_LRW, squares_L1W) in enumerate(parts):
            squares_L1W += blend * (self._arrays.einsum("lrw,lrw->lw", step_LRW, step_LRW)[:, None] - squares_L1W)
            scale_L1W = (squares_L1W / (squares_L1W.mean(axis=2, keepdims=True) + 1e-30) + FLOOR) ** -0.25
            step_LRW += MOMENTUM * momentum_LRW
            step_LRW *= scale_L1W
            step_LRW = _orthogonalized(step_LRW, self._arrays)
            step_LRW *= scale_L1W
            step_LRW *= rate * (1.0 if index % 2 else A_OVER_B) / (_root_mean_square(step_LRW, self._arrays) + 1e-20)
            factor_LRW -= step_LRW

    def _split(self, flat: Floats) -> list[Floats]:
        by_layer = flat.reshape(self._layers, -1)
        rank = by_layer.shape[1] // sum(self._widths)
        ends = accumulate((rank * width for width in self._widths), initial=0)
        return [by_layer[:, first:last].reshape(self._layers, rank, -1) for first, last in pairwise(ends)]


def _orthogonalized(x_LRW: Floats, arrays: Any) -> Floats:
    gram_LRR = x_LRW @ x_LRW.mT
    squared_norm_L11 = arrays.einsum("lrr->l", gram_LRR)[:, None, None] + 1e-30
    gram_LRR /= squared_norm_L11
    identity_RR = arrays.eye(x_LRW.shape[1], dtype=x_LRW.dtype, device=x_LRW.device)
    turn_LRR, (a, b, c) = identity_RR / arrays.sqrt(squared_norm_L11), NEWTON_SCHULZ
    for _ in range(ITERATIONS):
        factor_LRR = a * identity_RR + (b * identity_RR + c * gram_LRR) @ gram_LRR
        turn_LRR, gram_LRR = factor_LRR @ turn_LRR, factor_LRR @ gram_LRR @ factor_LRR
    return turn_LRR @ x_LRW


def _root_mean_square(x_LRW: Floats, arrays: Any) -> Floats:
    return arrays.sqrt(arrays.einsum("lrw,lrw->l", x_LRW, x_LRW) / math.prod(x_LRW.shape[1:]))[:, None, None]
