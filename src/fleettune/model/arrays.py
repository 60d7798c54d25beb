"""Array types. A tensor's name ends in its shape:

T  positions in a packed batch     D  the model's width        I, O  a matrix's inputs and outputs
A  those that predict an answer    F  the MLP's width          R     an adapter's rank
H  query heads    G  key heads     K  one head's width         L     one example's positions
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Indices = NDArray[np.int64]


class Factors(NamedTuple):
    """A matrix changes by `b_RO.T @ a_RI`. The scale is folded in, and the strongest direction comes first."""

    a_RI: Floats
    b_RO: Floats


Adapter = dict[tuple[int, str], Factors]  # by (layer, projection)
