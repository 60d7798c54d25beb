"""A leg through a real split server, over TLS: it equals PEFT on one machine, and nothing else gets through."""

import asyncio
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from dataclasses import dataclass

import numpy as np
import pytest
import pytest_asyncio
from fleettune.store.heads import Head, announce_head

from fleettune.device.training.leg import Leg
from fleettune.ledger import records
from fleettune.ledger.state import Version
from fleettune.model.adapter import VERSION_CODEC, Adapter, pack, unpack
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encode
from fleettune.model.footprint import graph_bytes, pass_bytes, replica_bytes, slot_bytes, version_bytes
from fleettune.model.halves import DeviceHalf
from fleettune.model.recipe import Recipe
from fleettune.split import lanes, versions
from fleettune.store.context import Context
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.seal import Seal
from fleettune.wire.tensors import max_positions
from tests.support.models import random_adapter, random_examples
from tests.support.reference import Products, ReferenceLeg, ReferenceReplica, distance, products
from tests.support.servers import Servers, running_servers

pytestmark = pytest.mark.asyncio(loop_scope="module")
RATE = 1e-3
_legs = itertools.count(1)


@dataclass
class Bench:
    servers: Servers
    split: Context
    version: Adapter
    weights: str

    def ticket(self, device: str, **changes) -> pb.Ticket:
        split = changes.pop("split", self.split)
        fields = {
            "leg": next(_legs), "device": device, "cluster": f"c{next(_legs)}", "version": 7, "weights": self.weights,
            "version_rank": self.servers.recipe.version_rank, "server": split.name, "server_address": split.address,
            "server_boot": split.boot, "cut": 1, "rank": 4, "batch": 4, "max_positions": 192, "codec": Codec.EXACT,
            "rate": RATE, "schedule": pb.Schedule(peak_rate=RATE, progress=0.25),
            "round": 1, "cycle_s": 1, "max_examples": 100, "seconds": 600, "patience_s": 600,
            "expires_at": self.servers.ledger.now() + 600,
        }  # fmt: skip
        return pb.Ticket(**fields | changes)

    def leg(self, device: str, **changes) -> Leg:
        return Leg(self.servers.link(device), self.servers.base, self.servers.seal.sign(self.ticket(device, **changes)))

    async def call(self, device: str, call, request, role: str = "device"):
        return await asyncio.to_thread(self.servers.link(device, role).call, self.split.address, call, request, 30)

    async def step(self, device: str, request: pb.ForwardRequest) -> pb.BackwardReply:
        return await self.call(device, calls.BACKWARD, backward(await self.call(device, calls.FORWARD, request)))

    async def stored(self, cluster: str) -> tuple[list[records.ReplicaUpdate], Products]:
        """That cluster's updates in the log, and their sum."""
        store, config, updates = self.servers.store, self.servers.base.config, []
        last = await store.log.last_sequence()
        async with aclosing(store.log.follow(0)) as entries:
            async for entry in entries:
                record = records.decode(entry.data).record
                if isinstance(record, records.ReplicaUpdate) and record.cluster == cluster:
                    updates.append(record)
                if entry.sequence == last:
                    break
        shape = config, range(1, config.layers), 2 * self.servers.recipe.version_rank, Codec.EXACT
        parts = [products(unpack(await store.blobs.get(update.factors), *shape)) for update in updates]
        return updates, {key: sum(part[key] for part in parts) for key in parts[0]}

    async def refusal(self, device: str, call, request) -> Reason:
        with pytest.raises(Refused) as refusal:
            await self.call(device, call, request)
        return refusal.value.reason


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def bench(tmp_path_factory):
    async with running_servers(tmp_path_factory.mktemp("leg")) as servers:
        _, split = await asyncio.gather(servers.start("coordinator", "coordinator"), servers.start("split", "split"))
        config, rank = servers.base.config, servers.recipe.version_rank
        packed = pack(random_adapter(config, rank), VERSION_CODEC)
        version = unpack(packed, config, range(config.layers), rank, VERSION_CODEC)
        yield Bench(servers, split, version, await servers.store.blobs.put("test.0", packed))


def forward(leg: Leg, /, step: int = 0, fill: float = 0.5, lengths=(5,), answers=(2,), **stamp) -> pb.ForwardRequest:
    own = {"leg": leg.ticket.leg, "version": leg.ticket.version, "step": step}
    hidden = encode(np.full((sum(lengths), 128), fill, np.float32), Codec.EXACT)
    return pb.ForwardRequest(stamp=pb.Stamp(**own | stamp), lengths=lengths, answers=answers, hidden=hidden)


def backward(asked: pb.ForwardRequest | pb.ForwardReply, fill: float = 0.01) -> pb.BackwardRequest:
    gradient = np.full((2, 128), fill, np.float32)
    return pb.BackwardRequest(stamp=asked.stamp, gradient=encode(gradient, Codec.EXACT))


@pytest.mark.parametrize("rank", [4, 8, 16])
@pytest.mark.parametrize("cut", [1, 2, 3, 4, 5])
async def test_a_leg_equals_peft_on_one_machine(bench: Bench, cut: int, rank: int):
    servers, config = bench.servers, bench.servers.base.config
    steps = [random_examples(config, 4, seed) for seed in range(4)]
    steps[1::2] = [[(np.r_[1:9, ids], answer) for ids, answer in examples] for examples in steps[1::2]]  # shared text
    leg = bench.leg("a", cut=cut, rank=rank)
    update = await asyncio.to_thread(leg.run, map(Batch.as_tree, steps))
    receipt = servers.seal.verify(update.receipt, pb.Receipt, "a")
    updates, shared = await bench.stored(leg.ticket.cluster)

    replica, expected = ReferenceReplica(bench.version, RATE), []
    reference = ReferenceLeg(servers.base.folder, bench.version, cut, rank, RATE, replica)
    for examples in steps:
        expected.append(reference.step(examples))
        replica.step()
    assert leg.losses == pytest.approx(expected, rel=1e-3)
    assert (
        distance(products(unpack(update.factors, config, range(cut), 2 * rank, Codec.EXACT)), reference.change()) < 0.03
    )
    assert distance(shared, replica.change()) < 0.03
    assert (receipt.steps, receipt.examples) == (4, 16) == (4, sum(u.legs[0].examples for u in updates))
    assert receipt.tokens == sum(len(ids) for examples in steps for ids, _ in examples)


async def test_devices_on_one_replica_equal_peft_on_their_joined_batches(bench: Bench, monkeypatch):
    monkeypatch.setattr(lanes, "FASTEST_LANE_S", 600)
    monkeypatch.setattr("fleettune.model.server_half.MOST_OVER_MEDIAN", 100)
    base, plans, together = bench.servers.base, [(1, 4), (1, 4), (2, 8), (3, 16)], threading.Barrier(4, timeout=120)
    loss = DeviceHalf.loss
    monkeypatch.setattr(DeviceHalf, "loss", lambda *arguments: (together.wait(), loss(*arguments))[1])
    legs = [bench.leg(f"shared-{at}", cluster="joined", cut=cut, rank=rank) for at, (cut, rank) in enumerate(plans)]
    batches = [[random_examples(base.config, 4, 10 * at + step) for step in range(4)] for at in range(4)]
    await asyncio.to_thread((faulty := bench.leg("faulty", cluster="joined")).open)
    with ThreadPoolExecutor(4) as threads:
        *_, reason = await asyncio.gather(
            *(
                asyncio.wrap_future(threads.submit(leg.run, map(Batch.of, own)))
                for leg, own in zip(legs, batches, strict=True)
            ),
            bench.refusal("faulty", calls.FORWARD, forward(faulty, fill=np.nan)),
        )
    assert reason == Reason.NOT_FINITE
    assert len({tuple((stamp.replica, stamp.replica_step) for stamp in leg.applied) for leg in legs}) == 1

    replica = ReferenceReplica(bench.version, RATE)
    references = [ReferenceLeg(base.folder, bench.version, *plan, RATE, replica) for plan in plans]
    for step in range(4):
        expected = [reference.step(own[step]) for reference, own in zip(references, batches, strict=True)]
        assert [leg.losses[step] for leg in legs] == pytest.approx(expected, rel=1e-3)
        replica.step()
    assert distance((await bench.stored("joined"))[1], replica.change()) < 0.03


async def test_a_light_leg_skips_its_own_layers_and_the_server_half_still_learns_from_every_step(bench: Bench):
    base, leg = bench.servers.base, bench.leg("light", skips=2)
    steps = [random_examples(base.config, 4, seed) for seed in range(5)]
    update = await asyncio.to_thread(leg.run, map(Batch.of, steps))

    replica, losses = ReferenceReplica(bench.version, RATE), []
    reference = ReferenceLeg(base.folder, bench.version, 1, 4, RATE, replica)
    for step, examples in enumerate(steps):
        losses.append(reference.step(examples, own_layers=step in (0, 3)))
        replica.step()
    assert update.steps == 5 and leg.losses == pytest.approx(losses[::3], rel=1e-3)
    assert distance(products(unpack(update.factors, base.config, range(1), 8, Codec.EXACT)), reference.change()) < 0.03
    assert distance((await bench.stored(leg.ticket.cluster))[1], replica.change()) < 0.03

    await asyncio.to_thread((leg := bench.leg("light", skips=2)).open)
    assert (await bench.step("light", forward(leg))).gradient
    skipped = await bench.call("light", calls.FORWARD, forward(leg, 1))
    assert not skipped.hidden and not (await bench.call("light", calls.BACKWARD, backward(skipped))).gradient


async def test_a_late_gradient_is_refused_and_its_device_goes_on_in_a_slower_lane(bench: Bench):
    late, prompt = bench.leg("late", cluster="pair"), bench.leg("prompt", cluster="pair")
    for leg in late, prompt:
        await asyncio.to_thread(leg.open)
    stale = await bench.call("late", calls.FORWARD, forward(late))
    for step in range(2):
        await bench.step("prompt", forward(prompt, step))
    for _ in range(2):
        assert await bench.refusal("late", calls.BACKWARD, backward(stale)) == Reason.LATE_GRADIENT

    again = await bench.call("late", calls.FORWARD, forward(late))
    assert again.stamp.replica != stale.stamp.replica
    assert await bench.refusal("late", calls.BACKWARD, backward(stale)) == Reason.STALE_STAMP
    await bench.call("late", calls.BACKWARD, backward(again))
    await bench.call("late", calls.CLOSE, pb.CloseRequest(stamp=forward(late, 1).stamp))
    updates, _ = await bench.stored("pair")
    stored = [(update.replica, each.steps) for update in updates for each in update.legs if each.device == "late"]
    assert stored == [(again.stamp.replica, (again.stamp.replica_step,))]


async def test_a_replica_adopts_a_new_version_but_only_between_steps(bench: Bench):
    servers, leg = bench.servers, bench.leg("h", schedule=pb.Schedule())
    await asyncio.to_thread(leg.open)
    before = await bench.call("h", calls.FORWARD, forward(leg))
    newer = {key: (a_RI, -b_RO) for key, (a_RI, b_RO) in bench.version.items()}
    version = Version(8, 1, await servers.store.blobs.put("test.1", pack(newer, VERSION_CODEC)), 32)
    await announce_head(servers.store, Head(leg.ticket.cluster, version, 1e18, 0.0, 0.0, 0.0, 0.0))
    await asyncio.sleep(1)
    first = await bench.call("h", calls.BACKWARD, backward(before))

    await asyncio.to_thread((unmoved := bench.leg("i", schedule=pb.Schedule())).open)
    assert first.gradient == (await bench.step("i", forward(unmoved))).gradient
    async with asyncio.timeout(60):
        for step in itertools.count(1):
            if (await bench.step("h", forward(leg, step, lengths=(5,)))).gradient != first.gradient:
                break
            await asyncio.sleep(0.5)


async def test_a_replica_cools_down_by_its_own_count_of_examples_and_tells_its_devices(bench: Bench):
    leg = bench.leg("k", schedule=pb.Schedule(peak_rate=1e-3, progress=0.4, progress_per_example=0.2))
    await asyncio.to_thread(leg.open)
    rates = [(await bench.step("k", forward(leg, step))).rate for step in range(4)]
    assert rates == pytest.approx([1e-3 * Recipe().share_of_peak(progress) for progress in (0.6, 0.8, 1, 1)], rel=1e-3)


async def test_a_gradient_that_no_label_could_give_ends_the_leg(bench: Bench):
    await asyncio.to_thread((leg := bench.leg("j")).open)
    reply = await bench.call("j", calls.FORWARD, forward(leg))
    assert await bench.refusal("j", calls.BACKWARD, backward(reply, 5.0)) == Reason.IMPOSSIBLE_GRADIENT
    assert await bench.refusal("j", calls.BACKWARD, backward(reply)) == Reason.NO_SLOT


async def test_a_repeat_gets_the_same_reply_and_anything_else_out_of_turn_is_refused(bench: Bench):
    leg = bench.leg("b")
    await asyncio.to_thread(leg.open)
    first = forward(leg)
    for wrong in forward(leg, step=1), forward(leg, version=6), forward(leg, leg=0):
        assert await bench.refusal("b", calls.FORWARD, wrong) == Reason.STALE_STAMP
    assert await bench.refusal("b", calls.BACKWARD, backward(first)) == Reason.STALE_STAMP

    reply = await bench.call("b", calls.FORWARD, first)
    assert reply == await bench.call("b", calls.FORWARD, first)
    for field in "replica", "replica_step":
        other = backward(reply)
        setattr(other.stamp, field, getattr(other.stamp, field) + 1)
        assert await bench.refusal("b", calls.BACKWARD, other) == Reason.STALE_STAMP
    assert await bench.refusal("b", calls.FORWARD, forward(leg, fill=0.7)) == Reason.STALE_STAMP
    assert await bench.call("b", calls.BACKWARD, backward(reply)) == await bench.call(
        "b", calls.BACKWARD, backward(reply)
    )
    assert await bench.refusal("b", calls.FORWARD, first) == Reason.STALE_STAMP

    assert await bench.refusal("b", calls.CLOSE, pb.CloseRequest(stamp=first.stamp)) == Reason.STALE_STAMP
    close = pb.CloseRequest(stamp=forward(leg, step=1).stamp)
    receipt = (await bench.call("b", calls.CLOSE, close)).receipt
    assert (await bench.call("b", calls.CLOSE, close)).receipt == receipt
    assert pb.Receipt.FromString(receipt.body).steps == 1


async def test_a_device_cannot_send_more_than_its_ticket_or_anything_not_finite(bench: Bench):
    leg = bench.leg("c", max_examples=2)
    await asyncio.to_thread(leg.open)
    assert (
        await bench.refusal("c", calls.FORWARD, forward(leg, lengths=(3, 3, 3), answers=(1, 1, 1)))
        == Reason.OVER_TICKET
    )
    assert await bench.refusal("c", calls.FORWARD, forward(leg, lengths=(99, 99), answers=(1, 1))) == Reason.OVER_TICKET
    assert await bench.refusal("c", calls.FORWARD, forward(leg, answers=(6,))) == Reason.MALFORMED
    for lengths, shared in ((5, 6), [1, 0]), ((5, 9), [0, 6]), ((5, 6), [0, 5]), ((5, 6), [0]), ((5, 6), [0, 0, 0]):
        (request := forward(leg, lengths=lengths, answers=(2, 2))).shared.extend(shared)
        request.hidden = request.hidden[4 * 128 * sum(shared) :]
        assert await bench.refusal("c", calls.FORWARD, request) == Reason.MALFORMED
    assert await bench.refusal("c", calls.FORWARD, forward(leg, fill=np.nan)) == Reason.NOT_FINITE


async def test_a_ticket_serves_one_device_on_one_server_once(bench: Bench):
    def opening(ticket: pb.Ticket, seal: Seal = bench.servers.seal) -> pb.OpenRequest:
        return pb.OpenRequest(ticket=seal.sign(ticket))

    assert await bench.refusal("thief", calls.OPEN, opening(bench.ticket("d"))) == Reason.NOT_YOURS
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d"), Seal(b"guess"))) == Reason.FORGED
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d", server_boot=1))) == Reason.NO_SLOT
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d", expires_at=1))) == Reason.EXPIRED

    leg = bench.leg("d")
    await asyncio.to_thread(leg.open)
    assert await bench.refusal("thief", calls.FORWARD, forward(leg)) == Reason.NO_SLOT
    await asyncio.to_thread(bench.leg("d").open)
    assert await bench.refusal("d", calls.OPEN, opening(leg.ticket)) == Reason.EXPIRED


async def test_only_a_device_certificate_gets_in(bench: Bench):
    with pytest.raises(TryAgain):
        await bench.call(
            "e", calls.OPEN, pb.OpenRequest(ticket=bench.servers.seal.sign(bench.ticket("e"))), role="split"
        )


async def test_slots_are_admitted_by_bytes_and_a_silent_device_loses_its_own(bench: Bench):
    config, recipe = bench.servers.base.config, bench.servers.recipe
    positions, rank = max_positions(recipe.batch, 192), recipe.version_rank
    fixed = graph_bytes(config, 1, positions) + pass_bytes(config, positions) + replica_bytes(config, rank)
    fixed += versions.KEPT * version_bytes(config, rank)
    ten_slots = 10 * slot_bytes(config, 768, Codec.EXACT)
    small = await bench.servers.start("split", "small", budget_mb=(fixed + ten_slots) >> 20)
    assigned = []
    with pytest.raises(TryAgain, match="every slot is taken"):
        for index in range(40):
            assigned.append(
                leg := bench.leg(f"f{index}", split=small, cluster="full", max_positions=768, patience_s=20)
            )
            await asyncio.to_thread(leg.open)
    assert 2 <= len(assigned) <= 10

    await asyncio.sleep(21)
    await asyncio.to_thread(bench.leg("g", split=small, cluster="full").open)
