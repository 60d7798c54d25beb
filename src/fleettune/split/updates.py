"""What a split server writes to the ledger. It never reads the verdict: a device learns that when it hands in."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from fleettune.ledger import records
from fleettune.model.adapter import pack, unpack
from fleettune.model.probe import probe
from fleettune.split.compute_thread import ComputeThread
from fleettune.split.replica import ReplicaChange
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.labels import REPLICA, Label
from fleettune.store.presence import Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.tensors import update_codec

log = logging.getLogger(__name__)

RETRY_S = 0.5

T = TypeVar("T")


class UpdateWriter:
    def __init__(self, context: Context, worker: ComputeThread, coordinators: Roster) -> None:
        self._context, self._worker, self._coordinators = context, worker, coordinators
        self._index = 0
        self._in_order = asyncio.Lock()

    def now(self) -> float:
        return self._coordinators.ledger_time() or 0.0

    async def write(self, ticket: pb.Ticket, replica: int, change: ReplicaChange) -> float:
        """Returns when the update was saved, however long the store takes. Only then may its legs get a receipt."""
        context, codec = self._context, update_codec(ticket.codec)
        packed, checksum = await self._worker.compute(self._pack, change, ticket.codec)
        async with self._in_order:
            self._index += 1
            label = str(Label(f"{REPLICA}{ticket.round}-{context.boot}", self._index))
            key = await _until_done(lambda: context.store.blobs.put(label, packed))
            record = records.ReplicaUpdate(
                context.name, context.boot, self._index, replica, ticket.cluster, ticket.lineage, key, int(codec),
                list(change.legs.values()), checksum,
            )  # fmt: skip
            saved_at = await _until_done(lambda: self._append(record))
        for slot, leg in change.legs.items():
            slot.count_stored(len(leg.steps))
        return saved_at

    async def report(self, leg: int, refusal: Refused) -> None:
        """Records a refusal, so that a device which keeps sending bad tensors is excluded for the night."""
        with suppress(StoreUnavailable):
            await self._append(records.Refusal(leg, refusal.reason, refusal.why))

    async def _append(self, record: records.AnyRecord) -> float:
        # A time of 0 leaves the ledger's clock to the servers that follow it.
        await self._context.store.log.append(records.encode(records.Envelope(record, secrets.randbits(63), 0.0)))
        return self.now()

    def _pack(self, change: ReplicaChange, step_codec: int) -> tuple[bytes, bytes]:
        """The probe is of the factors as they are stored."""
        config, codec = self._context.base.config, update_codec(step_codec)
        packed = pack(change.factors, codec)
        stored = unpack(packed, config, range(1, config.layers), 2 * self._context.recipe.version_rank, codec)
        return packed, probe(stored).astype("<f4").tobytes()


async def _until_done(attempt: Callable[[], Awaitable[T]]) -> T:
    while True:
        try:
            return await attempt()
        except StoreUnavailable as error:
            log.warning("a replica's update is not stored yet: %s", error)
            await asyncio.sleep(RETRY_S)
