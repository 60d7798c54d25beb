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
from fleettune.store.layout import NODES_PER_GROUP, Address
from fleettune.store.link import Link
from fleettune.store.log import Log
from fleettune.store.loyalty import Loyalty
from fleettune.store.stream import Stream
from fleettune.store.tls import tls_context

logger = logging.getLogger(__name__)

_LOG_ATTEMPT_S = 1.0
_COMPLAIN_AFTER_S = 15.0
_WATCH_S = 0.25


class Store:
    def __init__(self, groups: Sequence[Sequence[Address]], credentials_folder: Path) -> None:
        self._loyalty, tls = Loyalty(), tls_context(credentials_folder)
        self._stream = Stream([Link(address, tls, self._loyalty) for address in groups[0]], _LOG_ATTEMPT_S)
        self.log = Log(self._stream, self._loyalty)
        self.blobs = Blobs(groups, credentials_folder, lambda: self.identity, self.log.last_sequence)
        self.bus = Bus(self._stream.links)

    @classmethod
    async def connect(cls, groups: Sequence[Sequence[str]], credentials_folder: Path) -> "Store":
        """Waits, for as long as it takes, until the log takes writes. The first group holds the log.

        The handle talks only to the store that it finds. Once another has taken its place, it raises `OtherStore`.
        """
        if not groups or any(len(group) != NODES_PER_GROUP for group in groups):
            raise UserError(f"Give the store one or more groups of exactly {NODES_PER_GROUP} addresses.")
        store = cls([[Address.parse(text) for text in group] for group in groups], credentials_folder)
        try:
            await store._stream.watch_elections()
            await store._wait_for_writes()
        except BaseException:
            await store.close()
            raise
        return store

    @property
    def identity(self) -> str:
        return self._loyalty.identity or ""

    async def history(self) -> set[str]:
        """Its identity, and that of every store that it has replaced."""
        return {*await self.log.replaced(), self.identity}

    async def replace(self, stores: Iterable[str]) -> None:
        """From now on, a disk of one of those gives way to this store's."""
        await self.log.replace(set(stores) - {self.identity})

    async def keep_checking_identity(self) -> NoReturn:
        while True:
            self._stream.check_identity()
            await asyncio.sleep(_WATCH_S)

    async def reachable(self) -> set[str]:
        """The addresses of the nodes that serve: the log in the first group, and blobs in any other."""
        return await self.blobs.answering(1) | self.linked()

    def linked(self) -> set[str]:
        """The addresses of the first group's nodes to which it is connected at this moment."""
        return {str(link.address) for link in self._stream.links if link.is_up}

    @property
    def is_in_reach(self) -> bool:
        return sum(link.is_up for link in self._stream.links) > NODES_PER_GROUP // 2

    def is_heard_since(self, moment: float) -> bool:
        """Whether two nodes have been, with no break. Then so has every server that has been in reach of the store."""
        return sum(link.is_heard_since(moment) for link in self._stream.links) > NODES_PER_GROUP // 2

    async def fullest(self) -> tuple[str, float]:
        """Whether the log or the blobs have used more of their quota, and how much of it."""
        extent = await self.log.extent()
        shares = ("LOG", extent.bytes / extent.quota_bytes), ("BLOBS", await self.blobs.share_used())
        return max(shares, key=lambda each: each[1])

    async def scrub(self) -> list[str]:
        """Reads every copy in full, and says what each lacks."""
        return [*await self.log.scrub(), *await self.blobs.scrub()]

    async def close(self) -> None:
        await self.blobs.close()
        await asyncio.gather(*(link.close() for link in self._stream.links))

    async def _wait_for_writes(self) -> None:
        while True:
            try:
                await self._stream.find_leader(_COMPLAIN_AFTER_S)
                return await self.log.check_writes()
            except StoreUnavailable as error:
                logger.warning("%s Still waiting.", error)
