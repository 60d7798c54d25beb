"""Several legs' batches end to end, and the indices that find each leg, example and answer there."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from fleettune.model.batch import Layout

ALIGNMENT = 8
"""A grouped product wants every size, each leg's rows among them, to be a multiple of this."""


def aligned(size: int) -> int:
    return size + -size % ALIGNMENT


class Rows(NamedTuple):
    """Which rows of a tensor are whose."""

    counts: list[int]
    ends_N: Tensor

    @classmethod
    def of(cls, sizes: Sequence[int], device: torch.device) -> "Rows":
        counts = [aligned(size) for size in sizes]
        return cls(counts, _upload(np.array(list(accumulate(counts)), np.int32), device))


class Packing:
    """Every index points into its own leg's rows, padding included, so not even a NaN passes from leg to leg.

    A leg's padding lengthens its last example, where causal attention hides it.
    """

    def __init__(self, layouts: Sequence[Layout], device: torch.device) -> None:
        self.positions = Rows.of([layout.positions for layout in layouts], device)
        self.answers = Rows.of([layout.answer_positions for layout in layouts], device)
        lengths, answer_rows, first = [], [], 0
        for layout, count in zip(layouts, self.positions.counts, strict=True):
            lengths += [*layout.lengths[:-1], layout.lengths[-1] + count - layout.positions]
            answer_rows.append(first + np.pad(layout.answer_rows_A, (0, -layout.answer_positions % ALIGNMENT)))
            first += count
        lengths_E1, places_L = np.array(lengths)[:, None], np.arange(aligned(max(lengths)))
        real_EL = places_L < lengths_E1
        rows_EL = lengths_E1.cumsum(0) - lengths_E1 + places_L * real_EL
        self.real_EL, self.rows_EL = _upload(real_EL, device), _upload(rows_EL, device)
        self.example_T, self.place_T = (_upload(indices, device) for indices in real_EL.nonzero())
        self.answer_rows_A = _upload(np.concatenate(answer_rows), device)


def _upload(array: np.ndarray, device: torch.device) -> Tensor:
    """From pinned memory, or the copy would wait for all the work before it."""
    tensor = torch.from_numpy(np.ascontiguousarray(array))
    return (tensor.pin_memory() if device.type == "cuda" else tensor).to(device, non_blocking=True)
