"""One cluster that is stepped on a real worker, beside the same steps in PEFT."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from fleettune.aggregator.holders import Holders
from fleettune.aggregator.workers import Workers
from fleettune.model.adapter import of_layers
from fleettune.model.batch import Batch
from fleettune.model.codec import decode_flat
from fleettune.model.muon import flatten, unflatten
from fleettune.model.replica import Schedule
from fleettune.split.orders import Orders
from fleettune.split.worker.margins import parted
from fleettune.store.context import Context
from fleettune.wire.steps import Callee, Collect, LegProgress, PassKey, Share, Step, combined
from tests.support.models import random_examples
from tests.support.orders import a_step
from tests.support.owner import worker_of
from tests.support.passes import error
from tests.support.reference import Reference
from tests.support.replica import Replica, start_of
from tests.support.split_bench import Bench, forward

DEVICES, ROUNDING = 6, 1e-3
_numbers = itertools.count(1)


class Cluster:
    """A replica on real workers, and its twin in this process, which steps on PEFT's gradients of the same passes."""

    def __init__(self, bench: Bench, *servers: str, name: str = "", lineage: int = 0) -> None:
        self.bench, self.servers = bench, [bench.servers.contexts[name] for name in servers]
        config, number = bench.servers.base.config, next(_numbers)
        self.schedule, self.twin = Schedule(config, 0), Replica(config, bench.version, 1, 0)
        self._stored = start_of(config, bench.version)
        self._upper, self._start = of_layers(bench.version, range(1, config.layers)), self.twin.parameters.copy()
        self._reference = Reference(bench.servers.base.folder, bench.version, 1)
        self._tree = bench.owner().tree
        workers = Workers(SimpleNamespace(alive=self._members, serving=self._members), self._tree)
        self.holders = Holders(self._stored, workers, cluster=name or f"w{number}", number=number, lineage=lineage)
        self.holders.is_exact = True

    async def step(self) -> int:
        """Returns how many passes it had."""
        examples, collected = await self._collect()
        self._reference.load(unflatten(self.twin.parameters, self._upper))
        passes = [examples[leg] for leg, _ in collected.passes]
        gradient = sum(self._reference.one_pass(each)[1] * len(each) ** 0.5 for each in passes)
        move = self.schedule.plan_step(100)
        self.schedule.note_taken(move, await self.holders.apply(collected, move))
        self.twin.step(gradient, 100)
        return len(passes)

    async def error(self) -> float:
        """Of the weights' whole change, their lead, or the probes that an audit is given."""
        parameters, layers, twin = (await self.parameters()).ravel(), await self.holders.read(), self.twin
        lead = np.concatenate([decode_flat(each.lead, exact=False) for each in layers])
        mean = np.concatenate([flatten(self._stored.codec.mean_of(*each)[1]) for each in enumerate(layers)])
        assert abs(mean + lead - parameters).max() <= abs(mean).max() / 2**15
        ours = parameters - self._start, lead, self.schedule.travelled
        return max(map(error, ours, (twin.parameters - self._start, twin.lead, twin.travelled)))

    async def parameters(self) -> np.ndarray:
        """Each layer's in float32, as its holder gives them to other workers."""
        shared, holders = {}, self.holders

        async def overheard(orders, order, tell=Orders._tell_worker):
            shared.update(enumerate((outcome := await tell(orders, order)).layers, order.first))
            return outcome

        with patch.object(Orders, "_tell_worker", overheard):
            await holders._tell_all(lambda _, own: Share(**holders.heading(), first=own.start, exact=True))
        return np.stack([decode_flat(parted(shared[layer])[1], exact=True) for layer in sorted(shared)])

    async def _collect(self):
        """Calls for passes until each device has its gradient."""
        bench, servers, sum_id = self.bench, self.servers, self.holders.heading()["number"]
        places = [servers[at % len(servers)] for at in range(DEVICES)]
        legs = [bench.leg(f"device-{at}", split=split) for at, split in enumerate(places)]
        halves = [await asyncio.to_thread(leg.open) for leg in legs]
        server_of = {leg.ticket.leg: split for leg, split in zip(legs, places, strict=True)}
        examples = {
            leg: random_examples(bench.servers.base.config, 1 + at % 4, sum_id + at) for at, leg in enumerate(server_of)
        }
        passes, counted = {worker_of(each): [] for each in servers}, set()

        def callee(server: Context) -> Callee:
            own = [LegProgress(leg, 0, 0) for leg, split in server_of.items() if split is server and leg not in counted]
            expected = sum(worker_of(each) == worker_of(server) for each in places)
            return Callee(server.name, server.peer_address, own, expected=expected)

        threads = ThreadPoolExecutor(DEVICES)
        trips = [*map(threads.submit, (leg.step for leg in legs), halves, map(Batch.of, examples.values()))]
        async with asyncio.timeout(120):
            while len(counted) < DEVICES:
                for trip in (each for each in trips if each.done()):
                    trip.result()
                await self.holders.supply(passes)  # as an owner does, for a worker that it has missed
                step = Step(**self.holders.heading(), sum=sum_id, window_s=1, patience_s=120)
                for each in combined(await self._tree.gather(step, [*map(callee, servers)])).passes:
                    counted.add(each.leg)
                    passes[worker_of(server_of[each.leg])].append((each.leg, step.number))
                await asyncio.sleep(0.02)
            await asyncio.gather(*map(asyncio.wrap_future, trips))
        return examples, await self.holders.collect(sum_id, passes)

    def _members(self):
        return [each.vitals.member for each in self.servers]


async def collected(bench: Bench, owner, is_heard: bool = True) -> tuple[Collect, list[PassKey]]:
    """Has the holder take one pass and collect it. Returns that order, and the passes in its sum."""
    await owner.supply()
    leg, heading = await bench.opened("collected"), owner.heading()
    step = a_step(**heading, sum=heading["number"], window_s=120, patience_s=120)
    await asyncio.gather(owner.order(step, [bench.split], [leg]), bench.step("collected", forward(leg)))
    order = Collect(**owner.heading(), sum=step.sum, holder=worker_of(bench.split), first=0, stop=owner.layers)
    callee = Callee(bench.split.name, bench.split.peer_address, [], passes=[(leg.ticket.leg, step.number)] * is_heard)
    return order, (await owner.tree.call(order, [callee])).summed
