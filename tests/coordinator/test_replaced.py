"""A replaced machine's coordinator, which may have old settings, does not lead."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.rounds.claim import Claim
from fleettune.coordinator.rounds.leader import Leader
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import NightSettings, ServerTerm
from fleettune.ops.launch import recording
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
