"""Calls that are held do not lock out the others of their name."""

import asyncio
from unittest.mock import Mock

import pytest

from fleettune.coordinator.admission import companions
from fleettune.coordinator.rounds import ending
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_check_in import Coordinator
from tests.support.servers import running_servers


async def test_a_fifth_call_of_a_name_is_answered_while_four_stand_by(tmp_path, monkeypatch):
    others_at_work = Mock(working=3, wants_rehearsal=lambda slots: False)
    monkeypatch.setattr(companions.Companions, "_may_rehearse", lambda *_: {"c1": others_at_work})
    monkeypatch.setattr(companions, "HOLD_S", 600)  # a real device calls again at once
    async with running_servers(tmp_path) as servers:
        address = (await servers.start("coordinator", "coordinator")).address
        await servers.open_round(["a", "keeps-it-open"])

        def call(**more):
            request = pb.CheckInRequest(round=1, kind="scanner", memory_bytes=1 << 25, **more)
            return asyncio.create_task(asyncio.to_thread(servers.link("a").call, address, calls.CHECK_IN, request, 600))

        while (
            await call(backlog=pb.Backlog(position=1, total=1))
        ).finished:  # until the coordinator has heard of the round
            await asyncio.sleep(0.05)
        four = [call(rehearses=["c1"], stays=True) for _ in range(4)]
        try:
            await servers.until(lambda: sum(each.done() for each in four) == 3)
            await asyncio.wait([fifth := call(backlog=pb.Backlog(position=1, total=1))])
        finally:
            monkeypatch.setattr(companions.Companions, "_may_rehearse", lambda *_: {})
            await asyncio.gather(*four)
    assert fifth.result().HasField("position")


@pytest.mark.parametrize("awaits", ["company", "the close"])
async def test_only_one_call_of_a_name_is_held_and_its_place_is_free_once_it_is_given_up(monkeypatch, awaits):
    monkeypatch.setattr(companions, "HOLD_S", 600), monkeypatch.setattr(ending, "HOLD_S", 600)
    coordinator = Coordinator(silent="bcd", **dict.fromkeys("abcd", 100))
    coordinator.call_roll()
    end = ending.NightsEnd(coordinator._view.ledger, coordinator._view.holds)
    for _ in range(2):
        first, *others = (
            asyncio.create_task((coordinator.call if awaits == "company" else end.hold)("a")) for _ in range(7)
        )
        answers = await asyncio.wait_for(asyncio.gather(*others), 20)
        assert all(each.call_again_s if awaits == "company" else not each for each in answers)
        assert first.cancel()
        await asyncio.wait([first])
