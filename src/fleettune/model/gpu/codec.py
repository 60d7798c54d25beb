"""The block codecs of `model/codec.py` for many tensors at once, with the arithmetic on the GPU.

The host only moves bytes: a quarter or an eighth of what float32 would be.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from fleettune.model.codec import Codec
from fleettune.model.kernels.portable import BLOCK, ROTATION


class Blocks(NamedTuple):
    """Several encoded tensors of one width, with a row for each of their rows."""

    scales: np.ndarray
    levels: np.ndarray

    @classmethod
    def join(cls, tensors: Sequence[bytes], width: int, codec: Codec) -> "Blocks":
        blocks, level_bytes = width // BLOCK, width if codec == Codec.INT8 else width // 2
        scales = [np.frombuffer(data, "<i2", len(data) // (2 * blocks + level_bytes) * blocks) for data in tensors]
        levels = [np.frombuffer(data, np.int8, offset=own.nbytes) for data, own in zip(tensors, scales, strict=True)]
        return cls(np.concatenate(scales).reshape(-1, blocks), np.concatenate(levels).reshape(-1, level_bytes))

    def bytes_of(self, rows: slice) -> bytes:
        return b"".join((self.scales[rows].data, self.levels[rows].data))


def decode_rows(scales: Tensor, levels: Tensor, codec: Codec) -> Tensor:
    levels = levels.unflatten(1, (scales.shape[1], -1))
    if codec == Codec.INT4:
        levels = torch.cat([levels << 4 >> 4, levels >> 4], -1)
    return (levels.float() @ _rotation(levels.device).T).mul_(scales.view(torch.bfloat16)[..., None]).flatten(1)


def encode_rows(x: Tensor, codec: Codec) -> tuple[Tensor, Tensor]:
    """The scales and the levels, as `Blocks` has them."""
    blocks = x.unflatten(1, (-1, BLOCK)) @ _rotation(x.device)
    scales = blocks.abs().amax(-1, keepdim=True).clamp(min=1e-30) / (127 if codec == Codec.INT8 else 7)
    upper_bits = (scales.view(torch.int32).clamp(0, 0x7FC00000) + 0xFFFF) >> 16  # rounded up, so no level overflows
    levels = blocks.div_((upper_bits << 16).view(torch.float32)).round_().to(torch.int8)
    if codec == Codec.INT4:
        levels = levels[..., : BLOCK // 2] & 15 | levels[..., BLOCK // 2 :] << 4
    return upper_bits.to(torch.int16).flatten(1), levels.flatten(1)


@cache
def _rotation(device: torch.device) -> Tensor:
    return torch.tensor(ROTATION, device=device)
