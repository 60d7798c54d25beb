"""The vote of `gate.py`'s fleet, second by second, with the coordinator's real wait for the verdict."""

import asyncio
import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple
from unittest.mock import AsyncMock, Mock, patch

from fleettune.coordinator.releases.reviews import review_nights
from fleettune.coordinator.releases.verdict import Verdict
from fleettune.coordinator.settings import Settings
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from tests.support.gate import Fleet

TURNS = 4
"""Of the event loop, in each second."""


class Voter(NamedTuple):
    """In seconds from the close."""

    ticket_at: float = 1
    vote_at: float = 5


SLOW, SILENT, ABSENT = Voter(vote_at=50), Voter(vote_at=math.inf), Voter(math.inf, math.inf)


async def _inline(function, *given):
    return function(*given)


def vote_until_the_verdicts(
    fleet: Fleet,
    voters: Mapping[str, Voter] = {},
    by_set: Verdict | None = None,
    leads: Callable[[int], bool] = lambda _: True,
    store_is_up: Callable[[int], bool] = lambda _: True,
    split_server_is_up: Callable[[int], bool] = lambda _: True,
) -> int:
    """Returns the seconds that the verdicts took. A device that is not in `voters` is quick.

    The three functions are given the seconds since the close. A leader that stops leading forgets its wait. While no
    split server is up, a voter's turn to take its ticket or to vote waits until one is.
    """
    second, sleep = 0, asyncio.sleep

    async def latest() -> None:
        if not store_is_up(second):
            raise StoreUnavailable("no node answers")

    async def turn(*_) -> None:
        await sleep(0)

    async def start() -> asyncio.Task:
        context, sets = Mock(needs_approval=False, token_limit=64), Mock(judge=AsyncMock(return_value=by_set))
        return asyncio.create_task(review_nights(context, ledger, Settings(), sets, lambda: leads(second)))

    async def look() -> None:
        for _ in range(TURNS):
            await sleep(0)

    async def stop() -> None:
        leader.cancel()
        with suppress(asyncio.CancelledError):
            await leader

    ledger = Mock(state=fleet.state, now=lambda: fleet.now, propose=fleet._propose, latest=latest, changed=turn)
    plans = {name: voters.get(name, Voter()) for name in fleet.devices}
    with (
        patch.object(asyncio, "to_thread", _inline),
        patch.object(asyncio, "sleep", turn),
        patch.object(fleet, "record_s", 0),
    ):
        leader = fleet.run(start())
        fleet.run(look())
        while not fleet.state.reviewed:
            assert not leader.done(), leader.exception()
            second, fleet.now = second + 1, fleet.now + 1
            fleet.set_split_servers(split_server_is_up(second))
            for name, plan in plans.items():
                if second == plan.ticket_at:
                    fleet[name].measure(pb.MeasureRequest(round=fleet.state.round.number))
                if second == plan.vote_at and split_server_is_up(second):
                    fleet[name].vote()
                elif second == plan.vote_at:
                    plans[name] = plan._replace(vote_at=second + 1)
            fleet.run(look())
        fleet.run(stop())
    return second
