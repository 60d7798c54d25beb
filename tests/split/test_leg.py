"""A leg through a real split server, over TLS: it equals PEFT on one machine, and nothing else gets through."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
import pytest_asyncio

from fleettune.device.training.leg import Leg
from fleettune.model.adapter import unpack
from fleettune.model.batch import Batch, Branch, sequences_of, size_of
from fleettune.model.codec import Codec
from fleettune.split import slot
from fleettune.store.context import Vitals
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import _key_in
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.seal import Seal
from fleettune.wire.steps import MOST_PATIENCE_S, Callee, LegProgress
from tests.support.models import random_examples
from tests.support.orders import a_step
from tests.support.reference import Reference, distance, products
from tests.support.split_bench import Bench, backward, forward, running_bench

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def bench(tmp_path_factory):
    async with running_bench(tmp_path_factory.mktemp("leg")) as bench:
        yield bench


def assert_close(ours: np.ndarray, theirs: np.ndarray) -> None:
    assert np.linalg.norm(ours - theirs) < 0.01 * np.linalg.norm(theirs)


@pytest.mark.parametrize("skips", [0, 2])
async def test_a_leg_equals_peft_on_one_machine(bench: Bench, skips: int):
    servers, config, rank = bench.servers, bench.servers.base.config, bench.servers.recipe.version_rank
    passes = [random_examples(config, 4, seed) for seed in range(4)]
    passes[1::2] = [[(np.r_[1:9, ids], answer) for ids, answer in examples] for examples in passes[1::2]]  # shared text
    leg, owner = bench.leg("a", rank=rank, skips=skips), bench.owner()
    async with owner.stepping(leg):
        update = await asyncio.to_thread(leg.run, map(Batch.as_tree, passes))

    losses, upper, lowers = bench.expected(passes)
    assert update.loss == pytest.approx(np.mean(losses[:: 1 + skips]), rel=1e-3)
    assert_close(owner.gradient, upper)
    change = Reference(servers.base.folder, bench.version, 1).change(lowers[:: 1 + skips], [*range(rank)])
    assert distance(products(unpack(update.factors, config, range(1), 2 * rank, Codec.EXACT)), change) < 0.03
    receipt = servers.seal.verify(update.receipt, pb.Receipt, "a")
    assert (receipt.steps, receipt.examples) == (4, 16)
    assert receipt.tokens == sum(len(ids) for examples in passes for ids, _ in examples)


async def test_a_leg_trains_each_branch_and_counts_its_example_once(bench: Bench):
    servers, branches = bench.servers, (Branch(7, [20, 21, 22], 2, ()), Branch(3, [30, 31], 1, ()))
    examples = [(np.r_[1:9, ids], answer, (), branches) for ids, answer in random_examples(servers.base.config, 4)]
    leg, owner = bench.leg("branching", rank=servers.recipe.version_rank), bench.owner()
    async with owner.stepping(leg):
        update = await asyncio.to_thread(leg.run, iter([Batch.as_tree(examples)]))

    [loss], upper, _ = bench.expected([[each[:2] for example in examples for each in sequences_of(example)]])
    assert update.loss == pytest.approx(loss, rel=1e-3)
    assert_close(owner.gradient, upper / 3)  # its length and its weight each go by the root of 4 examples, not 12
    receipt = servers.seal.verify(update.receipt, pb.Receipt, "branching")
    assert (receipt.examples, receipt.tokens) == (4, sum(map(size_of, examples)))


async def test_a_leg_that_is_cut_off_hands_in_only_the_passes_that_its_receipt_counts(bench: Bench):
    servers, config, rank = bench.servers, bench.servers.base.config, bench.servers.recipe.version_rank
    passes = [random_examples(config, 4, seed) for seed in range(3)]

    def until_cut_off():
        yield from map(Batch.of, passes)
        raise TryAgain("the split server is gone")

    leg, owner = bench.leg("cut-off", rank=rank), bench.owner()
    async with owner.stepping(leg):
        update = await asyncio.to_thread(leg.run, until_cut_off())

    assert (leg.steps, servers.seal.verify(update.receipt, pb.Receipt, "cut-off").steps) == (3, 2)
    losses, _, lowers = bench.expected(passes[:2])
    change = Reference(servers.base.folder, bench.version, 1).change(lowers, [*range(rank)])
    assert distance(products(unpack(update.factors, config, range(1), 2 * rank, Codec.EXACT)), change) < 0.03
    assert update.loss == pytest.approx(np.mean(losses), rel=1e-3)


@pytest.mark.parametrize(("recounted", "handed_in"), [(3, 3), (1, 2)], ids=["all are stored", "a ledger is behind"])
async def test_a_recount_adds_passes_to_an_update_and_takes_none_out(bench: Bench, recounted, handed_in):
    servers, config, rank = bench.servers, bench.servers.base.config, bench.servers.recipe.version_rank
    passes = [random_examples(config, 4, seed) for seed in range(3)]

    def until_cut_off():
        yield from map(Batch.of, passes)
        raise TryAgain("the split server is gone")

    leg, owner = bench.leg(f"recounted-{recounted}", rank=rank), bench.owner()
    receipt = servers.seal.sign(pb.Receipt(steps=recounted))
    async with owner.stepping(leg):
        update = await asyncio.to_thread(leg.run, until_cut_off(), recount=lambda *_: receipt)

    assert pb.Receipt.FromString(update.receipt.body).steps == handed_in
    _, _, lowers = bench.expected(passes[:handed_in])
    change = Reference(servers.base.folder, bench.version, 1).change(lowers, [*range(rank)])
    assert distance(products(unpack(update.factors, config, range(1), 2 * rank, Codec.EXACT)), change) < 0.03


async def test_a_step_down_a_deep_tree_equals_peft_without_a_dead_worker_or_a_bad_tensor(bench: Bench):
    others = await asyncio.gather(*(bench.servers.start("split", f"deep-{at}", machine=f"m{at}") for at in range(2)))
    dead = replace(bench.split, credentials=replace(bench.split.credentials, name="dead"), peer_address="127.0.0.1:1")
    dead = replace(dead, vitals=Vitals())
    owner, plans = bench.owner(dead, bench.split, dead, *others), [bench.split, bench.split, *others]
    legs = [bench.leg(f"shared-{at}", split=split, rank=4 << at) for at, split in enumerate(plans)]
    halves = [await asyncio.to_thread(leg.open) for leg in legs]
    passes = [random_examples(bench.servers.base.config, 1 + at, at) for at in range(4)]
    faulty = await bench.opened("faulty")
    with ThreadPoolExecutor(4) as threads:
        steps = [
            threads.submit(leg.step, *rest) for leg, *rest in zip(legs, halves, map(Batch.of, passes), strict=True)
        ]
        total, reason, *_ = await asyncio.gather(
            owner.step([*legs, faulty]),
            bench.refusal("faulty", calls.FORWARD, forward(faulty, fill=np.nan)),
            *map(asyncio.wrap_future, steps),
        )
    assert (reason, len(set(total.done)), len(total.passes)) == (Reason.NOT_FINITE, 3, 4)
    assert len({(stamp.replica, stamp.replica_step) for leg in legs for stamp in leg.applied}) == 1
    assert_close(owner.gradient, bench.expected(passes)[1])


async def test_many_late_gradients_are_all_refused_and_in_no_sum(bench: Bench):
    owner, legs = bench.owner(), [await bench.opened(f"late-{index}") for index in range(12)]

    async def predictions() -> list[pb.ForwardReply]:
        return [*await asyncio.gather(*(bench.call(leg.ticket.device, calls.FORWARD, forward(leg)) for leg in legs))]

    async def step_until(replies: asyncio.Task, patience_s: float) -> int:
        passes = 0
        while not replies.done():
            passes += len((await owner.step(legs, patience_s, window_s=0.2)).passes)
        return passes

    stale = asyncio.create_task(predictions())
    assert await step_until(stale, patience_s=0.05) == 0
    owner.parameters *= 1.5
    async with owner.stepping(*legs):
        for leg, reply in zip(legs, stale.result(), strict=True):
            for _ in range(2):
                assert await bench.refusal(leg.ticket.device, calls.BACKWARD, backward(reply)) == Reason.LATE_GRADIENT
        assert not owner.gradient.any()
        for leg, reply in zip(legs, stale.result(), strict=True):
            again = await bench.call(name := leg.ticket.device, calls.FORWARD, forward(leg))
            assert again.prediction != reply.prediction
            assert await bench.refusal(name, calls.BACKWARD, backward(reply)) == Reason.STALE_STAMP
            await bench.call(name, calls.BACKWARD, backward(again))
            await bench.call(name, calls.CLOSE, pb.CloseRequest(stamp=forward(leg, 1).stamp))
            assert owner.steps_of[leg.ticket.leg] == [again.stamp.replica_step]


async def test_a_pass_whose_sum_was_lost_is_taken_again_and_counted_once(bench: Bench):
    config, rank = bench.servers.base.config, bench.servers.recipe.version_rank
    owner, leg = bench.owner(), bench.leg("lost", rank=rank)
    passes = [random_examples(config, 3, seed) for seed in range(3)]
    running = asyncio.create_task(asyncio.to_thread(leg.run, map(Batch.of, passes)))
    for lose in False, True:
        while not (await owner.step([leg], window_s=0.2, lose=lose)).passes:
            pass
    async with owner.stepping(leg):
        receipt = pb.Receipt.FromString((update := await running).receipt.body)
    assert ([stamp.step for stamp in leg.applied], receipt.steps, receipt.examples) == ([0, 1, 1, 2], 3, 9)
    _, upper, lowers = bench.expected(passes)
    assert_close(owner.gradient, upper)
    change = Reference(bench.servers.base.folder, bench.version, 1).change(lowers, [*range(rank)])
    assert distance(products(unpack(update.factors, config, range(1), 2 * rank, Codec.EXACT)), change) < 0.03


async def test_a_worker_takes_no_part_in_a_step_at_weights_that_it_lacks(bench: Bench):
    await (owner := bench.owner()).step([])
    for replica, weights, takes_part in (owner.replica, 0, 1), (owner.replica, 1, 0), (owner.replica + 1, 0, 0):
        step = a_step(**owner.heading() | {"replica": replica}, weights=weights, sum=1 << 40)
        assert len((await owner.order(step, [bench.split])).done) == takes_part


async def test_an_old_step_that_a_paused_worker_passes_on_sends_no_device_back(bench: Bench):
    owner, leg = bench.owner(), await bench.opened("haunted")
    await owner.supply()
    old = a_step(**owner.heading())
    await asyncio.gather(owner.step([leg]), bench.step("haunted", forward(leg)))
    second = asyncio.create_task(bench.step("haunted", forward(leg, 1)))
    callee = Callee(bench.split.name, bench.split.peer_address, [LegProgress(leg.ticket.leg, 0, 0)])
    (outcome,) = await owner.tree.gather(old, [callee])
    assert not outcome.passes
    async with owner.stepping(leg):
        assert (await second).stamp.step == 1


async def test_a_device_that_was_once_slower_than_any_step_waits_still_gets_a_step(bench: Bench, monkeypatch):
    monkeypatch.setattr(slot.Slot, "_likely_s", lambda *_: [1e6])
    monkeypatch.setattr(slot.Slot, "turnaround_s", 1e6)
    owner, leg = bench.owner(), await bench.opened("dozed")
    passing = asyncio.create_task(bench.step("dozed", forward(leg)))
    while not (impatient := await owner.step([leg], quick_s=1, slow_s=MOST_PATIENCE_S - 1)).turnarounds_s:
        await asyncio.sleep(0.01)
    assert not impatient.passes
    assert (await owner.step([leg], quick_s=1, slow_s=MOST_PATIENCE_S)).passes and (await passing).gradient


async def test_an_earlier_owner_gets_nothing_and_a_later_one_ends_its_open_step(bench: Bench):
    earlier, later, leg = bench.owner(cluster="parted"), bench.owner(cluster="parted"), await bench.opened("torn")
    open_step = asyncio.create_task(earlier.step([leg]))
    stale = await bench.call("torn", calls.FORWARD, forward(leg))
    async with later.stepping(leg):
        assert not (await open_step).passes
        assert await bench.refusal("torn", calls.BACKWARD, backward(stale)) == Reason.LATE_GRADIENT
        assert not (await earlier.step([leg])).done
        assert (await bench.step("torn", forward(leg))).stamp.replica == later.replica


async def test_a_leg_that_no_step_names_any_more_hands_in_what_is_stored(bench: Bench, monkeypatch):
    owner, leg = bench.owner(), bench.leg("orphan")
    passes = [random_examples(bench.servers.base.config, 3, seed) for seed in range(9)]
    running = asyncio.create_task(asyncio.to_thread(leg.run, map(Batch.of, passes)))
    while owner.counted.total() < 3:
        await owner.step([leg], window_s=0.2)
    monkeypatch.setattr(slot.Slot, "is_unlisted", lambda *_: True)
    receipt = pb.Receipt.FromString((await running).receipt.body)
    assert (leg.failure.reason, receipt.steps, receipt.examples) == (Reason.NO_SLOT, 2, 6)


async def test_a_skipped_pass_gets_neither_the_loss_nor_the_gradient_at_the_cut(bench: Bench):
    async with bench.owner().stepping(leg := await bench.opened("light", skips=2)):
        assert (await bench.step("light", forward(leg))).gradient
        skipped = await bench.call("light", calls.FORWARD, forward(leg, 1))
        assert not skipped.hidden and not (await bench.call("light", calls.BACKWARD, backward(skipped))).gradient


@pytest.mark.parametrize("role", ["device", "coordinator", "operator"])
async def test_only_aggregators_and_split_servers_may_call_a_step(bench: Bench, role: str):
    await (owner := bench.owner()).supply()
    assert not (await bench.owner(role=role).order(step := a_step(**owner.heading()), [bench.split])).done
    assert (await owner.order(step, [bench.split])).done


@pytest_asyncio.fixture(loop_scope="module")
async def stepped(bench: Bench):
    """An open leg of the device "b", which an owner steps."""
    async with bench.owner().stepping(leg := await bench.opened("b", max_examples=2)):
        yield leg


async def test_a_gradient_that_no_label_could_give_ends_the_leg(bench: Bench, stepped: Leg):
    reply = await bench.call("b", calls.FORWARD, forward(stepped))
    assert await bench.refusal("b", calls.BACKWARD, backward(reply, 5.0)) == Reason.IMPOSSIBLE_GRADIENT
    assert await bench.refusal("b", calls.BACKWARD, backward(reply)) == Reason.NO_SLOT


async def test_a_repeat_gets_the_same_reply_and_anything_else_out_of_turn_is_refused(bench: Bench, stepped: Leg):
    first = forward(leg := stepped)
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


async def test_a_device_cannot_send_more_than_its_ticket_or_anything_not_finite(bench: Bench, stepped: Leg):
    leg = stepped
    assert (
        await bench.refusal("b", calls.FORWARD, forward(leg, lengths=(3, 3, 3), answers=(1, 1, 1)))
        == Reason.OVER_TICKET
    )
    assert await bench.refusal("b", calls.FORWARD, forward(leg, lengths=(99, 99), answers=(1, 1))) == Reason.OVER_TICKET
    assert await bench.refusal("b", calls.FORWARD, forward(leg, answers=(6,))) == Reason.MALFORMED
    for lengths, shared in ((5, 6), [1, 0]), ((5, 9), [0, 6]), ((5, 6), [0, 5]), ((5, 6), [0]), ((5, 6), [0, 0, 0]):
        (request := forward(leg, lengths=lengths, answers=(2, 2))).shared.extend(shared)
        request.hidden = request.hidden[4 * 128 * sum(shared) :]
        assert await bench.refusal("b", calls.FORWARD, request) == Reason.MALFORMED
    for branches in [0], [2], [1, 1]:
        (request := forward(leg, lengths=(5, 6), answers=(2, 2))).branches.extend(branches)
        assert await bench.refusal("b", calls.FORWARD, request) == Reason.MALFORMED
    assert await bench.refusal("b", calls.FORWARD, forward(leg, fill=np.nan)) == Reason.NOT_FINITE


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


async def test_a_replaced_key_gets_nothing_of_its_successors_leg(bench: Bench):
    stolen = bench.servers.trio.authority.issue("device", "robbed")
    keys, thief, seal = [_key_in(stolen.certificate_pem)], GrpcLink(stolen), bench.servers.seal

    async def is_refused(call, request) -> bool:
        with pytest.raises(Refused) as refusal:
            await asyncio.to_thread(thief.call, bench.split.address, call, request, 30)
        return refusal.value.reason == Reason.NOT_YOURS

    async with bench.owner().stepping(leg := await bench.opened("robbed", replaced_keys=keys)):
        assert await is_refused(calls.OPEN, pb.OpenRequest(ticket=seal.sign(leg.ticket)))
        assert await is_refused(calls.FORWARD, forward(leg))
        reply = await bench.call("robbed", calls.FORWARD, forward(leg))
        assert await is_refused(calls.BACKWARD, backward(reply))
        await bench.call("robbed", calls.BACKWARD, backward(reply))
        close = pb.CloseRequest(stamp=forward(leg, 1).stamp)
        assert await is_refused(calls.CLOSE, close)
        await bench.call("robbed", calls.CLOSE, close)
        assert await is_refused(calls.CLOSE, close)
    versions, until = [pb.FixedVersion(rank=leg.ticket.version_rank)], leg.ticket.expires_at
    ticket = pb.EvaluationTicket(
        device="robbed", versions=versions, server="split", expires_at=until, replaced_keys=keys
    )
    evaluate = pb.EvaluateRequest(ticket=seal.sign(ticket), examples=1)
    assert await is_refused(calls.EVALUATE, evaluate)
    await bench.call("robbed", calls.EVALUATE, evaluate)
    assert await is_refused(calls.PREDICT, pb.PredictRequest())


async def test_only_a_device_certificate_gets_in(bench: Bench):
    with pytest.raises(TryAgain):
        await bench.call(
            "e", calls.OPEN, pb.OpenRequest(ticket=bench.servers.seal.sign(bench.ticket("e"))), role="split"
        )


async def test_slots_are_admitted_by_bytes_and_a_silent_device_loses_its_own(bench: Bench, monkeypatch):
    small = await bench.servers.start("split", "small", budget_mb=120)
    assigned = []
    monkeypatch.setattr(slot, "UNLISTED_S", 600)
    with pytest.raises(TryAgain, match="every slot is taken"):
        for index in range(40):
            assigned.append(await bench.opened(f"f{index}", split=small))
    assert 2 <= len(assigned) == small.vitals.member.slots

    monkeypatch.setattr(slot, "SILENT_S", 0)
    await bench.opened("g", split=small)
