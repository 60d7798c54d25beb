"""Best-effort messages between servers, never stored.

A message goes to two nodes and a subscriber listens to all three, so one dead, paused or cut-off node loses nothing
and needs no failover. The nodes do not pass these messages to each other.
"""

import asyncio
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
LARGEST_BYTES = 64 << 20
"""A node hangs up on a subscriber for which much more is waiting."""
_PART_BYTES = 1 << 20
_STAMP = struct.Struct("<QQHH")  # the sender, how many messages it has sent, this part's index, and the parts in all


class Bus:
    def __init__(self, links: Sequence[Link]) -> None:
        self._links = random.sample(links, len(links))
        self._sender = secrets.randbits(64)
        self._counter, self._sending = itertools.count(1), asyncio.Lock()

    async def publish(self, subject: str, data: bytes, copies: int = _COPIES) -> None:
        """Raises `ValueError` above `LARGEST_BYTES`."""
        if len(data) > LARGEST_BYTES:
            raise ValueError(f"a message on {subject} has {len(data):,} bytes, and the bus carries {LARGEST_BYTES:,}")
        starts = range(0, max(len(data), 1), _PART_BYTES)
        async with self._sending:
            count = next(self._counter)
            for link in [link for link in self._links if link.is_up][:copies]:
                with suppress(NoAnswer):
                    for index, start in enumerate(starts):
                        stamp = _STAMP.pack(self._sender, count, index, len(starts))
                        await link.send(f"{BUS_PREFIX}.{subject}", stamp + data[start : start + _PART_BYTES])

    async def subscribe(self, subject: str, callback: Callable[[bytes], None]) -> None:
        """`callback` gets a message at most once, and never after a later one from the same sender."""
        newest: dict[int, int] = {}
        arriving: dict[int, dict[int, dict[int, bytes]]] = {}  # by sender, message and index

        def on_message(message: Msg) -> None:
            sender, count, index, total = _STAMP.unpack_from(message.data)
            if count > newest.get(sender, 0):
                parts = arriving.setdefault(sender, {}).setdefault(count, {})
                parts[index] = message.data[_STAMP.size :]
                if len(parts) == total:
                    newest[sender] = count
                    if later := {other: each for other, each in arriving.pop(sender).items() if other > count}:
                        arriving[sender] = later
                    callback(b"".join(parts[index] for index in range(total)))

        for link in self._links:
            await link.listen(f"{BUS_PREFIX}.{subject}", on_message)
