"""The servers' layers, writing the answers of several adapters at once. They share each frozen matrix's product."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import keys_of
from fleettune.model.arrays import Adapter, Factors, Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.kernels.portable import Kernels, Operand
from fleettune.model.layer import Layer
from fleettune.model.mixers.mixer import Cache
from fleettune.model.projection import Projection, Saved, Start
from fleettune.model.writing import likeliest, read_prompt, write_next

Shares = list[tuple[Adapter, Indices | slice]]
"""Each adapter of the product in hand, with its rows."""


@dataclass(eq=False)
class Text:
    """A question, and as much of its answer as has gone through the layers."""

    adapter: Adapter
    caches: list[Cache] = field(default_factory=list)
    place: int = 0


class SharedWriter:
    """Only one thread may use it. A real model's products are in int8, as in training."""

    def __init__(self, base: BaseModel, cut: int) -> None:
        config = base.config
        self._base, self._run = base, kernels.for_model(config, exact=config.is_small)
        self._shares: Shares = []
        layers = range(cut, config.layers)
        nothing = {key: _zeros(*config.shape(key[1])) for key in keys_of(config, layers)}
        start = Start(base, nothing, rank=1, is_steady=True)
        self._layers = [_SharedLayer(start, index, self._run, self._shares) for index in layers]

    def begin(self, text: Text, hidden_TD: Floats, room: int) -> int:
        """Reads a prompt's activations at the cut, and returns the next token. So many more positions may follow."""
        self._shares[:] = [(text.adapter, slice(None))]
        hidden_ED, text.caches = read_prompt(self._layers, hidden_TD, room)
        text.place = len(hidden_TD)
        return likeliest(self._base, self._run, hidden_ED)[0]

    def go_on(self, texts: Sequence[Text], hidden_ED: Floats) -> list[int]:
        """Takes one more position of each text, and returns each one's next token."""
        adapters = {id(text.adapter): text.adapter for text in texts}
        self._shares[:] = [(each, np.flatnonzero([x.adapter is each for x in texts])) for each in adapters.values()]
        places_E = np.array([text.place for text in texts])
        hidden_ED = write_next(self._layers, hidden_ED, [text.caches for text in texts], places_E)
        for text in texts:
            text.place += 1
        return likeliest(self._base, self._run, hidden_ED)


class _SharedLayer(Layer):
    def __init__(self, start: Start, index: int, run: Kernels, shares: Shares) -> None:
        super().__init__(start, index, start.version, run)
        for name in self._parts.projections:
            own_run = kernels.for_projection(run, name)
            self._parts.projections[name] = _SharedProjection(start, (index, name), own_run, shares)


class _SharedProjection(Projection):
    """Multiplies all rows by the frozen matrix, and then adds to each what its own adapter gives."""

    def __init__(self, start: Start, key: tuple[int, str], run: Kernels, shares: Shares) -> None:
        super().__init__(start, key, start.version[key], run)
        self._shares = shares

    def forward(self, x: Operand, start_TO: Floats | None = None) -> tuple[Floats, Saved]:
        y_TO, saved = super().forward(x, start_TO)
        for adapter, rows in self._shares:
            a_RI, b_RO = adapter[self._key]
            y_TO[rows] += self._run.thin(saved.x[rows], a_RI)[:, : len(a_RI)] @ b_RO
        return y_TO, saved


def _zeros(outputs: int, inputs: int) -> Factors:
    return Factors(np.zeros((1, inputs), np.float32), np.zeros((1, outputs), np.float32))
