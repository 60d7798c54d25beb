"""What the store keeps of an owner's work beside its version, so that any aggregator goes on where that one stopped.

A version's `lead` blob has all that changes with each step or merge. The replica's settled correlations change seldom,
so versions share an `optimizer` blob until they do.
"""

import asyncio
from typing import NamedTuple

import msgspec
import numpy as np

from fleettune.aggregator.merge import Merge
from fleettune.ledger.state import Version
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.replica import Replica, Stride
from fleettune.store.client import Store


class Night(NamedTuple):
    cluster: str
    round: int


class _Saved(msgspec.Struct, array_like=True):
    night: Night
    lineage: int
    stride: dict[str, float | bytes]
    correlations: bytes
    merge: bytes


def pack(night: Night, lineage: int, stride: Stride, correlations: bytes, merge: Merge) -> bytes:
    packed: dict = {
        name: encode_flat(value, exact=False) if isinstance(value, np.ndarray) else float(value)
        for name, value in stride._asdict().items()
    }
    return msgspec.msgpack.encode(_Saved(night, lineage, packed, correlations, merge.save()))


async def resume(replica: Replica, merge: Merge, store: Store, version: Version, night: Night) -> None:
    """Gives a replica and a merge that were made from a version's weights all else that was saved with them."""
    if version.optimizer:
        await asyncio.to_thread(replica.optimizer.load, await store.blobs.get(version.optimizer))
    if version.lead:
        await asyncio.to_thread(_unpack, await store.blobs.get(version.lead), replica, merge, version.lineage, night)


def _unpack(data: bytes, replica: Replica, merge: Merge, lineage: int, night: Night) -> None:
    """No momentum passes to a new lineage, as it may hold a revoked device's work, or to a new night."""
    saved = msgspec.msgpack.decode(data, type=_Saved)
    stride: dict = {
        name: decode_flat(value, exact=False) if isinstance(value, bytes) else value
        for name, value in saved.stride.items()
    }
    if (saved.night, saved.lineage) == (night, lineage):
        merge.load(saved.merge)
    else:
        del stride["momentum"]
    replica.resume(**stride)
    replica.optimizer.load_latest(saved.correlations)
    if saved.night != night:
        replica.begin_night()
