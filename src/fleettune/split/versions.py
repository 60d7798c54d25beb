"""The latest versions, as they are stored. Each is fetched once for all the legs and evaluations that want it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Concatenate, ParamSpec, TypeVar

from fleettune.model.adapter import initial_bytes
from fleettune.model.heap import return_freed_memory
from fleettune.split.worker.head import Head
from fleettune.split.worker.link import WorkerLink
from fleettune.split.worker.replicas import Lacking
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing
from fleettune.store.versions import lower_key

P = ParamSpec("P")
T = TypeVar("T")

KEPT = 4


class VersionCache:
    def __init__(self, context: Context, worker: WorkerLink) -> None:
        self._context, self._worker = context, worker
        self._fixing = asyncio.Lock()
        self._loading: dict[str, asyncio.Task[bytes]] = {}

    async def get(self, weights: str) -> bytes:
        loading = self._loading.pop(weights, None)
        if loading is None or (loading.done() and loading.exception()):
            loading = asyncio.create_task(self._load(weights, self._context.recipe.cut))
        self._loading[weights] = loading
        if len(self._loading) > KEPT:
            del self._loading[next(iter(self._loading))]
        return await asyncio.shield(loading)

    async def from_below(self, weights: str, size: int) -> bytes:
        """Returns a version's first so many bytes. The short copy will do unless it is lost, or from a lower cut."""
        with suppress(BlobMissing):
            lower = await self.get(lower_key(weights))
            if len(lower) >= size:
                return lower[:size]
        return (await self.get(weights))[:size]

    async def compute_under(
        self,
        weights: str,
        rank: int,
        job: Callable[Concatenate[Head, str, P], Awaitable[T]],
        *given: P.args,
        **_: P.kwargs,
    ) -> T:
        """Has the worker do that under a fixed version, which it is given first if it lacks it."""
        while True:
            try:
                return await self._worker.call(job, weights, *given, **_)
            except Lacking:
                is_first, layers = not self._fixing.locked(), self._context.base.config.layers
                async with self._fixing:
                    if is_first and await self._worker.call(Head.needs, weights):
                        await self._worker.call(Head.fix, weights, rank, await self._load(weights, layers))
                        return_freed_memory()

    async def _load(self, weights: str, layers: int) -> bytes:
        """That blob, or so many layers of the initial adapter, which has none."""
        if weights:
            return await self._context.store.blobs.get(weights)
        config, rank = self._context.base.config, self._context.recipe.version_rank
        return await asyncio.to_thread(initial_bytes, config, rank, range(layers))
