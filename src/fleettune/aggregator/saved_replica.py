"""A version's `lead` blob, from which any aggregator goes on at the weights where the last owner stopped.

It has no optimizer state. That is learnt again in a few dozen steps: see journal/versions-without-the-optimizer.md.
"""

import asyncio
from typing import NamedTuple

import msgspec
import numpy as np

from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.replica import Checkpoint, Replica
from fleettune.store.client import Store

FORMAT = 2
"""Release 0.1.0's blobs have no number: they begin with their night."""


class Night(NamedTuple):
    cluster: str
    round: int


def pack(night: Night, checkpoint: Checkpoint) -> bytes:
    *counts, lead = checkpoint
    values = *map(float, counts), encode_flat(np.asarray(lead), exact=False)
    return msgspec.msgpack.encode((FORMAT, night, dict(zip(Checkpoint._fields, values, strict=True))))


def unpack(data: bytes) -> tuple[Night, Checkpoint]:
    """Raises `UserError` at a blob that a later release wrote."""
    match msgspec.msgpack.decode(data):
        case [int(number), *_] if number > FORMAT:
            raise UserError(f"A version's lead has format {number} and this release reads {FORMAT}: upgrade it.")
        case [int(), night, fields] | [night, _, fields, _, _]:
            fields["lead"] = decode_flat(fields["lead"], exact=False)
    return Night(*night), Checkpoint(*(fields[name] for name in Checkpoint._fields))


async def resume(replica: Replica, store: Store, version: Version, night: Night) -> None:
    """Gives a replica that was made from a version's weights their lead, and begins `night` if it is a new one."""
    if version.lead:
        saved_in, checkpoint = await asyncio.to_thread(unpack, await store.blobs.get(version.lead))
        await asyncio.to_thread(replica.resume, checkpoint)
        if saved_in != night:
            replica.begin_night()
