"""Open bugs, each as the right behaviour and expected to fail: see journal/bugs/."""

import asyncio
import datetime
from contextlib import suppress

import pytest

from fleettune.model.noise import Guarantee
from tests.support.servers import running_servers


@pytest.mark.xfail(strict=True, reason="bug 1080", raises=AssertionError)
async def test_no_scheduled_round_opens_after_a_coordinator_has_refused_to_start_for_its_new_epsilon(tmp_path):
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start("aggregator", "aggregator")
        await servers.until(lambda: state.terms)
        servers.guarantee = Guarantee(4, 1e-8)
        await servers.start("coordinator", "edited")
        await asyncio.gather(servers.tasks.pop("edited"), return_exceptions=True)
        servers.guarantee, due = None, datetime.datetime.now() - datetime.timedelta(minutes=1)
        await servers.start("coordinator", "stale", opens_at=due.time())
        with suppress(TimeoutError):
            await asyncio.wait_for(servers.until(lambda: state.round.number), 60)
    assert not state.round.number
