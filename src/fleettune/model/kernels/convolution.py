"""A short causal convolution of each column by itself, within each example. Its J taps end on the position itself."""

from collections.abc import Sequence

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.chunks import Chunk


def convolve(x_TC: Floats, taps_JC: Floats, chunks: Sequence[Chunk]) -> Floats:
    out_TC = np.empty(x_TC.shape, np.float32)
    for chunk in chunks:
        _slide(np.concatenate([recent(x_TC, chunk.before, taps_JC), x_TC[chunk.rows]]), taps_JC, out_TC[chunk.rows])
    return out_TC


def convolve_gradient(gradient_TC: Floats, taps_JC: Floats, chunks: Sequence[Chunk], out_TC: Floats) -> None:
    """Writes the input's gradient. Text that examples share gets a part from each."""
    margin_RC = np.zeros_like(taps_JC[1:])
    for chunk in chunks:
        padded_LC = np.concatenate([margin_RC, gradient_TC[chunk.rows], margin_RC])
        earlier_RC, out_TC[chunk.rows] = np.split(_slide(padded_LC, taps_JC[::-1]), [len(margin_RC)])
        rows = _last(chunk.before, len(margin_RC))
        out_TC[rows] += _last(earlier_RC, len(rows))


def recent(x_TC: Floats, before: Indices, taps_JC: Floats) -> Floats:
    """Returns all that the position after these rows sees of them. Before a text's start it sees zeros."""
    recent_RC = np.zeros_like(taps_JC[1:])
    rows = _last(before, len(recent_RC))
    _last(recent_RC, len(rows))[:] = x_TC[rows]
    return recent_RC


def convolve_next(x_C: Floats, taps_JC: Floats, recent_RC: Floats) -> Floats:
    """Convolves one more position of a text, and moves it into what `recent` gave."""
    seen_JC = np.vstack([recent_RC, x_C])
    recent_RC[:] = seen_JC[1:]
    return _slide(seen_JC, taps_JC)[0]


def _slide(x_LC: Floats, taps_JC: Floats, out: Floats | None = None) -> Floats:
    """The sum over each window of J rows that lies wholly inside."""
    shape, (row, column) = (len(x_LC) - len(taps_JC) + 1, *taps_JC.shape), x_LC.strides
    windows_WJC = np.ndarray(shape, np.float32, x_LC, strides=(row, row, column))
    return np.einsum("wjc,jc->wc", windows_WJC, taps_JC, out=out)


def _last(x: np.ndarray, count: int) -> np.ndarray:
    return x[max(0, len(x) - count) :]
