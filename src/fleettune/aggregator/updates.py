"""An update as matrices: fresh from intake if it is still at hand, otherwise from the store."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np

from fleettune.aggregator.batches import Batches
from fleettune.ledger.records import Plan
from fleettune.ledger.state import Saved
from fleettune.model.adapter import Adapter, packed_size, unpack
from fleettune.model.codec import BadTensor
from fleettune.model.config import ModelConfig
from fleettune.model.probe import quick_probe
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
    return unpack(packed, config, range(plan.cut), update_rank(plan.rank), update_codec(plan.codec))


def checked_probe(config: ModelConfig, plan: Plan, packed: bytes) -> np.ndarray:
    """Returns an update's probe. Raises `BadTensor` unless the update is fit to be stacked."""
    change = unpack_device_update(config, plan, packed)
    if any(max(factor.max(), -factor.min()) > LARGEST_FACTOR for factors in change.values() for factor in factors):
        raise BadTensor("a factor is too large for a sum to stay finite")
    return np.sum([quick_probe(key, factors) for key, factors in change.items()], axis=0)


class UpdateCache:
    """The bytes of the latest updates that were taken in here for a cluster that is owned here."""

    def __init__(self, context: Context, capacity: int) -> None:
        """`capacity` updates fit in memory as matrices. Their bytes take a quarter of that room."""
        self._context = context
        self.capacity = capacity
        self._fresh: dict[str, bytes] = {}
        self._reads = Batches(self._read_all, gap_s=0)

    def put(self, key: str, packed: bytes) -> None:
        self._fresh[key] = packed
        if len(self._fresh) > 4 * self.capacity:
            del self._fresh[next(iter(self._fresh))]

    def has(self, saved: Saved) -> bool:
        return saved.update.factors in self._fresh

    async def take(self, saved: Saved) -> Adapter:
        """Those that are asked for together are read together."""
        plan = saved.leg.assignment.plan
        size = packed_size(self._context.base.config, range(plan.cut), update_rank(plan.rank), update_codec(plan.codec))
        change = await self._reads.submit(saved, size)
        if change is None:
            packed = await self._context.store.blobs.get(saved.update.factors)
            change = await in_turn(unpack_device_update, self._context.base.config, plan, packed)
        return change

    async def _read_all(self, updates: list[Saved]) -> list[Adapter | None]:
        """Gives None for each that must be asked for by itself."""
        config, keys = self._context.base.config, [saved.update.factors for saved in updates]
        found = {key: self._fresh.pop(key) for key in keys if key in self._fresh}
        found |= await self._context.store.blobs.get_some([key for key in keys if key not in found])

        def unpack_found(saved: Saved) -> Adapter | None:
            packed = found.get(saved.update.factors)
            return unpack_device_update(config, saved.leg.assignment.plan, packed) if packed else None

        return await in_turn(lambda: [*map(unpack_found, updates)]) if found else [None] * len(updates)
