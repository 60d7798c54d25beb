"""Stores the pages of devices' encrypted lists, and gives each device its own back. See `ledger/line_lists.py`."""

import asyncio
import hashlib
from collections.abc import Iterator
from contextlib import contextmanager

from fleettune.aggregator.batches import Batches
from fleettune.ledger import line_lists
from fleettune.ledger.records import LineList, ListBlob
from fleettune.ledger.rules import Rejected
from fleettune.ledger.state import Device
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.labels import LINES, Label
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_LIST_BYTES, PAGE_BYTES, PIECE_BYTES
from fleettune.wire.refusals import Reason, Refused, TryAgain

PAGES_AT_ONCE, PAGE_EVERY_S = 64, 1.0
"""Each page costs the ledger a record, so a device may store so many at once, and then one so often."""


class ListService:
    def __init__(self, store: Store, ledger: Ledger) -> None:
        self._store, self._ledger = store, ledger
        self._repaid_at: dict[str, float] = {}
        self._puts = Batches(store.blobs.put_all)
        self._reads = Batches(self._read_some)

    async def fetch(self, name: str, request: pb.FetchListRequest) -> pb.FetchListReply:
        """Returns the device's position, its saved legs that the list does not tell of, and one blob of the list."""
        await self._ledger.up_to_date()
        device = self._enrolled(name)
        lines = device.lines
        reply = pb.FetchListReply(
            era=self._ledger.state.era, position=device.position, number=lines.number, blobs=len(lines.blobs)
        )
        for leg in lines.legs:
            reply.legs.add(**{field: getattr(leg, field) for field in leg.__struct_fields__})
        for each in device.earlier_taught:
            if each.unsaved and each.cluster:
                reply.earlier.add(leg=each.leg, examples=each.stored, cluster=each.cluster, rows=each.rows)
        if request.known != lines.number and request.blob < len(lines.blobs):
            with _trying_again():
                reply.pages.MergeFromString(await self._store.blobs.get(lines.blobs[request.blob].key))
        return reply

    async def store(self, name: str, request: pb.StoreListRequest) -> pb.StoreListReply:
        """Adds a page to the list. It finishes even if the device hangs up, so that no blob is left unrecorded."""
        if not 0 < len(request.page) <= PAGE_BYTES:
            raise Refused(Reason.MALFORMED, f"a page of a list has from 1 to {PAGE_BYTES} bytes")
        page = hashlib.sha256(request.page).digest()[:8]
        if not self._would_take(name, request, page):
            await self._ledger.up_to_date()
        if self._would_take(name, request, page):
            with _trying_again():
                await asyncio.shield(self._add(name, request, page))
        lines = self._enrolled(name).lines
        return pb.StoreListReply(number=lines.number if lines.page == page else 0)

    def _would_take(self, name: str, request: pb.StoreListRequest, page: bytes) -> bool:
        """By a state that may lag. The ledger judges a yes anew, so only a no needs the latest state."""
        state = self._ledger.state
        device = state.devices.get(name)
        if device is None or device.lines.page == page:
            return False
        return not line_lists.why_not_store(
            state, device, era=request.era, position=request.position, after=request.after
        )

    async def _add(self, name: str, request: pb.StoreListRequest, page: bytes) -> None:
        state, device = self._ledger.state, self._enrolled(name)
        blobs = list(device.lines.draft)
        if request.is_first:
            blobs = [] if request.is_whole else list(device.lines.blobs)
        data = pb.ListPages(pages=[request.page]).SerializeToString()
        if sum(blob.size for blob in blobs) + len(data) > MOST_LIST_BYTES:
            raise Refused(Reason.MALFORMED, f"a list has at most {MOST_LIST_BYTES >> 20} MB")
        self._count_page(name)
        number = line_lists.label_number(state, device.lines)
        # Joining blobs of like sizes keeps them few, and writes each byte only a few times.
        while blobs and blobs[-1].size <= min(2 * len(data), PIECE_BYTES - len(data)):
            try:
                data = await self._read(blobs[-1]) + data
            except BlobMissing:  # `scrub` reports it, and the device need not wait for that
                break
            blobs.pop()
        key = await self._puts.submit((str(Label(LINES, number)), data), len(data))
        record = LineList(
            device=name,
            era=request.era,
            position=request.position,
            after=request.after,
            label_number=number,
            page=page,
            blobs=(*blobs, ListBlob(key, len(data))),
            is_last=request.is_last,
        )
        if isinstance(verdict := await self._ledger.propose(record), Rejected):
            raise TryAgain(verdict.why)

    async def _read(self, blob: ListBlob) -> bytes:
        return await self._reads.submit(blob.key, blob.size) or await self._store.blobs.get(blob.key)

    async def _read_some(self, keys: list[str]) -> list[bytes | None]:
        found = await self._store.blobs.get_some(keys)
        return [*map(found.get, keys)]

    def _count_page(self, name: str) -> None:
        now = self._ledger.now()
        repaid_at = max(now, self._repaid_at.get(name, now)) + PAGE_EVERY_S
        if repaid_at > now + PAGES_AT_ONCE * PAGE_EVERY_S:
            raise TryAgain("this device stores pages too often")
        self._repaid_at[name] = repaid_at

    def _enrolled(self, name: str) -> Device:
        if (device := self._ledger.state.devices.get(name)) is None:
            raise Refused(Reason.NOT_ENROLLED, "this device is not enrolled, or has been replaced: give it a new token")
        return device


@contextmanager
def _trying_again() -> Iterator[None]:
    try:
        yield
    except BlobMissing:
        raise TryAgain("a blob of its list is missing: the operator must run `fleettune scrub`") from None
    except StoreUnavailable as error:
        raise TryAgain(f"the store is unavailable: {error}") from None
