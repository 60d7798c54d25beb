"""Messages that a disk has lost without a trace, as with a whole file. Only a peer can tell them from deleted ones."""

import asyncio
import json
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.store.blocks import DELETED, oldest_first, records
from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import NODES_PER_GROUP, READ_PREFIX, Address, server_name
from fleettune.store.link import Link, NoAnswer, status_of
from fleettune.store.positions import messages_folder, read_holdings
from fleettune.store.server import StoreNode
from fleettune.store.stream import RETRY_PAUSE_S, Stream

_NOT_FOUND = "404"
_HAND_OVER_S = 3.0


class Loss(NamedTuple):
    stream: str
    sequence: int
    holder: int  # the node that has it
    leader: int

    def __str__(self) -> str:
        return f"it lacks message {self.sequence} of {self.stream}, which node {self.holder} holds"


class Gaps:
    def __init__(self, node: StoreNode, tls: ssl.SSLContext) -> None:
        self._node = node
        self._tls = tls
        self._runs: dict[tuple[Path, int, int], list[range]] = {}  # of each file, while its size and time stay
        self._shared: defaultdict[tuple[str, int], set[range]] = defaultdict(set)  # the gaps that a peer has too

    async def find_loss(self, patience_s: float) -> Loss | None:
        """A message that this disk has skipped and the leader holds. Nothing deleted comes back, so that is proof.

        A node that leads asks its followers instead, and one of those may only lag. Raises `StoreUnavailable`.
        """
        gaps = await asyncio.to_thread(self._read)
        if not any(gaps[name] - self._shared[name, peer] for name in gaps for peer in self._peers):
            return None
        async with self._links() as links:
            for name in filter(gaps.get, gaps):
                stream = Stream(name, list(links.values()), patience_s)
                if loss := await self._ask(stream, links, gaps[name], patience_s):
                    return loss
        return None

    async def hand_over(self, loss: Loss) -> None:
        """Gives the lead to the node that holds the message."""
        async with self._links() as links:
            request = {"placement": {"preferred": server_name(self._node.group, loss.holder)}}
            await Stream(loss.stream, [links[loss.holder]], _HAND_OVER_S).call("LEADER.STEPDOWN", request, _HAND_OVER_S)

    @property
    def _peers(self) -> list[int]:
        return [index for index in range(NODES_PER_GROUP) if index != self._node.index]

    @asynccontextmanager
    async def _links(self) -> AsyncIterator[dict[int, Link]]:
        links = {peer: Link(Address.parse(self._node.addresses[peer]), self._tls) for peer in self._peers}
        try:
            yield links
        finally:
            await asyncio.gather(*(link.close() for link in links.values()))

    async def _ask(self, stream: Stream, links: dict[int, Link], gaps: set[range], patience_s: float) -> Loss | None:
        leader, level = await stream.members(patience_s)
        followers = [peer for peer in links if server_name(self._node.group, peer) in level]
        for peer in [leader] if leader in links else followers:
            shared = self._shared[stream.name, peer]
            shared &= gaps
            for gap in sorted(gaps - shared, key=lambda gap: gap.start):
                if (sequence := await _next_held(links[peer], stream.name, gap.start, patience_s)) in gap:
                    return Loss(stream.name, sequence, peer, leader)
                shared.add(gap)
        return None

    def _read(self) -> dict[str, set[range]]:
        """Up to the snapshot: NATS writes later messages anew at each start."""
        gaps, known, self._runs = {}, self._runs, {}
        for holding in read_holdings(self._node.data_folder).values():
            runs = []
            for path in oldest_first(messages_folder(self._node.data_folder, holding.stream)):
                with suppress(OSError):  # a running server removes files
                    key = path, (status := path.stat()).st_size, status.st_mtime_ns
                    self._runs[key] = known[key] if key in known else runs_in(path)
                    runs += self._runs[key]
            gaps[holding.stream] = set(between(runs, min(holding.last, holding.needed) + 1))
        return gaps


def runs_in(path: Path) -> list[range]:
    runs: list[range] = []
    for sequence in (record.sequence for record in records(path) if record.sequence < DELETED):
        runs.append(range(runs.pop().start if runs and runs[-1].stop == sequence else sequence, sequence + 1))
    return runs


def between(runs: list[range], end: int) -> Iterator[range]:
    start = 1
    for run in sorted([*runs, range(end, end)], key=lambda run: run.start):
        if gap := range(start, min(run.start, end)):
            yield gap
        start = max(start, run.stop)


async def _next_held(link: Link, stream: str, start: int, patience_s: float) -> int:
    """The first message from that one on, or 0."""
    request = json.dumps({"seq": start, "next_by_subj": ">"}).encode()
    give_up_at = time.monotonic() + patience_s
    while time.monotonic() < give_up_at:
        with suppress(NoAnswer):
            reply = await link.request(f"{READ_PREFIX}.{stream}", request, patience_s)
            if status_of(reply) in (None, _NOT_FOUND):
                return int((reply.headers or {}).get("Nats-Sequence", 0))
        await asyncio.sleep(RETRY_PAUSE_S)
    raise StoreUnavailable(f"{link.address} does not say what it holds of {stream}.")
