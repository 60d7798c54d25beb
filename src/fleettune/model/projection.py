"""An adapted matrix: the part that a leg leaves alone, and the directions that it trains."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.base import BaseModel
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.weights import Weight, is_kept


def folds(config: ModelConfig) -> bool:
    """Whether a whole layer is small enough to be copied for each version."""
    return is_kept((sum(math.prod(config.shape(projection)) for projection in PROJECTIONS),))


class Folded(NamedTuple):
    """A small matrix with the version's frozen directions added in, so that they cost a step nothing.

    Narrow kernels keep two 16-bit values in each float's place, and only they can read that.
    """

    matrix_OI: Floats
    matrix_IO: Floats  # again, so that each direction reads its own in order

    def forward(self, x_TI: Floats) -> Floats:
        return x_TI @ self.matrix_IO

    def backward(self, gradient_TO: Floats) -> Floats:
        return gradient_TO @ self.matrix_OI


Fold = Callable[[Floats], Folded]


class Shared(NamedTuple):
    """A large matrix, which is never copied, with the frozen directions beside it."""

    weight: Weight
    directions: Factors

    def forward(self, x_TI: Floats) -> Floats:
        y_TO = x_TI @ self.directions.a_RI.T @ self.directions.b_RO
        for rows, tile in self.weight.tiles():
            y_TO[:, rows] += x_TI @ tile.T
        return y_TO

    def backward(self, gradient_TO: Floats) -> Floats:
        gradient_TI = gradient_TO @ self.directions.b_RO.T @ self.directions.a_RI
        for rows, tile in self.weight.tiles():
            gradient_TI += gradient_TO[:, rows] @ tile
        return gradient_TI


class Projection(NamedTuple):
    key: tuple[int, str]  # in an adapter
    frozen: Folded | Shared
    bias_O: Floats | None
    trained: Factors


class Start:
    """What all legs from one version share: its top `rank` directions to start from, and everything else, frozen."""

    def __init__(self, base: BaseModel, version: Adapter, rank: int) -> None:
        if not all(1 <= rank <= len(a_RI) for a_RI, _ in version.values()):
            raise ValueError(f"cannot train {rank} directions of this version")
        self.base, self.version, self.rank = base, version, rank
        self._frozen: dict[tuple[int, str, Fold], Folded | Shared] = {}

    def top(self, layer: int, projection: str) -> Factors:
        a_RI, b_RO = self.version[layer, projection]
        return Factors(a_RI[: self.rank], b_RO[: self.rank])

    def frozen(self, layer: int, projection: str, fold: Fold) -> Folded | Shared:
        if (key := (layer, projection, fold)) not in self._frozen:
            a_RI, b_RO = (factor[self.rank :] for factor in self.version[layer, projection])
            weight = self.base.matrix(layer, projection)
            if folds(self.base.config):
                self._frozen[key] = fold(np.add(weight.values, b_RO.T @ a_RI, dtype=np.float32))
            else:
                self._frozen[key] = Shared(weight, Factors(a_RI, b_RO))
        return self._frozen[key]
