"""A generation: one run of the NATS cluster, whose stream orders new entries and is kept only in memory."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import COMMITTED, LOG_STREAM, NODES_PER_GROUP, log_subject
from fleettune.store.stream import RETRY_PAUSE_S, Stream

STREAM_BYTES = 128 << 20
_REMEMBER_APPENDS_NS = 15 * 60 * 10**9  # a copy of an append that sat in a paused node's socket is still recognised


@dataclass(frozen=True)
class Generation:
    number: int
    """Higher than any before it."""
    base: int
    """The log's last entry when it began."""
    parent: int
    """The generation of the disk that had that entry."""
    members: tuple[int, ...] = tuple(range(NODES_PER_GROUP))


async def create_stream(stream: Stream, generation: Generation) -> None:
    """Returns once it exists, which takes every member's server. Each founder may ask for it."""
    settings = {
        "name": LOG_STREAM,
        "subjects": [log_subject(generation.number)],
        "first_seq": generation.base + 1,
        "num_replicas": len(generation.members),
        "storage": "memory",
        "max_bytes": STREAM_BYTES,
        "max_age": _REMEMBER_APPENDS_NS,
        "duplicate_window": _REMEMBER_APPENDS_NS,
        "republish": {"src": log_subject(generation.number), "dest": COMMITTED},
        "allow_direct": True,
    }
    while True:
        with suppress(StoreUnavailable):
            await stream.call("CREATE", settings, patience=0)
            return
        await asyncio.sleep(RETRY_PAUSE_S)
