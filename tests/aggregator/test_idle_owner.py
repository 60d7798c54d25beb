"""An owner that has nothing to publish holds one copy of its cluster, and no more."""

import asyncio
import weakref

from fleettune.aggregator import owner
from fleettune.aggregator.stepper import Stepper
from fleettune.model import stored_layer
from fleettune.store.context import running
from tests.support.owner_bench import Bench


async def test_an_idle_owner_has_let_go_of_its_last_snapshot(monkeypatch):
    class Lead(bytearray):
        """Bytes that can be referred to weakly."""

    def watched(*arguments, encode=stored_layer.encode_flat, **named):
        leads.append(weakref.ref(lead := Lead(encode(*arguments, **named))))
        return lead

    bench, leads, turns = Bench(), [], asyncio.Queue()
    bench.workers.leg, bench.workers.passes_left = bench.script.assign("ann", answer_tokens=4).number, 1
    monkeypatch.setattr(stored_layer, "encode_flat", watched)
    monkeypatch.setattr(owner.saved_replica, "pack", lambda *_: b"lead")
    monkeypatch.setattr(
        owner.Owner,
        "_is_due",
        lambda _, draft, *__: turns.put_nowait(None) if bench.cluster.head.lead else draft.stepper.unstored.passes,
    )
    async with asyncio.timeout(60), running(bench.new_owner().run()):
        await turns.get()
        assert [lead() for lead in leads] == [None, None]


async def test_an_owner_with_nothing_to_publish_returns_what_loading_has_freed(monkeypatch):
    returned = asyncio.Event()
    monkeypatch.setattr(owner, "return_freed_memory", returned.set)
    monkeypatch.setattr(Stepper, "run", lambda _: asyncio.Event().wait())
    async with asyncio.timeout(60), running(Bench().new_owner().run()):
        await returned.wait()
