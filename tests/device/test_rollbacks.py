"""A rollback reaches a real device that is in a round, or whose disk lets it join none."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from fleettune.device.adapter_folder import Facts
from fleettune.device.disk import Disk
from fleettune.device.servers import Servers
from fleettune.ledger import records as r
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.support.nights import Meddler, night
from tests.support.servers import running_servers

PAIRS = [(f"Parcel {number} is wet.", "water") for number in range(48)]


async def test_withdrawn_weights_leave_a_device_in_a_round_and_one_on_a_full_disk(tmp_path, monkeypatch):
    def in_use() -> str:
        return Facts.read(servers.folder / "a/adapter").sha256

    def roll_back_in_the_round(call, reply):
        if call is calls.CHECK_IN and len(before_each_call) == 0:
            asyncio.run_coroutine_threadsafe(ledger.propose(r.Rollback("c1", releases[1].number)), loop).result()
        if call in (calls.CHECK_IN, calls.HAND_IN):
            before_each_call.append(in_use())
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        ledger, loop, releases, before_each_call = servers.ledger, asyncio.get_running_loop(), [], []
        for number in range(3):
            await servers.open_round(["a"])
            await night(servers.device("a", PAIRS[: 12 * (number + 1)]), number)
            await servers.until(lambda: ledger.state.reviewed)
            await night(device := servers.device("a", []), number)
            await asyncio.to_thread(device.morning)
            releases.append(ledger.state.clusters["c1"].released)

        await servers.open_round(["keeps-it-open"])
        await night(servers.device("a", PAIRS, Meddler(servers.link("a"), roll_back_in_the_round)), 3)
        assert (before_each_call[0], before_each_call[-1]) == (releases[2].sha256, releases[1].sha256)
        assert ledger.state.round.open and ledger.state.devices["a"].position == len(PAIRS)

        await ledger.propose(r.Rollback("c1", releases[0].number))
        asking = Servers(servers.link("a"), [servers.contexts["coordinator"].address], "a")
        while (await asyncio.to_thread(asking.hello)).released["c1"] < ledger.state.clusters["c1"].released.number:
            await asyncio.sleep(0.02)
        monkeypatch.setattr(Disk, "save_notes", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
        with pytest.raises(OSError, match="No space"):
            await night(servers.device("a", PAIRS), 3)
        assert in_use() != releases[1].sha256


def test_a_ticket_that_is_older_than_an_adapter_fetched_beside_it_is_asked_for_again():
    def answer(address, call, request, timeout_s):
        ticket = pb.Ticket(version=max(5, request.highest_version))
        return pb.CheckInReply(ticket=pb.Sealed(body=ticket.SerializeToString()))

    servers = Servers(Mock(call=answer), ["coordinator"], "a")
    servers.keep_up = Mock(side_effect=[7, 0])
    assert pb.Ticket.FromString(servers.check_in(pb.CheckInRequest()).ticket.body).version == 7
