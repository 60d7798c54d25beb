"""One layer of a replica in the form in which a version stores it. Only its holder has it in float32."""

from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from fleettune.model.adapter import VERSION_CODEC, factor_widths, initial_bytes, pack, packed_size, unpack, widened
from fleettune.model.arrays import Adapter, Floats
from fleettune.model.codec import decode_flat, encode, encode_flat
from fleettune.model.config import ModelConfig
from fleettune.model.muon import flatten, unflatten
from fleettune.model.probe import flat_probe, probe


class StoredLayer(NamedTuple):
    """Either part may be of a lower rank than the replica's. Empty ones are the initial adapter, and no lead."""

    mean: bytes = b""
    lead: bytes = b""


class Probes(NamedTuple):
    """What an audit is given of some layers."""

    mean: list[float]
    """Of the stored bytes."""
    lead: list[float]
    """Of the weights less their mean, and so of all that a version leaves out, whatever is stored as its lead."""

    @classmethod
    def total(cls, parts: list["Probes"]) -> "Probes":
        return cls(*(np.sum(each, axis=0).tolist() for each in zip(*parts, strict=True)))


class LayerCodec(NamedTuple):
    """Converts layers, which are counted from the cut. An array may be longer than its layer: the rest is not used."""

    config: ModelConfig
    cut: int
    rank: int

    def floats(self, layer: int) -> int:
        """How many values the layer's factors have."""
        starts = _starts(self.config, self.cut)
        return self.rank * (starts[layer + 1] - starts[layer])

    def flat_probe(self, layer: int, values_N: Floats) -> np.ndarray:
        """The layer's part of the flat probe of all layers above the cut."""
        starts = _starts(self.config, self.cut)
        return flat_probe(values_N, self.rank * starts[layer], self.rank * starts[-1])

    def mean_of(self, layer: int, stored: StoredLayer) -> tuple[bytes, Adapter]:
        """The mean at the replica's rank: its bytes, and what those stand for."""
        config, own = self.config, range(self.cut + layer, self.cut + layer + 1)
        mean = stored.mean or initial_bytes(config, self.rank, own)
        if (rank := len(mean) // packed_size(config, own, 1, VERSION_CODEC)) < self.rank:
            mean = pack(widened(unpack(mean, config, own, rank, VERSION_CODEC), config, self.rank), VERSION_CODEC)
        return mean, unpack(mean, config, own, self.rank, VERSION_CODEC)

    def load(self, layer: int, stored: StoredLayer, parameters_N: Floats, lead_N: Floats) -> Probes:
        """Fills the two arrays."""
        _, mean = self.mean_of(layer, stored)
        parameters_N, lead_N = parameters_N[: self.floats(layer)], lead_N[: self.floats(layer)]
        lead_N[:] = 0
        if stored.lead:
            rest = whole = decode_flat(stored.lead, exact=False)
            for factor in (each.ravel() for factors in unflatten(lead_N, mean).values() for each in factors):
                size = len(factor) * len(whole) // len(lead_N)
                factor[:size], rest = rest[:size], rest[size:]
        np.add(flatten(mean), lead_N, out=parameters_N)
        return self._probes(layer, mean, parameters_N - flatten(mean))

    def store(self, layer: int, parameters_N: Floats, lead_N: Floats) -> tuple[StoredLayer, Probes]:
        parameters_N, lead_N = parameters_N[: self.floats(layer)], lead_N[: self.floats(layer)]
        mean_N, widths = published(parameters_N, lead_N), factor_widths(self.config, self.cut + layer)
        factors = (each.reshape(self.rank, -1) for each in np.split(mean_N, self.rank * np.cumsum(widths)[:-1]))
        mean = b"".join(encode(each, VERSION_CODEC) for each in factors)
        stored = StoredLayer(mean, encode_flat(lead_N, exact=False))
        return stored, self._probes(layer, self.mean_of(layer, stored)[1], parameters_N - mean_N)

    def _probes(self, layer: int, mean: Adapter, lead_N: Floats) -> Probes:
        return Probes(probe(mean).tolist(), self.flat_probe(layer, lead_N).tolist())


@lru_cache(4)
def _starts(config: ModelConfig, cut: int) -> list[int]:
    """Where each layer above the cut begins in a flat adapter of rank 1, and where the last ends."""
    return [*accumulate((sum(factor_widths(config, layer)) for layer in range(cut, config.layers)), initial=0)]


def published(parameters_N: Floats, lead_N: Floats) -> Floats:
    """The running mean of the weights. It holds less noise than the latest, so the rate need not decay."""
    return parameters_N - lead_N
