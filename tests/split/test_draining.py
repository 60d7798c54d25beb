"""A split server that is stopping ends no leg of which nothing would be saved."""

import asyncio
from threading import Event

from fleettune.aggregator.cadence import Cadence
from fleettune.split.slot import Slot
from fleettune.wire import calls
from tests.support.limited import limited
from tests.support.nights import history, night
from tests.support.servers import running_servers


async def test_a_restart_loses_no_leg_whose_only_step_went_with_its_aggregator(tmp_path, monkeypatch):
    has_stepped, is_restarting = Event(), Event()

    def after_a_step(call, reply):
        if call is calls.BACKWARD:
            has_stepped.set()
            assert is_restarting.wait(300)
        return reply

    monkeypatch.setattr("fleettune.split.slot.UNLISTED_S", 300)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        with monkeypatch.context() as patch:
            patch.setattr(Cadence, "is_due", lambda *_, **__: False)
            training = asyncio.create_task(night(limited(servers, "a", 40, after_a_step)[0]))
            await servers.until(has_stepped.is_set)
            servers.contexts["aggregator"].stopping.set()
            await servers.tasks["aggregator"]
        servers.contexts["split"].stopping.set(), is_restarting.set()
        await asyncio.gather(servers.start("aggregator", "aggregator"), servers.start("split", "next", "next"))
        await training
        assert servers.ledger.state.devices["a"].position == 40 and not history(servers, "a", "abandoned")


async def test_a_restart_loses_no_leg_that_is_closing_with_nothing_stored(tmp_path, monkeypatch):
    """Bug 1302."""
    is_closing, all_stored = Event(), Slot.all_stored
    monkeypatch.setattr(Slot, "all_stored", lambda slot: is_closing.set() or all_stored(slot))
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        with monkeypatch.context() as patch:
            patch.setattr(Cadence, "is_due", lambda *_, **__: False)
            training = asyncio.create_task(night(limited(servers, "a", 8)[0]))
            await servers.until(is_closing.is_set)
            servers.contexts["aggregator"].stopping.set()
            await servers.tasks["aggregator"]
        await servers.start("aggregator", "aggregator")
        await training
        assert servers.ledger.state.devices["a"].position == 8
    assert not history(servers, "a", "abandoned")
