"""A backup's request that the sweep spare the blobs which it has yet to copy.

Only a hint: a backup whose pin goes unheard misses a blob, and begins again from a later moment. It is sent on the bus,
so it needs no room in the store and lapses when its backup dies.
"""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager

from fleettune.store.bus import Bus

_SUBJECT = "pins"
_RENEW_S, _LAPSE_S = 2.0, 30.0
_WORD = 8  # bytes: a message is its sender's name, and then the end of each blob's hash


@asynccontextmanager
async def pinned(bus: Bus, keys: Iterable[str]) -> AsyncIterator[None]:
    sender = secrets.token_bytes(_WORD)
    message = sender + b"".join(map(_word_of, keys))

    async def renew() -> None:
        while True:
            await bus.publish(_SUBJECT, message)
            await asyncio.sleep(_RENEW_S)

    renewing = asyncio.create_task(renew())
    try:
        yield
    finally:
        renewing.cancel()
        await bus.publish(_SUBJECT, sender)


class Pins:
    """The blobs that backups have lately asked for."""

    def __init__(self) -> None:
        self._heard: dict[bytes, tuple[float, set[bytes]]] = {}

    @classmethod
    async def on(cls, bus: Bus) -> "Pins":
        await bus.subscribe(_SUBJECT, (pins := cls())._hear)
        return pins

    def __contains__(self, key: object) -> bool:
        since = time.monotonic() - _LAPSE_S
        self._heard = {sender: heard for sender, heard in self._heard.items() if heard[0] > since}
        return any(_word_of(str(key)) in words for _, words in self._heard.values())

    def _hear(self, message: bytes) -> None:
        sender, *words = (message[start : start + _WORD] for start in range(0, len(message), _WORD))
        self._heard[sender] = time.monotonic(), set(words)


def _word_of(key: str) -> bytes:
    return bytes.fromhex(key[-2 * _WORD :])
