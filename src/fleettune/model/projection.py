"""An adapted matrix: the frozen weight, and the adapter's directions, of which the first are trained."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Adapter, Factors, Floats
from fleettune.model.base import BaseModel
from fleettune.model.kernels.portable import Adapted, Kernels, Operand, Outer
from fleettune.progress import note_progress

Sink = Callable[[tuple[int, str], Outer, Outer], None]
"""Takes the gradients of a projection's two factors, not yet summed over the positions."""


class Start:
    """What all legs from one version share: its top `rank` directions to start from, and the rest, frozen."""

    def __init__(self, base: BaseModel, version: Adapter, rank: int, is_steady: bool = False) -> None:
        """`is_steady` promises that only `Stack.write` will change the factors, so many passes share one packing."""
        if not all(1 <= rank <= len(a_RI) for a_RI, _ in version.values()):
            raise ValueError(f"cannot train {rank} directions of this version")
        self.base, self.version, self.rank, self.is_steady = base, version, rank, is_steady

    def top(self, layer: int, projection: str) -> Factors:
        return Factors(*(factor[: self.rank] for factor in self.version[layer, projection]))

    def rest(self, layer: int, projection: str) -> Factors:
        return Factors(*(factor[self.rank :] for factor in self.version[layer, projection]))


class Saved(NamedTuple):
    """What a projection's backward pass needs from its forward pass."""

    x: Operand
    thin_TR: Floats


class Projection:
    def __init__(self, start: Start, key: tuple[int, str], trained: Factors, run: Kernels) -> None:
        self._weight, self._bias_O = start.base.matrix(*key), start.base.bias(*key)
        self._key, self._trained, self._rest, self._run = key, trained, start.rest(*key), run
        self._kept: dict[bool, Adapted] | None = {} if start.is_steady else None

    def forward(self, x: Operand, start_TO: Floats | None = None) -> tuple[Floats, Saved]:
        y_TO, thin_TR = self._run.multiply_adapted(x, self._adapted(backward=False), start_TO)
        if self._bias_O is not None:
            y_TO += self._bias_O
        return y_TO, Saved(self._run.as_operand(x), thin_TR)

    def backward(self, saved: Saved, gradient: Operand, into: Sink, start_TI: Floats | None = None) -> Floats:
        """Hands over the factors' gradients, and returns the input's."""
        gradient_TI, gradient_TR = self._run.multiply_adapted(gradient, self._adapted(backward=True), start_TI)
        into(self._key, Outer(gradient_TR, saved.x), Outer(saved.thin_TR, gradient))
        return gradient_TI

    def backward_to_factors(self, saved: Saved, gradient: Operand, into: Sink) -> None:
        """The backward pass for an input that needs no gradient."""
        into(self._key, Outer(self._run.thin(gradient, self._trained.b_RO), saved.x), Outer(saved.thin_TR, gradient))

    def use(self, parts: Sequence[Floats]) -> None:
        """From now on it computes with whatever `Kernels.prepare` has written there."""
        self._kept = dict(zip((False, True), self._run.prepared(self._weight, parts), strict=True))

    def forget(self) -> None:
        """Drops what was derived from the factors, once they have changed."""
        if self._kept:
            self._kept.clear()

    def _adapted(self, backward: bool) -> Adapted:
        note_progress()
        kept = {} if self._kept is None else self._kept
        if backward not in kept:
            down, up = self._factors()[:: -1 if backward else 1]
            kept[backward] = self._run.adapt(self._weight, backward, down, up, lasting=kept is self._kept)
        return kept[backward]

    def _factors(self) -> Factors:
        if not len(self._rest.a_RI):
            return self._trained
        return Factors(*(np.vstack(parts, dtype=np.float32) for parts in zip(self._trained, self._rest, strict=True)))
