"""The latest versions, as they are stored. Each is fetched once for all the legs and replicas that want it."""

import asyncio

from fleettune.model.adapter import VERSION_CODEC, initial_adapter, pack
from fleettune.store.context import Context

KEPT = 4


class VersionCache:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._loading: dict[str, asyncio.Task[bytes]] = {}

    async def get(self, weights: str) -> bytes:
        loading = self._loading.pop(weights, None)
        if loading is None or (loading.done() and loading.exception()):
            loading = asyncio.create_task(self._load(weights))
        self._loading[weights] = loading
        if len(self._loading) > KEPT:
            del self._loading[next(iter(self._loading))]
        return await asyncio.shield(loading)

    async def _load(self, weights: str) -> bytes:
        if weights:
            return await self._context.store.blobs.get(weights)
        config, rank = self._context.base.config, self._context.recipe.version_rank
        return await asyncio.to_thread(lambda: pack(initial_adapter(config, rank), VERSION_CODEC))
