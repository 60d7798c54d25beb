"""One adapted matrix for the length of one step.

The factors are folded into the matrix first. That costs as much as `rank` more positions, once, where applying them
beside the matrix would add two thin products for every position, in each direction.
"""

from collections.abc import Iterable, Iterator

from fleettune.model.adapter import Factors
from fleettune.model.arrays import Floats
from fleettune.model.kernels import empty, multiply
from fleettune.model.weights import Weight, is_kept


class Projection:
    def __init__(self, weight: Weight, bias_O: Floats | None, frozen: Factors, trained: Factors) -> None:
        self._weight, self._bias_O, self._frozen, self._trained = weight, bias_O, frozen, trained
        self._kept = list(self._fold()) if is_kept(weight.shape) else None

    def forward(self, x_TI: Floats, start_TO: Floats | None = None) -> Floats:
        y_TO = empty(len(x_TI), self._weight.shape[0])
        for rows, tile in self._tiles():
            multiply(x_TI, tile.T, None if start_TO is None else start_TO[:, rows], y_TO[:, rows])
        if self._bias_O is not None:
            y_TO += self._bias_O
        return y_TO

    def input_gradient(self, gradient_TO: Floats, sum_TI: Floats | None = None) -> Floats:
        """Added in place to `sum_TI`, if there is one."""
        for rows, tile in self._tiles():
            sum_TI = multiply(gradient_TO[:, rows], tile, sum_TI, sum_TI)
        assert sum_TI is not None
        return sum_TI

    def factor_gradients(self, x_TI: Floats, gradient_TO: Floats, into: Factors) -> None:
        multiply(multiply(x_TI, self._trained.a_RI.T).T, gradient_TO, out=into.b_RO)
        multiply(multiply(gradient_TO, self._trained.b_RO.T).T, x_TI, out=into.a_RI)

    def _tiles(self) -> Iterable[tuple[slice, Floats]]:
        return self._kept or self._fold()

    def _fold(self) -> Iterator[tuple[slice, Floats]]:
        for rows, tile in self._weight.tiles():
            tile = multiply(self._trained.b_RO[:, rows].T, self._trained.a_RI, tile)
            if len(self._frozen.a_RI):
                multiply(self._frozen.b_RO[:, rows].T, self._frozen.a_RI, tile, tile)
            yield rows, tile
