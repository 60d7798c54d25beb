"""Where several passes' positions lie in one product on a GPU. This is all numpy, and runs on the host."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Indices
from fleettune.model.batch import Layout

FILLER = Layout((2,), (2,))
"""A last pass of zeros, which keeps every size above 1. For a size of 1, PyTorch would compile everything again."""


class Packing(NamedTuple):
    """Indices into the rows T, which are the passes' positions end to end."""

    places_T: Indices  # each row's place in its example
    paths_K: Indices  # every example's rows in turn, with those that it shares

    @classmethod
    def of(cls, whole: Layout) -> "Packing":
        lengths_E1, shared_E1 = np.array([whole.lengths, whole.shared_lengths])[..., None]
        places_L = np.arange(lengths_E1.max())
        is_own_EL = (shared_E1 <= places_L) & (places_L < lengths_E1)
        rows_EL = np.zeros(is_own_EL.shape, np.int64)
        rows_EL[is_own_EL] = np.arange(whole.positions)
        # Rows only grow, so a running maximum finds the latest example that owns a place.
        return cls(is_own_EL.nonzero()[1], np.maximum.accumulate(rows_EL)[places_L < lengths_E1])


def bounds(counts: Sequence[int]) -> np.ndarray:
    """Where each run of so many rows begins, and where the last ends."""
    return np.cumsum([0, *counts], dtype=np.int32)
