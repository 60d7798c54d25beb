"""A version's upper layers and its `lead` blob, from which any aggregator goes on where the last owner stopped.

It has no optimizer state. That is learnt again in a few dozen steps: see journal/versions-without-the-optimizer.md.
"""

import asyncio
from typing import NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.adapter import by_layer
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.replica import Checkpoint, Schedule
from fleettune.model.stored_layer import LayerCodec, StoredLayer
from fleettune.store.client import Store

FORMAT = 2
"""Release 0.1.0's blobs have no number: they begin with their night, and have all layers' leads as one."""


class Night(NamedTuple):
    cluster: str
    round: int


def pack(night: Night, checkpoint: Checkpoint, layers: list[StoredLayer]) -> bytes:
    return msgspec.msgpack.encode((FORMAT, night, checkpoint._asdict() | {"lead": [each.lead for each in layers]}))


def unpack(data: bytes, layer_floats: int) -> tuple[Night, Checkpoint, list[bytes]]:
    """With the lead of each layer that was above the cut, if it has any. Raises `UserError` at a later release's."""
    match msgspec.msgpack.decode(data):
        case [int(number), *_] if number > FORMAT:
            raise UserError(f"A version's lead has format {number} and this release reads {FORMAT}: upgrade it.")
        case [int(), night, fields]:
            leads = fields["lead"]
        case [night, _, fields, _, _]:
            whole = decode_flat(fields["lead"], exact=False)
            leads = (
                [encode_flat(each, exact=False) for each in whole.reshape(-1, layer_floats)] if len(whole) > 1 else []
            )
    return Night(*night), Checkpoint(*(fields[name] for name in Checkpoint._fields)), leads


async def resume(
    schedule: Schedule, store: Store, version: Version, *, night: Night, codec: LayerCodec
) -> list[StoredLayer]:
    """Returns every layer of a version. The schedule goes on from it, and begins `night` if that is a new one.

    The cut may have moved since it was stored. Only the layers that were above it then have a lead.
    """
    keys, leads, layers = (version.weights, version.lead), list[bytes](), codec.config.layers
    weights, lead = await asyncio.gather(*(store.blobs.get(key) if key else asyncio.sleep(0, b"") for key in keys))
    if lead:
        layer_floats = codec._replace(rank=version.rank).floats(0)
        saved_in, checkpoint, leads = await asyncio.to_thread(unpack, lead, layer_floats)
        schedule.resume(checkpoint)
        if saved_in != night:
            schedule.begin_night()
    leads = [b""] * (layers - len(leads)) + leads
    return list(map(StoredLayer, by_layer(weights, codec.config), leads))
