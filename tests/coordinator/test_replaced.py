"""A replaced machine's coordinator, which may have old settings, does not lead."""

import asyncio
from datetime import datetime, timedelta
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.claim import Claim
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Coordinating, NightSettings, ServerTerm
from fleettune.ledger.state import State
from fleettune.ops.launch import recording, serve
from fleettune.store.context import running
from fleettune.store.presence import Member
from tests.support.simulation.clock import in_simulated_time
from tests.support.states import Script

OLD, NEW, OTHER = (
    Member("coordinator", name, "", 1, term=ServerTerm(*term))
    for name, term in [("a", (1, 90)), ("a", (50, 50)), ("b", (2, 2))]
)


@pytest.mark.parametrize(
    ("heard", "is_called", "leader"),
    [
        ([NEW, OTHER], False, NEW),
        ([NEW, OTHER], True, NEW),
        ([OLD, OTHER], False, OTHER),
        ([OLD], False, None),
        ([OLD, OTHER], True, OLD),
    ],
    ids=["its successor runs", "a stale address", "its successor is down", "it is alone", "it has the name back"],
)
@in_simulated_time
async def test_a_replaced_coordinator_leads_and_records_settings_only_if_it_has_the_name_back(
    monkeypatch, heard, is_called, leader
):
    monkeypatch.setattr(recording, "night_settings", lambda _: {})
    script = Script()
    ledger = Mock(state=script.state, propose=AsyncMock(side_effect=script.write))
    view = Mock(ledger=ledger, coordinators=Mock(alive=lambda: heard, serving=lambda: heard))
    async with running(Claim(NEW.name, NEW.term, view).keep()):
        await asyncio.sleep(1)
    claim, context = Claim(OLD.name, OLD.term, view), Mock(term=OLD.term, vitals=Mock(ledger=ledger))
    claim.is_called, context.name = is_called, OLD.name
    async with running(claim.keep(), recording.record_settings(context, Mock())):
        await asyncio.sleep(60)
    live = heard if OLD in heard else [OLD, *heard]
    leaders = [each for each in live if Leader(each.name, view, Settings(), Mock(), each.term).leads()]
    assert leaders == ([leader] if leader else [])
    assert any(isinstance(each.args[0], NightSettings) for each in ledger.propose.call_args_list) == (leader is OLD)


@pytest.mark.parametrize("own", [OLD, NEW], ids=["replaced", "successor"])
@in_simulated_time
async def test_lent_machines_get_no_settings_from_a_replaced_coordinator(own):
    (script := Script()).write(Coordinating(NEW.name, NEW.term.machine))
    context = Mock(term=own.term, vitals=Mock(ledger=Mock(state=script.state)), store=AsyncMock())
    context.name, script.state.round.open = own.name, False
    async with running(*serve._coordinators_duties(context, Mock(on_night=""), Mock())):
        await asyncio.sleep(5)
    assert context.store.bus.publish.called == (own is NEW)


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("is_open", [False, True])
@in_simulated_time
async def test_a_leader_that_was_replaced_while_frozen_opens_and_closes_no_round(is_open, is_replaced):
    script, unread = Script(), [Coordinating(NEW.name, NEW.term.machine)] * is_replaced
    if not is_open:
        script.state = State()

    def catch_up(*proposed):
        for record in *unread, *proposed:
            script.write(record)

    ledger = Mock(state=script.state, now=lambda: 2000.0 * is_open, save_snapshot=AsyncMock())
    ledger.propose = ledger.latest = AsyncMock(side_effect=catch_up)
    view = Mock(ledger=ledger, census=FleetCensus(), coordinators=Mock(serving=lambda: [OLD]))
    due = None if is_open else (datetime.now() - timedelta(minutes=1)).time()
    async with running(Leader(OLD.name, view, Settings(opens_at=due), lambda: True, OLD.term).keep_time()):
        await asyncio.sleep(0.15)
    assert (script.state.round.open == is_open) == is_replaced
