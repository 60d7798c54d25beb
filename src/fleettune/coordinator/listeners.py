"""Tells devices at their byte cap of a round's opening, on a line that costs them nothing while it is silent."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from fleettune.ledger.state import State
from fleettune.wire import fleet_pb2 as pb

MOST_LISTENERS = 512
"""Each keeps one of a coordinator's connections, so two thirds are left for work."""
LOOK_EVERY_S = 0.5


class Listeners:
    def __init__(self, state: State, enrolled: Callable[[str], Awaitable[object]], stopping: asyncio.Event) -> None:
        self._state, self._enrolled, self._stopping = state, enrolled, stopping
        self._calls: dict[str, object] = {}

    async def listen(self, name: str, request: pb.ListenRequest) -> pb.ListenReply:
        """A name's call ends its earlier one, whose line may have broken without a word."""
        await self._enrolled(name)
        if name in self._calls or len(self._calls) < MOST_LISTENERS:
            own = self._calls[name] = object()
            end = time.monotonic() + request.seconds
            try:
                while self._calls.get(name) is own and self._state.round.number <= request.round:
                    if self._stopping.is_set() or time.monotonic() >= end:
                        break
                    await asyncio.sleep(LOOK_EVERY_S)
            finally:
                if self._calls.get(name) is own:
                    del self._calls[name]
        return pb.ListenReply(round=self._state.round.number)
