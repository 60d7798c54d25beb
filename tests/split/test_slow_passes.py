"""A slow device's pass joins the same sum as quick ones, which go on while it is out."""

import asyncio

import pytest

from fleettune.model.batch import Batch
from fleettune.split.slot import Slot
from fleettune.wire import calls
from fleettune.wire.refusals import Reason
from tests.split.test_leg import assert_close, bench  # noqa: F401
from tests.support.models import random_examples
from tests.support.split_bench import Bench, backward, forward

pytestmark = pytest.mark.asyncio(loop_scope="module")

TERMS = {"quick_s": 100, "patience_s": 600, "turns": 3}


@pytest.fixture(autouse=True)
def named_turnarounds(monkeypatch):
    monkeypatch.setattr(Slot, "turnaround_s", property(lambda slot: 400 if "slow" in slot.ticket.device else 0.01))


@pytest.fixture
def senders(monkeypatch) -> list[Slot]:
    """The slots that have had a pass."""

    async def predict(slot, *given, predict=Slot.predict):
        slots.append(slot)
        return await predict(slot, *given)

    slots = []
    monkeypatch.setattr(Slot, "predict", predict)
    return slots


@pytest.mark.parametrize("servers", [1, 2], ids=["one split server", "two on one worker"])
async def test_a_quick_leg_has_its_turns_while_a_slow_pass_is_out_and_the_sum_equals_peft(
    bench: Bench,  # noqa: F811
    senders: list[Slot],
    servers: int,
):
    other = bench.split if servers == 1 else await bench.servers.start("split", "neighbour")
    owner = bench.owner(*{each.name: each for each in (bench.split, other)}.values())
    quick, slow = bench.leg("quick"), bench.leg("slow", split=other)
    quick_half, slow_half = await asyncio.to_thread(quick.open), await asyncio.to_thread(slow.open)
    passes = [random_examples(bench.servers.base.config, 2, seed) for seed in range(4)]
    loop, is_predicted, may_answer = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()

    def held_back(*given, gradient=slow_half.gradient):
        loop.call_soon_threadsafe(is_predicted.set)
        asyncio.run_coroutine_threadsafe(may_answer.wait(), loop).result()
        return gradient(*given)

    slow_half.gradient = held_back
    slowly = asyncio.create_task(asyncio.to_thread(slow.step, slow_half, Batch.of(passes[0])))
    await bench.servers.until(lambda: senders)
    step = asyncio.create_task(owner.step([quick, slow], **TERMS, fill_s=400))
    try:
        async with asyncio.timeout(60):
            await is_predicted.wait()
            for examples in passes[1:]:
                await asyncio.to_thread(quick.step, quick_half, Batch.of(examples))
    finally:
        may_answer.set()
    await asyncio.gather(step, slowly)

    first = slow.applied[0].replica_step
    assert [stamp.replica_step for stamp in quick.applied] == [first, first + 1, first + 2]
    assert owner.counted == {quick.ticket.leg: 3, slow.ticket.leg: 1}
    assert_close(owner.gradient, bench.expected(passes)[1])


async def test_a_silent_quick_device_is_not_waited_for_as_long_as_a_slow_one(bench: Bench, senders):  # noqa: F811
    legs = [await bench.opened(name) for name in ("silent", "slow-too")]
    predictions = asyncio.gather(*(bench.call(leg.ticket.device, calls.FORWARD, forward(leg)) for leg in legs))
    await bench.servers.until(lambda: len(senders) == 2)
    for slot in senders:
        slot.turnarounds_s.append(slot.turnaround_s)
    step = asyncio.create_task(bench.owner().step(legs, **TERMS | {"quick_s": 0.1}))
    silent, slow = await predictions
    await asyncio.sleep(0.5)
    assert await bench.refusal("silent", calls.BACKWARD, backward(silent)) == Reason.LATE_GRADIENT
    assert (await bench.call("slow-too", calls.BACKWARD, backward(slow))).turnaround_s >= 0.49
    assert [each.leg for each in (await step).passes] == [legs[1].ticket.leg]


async def test_a_device_that_has_never_been_timed_is_waited_for_as_a_slow_one_is(bench: Bench, monkeypatch):  # noqa: F811
    monkeypatch.setattr("fleettune.split.step.LEAST_PATIENCE_S", 120)
    owner, leg = bench.owner(), await bench.opened("newcomer")
    asking = asyncio.create_task(bench.call("newcomer", calls.FORWARD, forward(leg)))

    async def answer_after_a_while():
        prediction = await asking
        await asyncio.sleep(0.2)
        return await bench.call("newcomer", calls.BACKWARD, backward(prediction))

    answering = asyncio.create_task(answer_after_a_while())
    while not answering.done():
        await owner.step([leg], **TERMS | {"quick_s": 0.02}, window_s=0.1)
    assert answering.result().gradient
