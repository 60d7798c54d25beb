"""A version's `lead` blob, from which any aggregator goes on at the weights where the last owner stopped.

It has no optimizer state. That is learnt again in a few dozen steps: see journal/versions-without-the-optimizer.md.
"""

import asyncio
from typing import NamedTuple

import msgspec
import numpy as np

from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.arrays import Floats
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.kernels.portable import BLOCK
from fleettune.model.replica import Checkpoint, Replica
from fleettune.store.client import Store

FORMAT = 3
"""Release 0.1.0's blobs have no number: they begin with their night."""


class Night(NamedTuple):
    cluster: str
    round: int


def pack(night: Night, checkpoint: Checkpoint) -> bytes:
    *counts, lead = checkpoint
    values = *map(float, counts), _in_twelve_bits(np.asarray(lead))
    return msgspec.msgpack.encode((FORMAT, night, dict(zip(Checkpoint._fields, values, strict=True))))


def unpack(data: bytes) -> tuple[Night, Checkpoint]:
    """Raises `UserError` at a blob that a later release wrote."""
    match msgspec.msgpack.decode(data):
        case [int(number), *_] if number > FORMAT:
            raise UserError(f"A version's lead has format {number} and this release reads {FORMAT}: upgrade it.")
        case [3, night, fields]:
            fields["lead"] = _from_twelve_bits(*fields["lead"])
        case [2, night, fields] | [night, _, fields, _, _]:
            fields["lead"] = decode_flat(fields["lead"], exact=False)
    return Night(*night), Checkpoint(*(fields[name] for name in Checkpoint._fields))


def _in_twelve_bits(lead: Floats) -> tuple[memoryview, memoryview, memoryview]:
    """HALF's count and scales, each level's top byte, and its next four bits, two to a byte.

    That errs by 0.04%. An audit holds a new owner to 0.1% of the lead, so a single byte will not do.
    """
    data, count = encode_flat(lead, exact=False), len(lead) + -len(lead) % BLOCK
    levels = np.minimum(np.frombuffer(data, "<i2", offset=len(data) - 2 * count), 2**15 - 9)
    levels += 8
    first, second = np.split(levels.astype(np.uint8), 2)
    levels >>= 8
    return memoryview(data)[: len(data) - 2 * count], levels.astype(np.uint8).data, (first & 0xF0 | second >> 4).data


def _from_twelve_bits(scales: bytes, tops: bytes, rests: bytes) -> Floats:
    pairs = np.frombuffer(rests, np.uint8)
    levels = np.frombuffer(tops, np.uint8).astype("<u2") << 8 | np.concatenate([pairs & 0xF0, pairs << 4])
    return decode_flat(scales + levels.tobytes(), exact=False)


async def resume(replica: Replica, store: Store, version: Version, night: Night) -> None:
    """Gives a replica that was made from a version's weights their lead, and begins `night` if it is a new one."""
    if version.lead:
        saved_in, checkpoint = await asyncio.to_thread(unpack, await store.blobs.get(version.lead))
        await asyncio.to_thread(replica.resume, checkpoint)
        if saved_in != night:
            replica.begin_night()
