"""The one kernel of our own on a GPU: each pass's gradient of a factor, with no padding. It needs Triton."""

import triton
import triton.language as tl

COLUMNS, ROWS = 128, 64


@triton.jit
def outers(
    thin_TR: tl.tensor,
    x_TW: tl.tensor,
    out_PRW: tl.tensor,
    bounds: tl.tensor,
    thin_stride: int,
    x_stride: int,
    out_stride: int,
    rank: int,
    width: int,
    RANKS: tl.constexpr,
    COLUMNS: tl.constexpr,
    ROWS: tl.constexpr,
) -> None:
    """One program sums `thin.T @ x` over one pass's rows, for some of the columns."""
    place, columns, ranks = tl.program_id(1), tl.program_id(0) * COLUMNS + tl.arange(0, COLUMNS), tl.arange(0, RANKS)
    stop, total = tl.load(bounds + place + 1), tl.zeros((RANKS, COLUMNS), tl.float32)
    for first in range(tl.load(bounds + place), stop, ROWS):
        rows = (first + tl.arange(0, ROWS)).to(tl.int64)[:, None]
        thin = tl.load(thin_TR + rows * thin_stride + ranks[None, :], (rows < stop) & (ranks[None, :] < rank), 0.0)
        x = tl.load(x_TW + rows * x_stride + columns[None, :], (rows < stop) & (columns[None, :] < width), 0.0)
        total = tl.dot(tl.trans(thin), x, total, input_precision="ieee")
    places = place.to(tl.int64) * out_stride + ranks[:, None] * width + columns[None, :]
    tl.store(out_PRW + places, total, (ranks[:, None] < rank) & (columns[None, :] < width))
