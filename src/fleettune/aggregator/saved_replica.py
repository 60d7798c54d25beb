"""What the store keeps of a replica beside its version, so that any aggregator goes on where the owner stopped.

The lead holds acknowledged passes, so each version has its own. The optimizer is larger and changes slowly, so
versions share one until it has settled again.
"""

import asyncio
from typing import NamedTuple

import msgspec

from fleettune.ledger.state import Version
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.replica import Replica, Stride
from fleettune.store.client import Store


class Night(NamedTuple):
    cluster: str
    round: int


class _Lead(msgspec.Struct, array_like=True):
    night: Night
    counts: tuple[float, float, float, float]
    lead: bytes
    trail: bytes


def pack_lead(stride: Stride, night: Night) -> bytes:
    lead, trail = (encode_flat(values, exact=False) for values in (stride.lead, stride.trail))
    return msgspec.msgpack.encode(_Lead(night, stride[:4], lead, trail))


async def resume(replica: Replica, store: Store, version: Version, night: Night) -> None:
    """Gives a replica that was made from a version's weights all else that was saved with them."""
    if version.optimizer:
        await asyncio.to_thread(replica.optimizer.load, await store.blobs.get(version.optimizer))
    if version.lead:
        saved = msgspec.msgpack.decode(await store.blobs.get(version.lead), type=_Lead)
        lead, trail = [await asyncio.to_thread(decode_flat, each, False) for each in (saved.lead, saved.trail)]
        replica.resume(*saved.counts, lead, trail)
        if saved.night != night:
            replica.begin_night()
