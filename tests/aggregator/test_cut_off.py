"""An owner that reaches one store node of three is still heard, though it takes no steps."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator import server
from fleettune.ledger.state import Cluster, State, Version
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Member, Roster
from tests.support.rig import running_rig


async def test_an_aggregator_without_a_majority_of_the_store_offers_its_clusters_to_the_others(tmp_path):
    async with running_rig(tmp_path) as rig:
        roster = await Roster.of(rig.store, "aggregator")

        def says(is_cut_off: bool) -> bool:
            return [member.is_cut_off for member in roster.alive()] == [is_cut_off]

        await rig.until(lambda: says(False))
        with rig.paused("store-2"), rig.paused("store-3"):
            await rig.until(lambda: says(True), timeout_s=60)
        await rig.until(lambda: says(False))


@pytest.mark.parametrize("was_in_reach", [True, False])
async def test_one_that_has_just_regained_the_store_does_not_take_its_peers_for_cut_off(monkeypatch, was_in_reach):
    monkeypatch.setattr(server, "BEAT_S", 0)
    monkeypatch.setattr(server, "LOST_AFTER_S", 600)
    context, looks = SimpleNamespace(name="b", store=Mock(is_in_reach=was_in_reach)), asyncio.Queue()
    ledger = Mock(state=State(clusters={"c1": Cluster(Version(0, 0), owner="a")}), propose=AsyncMock())

    def serving() -> list[Member]:
        context.store.is_in_reach = True
        looks.put_nowait(None)
        return [Member("aggregator", "a", "", 0, is_cut_off=True), Member("aggregator", "b", "", 0)]

    async with running(server._own_clusters(context, ledger, Mock(serving=serving), None, None, None)):
        for _ in range(3):
            await looks.get()
    assert ledger.propose.called == was_in_reach


@pytest.mark.xfail(strict=True, reason="Its peers fall silent before it knows that the store is out of reach.")
async def test_an_outage_of_the_store_is_not_taken_for_the_loss_of_its_peers(monkeypatch):
    monkeypatch.setattr(server, "BEAT_S", 0)
    store = Mock(is_in_reach=True, log=Mock(last_sequence=AsyncMock(side_effect=StoreUnavailable("no answer"))))
    context, looks = SimpleNamespace(name="b", store=store), asyncio.Queue()
    ledger = Mock(state=State(clusters={"c1": Cluster(Version(0, 0), owner="a")}), propose=AsyncMock())

    def serving() -> list[Member]:
        looks.put_nowait(None)
        return [Member("aggregator", "b", "", 0)]

    async with running(server._own_clusters(context, ledger, Mock(serving=serving), None, None, None)):
        for _ in range(3):
            await looks.get()
    assert not ledger.propose.called
