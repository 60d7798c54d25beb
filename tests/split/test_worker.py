"""Real workers step a replica as PEFT and one process would, on exactly the passes that they name, whatever fails."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import pytest_asyncio

from fleettune.aggregator import holders
from fleettune.aggregator.holders import Holders, Workers
from fleettune.model.adapter import of_layers
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode_flat
from fleettune.model.muon import flatten, unflatten
from fleettune.model.replica import Move, Schedule
from fleettune.split import slot
from fleettune.split.orders import Orders
from fleettune.split.worker.trays import LEAST_BYTES, Trays
from fleettune.store.context import Context, running
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason
from fleettune.wire.steps import Apply, Callee, Collect, LegProgress, Read, Share, Step, combined
from tests.split.test_leg import Bench, backward, forward, running_bench
from tests.support.mishaps import Mishaps
from tests.support.models import random_examples
from tests.support.orders import a_step
from tests.support.owner import worker_of
from tests.support.passes import error
from tests.support.reference import Reference
from tests.support.replica import Replica, start_of
from tests.support.servers import is_alive, worker_processes

pytestmark = pytest.mark.asyncio(loop_scope="module")
DEVICES, ROUNDING = 6, 1e-3
_numbers = itertools.count(1)


@pytest.fixture(scope="module")
def mishaps(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        yield Mishaps(tmp_path_factory.mktemp("worker"), patch)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def bench(tmp_path_factory, mishaps):
    """The server "split" has one engine. "left" and "right" share a worker that has three."""
    async with running_bench(tmp_path_factory.mktemp("worker")) as bench:
        start = bench.servers.start
        await asyncio.gather(start("split", "left", "wide", cores=2), start("split", "right", "wide"))
        yield bench


@pytest.fixture(autouse=True)
def every_other_pass_on_a_tray(monkeypatch):
    sizes = itertools.cycle([LEAST_BYTES, 0])
    monkeypatch.setattr(Trays, "lease", lambda trays, _, lease=Trays.lease: lease(trays, next(sizes)))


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

    async def step(self, lane: int = 0, meanwhile: int = 0) -> int:
        """Returns how many passes it had. A slow lane's is overtaken by `meanwhile` steps of the usual one."""
        if lane:
            await self.holders.fork(lane)
        weights, fork, twins_fork = self.holders.weights, copy(self.schedule), self.twin.fork()
        for _ in range(meanwhile):
            await self.step()
        examples, collected = await self._collect(lane, weights)
        self._reference.load(unflatten(twins_fork.parameters, self._upper))
        gradient = sum(self._reference.one_pass(examples[leg])[1] * len(examples[leg]) ** 0.5 for leg in collected.legs)
        move = self.schedule.plan_slow_step(100, fork) if lane else self.schedule.plan_step(100)
        self.schedule.note_taken(move, await self.holders.apply(lane, collected, move))
        self.twin.add_slow_step(gradient, 100, twins_fork) if lane else self.twin.step(gradient, 100)
        return len(collected.legs)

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
        return np.stack([decode_flat(shared[layer], exact=True) for layer in sorted(shared)])

    async def _collect(self, lane: int, weights: int):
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
                await self.holders.supply(lane, weights, passes)  # as an owner does, for a worker that it has missed
                step = Step(**self.holders.heading(lane, weights), sum=sum_id, window_s=1, patience_s=120)
                for each in combined(await self._tree.gather(step, [*map(callee, servers)])).passes:
                    counted.add(each.leg)
                    passes[worker_of(server_of[each.leg])].append((each.leg, step.number))
                await asyncio.sleep(0.02)
            await asyncio.gather(*map(asyncio.wrap_future, trips))
        return examples, await self.holders.collect(lane, sum_id, passes)

    def _members(self):
        return [each.vitals.member for each in self.servers]


@pytest.mark.parametrize(
    ("servers", "is_sharded"),
    [(["split"], False), (["left", "right"], False), (["split", "left"], False), (["split", "left", "right"], True)],
    ids=["one engine", "three engines", "two workers", "two holders"],
)
async def test_steps_of_both_lanes_equal_peft_in_one_process(bench, monkeypatch, servers, is_sharded):
    monkeypatch.setattr(holders, "LEAST_SHARD_BYTES", 1 if is_sharded else 1 << 40)
    cluster = Cluster(bench, *servers)
    assert [await cluster.step(), await cluster.step(lane=1, meanwhile=1), await cluster.step()] == [DEVICES] * 3
    assert await cluster.error() < ROUNDING


@pytest.mark.parametrize("mishap", ["killed", "paused"])
@pytest.mark.parametrize("point", ["preparing", "forward", "backward", "collecting", "applying"])
async def test_an_engine_that_is_lost_in_a_step_costs_only_time(bench, mishaps, point, mishap):
    cluster = Cluster(bench, "split", "left", "right")
    mishaps.plan(point, mishap)
    assert await cluster.step() and not mishaps.to_come
    assert await cluster.step() == DEVICES
    assert await cluster.error() < ROUNDING


@pytest.mark.parametrize("lineage", [0, 1], ids=["the next night", "after a rollback"])
async def test_a_holder_keeps_its_optimizer_only_within_a_lineage_and_never_its_momentum(bench, lineage):
    """Momentum would carry a revoked device's passes on."""
    earlier = Cluster(bench, "split", name=f"lasting-{lineage}")
    for _ in range(3):
        await earlier.step()
    later = Cluster(bench, "split", name=f"lasting-{lineage}", lineage=lineage)
    if not lineage:
        later.twin.optimizer = earlier.twin.optimizer
    await later.step()
    assert await later.error() < ROUNDING


async def test_a_worker_whose_last_split_server_drains_stays_until_its_layers_are_read(bench, monkeypatch):
    leaving = await bench.servers.start("split", "leaving", "leaving")
    cluster, serving, processes = Cluster(bench, "leaving"), bench.servers.tasks["leaving"], worker_processes("leaving")
    await cluster.step()
    monkeypatch.setattr(slot, "UNLISTED_S", 0)
    leaving.stopping.set()
    await bench.servers.until(lambda: leaving.vitals.member.draining and not leaving.vitals.member.slots_taken)
    await asyncio.wait([serving], timeout=3)
    assert await cluster.error() < ROUNDING
    await bench.servers.until(lambda: serving.done() and not any(map(is_alive, processes)))


async def collected(bench: Bench, owner, lane: int = 0, is_heard: bool = True) -> tuple[Collect, list[int]]:
    """Has the holder take one pass and collect it. Returns that order, and the legs in its sum."""
    await owner.supply(lane)
    leg, heading = await bench.opened("collected"), owner.heading(lane)
    step = a_step(**heading, sum=heading["number"], window_s=120, patience_s=120)
    await asyncio.gather(owner.order(step, [bench.split], [leg]), bench.step("collected", forward(leg)))
    order = Collect(**owner.heading(lane), sum=step.sum, holder=worker_of(bench.split), first=0, stop=owner.layers)
    callee = Callee(bench.split.name, bench.split.peer_address, [], passes=[(leg.ticket.leg, step.number)] * is_heard)
    return order, (await owner.tree.call(order, [callee])).summed


async def test_a_gradient_is_refused_if_a_slow_step_has_moved_the_weights_since_its_prediction(bench):
    owner, leg = bench.owner(), await bench.opened("overtaken")
    collect, _ = await collected(bench, owner, lane=1)
    step = asyncio.create_task(owner.step([leg]))
    prediction = await bench.call("overtaken", calls.FORWARD, forward(leg))
    apply = Apply(**owner.heading(lane=1), collected=collect.number, move=Move(0.01, 1, 0, is_slow=True))
    assert (await owner.order(apply, [bench.split])).done
    assert await bench.refusal("overtaken", calls.BACKWARD, backward(prediction)) == Reason.LATE_GRADIENT
    assert not (await step).passes and not owner.gradient.any()


async def test_a_gradient_is_refused_once_its_sum_has_been_collected(bench):
    owner, leg = bench.owner(), await bench.opened("closed-out")
    await owner.supply()
    order = a_step(**owner.heading(), sum=1, window_s=120, patience_s=120)
    step = asyncio.create_task(owner.order(order, [bench.split], [leg]))
    prediction = await bench.call("closed-out", calls.FORWARD, forward(leg))
    assert (await owner.order(Collect(**owner.heading(), sum=1, holder=0, first=0, stop=1), [bench.split])).done
    assert await bench.refusal("closed-out", calls.BACKWARD, backward(prediction)) == Reason.LATE_GRADIENT
    assert not (await step).passes


@pytest.mark.parametrize("is_heard", [True, False])
async def test_a_sum_counts_only_if_the_owner_has_heard_of_its_passes(bench, is_heard):
    assert len((await collected(bench, bench.owner(), is_heard=is_heard))[1]) == is_heard


async def test_a_sum_moves_the_weights_once_however_often_that_is_ordered(bench):
    owner, callees = bench.owner(), [Callee(bench.split.name, bench.split.peer_address, [])]
    own = {"collected": (await collected(bench, owner))[0].number, "move": Move(0.01, 1, 0, is_slow=False)}
    apply, read = Apply(**owner.heading(), **own), Read(**owner.heading(), weights=1, layer=0)
    first = [await owner.tree.call(order, callees) for order in (apply, read)]
    assert first[0].probe and first[1].stored.mean
    for weights in 0, 1:
        assert not (await owner.tree.call(Apply(**owner.heading(), weights=weights, **own), callees)).done
    assert [await owner.tree.call(order, callees) for order in (apply, read)] == first


async def test_a_layer_is_read_only_at_the_weights_and_from_the_replica_that_the_order_names(bench):
    async def is_read(owner, **named) -> bool:
        return bool((await owner.order(Read(**owner.heading(), **named), [bench.split])).done)

    earlier, later = bench.owner(cluster="read"), bench.owner(cluster="read")
    await earlier.supply()
    assert await is_read(earlier, layer=0)
    assert not await is_read(earlier, layer=0, weights=1) and not await is_read(earlier, layer=earlier.layers)
    assert not await is_read(later, layer=0)


async def test_a_measurement_is_not_put_off_for_ever_by_more_urgent_work(bench, mishaps):
    async def urgent(owner) -> None:
        while True:
            mishaps.plan("preparing", "waits", 0.02, times=owner.layers)
            owner.parameters += 1e-6
            await owner.supply()

    version = pb.FixedVersion(weights=bench.weights, rank=bench.servers.recipe.version_rank)
    terms = {"server": "split", "codec": Codec.EXACT, "expires_at": bench.servers.ledger.now() + 900}
    ticket = bench.servers.seal.sign(pb.EvaluationTicket(device="patient", versions=[version], **terms))
    await bench.call("patient", calls.EVALUATE, pb.EvaluateRequest(ticket=ticket, examples=1))
    request = pb.PredictRequest(lengths=[5], answers=[2], hidden=forward(bench.leg("patient")).hidden)
    async with running(*(urgent(bench.owner()) for _ in range(6))):
        assert (await bench.call("patient", calls.PREDICT, request)).mean_row
    mishaps.call_off()
