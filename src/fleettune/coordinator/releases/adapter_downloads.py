"""Hands each device its cluster's released adapter, a piece at a time."""

import asyncio
from collections.abc import Awaitable, Callable

from fleettune.ledger.state import Device
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES
from fleettune.wire.refusals import TryAgain


class AdapterDownloads:
    """Holds at most one adapter for each cluster, once a device has asked for it."""

    def __init__(self, store: Store, ledger: Ledger, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._store = store
        self._state = ledger.state
        self._enrolled = enrolled
        self._blobs: dict[str, asyncio.Task[bytes]] = {}

    async def fetch(self, device: str, request: pb.AdapterRequest) -> pb.AdapterReply:
        name = (await self._enrolled(device)).cluster or ""
        if (cluster := self._state.clusters.get(name)) is None or not (version := cluster.released).weights:
            return pb.AdapterReply(cluster=name)
        reply = pb.AdapterReply(
            cluster=name,
            label=cluster.label,
            version=version.number,
            rank=version.rank,
            sha256=bytes.fromhex(version.weights[-64:]),
        )
        if request.sha256 == reply.sha256:
            blob = await self._read(version.weights)
            reply.size, reply.data = len(blob), blob[request.offset : request.offset + PIECE_BYTES]
        return reply

    async def _read(self, key: str) -> bytes:
        if key not in self._blobs:
            released = {cluster.released.weights for cluster in self._state.clusters.values() if not cluster.ended}
            self._blobs = {other: blob for other, blob in self._blobs.items() if other in released}
            self._blobs[key] = asyncio.create_task(self._store.blobs.get(key))
        try:
            return await asyncio.shield(self._blobs[key])
        except StoreUnavailable as error:
            self._blobs.pop(key, None)
            raise TryAgain(f"the adapter cannot be read: {error}") from None
