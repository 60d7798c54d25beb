"""A coordinator has a cluster's owner end a device's unfinished legs, and store every pass that it took from them.

Only then is the ledger's count of that device's stored examples final, so that its next leg can leave them out.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn, Self

from msgspec import Struct, msgpack

from fleettune.store.bus import Bus

_ASKED, _ANSWERED = "settle", "settled"
ASK_EVERY_S, MOST_ASKS = 0.25, 12
"""A check-in may wait as long for its first turn. It may then be held as usual, and is still answered before its device
gives up."""
MOST_UNANSWERED = 4
"""Of the questions about one cluster in each `ASK_EVERY_S`. Every aggregator hears each, so one that is behind must
not be asked more for it."""


class Unfinished(Struct, frozen=True, array_like=True):
    cluster: str
    term: int
    device: str
    through: int
    """No later leg is meant."""


class Settling:
    """The coordinator's side."""

    def __init__(self, bus: Bus) -> None:
        self._bus, self._answers = bus, dict[Unfinished, asyncio.Future[int]]()
        self._turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MOST_UNANSWERED))

    @classmethod
    async def on(cls, bus: Bus) -> Self:
        await bus.subscribe(_ANSWERED, (settling := cls(bus))._hear)
        return settling

    async def settle(self, legs: Unfinished) -> int | None:
        """The sequence by which the ledger has all of their passes, or None if it may not have them yet."""
        answer, turns = asyncio.Future[int](), self._turns[legs.cluster]
        self._answers[legs] = answer
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(MOST_ASKS * ASK_EVERY_S) as patience, turns:
                    patience.reschedule(None)
                    await self._ask(legs, answer)
                for _ in range(MOST_ASKS - 1):
                    if answer.done():
                        break
                    if turns.locked():  # a first question goes before any that is repeated
                        await asyncio.wait([answer], timeout=ASK_EVERY_S)
                        continue
                    async with turns:
                        await self._ask(legs, answer)
        finally:
            self._answers.pop(legs, None)
        return answer.result() if answer.done() else None

    async def _ask(self, legs: Unfinished, answer: asyncio.Future[int]) -> None:
        await self._bus.publish(_ASKED, msgpack.encode(legs))
        await asyncio.wait([answer], timeout=ASK_EVERY_S)

    def _hear(self, message: bytes) -> None:
        legs, sequence = msgpack.decode(message, type=tuple[Unfinished, int])
        if answer := self._answers.pop(legs, None):
            answer.set_result(sequence)


async def answer_coordinators(bus: Bus, settle: Callable[[Unfinished], int | None]) -> NoReturn:
    """The aggregator's side. `settle` ends those legs, and returns what `Settling.settle` does.

    A question that is repeated while it waits is answered once, and other work has its turn after each.
    """
    asked, has_news = dict[bytes, None](), asyncio.Event()

    def hear(question: bytes) -> None:
        asked[question] = None
        has_news.set()

    await bus.subscribe(_ASKED, hear)
    while True:
        await has_news.wait()
        has_news.clear()
        for question in list(asked):
            del asked[question]
            if sequence := settle(legs := msgpack.decode(question, type=Unfinished)):
                await bus.publish(_ANSWERED, msgpack.encode((legs, sequence)))
            await asyncio.sleep(0)
