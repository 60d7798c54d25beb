"""An owner that has nothing to publish holds one copy of its cluster, and no more."""

import asyncio
import weakref

from fleettune.aggregator.stepper import Stepper
from fleettune.store.context import running
from tests.aggregator.test_owner import Bench


async def test_an_idle_owner_has_let_go_of_its_last_snapshot(monkeypatch):
    bench, leads, snapshot = Bench(), [], Stepper.snapshot
    await bench.trained_draft()
    bench.script.write(bench.script.update(bench.state.legs[bench.state.devices["ann"].leg]))
    turns = asyncio.Queue()

    async def watched(stepper):
        taken = await snapshot(stepper)
        leads.append(weakref.ref(taken.stride.lead))
        return taken

    monkeypatch.setattr(Stepper, "snapshot", watched)
    monkeypatch.setattr(Stepper, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(Stepper, "has_unstored_steps", property(lambda _: turns.put_nowait(None)))
    async with asyncio.timeout(60), running(bench.new_owner().run()):
        await turns.get()
        assert not bench.cluster.pending and [lead() for lead in leads] == [None]
