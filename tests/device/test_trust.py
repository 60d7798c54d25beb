"""Real devices against real servers: poison that is held back past the close, and an outage of the whole fleet."""

import asyncio
import threading
import time

from fleettune.ledger import records as r
from fleettune.wire import calls
from fleettune.wire.refusals import TryAgain
from tests.support.servers import running_servers, sums


class Interfering:
    """A link that calls `before` with each call, ahead of sending it."""

    def __init__(self, link, before):
        self.link, self.before, self.hang_up = link, before, link.hang_up

    def call(self, address, call, request, timeout_s):
        self.before(call)
        return self.link.call(address, call, request, timeout_s)


async def test_an_update_that_is_withheld_until_the_close_does_not_outlive_revoke_and_rollback(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state, ready, go = servers.ledger.state, threading.Event(), threading.Event()
        await servers.open_round(["ann"])
        await asyncio.to_thread(servers.device("ann", sums(64)).night)
        await servers.until(lambda: state.reviewed)
        cluster = state.clusters["c1"]
        good = cluster.released

        await servers.open_round(["eve"])
        link = Interfering(servers.link("eve"), lambda call: call is calls.HAND_IN and (ready.set(), go.wait()))
        eve = servers.device("eve", [(prompt, "9 kilos") for prompt, _ in sums(8)], link)
        night = asyncio.create_task(asyncio.to_thread(eve.night, 1))
        await servers.until(ready.is_set)
        await servers.ledger.propose(r.CloseRound(2, "its window has ended"))
        go.set()
        await night
        await servers.until(lambda: state.reviewed)
        assert cluster.pending

        for record in (r.Revoke("eve"), r.Rollback("c1", good.number), r.OpenRound(3, 600), r.CloseRound(3, "")):
            assert await servers.ledger.propose(record) is None
        await servers.until(lambda: state.reviewed)
        assert cluster.head.weights == cluster.released.weights == good.weights


async def test_a_fleet_that_is_cut_off_still_finishes_its_night(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        state, names, healed_at = servers.ledger.state, "abc", time.monotonic() + 8

        def cut(_):
            if time.monotonic() < healed_at:
                raise TryAgain("there is no route")

        await servers.open_round(names)
        devices = [servers.device(name, sums(16), Interfering(servers.link(name), cut)) for name in names]
        await asyncio.gather(*(asyncio.to_thread(device.night) for device in devices))
        assert sum(state.devices[name].position for name in names) == 48
