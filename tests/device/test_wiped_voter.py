"""A verdict does not wait for a device that has lost the examples with which it was to measure."""

import asyncio
import shutil

from fleettune.device import adopting
from tests.support.servers import running_servers, sums


async def test_a_voter_that_was_wiped_after_the_close_says_that_it_has_nothing(tmp_path, monkeypatch):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, measure_s=3600)
        await servers.open_round(["van"])
        with monkeypatch.context() as switched_off:
            switched_off.setattr(adopting, "vote", lambda *_: None)
            await asyncio.to_thread(servers.device("van", sums(60)).night)
        state = servers.ledger.state
        await servers.until(lambda: state.settled)
        assert state.clusters["c1"].measuring.awaited == ["van"]
        shutil.rmtree(tmp_path / "van")
        await asyncio.to_thread(servers.device("van", sums(60)).night)
        await servers.until(lambda: state.reviewed)
        assert state.clusters["c1"].reviews[-1].outcome == "unmeasured"
