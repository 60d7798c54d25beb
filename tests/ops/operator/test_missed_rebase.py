"""A server that was paused or out of reach during a rebase does nothing more with the old model."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleettune.aggregator.sweep import sweep
from fleettune.device.download import Download
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.state import Cluster, State, Version
from fleettune.split import server as split
from fleettune.store.context import Context, running
from fleettune.store.follower import Ledger
from fleettune.store.presence import Member, Roster, beat
from fleettune.wire.refusals import TryAgain
from tests.support.store import running_trio

OLD, NEW = r.Terms("old", 32), r.Terms("new", 32)


async def hear(roster: Roster, store, member: Member) -> None:
    async with asyncio.timeout(60):
        while member not in roster.alive():
            await beat(store, member)
            await asyncio.sleep(0.05)


async def test_a_coordinator_or_an_aggregator_stops_at_the_rebases_record(tmp_path):
    async with running_trio(tmp_path) as trio:
        context = SimpleNamespace(store=(store := await trio.connect()), terms=OLD, vitals=SimpleNamespace())
        with pytest.RaisesGroup(pytest.RaisesExc(UserError, match="model is old and the deployment's is new")):
            async with Context.following_ledger(context) as ledger:
                await store.log.append(r.encode(r.Envelope(r.Rebase(NEW), 1, ledger.now())))
                await asyncio.sleep(60)


async def test_a_split_server_is_given_no_work_and_stops_but_stops_no_other(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        splits, coordinators = await Roster.of(store, "split", NEW), await Roster.of(store, "coordinator")
        for boot in range(3):
            await beat(store, Member("split", "stale", "", 1, terms=OLD))
            await hear(splits, store, sound := Member("split", "sound", "", boot, terms=NEW))
            assert splits.serving() == [sound]
        await hear(coordinators, store, Member("coordinator", "b", "", 1, terms=NEW))
        with pytest.raises(UserError, match="model is old"):
            await split._keep_agreeing(coordinators, OLD)
    coordinators = Mock(alive=lambda: [Mock(terms=OLD), Mock(terms=NEW)])
    assert split._is_agreed(coordinators, NEW)


async def test_a_sweep_does_not_take_the_new_models_versions_for_a_namesakes_old_ones(tmp_path):
    async with running_trio(tmp_path) as trio:
        ledger = Ledger(store := await trio.connect(), State(terms=OLD, clusters={"c1": Cluster(Version(70, 30))}))
        await store.log.append(r.encode(r.Envelope(r.Rebase(NEW), 1, 0.0)))
        key = await store.blobs.put("version-c1.2", b"of the new model")

        async def wake_up() -> State:
            async with running(ledger._follow()):
                return await ledger.latest()

        await sweep(store, wake_up)
        assert await store.blobs.keys() == [key]


def test_a_device_takes_no_layers_of_another_model_than_it_was_told(tmp_path):
    with pytest.raises(TryAgain, match="different base models"):
        Download(Mock(catalogue=lambda: Mock(hashes=[b"old"])), tmp_path).complete(layers=1, model="new")
