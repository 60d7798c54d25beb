"""Projections that share an input, as one product: their frozen matrices and their LoRA factors."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from torch import Tensor


def fused(projections: tuple[str, ...]) -> list[tuple[str, ...]]:
    """A layer's projections as its four products: into its mixer and out of it, and into its MLP and out of it."""
    return [projections[:-4], projections[-4:-3], projections[-3:-1], projections[-1:]]


class Matrix(NamedTuple):
    """A frozen one. Its product is added to the factors', since a large product reads that while it computes."""

    values_OI: Tensor

    def forward(self, x_TI: Tensor, thin_TK: Tensor, b_KO: Tensor) -> Tensor:
        return (thin_TK @ b_KO).addmm_(x_TI, self.values_OI.T)

    def backward(self, gradient_TO: Tensor, thin_TK: Tensor, a_KI: Tensor) -> Tensor:
        return (thin_TK @ a_KI).addmm_(gradient_TO, self.values_OI)


class Sink(NamedTuple):
    """Where one layer's gradients go, laid out as its parameters, with a row for each pass."""

    own_PN: Tensor
    bounds: Tensor


class Projection(NamedTuple):
    matrix: Matrix
    bias_O: Tensor | None
    a_KI: Tensor  # the members' first factors, one above another
    b_KO: Tensor  # their second ones, along the diagonal
    widths: Sequence[int]  # of each member's output
    first: int  # where their parameters begin among the layer's

    def forward(self, x_TI: Tensor) -> tuple[Tensor, Tensor]:
        """The output, and the product with the first factors."""
        y_TO = self.matrix.forward(x_TI, thin_TK := x_TI @ self.a_KI.T, self.b_KO)
        return y_TO if self.bias_O is None else y_TO.add_(self.bias_O), thin_TK

    def backward(self, gradient_TO: Tensor) -> tuple[Tensor, Tensor]:
        """The gradients of the input, and of that product."""
        thin_TK = gradient_TO @ self.b_KO.T
        return self.matrix.backward(gradient_TO, thin_TK, self.a_KI), thin_TK

    def write_gradients(self, of_a: tuple[Tensor, Tensor], of_b: tuple[Tensor, Tensor], into: Sink) -> None:
        """Each factor's gradient is a product over positions, of a thin tensor and a wide one."""
        rank, end = len(self.a_KI) // len(self.widths), self.first
        members = zip(of_a[0].split(rank, 1), of_b[0].split(rank, 1), of_b[1].split(self.widths, 1), strict=True)
        for a_thin_TR, b_thin_TR, gradient_TO in members:
            for thin_TR, x_TW in (a_thin_TR, of_a[1]), (b_thin_TR, gradient_TO):
                out_PN = into.own_PN[:, end : (end := end + rank * x_TW.shape[1])]
                (fused_outers if x_TW.is_cuda else plain_outers)(thin_TR, x_TW, out_PN, into.bounds)


def plain_outers(thin_TR: Tensor, x_TW: Tensor, out_PN: Tensor, bounds: Tensor) -> None:
    for out_N, (first, stop) in zip(out_PN, pairwise(bounds.tolist()), strict=True):
        out_N[:] = (thin_TR[first:stop].T @ x_TW[first:stop]).flatten()


def fused_outers(thin_TR: Tensor, x_TW: Tensor, out_PN: Tensor, bounds: Tensor) -> None:
    from fleettune.model.gpu.outers import COLUMNS, ROWS, outers

    rank, width = thin_TR.shape[1], x_TW.shape[1]
    sizes = thin_TR.stride(0), x_TW.stride(0), out_PN.stride(0), rank, width, max(16, 1 << (rank - 1).bit_length())
    outers[-(-width // COLUMNS), len(out_PN)](thin_TR, x_TW, out_PN, bounds, *sizes, COLUMNS, ROWS)
