"""An aggregator that has lost a cluster stops merging it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator.owner import Owner
from fleettune.aggregator.passes import Unstored
from fleettune.ledger import records as r
from fleettune.model.recipe import Recipe
from fleettune.store.follower import Ledger
from fleettune.store.log import Entry
from tests.support.light import CONFIG
from tests.support.states import Script


@pytest.mark.parametrize("turns", range(5))
async def test_a_task_that_is_cancelled_just_as_the_ledger_changes_ends(turns):
    """As an owner is, since the record that wakes it is the one that deposes it."""
    entries = asyncio.Queue()

    async def follow(after):
        while True:
            yield await entries.get()

    ledger = Ledger(Mock(log=Mock(follow=follow)), Script().state)

    async def watch():
        while True:
            await ledger.changed(ledger.state.sequence, 60)

    follower, watcher = asyncio.create_task(ledger._follow()), asyncio.create_task(watch())
    await asyncio.sleep(0.01)
    entries.put_nowait(Entry(ledger.state.sequence + 1, 0.0, r.encode(r.Envelope(r.Tick(), 0, 0.0))))
    for _ in range(turns):
        await asyncio.sleep(0)
    watcher.cancel()
    await asyncio.wait([watcher], timeout=1)
    has_ended = watcher.done()
    follower.cancel(), watcher.cancel()
    assert has_ended


@pytest.mark.parametrize("is_loading", [False, True])
async def test_an_owner_ends_with_its_term_even_if_nothing_cancels_it(monkeypatch, is_loading):
    """Nor does it step, if it is deposed while it reads the head: workers would take it for the later replica."""
    script, loaded, events = Script(), asyncio.Event(), []
    script.write(r.Takeover("c1", "first", 1))

    async def step():
        events.append("started")
        try:
            await asyncio.Future()
        finally:
            events.append("stopped")

    async def load(_):
        await loaded.wait()
        parent = script.state.clusters["c1"].head.generation
        idle = {"unstored": Unstored(), "is_lost": False, "holders": Mock(are_leaving=False)}
        stepper = Mock(run=step, wait_for_step=asyncio.sleep, **idle)
        return SimpleNamespace(parent=parent, weights={}, stepper=stepper, night=Mock(round=script.state.round.number))

    monkeypatch.setattr(Owner, "_load", load)
    monkeypatch.setattr(Owner, "_stack_pending", AsyncMock())
    context = Mock(recipe=Recipe(), base=Mock(config=CONFIG))
    ledger = Mock(state=script.state, propose=AsyncMock())
    owner = asyncio.create_task(Owner(context, ledger, Mock(), Mock(), Mock(), "c1", 1, Mock(), Mock()).run())
    if not is_loading:
        loaded.set()
    await asyncio.sleep(0.05)
    assert not owner.done()
    script.write(r.Takeover("c1", "second", 2))
    loaded.set()
    async with asyncio.timeout(10):
        await owner
    assert events == ([] if is_loading else ["started", "stopped"])
