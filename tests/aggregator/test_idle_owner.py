"""An owner that has nothing to publish holds one copy of its cluster, and no more."""

import asyncio
import weakref

from fleettune.aggregator import owner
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
        leads.append(weakref.ref(taken.checkpoint.lead))
        return taken

    monkeypatch.setattr(Stepper, "snapshot", watched)
    monkeypatch.setattr(Stepper, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(
        Stepper, "unstored_legs", property(lambda _: 0 if bench.cluster.pending else turns.put_nowait(None))
    )
    async with asyncio.timeout(60), running(bench.new_owner().run()):
        await turns.get()
        assert not bench.cluster.pending and [lead() for lead in leads] == [None]


async def test_a_slow_lane_whose_legs_have_ended_gives_back_its_replica():
    draft = await (bench := Bench()).new_owner()._load()
    draft.stepper._turnarounds_s = {"ann": 1.0, "bob": 0.01}
    bench.script.assign("ann")
    async with asyncio.timeout(60), running(draft.stepper.run()):
        while len(bench.workers.lanes) < 2:
            await asyncio.sleep(0.01)
        bench.state.void_leg(bench.state.devices["ann"])
        while bench.workers.lanes != {0}:
            await asyncio.sleep(0.01)


async def test_an_owner_with_nothing_to_publish_returns_what_loading_has_freed(monkeypatch):
    returned = asyncio.Event()
    monkeypatch.setattr(owner, "return_freed_memory", returned.set)
    monkeypatch.setattr(Stepper, "run", lambda _: asyncio.Event().wait())
    async with asyncio.timeout(60), running(Bench().new_owner().run()):
        await returned.wait()
