"""A generation: one run of the NATS cluster, whose stream orders new entries and is kept only in memory."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import COMMITTED, LOG_STREAM, NODES_PER_GROUP, log_subject
from fleettune.store.segments import Lineage, Marks
from fleettune.store.stream import RETRY_PAUSE_S, Stream

STREAM_BYTES = 128 << 20
_REMEMBER_APPENDS_NS = 15 * 60 * 10**9  # a copy of an append that sat in a paused node's socket is still recognised


@dataclass(frozen=True)
class Generation:
    number: int
    """Higher than any before it."""
    base: int
    """The log's last entry when it began."""
    ancestors: Lineage = Marks().lineage
    """As far back as any of the three disks may need."""
    members: tuple[int, ...] = tuple(range(NODES_PER_GROUP))

    @property
    def lineage(self) -> Lineage:
        return (*self.ancestors, (self.number, self.base))

    @property
    def is_pair(self) -> bool:
        return len(self.members) < NODES_PER_GROUP

    def credited(self, marks: Marks, level_peers: int) -> Marks:
        """A running disk's marks. One that began empty counts again once nothing can rest on what it forgot."""
        if marks.last >= self.base:
            return marks.merged(Marks(joined=self.number, level=self.number))
        return marks.merged(Marks(joined=self.number)) if level_peers > 1 else marks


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
