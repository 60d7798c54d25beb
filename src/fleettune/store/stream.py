"""The NATS stream that orders the log, as a client sees it: each request goes to whoever leads."""

import asyncio
import json
import random
import ssl
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any

from nats.aio.msg import Msg

from fleettune.store.errors import OtherStore, StoreUnavailable
from fleettune.store.layout import LOG_STREAM, Address
from fleettune.store.link import Link, NoAnswer

PATIENCE_S = 30.0  # an election takes up to 9 s, and may have to be held twice
RETRY_PAUSE_S = 0.1

_ELECTED = "$JS.EVENT.ADVISORY.STREAM.LEADER_ELECTED"
_BUSY = "too many requests"
_LONGEST_BUSY_PAUSE_S = 5.0
_SLOWEST_BYTES_PER_S = 50_000  # one writer's share of a swamped store; resending sooner would only add to the queue


class Stream:
    def __init__(self, links: Sequence[Link], attempt_s: float) -> None:
        self.links = links
        self.attempt_s = attempt_s
        self._favourite = random.randrange(len(links))
        self._election = b""

    async def write(
        self,
        subject: str,
        data: bytes,
        headers: dict[str, str] | None = None,
        patience: float = PATIENCE_S,
        is_needless: Callable[[], bool] = lambda: False,
    ) -> dict[str, Any]:
        """Sends until the leader says yes, or returns nothing once that is needless. It must be safe to repeat."""
        deadline, busy_pause = time.monotonic() + patience, RETRY_PAUSE_S
        attempt_s = min(self.attempt_s + len(data) / _SLOWEST_BYTES_PER_S, PATIENCE_S)
        while not is_needless():
            self.check_identity()
            index, election = self._pick(), self._election
            try:
                reply = await self.links[index].request(subject, data, attempt_s, headers)
                answer: dict[str, Any] = json.loads(reply.data or b'{"error": {"description": "an empty reply"}}')
                if (trouble := _trouble(answer)) is None:
                    return answer
            except NoAnswer as error:
                trouble = str(error)
            if time.monotonic() > deadline:
                raise StoreUnavailable(f"The log is unavailable: {trouble}.")
            if _BUSY in trouble:
                busy_pause = min(4 * busy_pause, _LONGEST_BUSY_PAUSE_S)
                await asyncio.sleep(random.uniform(busy_pause / 2, busy_pause))
            elif election == self._election:
                if self._favourite == index:
                    self._favourite = (index + 1) % len(self.links)
                await asyncio.sleep(RETRY_PAUSE_S)
        return {}

    def check_identity(self) -> None:
        if 2 * sum(link.reaches_another_store for link in self.links) > len(self.links):
            raise OtherStore

    async def call(self, verb: str, request: dict[str, Any], patience: float = PATIENCE_S) -> dict[str, Any]:
        return await self.write(f"$JS.API.STREAM.{verb}.{LOG_STREAM}", json.dumps(request).encode(), None, patience)

    async def barrier(self, patience: float = PATIENCE_S) -> None:
        """Commit a write that changes nothing.

        A deposed leader goes on answering questions for seconds, but cannot commit. So this also moves the client to a
        node that is in touch with the real one.
        """
        await self.call("PURGE", {"filter": "nothing"}, patience)

    async def end(self, patience: float = PATIENCE_S) -> int:
        """The last entry that has its place in the order. It may not be confirmed yet."""
        await self.barrier(patience)
        return int((await self.call("INFO", {}, patience))["state"]["last_seq"])

    async def find_leader(self, patience: float = PATIENCE_S) -> int:
        """Wait for a leader that can commit, and write straight to its node from now on, which saves two hops."""
        await self.barrier(patience)
        self._favourite = await self.leader(patience)
        return self._favourite

    async def leader(self, patience: float = PATIENCE_S) -> int:
        return index_of((await self.call("INFO", {}, patience))["cluster"]["leader"])

    async def watch_elections(self) -> None:
        """Listens for elections, so that a write which an old leader took with it is resent at once."""
        for link in self.links:
            await link.listen(f"{_ELECTED}.{LOG_STREAM}", self._on_election)

    def _on_election(self, advisory: Msg) -> None:
        if advisory.data != self._election:  # every node passes it on
            self._election = advisory.data
            self._favourite = index_of(json.loads(advisory.data)["leader"])
            for link in self.links:
                link.give_up_waiting()

    def _pick(self) -> int:
        order = [(self._favourite + step) % len(self.links) for step in range(len(self.links))]
        self._favourite = next((index for index in order if self.links[index].is_up), self._favourite)
        return self._favourite


@asynccontextmanager
async def open_stream(addresses: Iterable[Address], tls: ssl.SSLContext, attempt_s: float) -> AsyncIterator[Stream]:
    links = [Link(address, tls) for address in addresses]
    try:
        yield Stream(links, attempt_s)
    finally:
        await asyncio.gather(*(link.close() for link in links))


async def is_set_within(event: asyncio.Event, seconds: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            return await event.wait()
    return False


def index_of(server_name: str) -> int:
    return int(server_name.rpartition("-")[2])


def _trouble(answer: dict[str, Any]) -> str | None:
    if "error" in answer:
        return str(answer["error"]["description"])
    if "cluster" in answer and "leader" not in answer["cluster"]:
        return "it has no leader"
    return None
