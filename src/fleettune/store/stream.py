"""One replicated stream as a client sees it: writes go to whoever leads, reads to a replica of the caller's choice."""

import asyncio
import json
import random
import time
from collections.abc import Sequence
from typing import Any

from fleettune.store.errors import StoreFull, StoreUnavailable
from fleettune.store.link import Link, NoAnswer

PATIENCE_S = 30.0  # an election takes up to 9 s, and may have to be held twice
RETRY_PAUSE_S = 0.1

_FULL = ("maximum bytes exceeded", "insufficient resources", "insufficient storage", "no space left")


class Stream:
    def __init__(self, name: str, links: Sequence[Link], attempt_s: float) -> None:
        self.name = name
        self.links = links
        self.attempt_s = attempt_s
        self._favourite = random.randrange(len(links))

    async def write(
        self, subject: str, data: bytes, headers: dict[str, str] | None = None, patience: float = PATIENCE_S
    ) -> dict[str, Any]:
        """Send until the leader says yes. The request must be safe to repeat."""
        deadline = time.monotonic() + patience
        while True:
            index = self._pick()
            try:
                reply = await self.links[index].request(subject, data, self.attempt_s, headers)
                answer: dict[str, Any] = json.loads(reply.data or b'{"error": {"description": "an empty reply"}}')
                if (trouble := _trouble(answer)) is None:
                    return answer
            except NoAnswer as error:
                trouble = str(error)
            if any(sign in trouble for sign in _FULL):
                raise StoreFull(f"The store's {self.name} stream is full ({trouble}).")
            if time.monotonic() > deadline:
                raise StoreUnavailable(f"The store's {self.name} stream is unavailable: {trouble}.")
            if self._favourite == index:
                self._favourite = (index + 1) % len(self.links)
            await asyncio.sleep(RETRY_PAUSE_S)

    async def call(self, verb: str, request: dict[str, Any], patience: float = PATIENCE_S) -> dict[str, Any]:
        return await self.write(f"$JS.API.STREAM.{verb}.{self.name}", json.dumps(request).encode(), None, patience)

    async def barrier(self, patience: float = PATIENCE_S) -> None:
        """Commit a write that changes nothing.

        A deposed leader goes on answering questions for seconds, but cannot commit. So this also moves the client to a
        node that is in touch with the real one.
        """
        await self.call("PURGE", {"filter": "nothing"}, patience)

    async def find_leader(self, patience: float = PATIENCE_S) -> int:
        """Wait for a leader that can commit, and write straight to its node from now on, which saves two hops."""
        await self.barrier(patience)
        leader = (await self.call("INFO", {}, patience))["cluster"]["leader"]
        self._favourite = int(leader.rpartition("-")[2])
        return self._favourite

    def _pick(self) -> int:
        order = [(self._favourite + step) % len(self.links) for step in range(len(self.links))]
        self._favourite = next((index for index in order if self.links[index].is_up), self._favourite)
        return self._favourite


def _trouble(answer: dict[str, Any]) -> str | None:
    if "error" in answer:
        return str(answer["error"]["description"])
    if "cluster" in answer and "leader" not in answer["cluster"]:
        return "it has no leader"
    return None
