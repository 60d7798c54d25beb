"""A server's handle on the store: the log, the blobs and the bus."""

import asyncio
import logging
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NoReturn

from fleettune.errors import UserError
from fleettune.store.blobs import Blobs
from fleettune.store.bus import Bus
from fleettune.store.errors import StoreUnavailable
from fleettune.store.identity import replaced_in, replacing
from fleettune.store.layout import BLOB_STREAM, LOG_STREAM, NODES_PER_GROUP, Address
from fleettune.store.link import Link
from fleettune.store.log import Log
from fleettune.store.loyalty import Loyalty
from fleettune.store.stream import Stream
from fleettune.store.tls import tls_context

logger = logging.getLogger(__name__)

_LOG_ATTEMPT_S = 1.0
_BLOB_ATTEMPT_S = 3.0
_COMPLAIN_AFTER_S = 15.0
_WATCH_S = 0.25


class Store:
    def __init__(
        self, log_stream: Stream, blob_streams: Sequence[Stream], loyalties: Sequence[Loyalty], credentials_folder: Path
    ) -> None:
        self._loyalties, self._blob_streams = loyalties, blob_streams
        self._streams = [log_stream, *blob_streams]
        self.log = Log(log_stream, loyalties[0])
        groups = [[link.address for link in stream.links] for stream in blob_streams]
        self.blobs = Blobs(groups, credentials_folder, lambda: self.identity, self.log.last_sequence)
        self.bus = Bus(log_stream.links)

    @classmethod
    async def connect(cls, groups: Sequence[Sequence[str]], credentials_folder: Path) -> "Store":
        """Waits, for as long as it takes, until every stream has a leader. The first group holds the log.

        The handle talks only to the store that it finds. Once another has taken its place, it raises `OtherStore`.
        """
        if not groups or any(len(group) != NODES_PER_GROUP for group in groups):
            raise UserError(f"Give the store one or more groups of exactly {NODES_PER_GROUP} addresses.")
        addresses = [[Address.parse(text) for text in group] for group in groups]
        tls, loyalties = tls_context(credentials_folder), [Loyalty() for _ in groups]

        def stream(name: str, group: int, attempt_s: float) -> Stream:
            # Each stream has connections of its own, so that an entry never queues behind a blob.
            return Stream(name, [Link(address, tls, loyalties[group]) for address in addresses[group]], attempt_s)

        store = cls(
            stream(LOG_STREAM, 0, _LOG_ATTEMPT_S),
            [stream(BLOB_STREAM, group, _BLOB_ATTEMPT_S) for group in range(len(groups))],
            loyalties,
            credentials_folder,
        )
        try:
            for each in store._streams:
                await each.watch_elections()
                await _wait_for_leader(each)
        except BaseException:
            await store.close()
            raise
        return store

    @property
    def identity(self) -> str:
        return self._loyalties[0].identity or ""

    async def history(self) -> set[str]:
        """The identities of its groups, and of every group that it has replaced."""
        settings = [(await stream.call("INFO", {}))["config"] for stream in self._blob_streams]
        return {each.identity or "" for each in self._loyalties}.union(*map(replaced_in, settings))

    async def replace(self, stores: Iterable[str]) -> None:
        """From now on, a disk of one of those gives way to this store's."""
        replaced = (await self.history()).union(stores) - {each.identity for each in self._loyalties}
        for stream in self._blob_streams:
            await stream.call("UPDATE", replacing((await stream.call("INFO", {}))["config"], replaced))

    async def keep_checking_identity(self) -> NoReturn:
        while True:
            for stream in self._streams:
                stream.check_identity()
            await asyncio.sleep(_WATCH_S)

    def reachable(self) -> set[str]:
        """The addresses of the nodes that answer pings."""
        return {str(link.address) for stream in self._streams for link in stream.links if link.is_up}

    @property
    def is_in_reach(self) -> bool:
        return all(sum(link.is_up for link in stream.links) > NODES_PER_GROUP // 2 for stream in self._streams)

    async def fullest(self) -> tuple[str, float]:
        """Whether the log or the blobs have used more of their quota, and how much of it."""
        extent = await self.log.extent()
        shares = (LOG_STREAM, extent.bytes / extent.quota_bytes), (BLOB_STREAM, await self.blobs.share_used())
        return max(shares, key=lambda each: each[1])

    async def scrub(self) -> list[str]:
        """Read every copy in full, and say what each lacks. NATS neither looks for a flipped bit nor mends one."""
        return [*await self.log.scrub(), *await self.blobs.scrub()]

    async def close(self) -> None:
        await self.blobs.close()
        await asyncio.gather(*(link.close() for stream in self._streams for link in stream.links))


async def _wait_for_leader(stream: Stream) -> None:
    while True:
        try:
            await stream.find_leader(_COMPLAIN_AFTER_S)
            return
        except StoreUnavailable as error:
            logger.warning("%s Still waiting.", error)
