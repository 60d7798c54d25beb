"""Where several passes' positions lie in one batch on a GPU. This is all numpy, and runs on the host."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Indices
from fleettune.model.batch import Layout

CHUNK = 64
"""Each pass is padded to whole chunks of so many rows, so that the factors' gradient is one batched product."""
_FILLER = Layout((1,), (1,))


class Packing(NamedTuple):
    """Indices into the padded rows T. A last pass of zeros fills in for padding, and keeps every size above 1.

    A size of 1 would make PyTorch compile the layer again.
    """

    real_rows: Indices  # the passes' own positions, in order
    answer_rows_A: Indices
    owners_C: Indices  # each chunk's pass
    paths_EL: Indices  # each example's rows, with the text that it shares, and then its last row over again
    places_T: Indices  # each row's place in `paths_EL`, flattened

    @classmethod
    def of(cls, layouts: Sequence[Layout]) -> "Packing":
        whole = Layout.joined([*layouts, _FILLER])
        positions_P = np.array([*(each.positions for each in layouts), 1])
        chunks_P = -(-positions_P // CHUNK)
        padding_P = CHUNK * chunks_P - positions_P
        rows = np.arange(whole.positions) + np.repeat(np.cumsum(padding_P) - padding_P, positions_P)
        lengths_E1, shared_E1 = np.array([whole.lengths, whole.shared_lengths])[..., None]
        places_L = np.arange(-(-lengths_E1.max() // 16) * 16)  # attention's kernels are chosen by this alignment
        is_own_EL = (shared_E1 <= places_L) & (places_L < lengths_E1)
        paths_EL = np.zeros(is_own_EL.shape, np.int64)
        paths_EL[is_own_EL] = rows
        # Rows only grow, so a running maximum finds the latest example that owns a place, and then the last place.
        paths_EL = np.maximum.accumulate(np.maximum.accumulate(paths_EL, axis=0) * (places_L < lengths_E1), axis=1)
        own_places = np.flatnonzero(is_own_EL)
        places_T = np.full(CHUNK * chunks_P.sum(), own_places[-1])
        places_T[rows] = own_places
        owners_C = np.repeat(np.arange(len(chunks_P)), chunks_P)
        return cls(rows[:-1], rows[whole.answer_rows_A[:-1]], owners_C, paths_EL, places_T)
