"""An update's two halves as matrices: fresh from intake if they are still at hand, otherwise from the store."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np

from fleettune.aggregator.clipping import clipped
from fleettune.model.adapter import Adapter, unpack
from fleettune.model.codec import BadTensor
from fleettune.store.context import Context
from fleettune.store.ledger.records import Plan
from fleettune.store.ledger.state import Saved
from fleettune.wire.tensors import update_codec

T = TypeVar("T")

LARGEST_FACTOR = 1e6
"""Far above any that training makes, and low enough that no product or square of products overflows."""

_bench = ThreadPoolExecutor(1, "halves")


async def in_turn(work: Callable[..., T], *arguments: Any) -> T:
    """All work on updates shares one thread. On a thread each, intake would crowd the merge out of the interpreter."""
    return await asyncio.get_running_loop().run_in_executor(_bench, work, *arguments)


class Halves(NamedTuple):
    device: Adapter
    server: Adapter


def unpack_halves(context: Context, plan: Plan, device_half: bytes, server_half: bytes) -> Halves:
    """Raises `BadTensor` unless both have the plan's shape and are finite.

    The device's half is clipped here, so that the probe in the ledger is of what is merged.
    """
    config, codec = context.base.config, update_codec(plan.codec)
    device = unpack(device_half, config, range(plan.cut), 2 * plan.rank, codec)
    server = unpack(server_half, config, range(plan.cut, config.layers), 2 * context.recipe.server_rank, codec)
    if any(np.abs(factor).max() > LARGEST_FACTOR for factors in (device | server).values() for factor in factors):
        raise BadTensor("a factor is too large for a sum to stay finite")
    return Halves(clipped(device, server), server)


class Shelf:
    def __init__(self, context: Context, capacity: int) -> None:
        self._context = context
        self.capacity = capacity
        self._fresh: dict[str, Halves] = {}

    def put(self, device_half_key: str, halves: Halves) -> None:
        self._fresh[device_half_key] = halves
        if len(self._fresh) > self.capacity:
            del self._fresh[next(iter(self._fresh))]

    def has(self, saved: Saved) -> bool:
        return saved.update.device_half in self._fresh

    async def take(self, saved: Saved) -> Halves:
        if halves := self._fresh.pop(saved.update.device_half, None):
            return halves
        blobs, update = self._context.store.blobs, saved.update
        packed = await asyncio.gather(blobs.get(update.device_half), blobs.get(update.server_half))
        return await in_turn(unpack_halves, self._context, saved.leg.seating.plan, *packed)
