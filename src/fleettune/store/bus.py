"""Best-effort messages between servers, never stored.

A message goes to two nodes and a subscriber listens to all three, so one dead, paused or cut-off node loses nothing
and needs no failover. The nodes do not pass these messages to each other.
"""

import itertools
import random
import secrets
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress

from nats.aio.msg import Msg

from fleettune.store.layout import BUS_PREFIX
from fleettune.store.link import Link, NoAnswer

_COPIES = 2
_STAMP = struct.Struct("<QQ")  # the sender, and how many messages it has sent


class Bus:
    def __init__(self, links: Sequence[Link]) -> None:
        self._links = random.sample(links, len(links))
        self._sender = secrets.randbits(64)
        self._counter = itertools.count(1)

    async def publish(self, subject: str, data: bytes, copies: int = _COPIES) -> None:
        stamped = _STAMP.pack(self._sender, next(self._counter)) + data
        for link in [link for link in self._links if link.is_up][:copies]:
            with suppress(NoAnswer):
                await link.send(f"{BUS_PREFIX}.{subject}", stamped)

    async def subscribe(self, subject: str, callback: Callable[[bytes], None]) -> None:
        """`callback` gets a message at most once, and never after a later one from the same sender."""
        newest: dict[int, int] = {}

        def on_message(message: Msg) -> None:
            sender, count = _STAMP.unpack_from(message.data)
            if count > newest.get(sender, 0):
                newest[sender] = count
                callback(message.data[_STAMP.size :])

        for link in self._links:
            await link.listen(f"{BUS_PREFIX}.{subject}", on_message)
