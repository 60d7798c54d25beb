"""Real workers step a replica as PEFT and one process would, on exactly the passes that they name, whatever fails."""

import asyncio
import itertools

import pytest
import pytest_asyncio

from fleettune.aggregator import holders
from fleettune.model.codec import Codec
from fleettune.model.replica import Move
from fleettune.split import slot
from fleettune.split.worker.trays import LEAST_BYTES, Trays
from fleettune.store.context import running
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason
from fleettune.wire.steps import Apply, Callee, Collect, Read
from tests.support.mishaps import Mishaps
from tests.support.orders import a_step
from tests.support.servers import is_alive, worker_processes
from tests.support.split_bench import backward, forward, running_bench
from tests.support.worker_cluster import DEVICES, ROUNDING, Cluster, collected

pytestmark = pytest.mark.asyncio(loop_scope="module")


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


@pytest.mark.parametrize(
    ("servers", "is_sharded"),
    [(["split"], False), (["left", "right"], False), (["split", "left"], False), (["split", "left", "right"], True)],
    ids=["one engine", "three engines", "two workers", "two holders"],
)
async def test_steps_equal_peft_in_one_process(bench, monkeypatch, servers, is_sharded):
    monkeypatch.setattr(holders, "LEAST_SHARD_BYTES", 1 if is_sharded else 1 << 40)
    cluster = Cluster(bench, *servers)
    assert [await cluster.step() for _ in range(3)] == [DEVICES] * 3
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


async def test_a_gradient_is_refused_if_other_weights_have_been_loaded_since_its_prediction(bench):
    owner, leg = bench.owner(), await bench.opened("overtaken")
    step = asyncio.create_task(owner.step([leg]))
    prediction = await bench.call("overtaken", calls.FORWARD, forward(leg))
    owner.parameters *= 1.5
    await owner.supply()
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
    collect, passes = await collected(bench, owner)
    own = {"collected": collect.number, "passes": passes, "move": Move(0.01, 1, 0)}
    apply, read = Apply(**owner.heading(), **own), Read(**owner.heading(), weights=1, layer=0)
    first = [await owner.tree.call(order, callees) for order in (apply, read)]
    assert first[0].probe and first[1].stored.mean
    for weights in 0, 1:
        assert not (await owner.tree.call(Apply(**owner.heading(), weights=weights, **own), callees)).done
    assert [await owner.tree.call(order, callees) for order in (apply, read)] == first


async def test_a_holder_steps_only_on_a_sum_that_has_exactly_the_passes_that_the_order_names(bench):
    collect, passes = await collected(bench, owner := bench.owner())
    for named in [], 2 * passes, [*passes, (0, 0)], passes:
        apply = Apply(**owner.heading(), collected=collect.number, passes=named, move=Move(0.01, 1, 0))
        assert bool((await owner.order(apply, [bench.split])).done) == (named == passes)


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
        assert (await bench.call("patient", calls.PREDICT, request)).log_sum_exp
    mishaps.call_off()
