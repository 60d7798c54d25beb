"""An update as matrices: fresh from intake if it is still at hand, otherwise from the store."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np

from fleettune.ledger.records import Plan
from fleettune.ledger.state import Saved
from fleettune.model.adapter import Adapter, unpack
from fleettune.model.codec import BadTensor
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import update_rank
from fleettune.store.context import Context
from fleettune.threads import WatchedThreads
from fleettune.wire.tensors import update_codec

T = TypeVar("T")

LARGEST_FACTOR = 1e6
"""Far above any that training makes, and low enough that no product or square of products overflows."""

updates_thread = WatchedThreads(1)


async def in_turn(work: Callable[..., T], *arguments: Any) -> T:
    """All work on updates shares one thread. On a thread each, intake would crowd the merge out of the interpreter."""
    return await asyncio.get_running_loop().run_in_executor(updates_thread, work, *arguments)


def unpack_device_update(config: ModelConfig, plan: Plan, packed: bytes) -> Adapter:
    """Raises `BadTensor` unless it has the plan's shape and is finite."""
    change = unpack(packed, config, range(plan.cut), update_rank(plan.rank), update_codec(plan.codec))
    if any(np.abs(factor).max() > LARGEST_FACTOR for factors in change.values() for factor in factors):
        raise BadTensor("a factor is too large for a sum to stay finite")
    return change


class UpdateCache:
    def __init__(self, context: Context, capacity: int) -> None:
        self._context = context
        self.capacity = capacity
        self._fresh: dict[str, Adapter] = {}

    def put(self, key: str, change: Adapter) -> None:
        self._fresh[key] = change
        if len(self._fresh) > self.capacity:
            del self._fresh[next(iter(self._fresh))]

    def has(self, saved: Saved) -> bool:
        return saved.update.factors in self._fresh

    async def take(self, saved: Saved) -> Adapter:
        if change := self._fresh.pop(saved.update.factors, None):
            return change
        config, packed = self._context.base.config, await self._context.store.blobs.get(saved.update.factors)
        return await in_turn(unpack_device_update, config, saved.leg.assignment.plan, packed)
