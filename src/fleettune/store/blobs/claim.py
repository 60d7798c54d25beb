"""Keeps a clone of a deployment's machines from writing to the original's bucket, or deleting from it.

Every few seconds a node makes a random word, syncs it to its disk, and then puts it in the bucket. So if the bucket has
a word that the disk lacks, another copy of that disk has run since. The node then only reads, unless both peers have
their claims, which shows that its disk is merely old or new. Two new disks, which have no word at all, need only the
third node's claim.
"""

import asyncio
import logging
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, NoReturn

from fleettune.store.blobs.calls import Peer, Request, Status, leave_out
from fleettune.store.blobs.quorum import PATIENCE_S
from fleettune.store.blobs.replica import whole
from fleettune.store.identity import identity_of
from fleettune.store.server import StoreNode
from fleettune.wire.files import replace_file

if TYPE_CHECKING:
    from fleettune.store.blobs.bucket import Bucket

logger = logging.getLogger(__name__)

RENEW_S = 10.0
_RETRY_S = 1.0
_WORDS_KEPT = 512
"""A put that was given up may land an hour later."""


class ClaimedBucket:
    def __init__(self, bucket: "Bucket", node: StoreNode, peers: Sequence[Peer]) -> None:
        self.is_held = False
        self.refusal = ""
        """Why it only reads, if it does."""
        self._delete_failure = ""
        self._bucket, self._node, self._peers = bucket, node, peers
        self._words_file, self._renewing = node.data_folder / "claim", asyncio.Lock()

    async def put(self, name: str, size: int, pieces: AsyncIterator[bytes]) -> None:
        await self._check()
        await self._bucket.put(name, size, pieces)

    async def put_all(self, blobs: Mapping[str, bytes]) -> None:
        await self._check()
        await self._bucket.put_all(blobs)

    async def get_all(self, names: Iterable[str]) -> dict[str, bytes]:
        """Returns none, since a bucket gains nothing by being asked for several at once."""
        return {}

    async def get(self, name: str) -> tuple[int, AsyncGenerator[bytes, None]]:
        return await self._bucket.get(name)

    async def sizes(self, start: str, but: str = "") -> dict[str, int]:
        return leave_out(await self._bucket.sizes(start), but)

    async def delete(self, names: Iterable[str]) -> None:
        await self._check()
        try:
            await self._bucket.delete(names)
        except OSError as error:
            self._delete_failure = f"it cannot delete from {self._node.blobs}, which will fill up ({error})"
            raise
        self._delete_failure = ""

    async def trouble(self) -> str:
        """Says why it cannot write or delete, if so. Raises `OSError` unless the bucket answers a short listing."""
        await self._bucket.sizes("claims/")
        return self.refusal or self._delete_failure

    async def standing(self) -> Status:
        """OK if it has its claim, and MISSING if its disk has never had one."""
        has_words = await asyncio.to_thread(self._words)
        if self.is_held:
            return Status.OK
        return Status.UNSURE if has_words else Status.MISSING

    async def keep_renewing(self) -> NoReturn:
        while True:
            with suppress(OSError):  # the node's health shows a bucket or a disk that fails
                await self._renew()
                if self._delete_failure:  # callers have turned to another node, so only this shows that it is mended
                    await self.delete(["claims/nothing"])
            await asyncio.sleep(RENEW_S if self.is_held else _RETRY_S)

    async def _check(self) -> None:
        if not self.is_held:
            await self._renew()
        if self.refusal:
            raise OSError(self.refusal)

    async def _renew(self) -> None:
        async with asyncio.timeout(PATIENCE_S), self._renewing:
            if not (store := await asyncio.to_thread(identity_of, self._node.data_folder)):
                return
            name, words = f"claims/{store}/{self._node.index}", await asyncio.to_thread(self._words)
            found = await self._word_at(name)
            self.is_held = not found or found in words or await self._peers_admit(is_new=not words)
            if not self.is_held:
                return self._refuse()
            self.refusal, word = "", secrets.token_hex(8).encode()
            kept = [*(each for each in words[-_WORDS_KEPT:] if each != found), found, word]
            await asyncio.to_thread(replace_file, self._words_file, b"\n".join(kept))
            await self._bucket.put(name, len(word), whole(word))

    def _words(self) -> list[bytes]:
        return self._words_file.read_bytes().split() if self._words_file.exists() else []

    async def _word_at(self, name: str) -> bytes:
        with suppress(FileNotFoundError):
            return b"".join([piece async for piece in (await self._bucket.get(name))[1]])
        return b""

    async def _peers_admit(self, *, is_new: bool) -> bool:
        replies = await asyncio.gather(*(peer.call(Request("claim")) for peer in self._peers))
        standings = {reply.status for reply in replies}
        return standings == {Status.OK} or (is_new and standings == {Status.OK, Status.MISSING})

    def _refuse(self) -> None:
        if not self.refusal:
            self.refusal = (
                "another copy of its disk has used the bucket since, so it writes nothing there until both peers "
                f"do: stop this copy, or if the other is gone for good, delete {self._node.blobs}/claims/"
            )
            logger.error("%s: %s", self._node.name, self.refusal)
