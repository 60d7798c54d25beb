"""Array types. A tensor's name ends in its shape:

T  positions in a packed batch     D  the model's width        I, O  a matrix's inputs and outputs
A  those that predict an answer    F  the MLP's width          R     an adapter's rank
H  query heads    G  key heads     K  one head's width         L     one example's positions
"""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Indices = NDArray[np.int64]
