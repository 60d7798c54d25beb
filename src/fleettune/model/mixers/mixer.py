"""What a layer asks of its mixer."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, NamedTuple

from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.kernels.portable import Operand
from fleettune.model.layer_parts import Graph, LayerParts
from fleettune.model.projection import Sink

Cache = Any
"""What a mixer needs of one text so far to take its next position, in a form of the mixer's own."""


class Prompt(NamedTuple):
    """A text in a batch from which the model is to go on writing."""

    rows: Indices
    room: int  # how many positions may follow


class Mixer(ABC):
    """A mixer takes the layer's normed input, and gives the input of its own last projection, which the layer applies.

    No value of one example, not even a NaN, may reach another's results, except through the text that they share.
    """

    def __init__(self, parts: LayerParts) -> None:
        self._parts, self._run, self._config = parts, parts.run, parts.base.config

    @abstractmethod
    def forward(self, normed_TD: Floats, layout: Layout, graph: Graph) -> Operand:
        """Mixes a batch. In the model's last layer, it returns only the answer positions."""

    @abstractmethod
    def backward(self, graph: Graph, gradient: Floats, into: Sink) -> Floats | None:
        """Hands over its factors' gradients, and returns the input's, or None in the model's first layer."""

    @abstractmethod
    def kept(self, graph: Graph) -> Any:
        """Returns the part of a forward pass's graph that `caches` needs."""

    @abstractmethod
    def caches(self, kept: Any, prompts: Sequence[Prompt]) -> list[Cache]:
        """Returns a cache for each of these texts of that pass."""

    @abstractmethod
    def write(self, normed_ED: Floats, caches: Sequence[Cache], places_E: Indices) -> Operand:
        """Mixes one more position of each text, and adds it to that text's cache."""
