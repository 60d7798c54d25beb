"""Frozen tensors in safetensors files.

A small tensor is widened to float32 once and kept. A large one stays on disk and passes through memory a tile at a
time, so a process holds megabytes of a model of gigabytes, and processes share the rest through the page cache.
"""

import json
import math
import mmap
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.errors import UserError
from fleettune.model.arrays import Floats, Indices

TILE = 1 << 20  # values
_STORED_AS = {"F32": "<f4", "F16": "<f2", "BF16": "<u2"}


def is_kept(shape: tuple[int, ...]) -> bool:
    """Whether a tensor of this shape stays in memory once it has been read."""
    return math.prod(shape) < TILE


@dataclass(frozen=True)
class Weight:
    path: Path
    offset: int
    dtype: str
    shape: tuple[int, ...]
    size: int  # bytes
    derived: dict[str, Any] = field(default_factory=dict, compare=False, repr=False)
    """What the kernels have made of it."""

    @cached_property
    def values(self) -> Floats:
        """The whole tensor, kept from now on."""
        values = self.read(0, self.shape[0])
        values.flags.writeable = False
        return values

    def map(self) -> np.ndarray:
        """The tensor as it is stored. What is read of it counts as this process's memory while the array lasts."""
        with self.path.open("rb") as file:
            pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        if len(pages) < self.offset + self.size:
            raise UserError(f"{self.path} is cut short: download it again.")
        return np.frombuffer(pages, self.stored_as, math.prod(self.shape), self.offset).reshape(self.shape)

    mapped = cached_property(map)

    def part(self, rows: slice) -> "Weight":
        """A run of its rows, as a tensor of their own."""
        row_bytes, height = self.size // self.shape[0], rows.stop - rows.start
        offset, shape = self.offset + rows.start * row_bytes, (height, *self.shape[1:])
        return replace(self, offset=offset, shape=shape, size=height * row_bytes, derived={})

    def tiles(self) -> Iterator[tuple[slice, Floats]]:
        """Runs of rows that together cover the tensor."""
        if is_kept(self.shape):
            yield slice(None), self.values
            return
        height = max(1, TILE // self.shape[1])
        for first in range(0, self.shape[0], height):
            last = min(first + height, self.shape[0])
            yield slice(first, last), self.read(first, last)

    def rows(self, ids: Indices) -> Floats:
        if is_kept(self.shape):
            return self.values[ids]
        distinct, places = np.unique(ids, return_inverse=True)
        return self._gather([(row, 1) for row in distinct.tolist()])[places]

    def ask_for(self, ids: Indices) -> None:
        """Has the disk begin to read all these rows at once, where `rows` would wait for each in turn."""
        if is_kept(self.shape) or not hasattr(os, "posix_fadvise"):
            return
        row_bytes = self.size // self.shape[0]
        with self.path.open("rb") as file:
            for row in np.unique(ids).tolist():
                os.posix_fadvise(file.fileno(), self.offset + row * row_bytes, row_bytes, os.POSIX_FADV_WILLNEED)

    def read(self, first: int, last: int) -> Floats:
        """A fresh copy of these rows."""
        return self._gather([(first, last - first)])

    @property
    def stored_as(self) -> str:
        if self.dtype not in _STORED_AS:
            raise UserError(f"{self.path} holds {self.dtype} weights: use a float32, float16 or bfloat16 model.")
        return _STORED_AS[self.dtype]

    def _gather(self, runs: list[tuple[int, int]]) -> Floats:
        stored = np.empty((sum(count for _, count in runs), *self.shape[1:]), self.stored_as)
        row_bytes, unfilled = stored[:1].nbytes, stored.reshape(-1).view(np.uint8).data
        with self.path.open("rb", buffering=0) as file:
            for first, count in runs:
                if not 0 <= first <= self.shape[0] - count:
                    raise IndexError(f"row {first} of {self.shape[0]}")
                file.seek(self.offset + first * row_bytes)
                run, unfilled = unfilled[: count * row_bytes], unfilled[count * row_bytes :]
                while run:
                    if not (read := file.readinto(run)):
                        raise UserError(f"{self.path} is cut short: download it again.")
                    run = run[read:]
        return widen(stored)


def widen(stored: np.ndarray) -> Floats:
    if stored.dtype == _STORED_AS["BF16"]:
        return np.left_shift(stored, 16, dtype=np.uint32, order="C").view(np.float32)
    return np.require(stored, np.float32, ["C", "A"])


def header_of(
    tensors: Iterable[tuple[str, str, tuple[int, ...], int]], is_compact: bool = False, **metadata: str
) -> bytes:
    """What a safetensors file has before tensors of these names, types, shapes and bytes."""
    index, filled = dict[str, object](__metadata__=metadata) if metadata else {}, 0
    for name, dtype, shape, size in tensors:
        index[name] = {"dtype": dtype, "shape": shape, "data_offsets": [filled, filled + size]}
        filled += size
    text = json.dumps(index, separators=(",", ":") if is_compact else None).encode()
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text


def read_index(path: Path) -> dict[str, Weight]:
    """Every tensor that one safetensors file holds. (The safetensors library cannot give numpy a bfloat16.)"""
    try:
        size = path.stat().st_size
        with path.open("rb") as file:
            header_size = int.from_bytes(file.read(8), "little")
            header = json.loads(file.read(header_size if header_size < size else 0))
        header.pop("__metadata__", None)
        start = 8 + header_size
        if any(start + entry["data_offsets"][1] > size for entry in header.values()):
            raise UserError(f"{path} is cut short: download it again.")
        return {
            name: Weight(path, start + first, entry["dtype"], tuple(entry["shape"]), stop - first)
            for name, entry in header.items()
            for first, stop in [entry["data_offsets"]]
        }
    except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
        raise UserError(f"{path} is not a readable safetensors file: download it again.") from error
