"""A version's upper layers and its `lead` blob, from which any aggregator goes on where the last owner stopped.

It has no optimizer state. That is learnt again in a few dozen steps: see journal/versions-without-the-optimizer.md.
"""

import asyncio
from itertools import zip_longest
from typing import NamedTuple

import msgspec
import numpy as np

from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.replica import Checkpoint, Schedule
from fleettune.model.stored_layer import StoredLayer
from fleettune.store.client import Store

FORMAT = 2
"""Release 0.1.0's blobs have no number: they begin with their night, and have all layers' leads as one."""


class Night(NamedTuple):
    cluster: str
    round: int


def pack(night: Night, checkpoint: Checkpoint, layers: list[StoredLayer]) -> bytes:
    return msgspec.msgpack.encode((FORMAT, night, checkpoint._asdict() | {"lead": [each.lead for each in layers]}))


def unpack(data: bytes, layers: int) -> tuple[Night, Checkpoint, list[bytes]]:
    """With the lead of each of so many layers, if it has any. Raises `UserError` at a blob of a later release."""
    match msgspec.msgpack.decode(data):
        case [int(number), *_] if number > FORMAT:
            raise UserError(f"A version's lead has format {number} and this release reads {FORMAT}: upgrade it.")
        case [int(), night, fields]:
            leads = fields["lead"]
        case [night, _, fields, _, _]:
            whole = decode_flat(fields["lead"], exact=False)
            leads = [encode_flat(each, exact=False) for each in np.split(whole, layers)] if len(whole) > 1 else []
    return Night(*night), Checkpoint(*(fields[name] for name in Checkpoint._fields)), leads


async def resume(
    schedule: Schedule, store: Store, version: Version, *, night: Night, upper: range
) -> list[StoredLayer]:
    """Returns every layer of a version. The schedule goes on from it, and begins `night` if that is a new one."""
    keys, leads = (version.weights, version.lead), list[bytes]()
    weights, lead = await asyncio.gather(*(store.blobs.get(key) if key else asyncio.sleep(0, b"") for key in keys))
    if lead:
        saved_in, checkpoint, leads = await asyncio.to_thread(unpack, lead, len(upper))
        schedule.resume(checkpoint)
        if saved_in != night:
            schedule.begin_night()
    size = len(weights) // upper.stop
    means = (weights[layer * size : (layer + 1) * size] for layer in range(upper.stop))
    return [*map(StoredLayer._make, zip_longest(means, [b""] * upper.start + leads, fillvalue=b""))]
