"""Forward products with twice int8's bits, for models whose gradient magnifies any error in their activations.

Each side is its rounded value plus a rounded remainder, so one product takes three in int8, and the factors stay in
float32. The backward pass magnifies nothing, so it is `Int8`'s (journal/fine-products.md).
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Factors, Floats, Indices
from fleettune.model.kernels.int8 import Int8, padded
from fleettune.model.kernels.packed import Packed
from fleettune.model.kernels.portable import Adapted, Operand, sigmoid
from fleettune.model.weights import Weight, widen


@dataclass(frozen=True)
class _FineOperand:
    values: Floats
    rounded: Operand
    remainder: Operand

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, rows: Indices) -> "_FineOperand":
        return _FineOperand(self.values[rows], self.rounded[rows], self.remainder[rows])


class _FineAdapted(NamedTuple):
    rounded: Packed
    remainder: Packed
    factors: Factors


class FineInt8(Int8):
    def forward_operand(self, x: Floats) -> _FineOperand:
        return _FineOperand(x, self.operand(x), self.operand(self._remainder(x, is_weight=False)))

    def as_operand(self, x: _FineOperand) -> Operand:
        return x.rounded

    def adapt(self, weight: Weight, backward: bool, down: Floats, up: Floats, lasting: bool = False) -> Adapted:
        return super().adapt(weight, backward, down, up, lasting) if backward else self._fine(weight, down, up)

    def prepared_shapes(self, outputs: int, inputs: int, rank: int) -> list[tuple[int, int]]:
        shapes = super().prepared_shapes(outputs, inputs, rank)
        return [(rank, inputs), (rank, outputs), *shapes[len(shapes) // 2 :]]

    def prepare(self, weight: Weight, factors: Factors, parts: Sequence[Floats]) -> None:
        parts[0][:], parts[1][:] = factors
        self._pack_factors(weight, True, factors[::-1], parts[2:])

    def prepared(self, weight: Weight, parts: Sequence[Floats]) -> tuple[Adapted, Adapted]:
        return self._fine(weight, *parts[:2]), self._adapted(weight, True, parts[2:])

    def multiply_adapted(self, x: Operand, adapted: Adapted, start: Floats | None) -> tuple[Floats, Floats]:
        """The product of the two remainders is left out: it is as small as what their own rounding loses."""
        if not isinstance(adapted, _FineAdapted):
            return super().multiply_adapted(x, adapted, start)
        a_RI, b_RO = adapted.factors
        thin_TR = x.values @ a_RI.T
        out_TO = np.matmul(thin_TR, b_RO, out=self.empty(len(x), b_RO.shape[1]))
        if start is not None:
            out_TO += start
        for matrix, operands in (adapted.remainder, [x.rounded]), (adapted.rounded, [x.remainder, x.rounded]):
            for operand in operands:
                self._build.multiply(operand, matrix.words, out_TO, out_TO)
            if self._sparing:
                matrix.release()
        return out_TO, np.pad(thin_TR, ((0, 0), (0, padded(len(a_RI)) - len(a_RI))))

    def gate(self, gate_TF: Floats, up_TF: Floats, activation: str) -> tuple[_FineOperand, Floats]:
        product_TF = sigmoid(gate_TF, activation)
        product_TF *= gate_TF
        product_TF *= up_TF
        return self.forward_operand(product_TF), super().gate(gate_TF, up_TF, activation)[1]

    def _fine(self, weight: Weight, a_RI: Floats, b_RO: Floats) -> _FineAdapted:
        rounded, remainder = (self._packed(weight, pieces) for pieces in (self._rows, self._remainders))
        return _FineAdapted(rounded, remainder, Factors(a_RI, b_RO))

    def _remainders(self, stored: np.ndarray) -> Iterator[np.ndarray]:
        return (self._remainder(widen(run), is_weight=True) for run in self._rows(stored))

    def _remainder(self, x: Floats, is_weight: bool) -> Floats:
        self._build.remainder_of(x, is_weight, out := self.empty(*x.shape))
        return out
