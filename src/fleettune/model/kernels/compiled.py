"""The primitives in C that round nothing. Matrix products in float32 are left to numpy."""

from collections.abc import Sequence
from importlib import import_module
from importlib.util import find_spec
from types import ModuleType

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.config import NARROW_PROJECTIONS, ModelConfig
from fleettune.model.kernels.portable import BLOCK, Heads, Kernels, Norm

_FLOAT = np.dtype(np.float32)


def suits(config: ModelConfig) -> bool:
    """The C knows only whole blocks and vectors. Every published model of the known families has such sizes."""
    names = {name for layer in range(config.layers) for name in config.projections(layer)} - {*NARROW_PROJECTIONS}
    has_whole_heads = all(size % 32 == 0 for size in (config.head_dim, config.delta.key_dim, config.delta.value_dim))
    return has_whole_heads and all(size % BLOCK == 0 for name in names for size in config.shape(name))


def runnable() -> dict[str, ModuleType]:
    """The builds that were compiled and that this processor can run, fastest first."""
    names = [name for name, runs in baseline.runnable().items() if runs] if (baseline := _load("baseline")) else []
    return {name: build for name in names if (build := _load(name))}


def _load(name: str) -> ModuleType | None:
    return import_module(f"._{name}", __package__) if find_spec(f"._{name}", __package__) else None


class Compiled(Kernels):
    def __init__(self, build: ModuleType) -> None:
        if not hasattr(build, "share_cores"):
            raise ImportError(f"{build.__file__} was built from older sources: run `make install` again.")
        self._build = build

    def normalize(self, x_TD: Floats, norm: Norm) -> Floats:
        self._build.normalize(x_TD, *norm, None, None, out := self.empty(*x_TD.shape))
        return out

    def normalize_gradient(self, x_TD: Floats, norm: Norm, gradient_TD: Floats, start: Floats | None = None) -> Floats:
        self._build.normalize(x_TD, *norm, gradient_TD, start, out := self.empty(*x_TD.shape))
        return out

    def attend(self, qkv: Sequence[Floats], heads: Heads) -> Floats:
        self._build.attend(*qkv, *heads, out := self.empty(*qkv[0].shape), None, None, None)
        return out

    def attend_gradient(self, qkv: Sequence[Floats], heads: Heads, gradient: Floats) -> Sequence[Floats]:
        self._build.attend(*qkv, *heads, gradient, *(gradients := [self.empty(*x.shape) for x in qkv]))
        return gradients

    def add_scaled(self, x: Floats, scale: float, total: Floats) -> None:
        self._build.add_scaled(x, scale, total)

    def encode_half(self, rows: Floats) -> bytes:
        if rows.shape[1] % BLOCK:
            return super().encode_half(rows)
        self._build.encode_half(np.ascontiguousarray(rows), data := np.empty(4 * len(rows) + 2 * rows.size, np.uint8))
        return data.tobytes()

    def encode_blocks(self, blocks: Floats, bits: int) -> bytes:
        self._build.encode_blocks(blocks, bits, data := np.empty(len(blocks) * (2 + BLOCK * bits // 8), np.uint8))
        return data.tobytes()

    def decode_blocks(self, data: bytes, bits: int) -> Floats:
        self._build.decode_blocks(data, bits, blocks := self.empty(len(data) // (2 + BLOCK * bits // 8), BLOCK))
        return blocks

    def empty(self, rows: int, columns: int) -> Floats:
        """Starts on a cache line, which numpy's own arrays do not: a vector that straddles two costs two loads."""
        return np.ndarray((rows, columns), _FLOAT, *self._build.room(4 * rows * columns))
