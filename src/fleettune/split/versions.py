"""Each cluster's latest version, fetched from the store once for all the legs that start from it."""

import asyncio
from typing import NamedTuple

from fleettune.model.adapter import VERSION_CODEC, initial_adapter, pack, packed_size, unpack
from fleettune.model.engine import Start
from fleettune.split.batcher import Batcher
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb

MAX_CLUSTERS = 8


class Loaded(NamedTuple):
    packed: bytes
    start: Start


class Versions:
    def __init__(self, context: Context, batcher: Batcher) -> None:
        self._context = context
        self._batcher = batcher
        self._latest: dict[str, tuple[str, asyncio.Task[Loaded]]] = {}

    async def for_leg(self, ticket: pb.Ticket) -> tuple[Start, bytes]:
        """What the server half starts from, and the device's layers as they travel."""
        weights, loading = self._latest.pop(ticket.cluster, (None, None))
        if loading is None or weights != ticket.weights or (loading.done() and loading.exception()):
            loading = asyncio.create_task(self._load(ticket.weights, ticket.version_rank))
        self._latest[ticket.cluster] = ticket.weights, loading
        if len(self._latest) > MAX_CLUSTERS:
            del self._latest[next(iter(self._latest))]
        loaded = await asyncio.shield(loading)
        below_cut = packed_size(self._context.base.config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        return loaded.start, loaded.packed[:below_cut]

    async def _load(self, weights: str, rank: int) -> Loaded:
        stored = await self._context.store.blobs.get(weights) if weights else None
        return await self._batcher.compute(self._prepare, stored, rank)

    def _prepare(self, stored: bytes | None, rank: int) -> Loaded:
        config = self._context.base.config
        packed = stored or pack(initial_adapter(config, rank), VERSION_CODEC)
        version = unpack(packed, config, range(config.layers), rank, VERSION_CODEC)
        return Loaded(packed, self._batcher.engine.load(version, self._context.recipe.server_rank))
