"""The memory that a worker's head shares with its engines: one file with no name, whose places are never used twice."""

import math
import mmap
import os
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.split.worker import margins
from fleettune.wire.files import memory_file


class Block(NamedTuple):
    offset: int
    shape: tuple[int, ...]

    @property
    def rows(self) -> int:
        """Each has a margin, at the block's end."""
        return self.shape[0] if self.shape[1:] else 0

    @property
    def size(self) -> int:
        return math.ceil((4 * math.prod(self.shape) + self.rows * margins.BYTES) / mmap.PAGESIZE) * mmap.PAGESIZE


class SharedMemory:
    """Only the head makes and frees blocks. Engines inherit the file, and map what their jobs name."""

    def __init__(self) -> None:
        self.file = memory_file("fleettune-worker")
        self.used_bytes = self._end = 0
        self._mapped: dict[Block, mmap.mmap] = {}

    def __getitem__(self, block: Block) -> Floats:
        return np.ndarray(block.shape, np.float32, self._pages(block))

    def margins(self, block: Block) -> np.ndarray:
        start = block.size - block.rows * margins.BYTES
        return np.ndarray((block.rows, margins.WIDTH), np.int64, self._pages(block), start)

    def new(self, *shape: int) -> Block:
        """Zeros, which take no memory until they are touched."""
        block = Block(self._end, shape)
        self._end, self.used_bytes = self._end + block.size, self.used_bytes + block.size
        os.ftruncate(self.file, self._end)
        return block

    def free(self, block: Block) -> None:
        self._pages(block).madvise(mmap.MADV_REMOVE)
        self.used_bytes -= block.size
        self.unmap(block)

    def unmap(self, block: Block) -> None:
        self._mapped.pop(block, None)

    def _pages(self, block: Block) -> mmap.mmap:
        if block not in self._mapped:
            self._mapped[block] = mmap.mmap(self.file, block.size, offset=block.offset)
        return self._mapped[block]
