"""The versions that seated legs start from, each fetched from the store once for all of them."""

import asyncio
from collections.abc import Collection
from typing import NamedTuple

from fleettune.model.adapter import VERSION_CODEC, initial_adapter, pack, packed_size, unpack
from fleettune.model.engine import Start
from fleettune.split.batcher import Batcher
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb


class Loaded(NamedTuple):
    packed: bytes
    start: Start


class Versions:
    def __init__(self, context: Context, batcher: Batcher) -> None:
        self._context = context
        self._batcher = batcher
        self._loading: dict[str, asyncio.Task[Loaded]] = {}

    async def for_leg(self, ticket: pb.Ticket) -> tuple[Start, bytes]:
        """What the server half starts from, and the device's layers as they travel."""
        loading = self._loading.get(ticket.weights)
        if loading is None or (loading.done() and loading.exception()):
            loading = self._loading[ticket.weights] = asyncio.create_task(
                self._load(ticket.weights, ticket.version_rank)
            )
        loaded = await asyncio.shield(loading)
        below_cut = packed_size(self._context.base.config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        return loaded.start, loaded.packed[:below_cut]

    def keep_only(self, seated: Collection[str]) -> None:
        """The room's budget counts a version only while a leg from it is seated."""
        self._loading = {weights: loading for weights, loading in self._loading.items() if weights in seated}

    async def _load(self, weights: str, rank: int) -> Loaded:
        stored = await self._context.store.blobs.get(weights) if weights else None
        return await self._batcher.compute(self._prepare, stored, rank)

    def _prepare(self, stored: bytes | None, rank: int) -> Loaded:
        config = self._context.base.config
        packed = stored or pack(initial_adapter(config, rank), VERSION_CODEC)
        version = unpack(packed, config, range(config.layers), rank, VERSION_CODEC)
        return Loaded(packed, self._batcher.engine.load(version, self._context.recipe.server_rank))
