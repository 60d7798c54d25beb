"""The kernels in C: this side picks the build for the processor and makes room for the results."""

from collections.abc import Sequence
from functools import cache
from importlib import import_module
from importlib.util import find_spec
from types import ModuleType

import numpy as np

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.config import ModelConfig
from fleettune.model.kernels.interface import Group, Heads
from fleettune.model.projection import Folded, folds
from fleettune.model.weights import Weight, is_kept

_WIDEST_VECTOR = 16
_WORDS = 128  # as in head.h


def suits(config: ModelConfig) -> bool:
    """The C reads weights from memory and rows in whole vectors."""
    whole = all(size % _WIDEST_VECTOR == 0 for size in (config.width, config.mlp_width, config.head_dim))
    return config.is_plain and whole and folds(config) and is_kept((config.vocab, config.width))


def runnable() -> dict[str, "Fused"]:
    """The builds that were compiled and that this processor can run, fastest first."""
    names = baseline.runnable() if (baseline := _load("baseline")) else ()
    return {name: Fused(native) for name in names if (native := _load(name))}


def runnable_narrow() -> dict[str, tuple["Fused", bool]]:
    """The same for the narrow builds, each with whether this processor gains by it."""
    gains = baseline.runnable_narrow() if (baseline := _load("baseline")) else {}
    return {name: (Fused(native, narrow=True), bool(gains[name])) for name in gains if (native := _load(name))}


def _load(name: str) -> ModuleType | None:
    return import_module(f"._{name}", __package__) if find_spec(f"._{name}", __package__) else None


class Fused:
    def __init__(self, native: ModuleType, narrow: bool = False) -> None:
        self._native, self._narrow, self._head = native, narrow, cache(self._ready_head)
        self.step_factors, self.encode_blocks = native.step_factors, native.encode_blocks

    def fold(self, matrix_OI: Floats) -> Folded:
        return Folded(self._operand(matrix_OI, turned=False), self._operand(matrix_OI, turned=True))

    def project(self, group: Group, x: Floats, start: Floats | None) -> tuple[Sequence[Floats], bytes]:
        outputs = tuple([self._empty(len(x), each.trained.b_RO.shape[1]) for each in group.projections])
        return outputs, self._native.project(group[:2], x, start, outputs)

    def project_gradient(
        self,
        group: Group,
        x: Floats,
        saved: bytes,
        gradients: Sequence[Floats],
        into: Adapter,
        start: Floats | None,
        wanted: bool,
    ) -> Floats:
        out = self._empty(*x.shape) if wanted else None
        self._native.project_gradient((group[:2], into), x, saved, tuple(gradients), start, out)
        return x[:0] if out is None else out

    def mlp(self, group: Group, x_TD: Floats) -> tuple[Floats, bytes]:
        out_TD = self._empty(*x_TD.shape)
        return out_TD, self._native.mlp(group[:2], x_TD, out_TD)

    def mlp_gradient(self, group: Group, x_TD: Floats, saved: bytes, gradient_TD: Floats, into: Adapter) -> Floats:
        self._native.mlp_gradient((group[:2], into), x_TD, saved, gradient_TD, out_TD := self._empty(*x_TD.shape))
        return out_TD

    def attend(self, qkv: Sequence[Floats], heads: Heads) -> Floats:
        self._native.attend(tuple(qkv), heads[:4], out := self._empty(*qkv[0].shape))
        return out

    def attend_gradient(self, qkv: Sequence[Floats], heads: Heads, gradient: Floats) -> Sequence[Floats]:
        self._native.attend(tuple(qkv), heads[:4], gradient, gradients := tuple(self._empty(*x.shape) for x in qkv))
        return gradients

    def predict(self, head: Weight, hidden_AD: Floats) -> tuple[Floats, Floats]:
        mean_row_AD, log_sum_exp_A = self._empty(*hidden_AD.shape), np.empty(len(hidden_AD), np.float32)
        self._native.predict(self._head(head), hidden_AD, mean_row_AD, log_sum_exp_A)
        return mean_row_AD, log_sum_exp_A

    def decode_blocks(self, data: bytes, rotation: Floats, bits: int) -> Floats:
        blocks = self._empty(len(data) // (2 + len(rotation) * bits // 8), len(rotation))
        self._native.decode_blocks(data, rotation, bits, blocks)
        return blocks

    def _ready_head(self, head: Weight) -> tuple[Floats, Floats, Floats | None]:
        rows_VD = head.values
        if not self._narrow:
            return rows_VD, rows_VD, None
        runs = np.pad(rows_VD, ((0, -len(rows_VD) % _WORDS), (0, 0))).reshape(-1, _WORDS, rows_VD.shape[1])
        return rows_VD, self._operand(rows_VD, turned=False), self._operand(runs.mT.reshape(-1, _WORDS), turned=False)

    def _operand(self, matrix: Floats, turned: bool) -> Floats:
        out = self._empty(*self._native.operand_shape(*(matrix.T if turned else matrix).shape))
        self._native.operand(np.ascontiguousarray(matrix), turned, out)
        return out

    def _empty(self, rows: int, columns: int) -> Floats:
        """Starts on a cache line, which numpy's own arrays do not: a vector that straddles two costs two loads."""
        memory = np.empty(rows * columns + _WIDEST_VECTOR, np.float32)
        return np.ndarray((rows, columns), np.float32, memory, 4 * self._native.misalignment(memory))
