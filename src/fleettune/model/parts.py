"""A model as the files that a device downloads: one for what every device needs, and one for each layer.

A part is made on the fly from ranges of the model's own files, so a server keeps no second copy. Together the parts'
hashes are the model's identity, which does not depend on how its weights were sharded.
"""

import hashlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.weights import Weight, header_of

COMMON_PARTS = ("config.json", "tokenizer.json", "ends.safetensors")
"""The parts come in this order, and then the layers' from the first up."""

_BLOCK_BYTES = 1 << 20


@dataclass(frozen=True)
class Part:
    name: str
    header: bytes
    ranges: tuple[tuple[Path, int, int], ...]
    """The file, offset and length of each piece that follows the header."""

    @property
    def size(self) -> int:
        return len(self.header) + sum(length for _, _, length in self.ranges)

    @cached_property
    def sha256(self) -> bytes:
        digest = hashlib.sha256()
        for offset in range(0, self.size, _BLOCK_BYTES):
            digest.update(self.read(offset, _BLOCK_BYTES))
        return digest.digest()

    def read(self, offset: int, most: int) -> bytes:
        data, start = self.header[offset : offset + most], len(self.header)
        for path, place, length in self.ranges:
            first, stop = max(offset, start), min(offset + most, start + length)
            if first < stop:
                with path.open("rb") as file:
                    file.seek(place + first - start)
                    data += file.read(stop - first)
            start += length
        return data


def part_name(index: int) -> str:
    return COMMON_PARTS[index] if index < len(COMMON_PARTS) else f"layer-{index - len(COMMON_PARTS)}.safetensors"


@cache
def parts_of(folder: Path) -> list[Part]:
    base = BaseModel(folder)
    config = base.config
    layers = [
        {name: weight for name, weight in base.tensors.items() if name.startswith(config.in_layer(layer, ""))}
        for layer in range(config.layers)
    ]
    end_names = {f"{config.trunk}.{name}.weight" for name in ("embed_tokens", config.final_norm_name)}
    if not config.tied_head:
        end_names.add("lm_head.weight")
    ends = {name: weight for name, weight in base.tensors.items() if name in end_names}
    parts = [_copied(folder / name) for name in COMMON_PARTS[:2]]
    return parts + [_gathered(part_name(index), tensors) for index, tensors in enumerate([ends, *layers], len(parts))]


def identity(hashes: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(hashes)).hexdigest()[:16]


def identity_of(base: BaseModel) -> str:
    """The first call reads the whole model."""
    return identity(part.sha256 for part in parts_of(base.folder))


def _copied(path: Path) -> Part:
    if not path.is_file():
        raise UserError(f"There is no {path}: download the whole model again.")
    return Part(path.name, b"", ((path, 0, path.stat().st_size),))


def _gathered(name: str, tensors: Mapping[str, Weight]) -> Part:
    ordered = sorted(tensors.items())
    header = header_of((key, each.dtype, each.shape, each.size) for key, each in ordered)
    return Part(name, header, tuple((each.path, each.offset, each.size) for _, each in ordered))
