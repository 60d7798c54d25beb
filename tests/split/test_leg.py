"""A leg through a real split server, over TLS: it equals PEFT on one machine, and nothing else gets through."""

import asyncio
import itertools
from dataclasses import dataclass, replace

import numpy as np
import pytest
import pytest_asyncio
import torch
from fleettune.model.gpu.engine import GpuEngine

from fleettune.device.leg import Leg
from fleettune.model.adapter import VERSION_CODEC, Adapter, pack, unpack
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encode
from fleettune.model.footprint import graph_bytes, seat_bytes, start_bytes
from fleettune.store.context import Context
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.seal import Seal
from fleettune.wire.tensors import max_positions
from tests.support.models import random_adapter, random_examples
from tests.support.reference import ReferenceLeg, distance, products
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
            "leg": next(_legs), "device": device, "cluster": "c1", "version": 7, "weights": self.weights,
            "version_rank": self.servers.recipe.version_rank, "server": split.name, "server_address": split.address,
            "server_boot": split.boot, "cut": 1, "rank": 4, "batch": 4, "max_positions": 192, "codec": Codec.EXACT,
            "rate": RATE, "max_examples": 100, "seconds": 600, "patience_s": 600,
            "expires_at": self.servers.ledger.now() + 600,
        }  # fmt: skip
        return pb.Ticket(**fields | changes)

    def leg(self, device: str, **changes) -> Leg:
        return Leg(self.servers.link(device), self.servers.base, self.servers.seal.sign(self.ticket(device, **changes)))

    async def call(self, device: str, call, request, role: str = "device"):
        return await asyncio.to_thread(self.servers.link(device, role).call, self.split.address, call, request, 30)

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


def backward(request: pb.ForwardRequest) -> pb.BackwardRequest:
    gradient = np.full((sum(request.answers), 128), 0.01, np.float32)
    return pb.BackwardRequest(stamp=request.stamp, gradient=encode(gradient, Codec.EXACT))


@pytest.mark.parametrize("rank", [4, 8, 16])
@pytest.mark.parametrize("cut", [1, 2, 3, 4, 5])
async def test_a_leg_equals_peft_on_one_machine(bench: Bench, cut: int, rank: int):
    servers, config = bench.servers, bench.servers.base.config
    steps = [random_examples(config, 4, seed) for seed in range(4)]
    leg = bench.leg("a", cut=cut, rank=rank)
    update = await asyncio.to_thread(leg.run, map(Batch.of, steps))
    receipt = servers.seal.verify(update.receipt, pb.Receipt, "a")
    server_half, server_rank = await servers.store.blobs.get(receipt.server_half), servers.recipe.server_rank
    change = unpack(update.factors, config, range(cut), 2 * rank, Codec.EXACT)
    change |= unpack(server_half, config, range(cut, config.layers), 2 * server_rank, Codec.EXACT)

    reference = ReferenceLeg(servers.base.folder, bench.version, cut, rank, server_rank, RATE)
    assert leg.losses == pytest.approx([reference.step(examples) for examples in steps], rel=1e-3)
    assert distance(products(change), reference.change()) < 0.03
    assert (receipt.steps, receipt.examples) == (4, 16)
    assert receipt.tokens == sum(len(ids) for examples in steps for ids, _ in examples)


async def test_a_batching_engine_serves_legs_at_once_and_refuses_a_nan_among_them(bench: Bench, monkeypatch):
    servers = bench.servers
    engine = GpuEngine(servers.base, 192, "cpu", torch.float32)
    monkeypatch.setattr("fleettune.split.server.choose_engine", lambda _, settings: (engine, settings))
    batching = replace(bench, split=await servers.start("split", "batching"))
    steps = [random_examples(servers.base.config, 4, seed) for seed in range(3)]
    legs = {cut: batching.leg(f"cut-{cut}", cut=cut) for cut in (1, 2, 4)}
    await asyncio.to_thread((faulty := batching.leg("faulty")).open)
    *_, reason = await asyncio.gather(
        *(asyncio.to_thread(leg.run, map(Batch.of, steps)) for leg in legs.values()),
        batching.refusal("faulty", calls.FORWARD, forward(faulty, fill=np.nan)),
    )
    assert reason == Reason.NOT_FINITE
    for cut, leg in legs.items():
        reference = ReferenceLeg(servers.base.folder, bench.version, cut, 4, servers.recipe.server_rank, RATE)
        assert leg.losses == pytest.approx([reference.step(examples) for examples in steps], rel=1e-3)


async def test_a_repeat_gets_the_same_reply_and_anything_else_out_of_turn_is_refused(bench: Bench):
    leg = bench.leg("b")
    await asyncio.to_thread(leg.open)
    first = forward(leg)
    for wrong in forward(leg, step=1), forward(leg, version=6), forward(leg, leg=0):
        assert await bench.refusal("b", calls.FORWARD, wrong) == Reason.STALE_STAMP
    assert await bench.refusal("b", calls.BACKWARD, backward(first)) == Reason.STALE_STAMP

    assert await bench.call("b", calls.FORWARD, first) == await bench.call("b", calls.FORWARD, first)
    assert await bench.refusal("b", calls.FORWARD, forward(leg, fill=0.7)) == Reason.STALE_STAMP
    assert await bench.call("b", calls.BACKWARD, backward(first)) == await bench.call(
        "b", calls.BACKWARD, backward(first)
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
    assert await bench.refusal("c", calls.FORWARD, forward(leg, fill=np.nan)) == Reason.NOT_FINITE


async def test_a_ticket_serves_one_device_on_one_server_once(bench: Bench):
    def opening(ticket: pb.Ticket, seal: Seal = bench.servers.seal) -> pb.OpenRequest:
        return pb.OpenRequest(ticket=seal.sign(ticket))

    assert await bench.refusal("thief", calls.OPEN, opening(bench.ticket("d"))) == Reason.NOT_YOURS
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d"), Seal(b"guess"))) == Reason.FORGED
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d", server_boot=1))) == Reason.NO_SEAT
    assert await bench.refusal("d", calls.OPEN, opening(bench.ticket("d", expires_at=1))) == Reason.EXPIRED

    leg = bench.leg("d")
    await asyncio.to_thread(leg.open)
    assert await bench.refusal("thief", calls.FORWARD, forward(leg)) == Reason.NO_SEAT
    await asyncio.to_thread(bench.leg("d").open)
    assert await bench.refusal("d", calls.OPEN, opening(leg.ticket)) == Reason.EXPIRED


async def test_only_a_device_certificate_gets_in(bench: Bench):
    with pytest.raises(TryAgain):
        await bench.call(
            "e", calls.OPEN, pb.OpenRequest(ticket=bench.servers.seal.sign(bench.ticket("e"))), role="split"
        )


async def test_seats_are_admitted_by_bytes_and_a_silent_device_loses_its_own(bench: Bench):
    config, recipe = bench.servers.base.config, bench.servers.recipe
    fixed = graph_bytes(config, 1, max_positions(recipe.batch, 192)) + start_bytes(config, recipe.version_rank)
    ten_seats = 10 * seat_bytes(config, 1, recipe.server_rank, 768)
    small = await bench.servers.start("split", "small", budget_mb=(fixed + ten_seats) >> 20)
    seated = []
    with pytest.raises(TryAgain, match="every seat is taken"):
        for index in range(40):
            seated.append(leg := bench.leg(f"f{index}", split=small, max_positions=768, patience_s=20))
            await asyncio.to_thread(leg.open)
    assert 2 <= len(seated) <= 10

    await asyncio.sleep(21)
    await asyncio.to_thread(bench.leg("g", split=small).open)
