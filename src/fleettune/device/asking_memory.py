"""Fits an answer that is worked out on the device into its memory, by keeping only some of the model's layers."""

import math
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fleettune.device.limits import MEMORY_SLACK
from fleettune.device.memory import resident_bytes, spare_bytes
from fleettune.errors import UserError
from fleettune.model import kernels
from fleettune.model.arrays import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_bytes
from fleettune.model.layer import Layer
from fleettune.model.weights import Weight, is_kept
from fleettune.model.writing import cache_bytes, layer_under
from fleettune.wire.files import replace_file

LIMIT_FILE = "memory-mb"


def note_limit(state: Path, memory_mb: int | None) -> None:
    """Leaves the device's `--memory-mb` in its state folder, for `ask`."""
    with suppress(OSError):  # a full disk must not stop the device
        if memory_mb:
            replace_file(state / LIMIT_FILE, b"%d" % memory_mb)
        else:
            (state / LIMIT_FILE).unlink(missing_ok=True)


def limit_bytes(state: Path, memory_mb: int | None) -> int:
    """Returns the most for this whole process: what is given, or the device's limit, or else half of what is free."""
    with suppress(OSError, ValueError):
        return (memory_mb or int((state / LIMIT_FILE).read_bytes())) << 20
    return resident_bytes() + spare_bytes()


def layers_to_keep(config: ModelConfig, prompt: int, most_tokens: int, limit: int) -> int:
    """Returns how many layers can stay in memory. Call it with the tokenizer and the adapter loaded.

    Raises `UserError` if the answer would pass the limit even with none.
    """
    a_layer = max(_kept_bytes(config, layer) for layer in range(config.layers))
    in_a_layer = device_bytes(config, cut=1, rank=1, version_rank=1, positions=prompt)
    caches = cache_bytes(config, range(config.layers), prompt + most_tokens)
    needed = resident_bytes() + MEMORY_SLACK + caches + in_a_layer + 2 * a_layer
    _require(needed, limit, "raise --memory-mb, shorten the question or --tokens, or use --remote")
    return min((limit - needed) // max(a_layer, 1), config.layers)


def require_memory_for_own_layers(config: ModelConfig, cut: int, positions: int, limit: int) -> None:
    """Raises `UserError` if so many positions of the device's own layers would take the process past the limit."""
    in_layers = device_bytes(config, cut, rank=1, version_rank=1, positions=positions)
    _require(
        resident_bytes() + MEMORY_SLACK + in_layers, limit, "raise --memory-mb, or shorten the question or --tokens"
    )


def _require(needed: int, limit: int, remedy: str) -> None:
    if needed > limit:
        needed_mb = math.ceil(needed / 2**20)
        raise UserError(f"Answering on this device needs {needed_mb} MB, and it allows {limit >> 20}: {remedy}.")


def _kept_bytes(config: ModelConfig, layer: int) -> int:
    shapes = (config.shape(name) for name in config.projections(layer))
    return 4 * sum(math.prod(shape) for shape in shapes if is_kept(shape))


class _Forgetful(BaseModel):
    """What is read of a matrix is freed with the layer that asked for it."""

    def matrix(self, layer: int, projection: str) -> Weight:
        return replace(super().matrix(layer, projection), derived={})


class SomeKept:
    """All the model's layers, in order. Those that are not kept are read from the disk each time."""

    def __init__(self, folder: Path, adapter: Adapter, kept: int) -> None:
        self.base, self._adapter = _Forgetful(folder), adapter
        self.run = kernels.for_model(self.base.config)
        self._kept = [layer_under(self.base, adapter, index, self.run) for index in range(kept)]

    def __iter__(self) -> Iterator[Layer]:
        yield from self._kept
        for index in range(len(self._kept), self.base.config.layers):
            yield layer_under(self.base, self._adapter, index, self.run)
