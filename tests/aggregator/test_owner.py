"""What an owner publishes is all that the next one needs, and it never takes another's version for its own."""

import asyncio
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fleettune.aggregator import owner, saved_replica
from fleettune.aggregator.intake import MAX_WAITING
from fleettune.aggregator.passes import OpenStep, TakenPass
from fleettune.errors import UserError
from fleettune.ledger import lineage
from fleettune.ledger import records as r
from fleettune.model.codec import decode_flat, encode_flat
from fleettune.model.muon import flatten
from fleettune.model.probe import probe
from fleettune.store.context import running
from fleettune.store.receipts import Wait
from fleettune.wire.calls import HAND_IN
from fleettune.wire.steps import CountedPass
from tests.support.owner_bench import CHANGE, CONFIG, Bench, Workers


def next_night(bench):
    bench.script.write(r.CloseRound(1, "done"))
    bench.script.write(r.OpenRound(2, 1000))


def rollback(bench):
    next_night(bench)
    kept = bench.cluster.head
    bench.script.write(bench.script.replica_update(bench.script.assign("ann")))
    bench.script.write(r.Rollback("c1", kept.number))


EVENTS = {
    "a restart": lambda bench: None,
    "the next night": next_night,
    "another device's revocation": lambda bench: lineage.begin(bench.state, "c1", bench.cluster.head, "revoked"),
    "a rollback to it": rollback,
    "a restore": lambda bench: lineage.resume_from_backup(bench.state),
}


@pytest.mark.parametrize("event", EVENTS)
async def test_a_new_owner_goes_on_from_the_weights_that_were_acknowledged(event):
    bench = Bench()
    earlier = bench.held(await bench.trained_draft())
    EVENTS[event](bench)
    await bench.propose(r.Tick())
    later = await bench.founded(await bench.new_owner()._load())
    lead = np.std(earlier.lead)
    assert np.std(later.parameters - earlier.parameters) < lead / 100
    assert np.std(later.parameters - later.lead - (earlier.parameters - earlier.lead)) < lead / 100
    assert later.schedule.rate == pytest.approx(earlier.schedule.rate)


@pytest.mark.parametrize("is_held", [False, True], ids=["a rollback", "a hold"])
async def test_an_owner_keeps_nothing_of_the_versions_that_its_cluster_went_back_from(is_held):
    bench = Bench()
    good, keeper = bench.held(await bench.trained_draft()), bench.new_owner()
    next_night(bench)
    kept, spoilt = bench.cluster.head, await keeper._load()
    await bench.train(spoilt, 30)
    assert await keeper._publish(spoilt, await spoilt.stepper.snapshot())
    lineage.begin(bench.state, "c1", kept, "held") if is_held else bench.script.write(r.Rollback("c1", kept.number))
    bad, later = bench.held(spoilt), await bench.founded(draft := await keeper._load())
    assert np.std(later.parameters - good.parameters) < np.std(bad.parameters - good.parameters) / 100
    assert later.schedule.tokens == bench.cluster.head.tokens == kept.tokens
    await bench.train(draft, 1)
    assert bench.workers.optimizer.steps == 1


async def test_a_new_holder_learns_the_optimizer_again_within_a_few_dozen_steps():
    moves = []
    for is_new in False, True:
        await (bench := Bench()).trained_draft()
        bench.workers = Workers() if is_new else bench.workers
        bench.workers.random = np.random.default_rng(1)
        await bench.train(await bench.new_owner()._load(), 70)
        moves.append(bench.workers.change)
    assert np.std(moves[1] - moves[0]) < 0.25 * np.std(moves[0])


async def test_a_cluster_keeps_its_optimizers_from_round_to_round():
    bench = Bench()
    await bench.train(first := await (keeper := bench.new_owner())._load(), 3)
    assert await keeper._publish(first, await first.stepper.snapshot())
    next_night(bench)
    await bench.train(second := await keeper._load(), 1)
    assert bench.workers.optimizer.steps == 4 and second.merge.optimizer is first.merge.optimizer


def test_a_lead_of_release_0_1_0_is_read_and_a_later_format_is_refused():
    lead, counts = np.arange(64, dtype=np.float32), {"recent_tokens": 9.0, "usual_tokens": 3.0, "earlier_tokens": 1.0}
    stride = counts | {"lead": encode_flat(lead, exact=False), "is_at_mean": 1.0, "tail": 0.7, "momentum": b""}
    night, checkpoint, leads = saved_replica.unpack(
        msgspec.msgpack.encode([["c1", 4], 7, stride, b"correlations", b"merge"]), 32
    )
    assert (night, checkpoint[:3]) == (("c1", 4), (9, 3, 1))
    assert np.stack([decode_flat(each, exact=False) for each in leads]) == pytest.approx(lead.reshape(2, -1), rel=0.01)
    with pytest.raises(UserError, match="format 3"):
        saved_replica.unpack(msgspec.msgpack.encode([3, "anything"]), 2)


async def test_a_leg_that_closes_hastens_a_version_only_once_its_last_pass_has_come_or_is_lost():
    bench = Bench()
    await bench.train(draft := await bench.new_owner()._load(), 1)
    stepper = draft.stepper
    ((number, leg),) = stepper.legs.stepping.items()
    leg.counted, leg.called_at, asking = 1, 5.0, {number: Wait(steps=2, since=6.0)}
    assert (len(stepper.unstored.passes), stepper.count_waiting({}), stepper.count_waiting(asking)) == (1, 0, 0)
    leg.counted, stepper._open = 2, OpenStep(0, [TakenPass(leg, CountedPass(number, 1), 2)])
    assert stepper.count_waiting(asking) == 0
    stepper._open = OpenStep()
    assert stepper.count_waiting(asking) == 1
    leg.counted, leg.called_at = 1, 7.0
    assert stepper.count_waiting(asking) == 1


async def test_a_leg_that_waits_hears_of_its_version_without_another_step():
    bench, calls = Bench(), asyncio.Queue()
    await bench.train(draft := await (keeper := bench.new_owner())._load(), 1)
    (number,) = bench.state.legs
    bench.workers.gather, keeper._waiting[number] = lambda *call: calls.put(call), Wait(steps=1, since=0.0)
    async with asyncio.timeout(60), running(draft.stepper._tell_of_versions()):
        assert await keeper._publish(draft, await draft.stepper.snapshot())
        step, (worker,) = await calls.get()
    assert step.is_roll_call and [(each.leg, each.stored) for each in worker.legs] == [(number, 1)]


async def test_steps_that_were_never_published_are_not_in_the_next_replica():
    bench = Bench()
    draft = await (keeper := bench.new_owner())._load()
    before = (await bench.founded(draft)).parameters
    await bench.train(draft, 3)
    assert ((await bench.founded(await keeper._load())).parameters == before).all()


async def test_a_rollback_to_an_untrained_version_is_not_taken_for_the_owners_own():
    bench = Bench()
    untrained, keeper = bench.cluster.head, bench.new_owner()
    await bench.train(draft := await keeper._load(), 3)
    snapshot = await draft.stepper.snapshot()
    bench.script.write(r.Rollback("c1", untrained.number))
    assert not await keeper._publish(draft, snapshot)


@pytest.mark.parametrize("is_carried", [False, True])
async def test_an_update_that_no_step_follows_moves_the_devices_layers_by_its_own_tokens(is_carried):
    bench = Bench()
    rate, leg = (await bench.trained_draft()).rate, bench.state.legs[bench.state.devices["ann"].leg]
    order = [bench.script.update(leg, 48), r.CloseRound(1, "done")]
    for record in [*reversed(order), r.OpenRound(2, 1000)] if is_carried else order:
        bench.script.write(record)
    draft = await (keeper := bench.new_owner())._load()
    before = flatten(draft.merge.version)
    await keeper._stack_pending(draft)
    assert await keeper._publish(draft, await draft.stepper.snapshot())
    assert np.std(flatten(draft.merge.version) - before) > 0.05 * rate * 48 * 4


async def test_a_devices_last_update_moves_its_layers_a_quarter_as_far_since_no_step_may_follow_it():
    async def moved(total: int, assigned: int, answer_tokens: float = 8) -> float:
        await (bench := Bench()).trained_draft()
        bench.script.report_backlog("ann", total)
        leg = bench.script.assign("ann", examples=assigned, allowance=4000, answer_tokens=answer_tokens)
        leg.stored_steps, leg.stored_examples = 1, 8
        assert not bench.script.write(bench.script.update(leg)).reason
        draft = await (keeper := bench.new_owner())._load()
        await keeper._stack_pending(draft)
        return draft.merge.finish(1e-5).arithmetic.distance

    whole = await moved(total=100, assigned=8)
    assert await moved(total=8, assigned=8) == await moved(total=100, assigned=50) == pytest.approx(whole / 4)
    assert await moved(total=8, assigned=8, answer_tokens=2) == pytest.approx(whole / 8)  # the least that U16 allows


@pytest.mark.parametrize("is_new_owner", [False, True], ids=["a lost holder", "a lost owner"])
async def test_an_update_that_outlives_a_replica_is_merged_as_soon_as_the_next_begins(monkeypatch, is_new_owner):
    monkeypatch.setattr(owner, "time", Mock(monotonic=lambda: 0.0))
    draft = await (keeper := (bench := Bench()).new_owner())._load()
    await bench.train(draft, 3)
    assert await keeper._publish(draft, await draft.stepper.snapshot())
    bench.script.write(bench.script.update(*bench.state.legs.values(), 48))
    assert await keeper._stack_pending(draft) and draft.weights and not keeper._is_due(draft)
    draft = await (keeper := bench.new_owner() if is_new_owner else keeper)._load()
    assert await keeper._stack_pending(draft) and keeper._is_due(draft)


@pytest.mark.parametrize("is_new_owner", [False, True])
async def test_a_nights_last_updates_need_no_holder_and_leave_the_upper_layers_as_published(is_new_owner):
    bench, records = Bench(), []
    draft, keeper, parent = await bench.trained_draft(), bench.new_owner(), bench.cluster.head
    weights, upper_probe = bench.blobs[parent.weights], draft.upper_probe
    bench.script.write(bench.script.update(*bench.state.legs.values(), 48))
    await bench.train(draft, 3)
    bench.script.write(r.CloseRound(1, "done"))
    bench.workers.call, keeper._ledger.propose = None, lambda record: records.append(record) or bench.propose(record)
    await keeper._stack_pending(draft := await keeper._load() if is_new_owner else draft)
    assert await keeper._publish(draft, None)
    head, lower = bench.cluster.head, len(weights) // CONFIG.layers
    assert (head.lead, head.tokens) == (parent.lead, parent.tokens) and head.lead in bench.blobs
    assert bench.blobs[head.weights] != weights and bench.blobs[head.weights][lower:] == weights[lower:]
    assert records[0].arithmetic.version == pytest.approx(probe(draft.merge.version) + upper_probe)


async def test_a_backlog_of_updates_holds_up_neither_versions_nor_intake(monkeypatch):
    bench, clock = Bench(*(names := [f"d{number}" for number in range(2 * MAX_WAITING)])), Mock(now=0.0)
    draft = await (keeper := bench.new_owner())._load()
    for name in names:
        bench.script.hand_in(bench.script.assign(name), 0.0)

    async def slow_take(saved):
        clock.now += 0.1
        await asyncio.sleep(0)
        return CHANGE

    bench.cache.take = slow_take
    monkeypatch.setattr(owner, "time", Mock(monotonic=lambda: clock.now))
    stacking = asyncio.create_task(keeper._stack_pending(draft))
    await asyncio.sleep(0)
    async with bench.intake.admit("ann", HAND_IN):
        await stacking
    assert draft.weights and clock.now < 2
