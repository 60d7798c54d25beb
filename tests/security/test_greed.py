"""Devices that try for more than their share: of a version, of a server's memory, or of the store."""

import asyncio
from collections import Counter

import pytest

from fleettune.ledger import records
from fleettune.store.labels import HALF, Label
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.serving import CALLS_AT_ONCE
from tests.security.scene import NAMES, with_rig
from tests.support.light import OK, check_in, framed


@with_rig
async def test_padded_answers_weigh_no_more_than_honest_ones(rig):
    updates = {}
    for name in ["eve", *NAMES[2:11]]:
        leg = await rig.light(name).get_ticket(check_in(total=10**5))
        if name == "eve":
            leg.positions = leg.answer = leg.ticket.max_positions // leg.examples
        updates[name] = leg, leg.update(await leg.train())
    # Carried updates all enter the next round's first version.
    await rig.ledger.propose(records.CloseRound(1, "by hand"))
    for leg, update in updates.values():
        await leg.hand_in(update)
    await rig.open_round([])
    await rig.until(lambda: not rig.ledger.state.clusters["c1"].pending)
    async for entry in rig.store.log.follow(0):
        version = records.decode(entry.data).record
        if isinstance(version, records.Publish) and leg.ticket.leg in version.updates:
            break
    padded, *honest = (version.updates[leg.ticket.leg] / leg.ticket.weight for leg, _ in updates.values())
    assert padded == pytest.approx(min(honest))  # each leg's own weight depends on when the census was taken


@with_rig
async def test_replies_that_are_never_read_count_as_calls(rig):
    eve, lines = rig.light("eve"), []
    while (await eve.send(eve.coordinator, calls.HELLO, b"")).status == OK:
        assert len(lines) < 10 * CALLS_AT_ONCE
        lines.append(line := await eve.dial(eve.coordinator, "coordinator"))
        line.leave_replies_unread()
        line.send(calls.FETCH.path, framed(b""))
    assert len(lines) >= CALLS_AT_ONCE
    assert (await rig.light("ann").send(eve.coordinator, calls.HELLO, b"")).status == OK
    for line in lines:
        line.close()
    await eve.insist([eve.coordinator], calls.HELLO, pb.HelloRequest())


@with_rig
async def test_hanging_up_before_the_answer_cannot_fill_the_store(rig):
    eve, request = rig.light("eve"), await rig.trained_leg("eve")
    leg, factors = pb.Receipt.FromString(request.receipt.body).leg, request.factors
    halves = set()
    for attempt in range(250):
        request.factors = factors[:-1] + bytes([attempt])
        line = await eve.dial(rig.address("aggregator-1"), "aggregator")
        line.send(calls.HAND_IN.path, framed(request.SerializeToString()))
        await asyncio.sleep(attempt / 10_000)
        line.close()
        halves |= {key for key in await rig.store.blobs.keys() if Label.of(key) == Label(HALF, leg)}
    await eve.insist([rig.address("aggregator-1")], calls.HAND_IN, request)
    assert len(halves) <= 1


@with_rig
async def test_claiming_to_be_ahead_of_the_ledger_cannot_fill_it(rig):
    eve, started, outcomes = rig.light("eve"), rig.ledger.now(), Counter()
    first = rig.ledger.state.sequence
    for _ in range(150):
        response = await eve.send(eve.coordinator, calls.CHECK_IN, check_in(highest_version=2**60).SerializeToString())
        outcomes[response.details.partition(":")[0]] += 1
    assert outcomes["older_version"]
    assert rig.ledger.state.sequence - first < 20 + 2 * (rig.ledger.now() - started)
