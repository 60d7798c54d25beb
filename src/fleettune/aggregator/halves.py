"""An update's two halves as matrices: fresh from intake if they are still at hand, otherwise from the store."""

import asyncio
from typing import NamedTuple

from fleettune.model.adapter import Adapter, unpack
from fleettune.store.context import Context
from fleettune.store.ledger.records import Plan
from fleettune.store.ledger.state import Saved
from fleettune.wire.tensors import update_codec


class Halves(NamedTuple):
    device: Adapter
    server: Adapter


def unpack_halves(context: Context, plan: Plan, device_half: bytes, server_half: bytes) -> Halves:
    """Raises `BadTensor` unless both have the plan's shape and are finite."""
    config, codec = context.base.config, update_codec(plan.codec)
    return Halves(
        unpack(device_half, config, range(plan.cut), 2 * plan.rank, codec),
        unpack(server_half, config, range(plan.cut, config.layers), 2 * context.recipe.server_rank, codec),
    )


class Shelf:
    def __init__(self, context: Context, capacity: int) -> None:
        self._context = context
        self._capacity = capacity
        self._fresh: dict[str, Halves] = {}

    def put(self, device_half_key: str, halves: Halves) -> None:
        self._fresh[device_half_key] = halves
        if len(self._fresh) > self._capacity:
            del self._fresh[next(iter(self._fresh))]

    def has(self, saved: Saved) -> bool:
        return saved.update.device_half in self._fresh

    async def take(self, saved: Saved) -> Halves:
        if halves := self._fresh.pop(saved.update.device_half, None):
            return halves
        blobs, update = self._context.store.blobs, saved.update
        packed = await asyncio.gather(blobs.get(update.device_half), blobs.get(update.server_half))
        return await asyncio.to_thread(unpack_halves, self._context, saved.leg.seating.plan, *packed)
