"""A device keeps its slot and its place in the queue only while it does useful work."""

import asyncio
import time
from contextlib import suppress
from unittest.mock import Mock

import pytest

from fleettune.aggregator.pace import Pace
from fleettune.coordinator import fleet_view
from fleettune.ledger import records
from fleettune.ledger.state import Device, State
from fleettune.model.codec import Codec
from fleettune.split import slot
from fleettune.split.demand import FIRST_LEGS, legs_wanted
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.split.test_leg import Bench, backward, bench, forward  # noqa: F401
from tests.split.test_limits import pool_of

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_a_forward_with_no_activations_is_refused_without_waiting_for_a_step(bench: Bench):  # noqa: F811
    (empty := forward(await bench.opened("empty"))).hidden = b""
    assert await bench.refusal("empty", calls.FORWARD, empty) == Reason.MALFORMED


@pytest.mark.parametrize("sends", ["nothing", "empty gradients"])
async def test_a_device_that_misses_its_deadline_is_seen_to_be_slow(bench: Bench, sends: str):  # noqa: F811
    owner, leg = bench.owner(), await bench.opened("staller")
    step = asyncio.create_task(owner.step([leg], patience_s=2))
    reply = await bench.call("staller", calls.FORWARD, forward(leg))
    for _ in range(2 * (sends != "nothing")):
        assert await bench.refusal("staller", calls.BACKWARD, pb.BackwardRequest(stamp=reply.stamp)) == Reason.MALFORMED
    assert (await step).turnarounds_s.get(leg.ticket.leg, 0) >= 2


async def test_a_step_does_not_wait_for_the_gradient_of_a_leg_that_has_ended(bench: Bench):  # noqa: F811
    owner, leg = bench.owner(), await bench.opened("leaver")
    step = asyncio.create_task(owner.step([leg], patience_s=120))
    await bench.call("leaver", calls.FORWARD, forward(leg))
    await bench.opened("leaver")
    assert not (await asyncio.wait_for(step, 60)).passes


async def test_a_leg_whose_gradients_are_always_late_may_only_close(bench: Bench):  # noqa: F811
    owner, leg, reasons = bench.owner(), await bench.opened("futile"), []
    while Reason.OVER_TICKET not in reasons:
        assert len(reasons) < 20
        asking = asyncio.create_task(bench.call("futile", calls.FORWARD, forward(leg)))
        while not asking.done():
            await owner.step([leg], patience_s=0.01, window_s=0.1)
        try:
            await bench.call("futile", calls.BACKWARD, backward(asking.result()))
        except Refused as refusal:
            reasons.append(refusal.reason)


async def test_repeats_and_refused_requests_keep_no_slot(monkeypatch):
    async def opened() -> None:
        pass

    def refuse():
        raise Refused(Reason.STALE_STAMP, "not due")

    pool, (caller, *_) = pool_of(3, 600)
    await caller.once(pb.OpenRequest(), opened)
    later = time.monotonic() + slot.SILENT_S + 1
    monkeypatch.setattr(slot, "time", Mock(monotonic=lambda: later))
    monkeypatch.setattr(slot.Slot, "is_unlisted", lambda *_: False)
    await caller.once(pb.OpenRequest(), opened)
    with suppress(Refused):
        await caller.once(pb.CloseRequest(), refuse)
    pool.tidy(later, 0.0)
    assert not pool.slots


async def test_a_device_that_opens_leg_after_leg_and_sends_nothing_holds_nobody_back():
    pool, (first,) = pool_of(1, 600)
    second = pool.admit(pb.Ticket(device=first.ticket.device, leg=9, codec=Codec.INT8))
    assert not second.is_queued(second.opened_at)


async def test_rehearsals_that_wait_for_new_work_leave_a_place_for_it():
    slots = [pool_of(1, 600)[1][0] for _ in range(2 * FIRST_LEGS)]
    assert all(each.is_queued(each.opened_at) for each in slots)
    for each in slots:
        each.ticket.is_rehearsal = True
    assert legs_wanted(0.0, len(slots), sum(each.is_queued(each.opened_at) for each in slots), free_slots=1)


async def test_devices_that_open_their_first_legs_and_send_nothing_leave_a_place_for_others():
    slots = [pool_of(1, 600)[1][0] for _ in range(FIRST_LEGS)]
    queued = sum(each.is_queued(each.opened_at + 5) for each in slots)
    assert legs_wanted(0.0, len(slots), queued, free_slots=100)


@pytest.mark.parametrize("devices", [1, 5])
async def test_devices_that_have_a_cluster_to_themselves_cannot_make_its_steps_endless(devices: int):
    pace = Pace()
    pace.note_turnarounds({f"d{number}": 1e4 for number in range(devices)})
    assert pace.patience_s() <= 27 > pace.window_s


async def test_a_key_that_is_replaced_counts_as_revoked():
    (state := State()).devices["lost"] = Device(keys=("old", "new"))
    view = fleet_view.FleetView(Mock(state=state), Mock(), Mock(), Mock())
    state.sequence += 1
    view.company("c1")
    assert view.revocations == 1


async def test_no_ticket_outlasts_its_devices_revocation(bench: Bench, monkeypatch):  # noqa: F811
    """It is the last here, since it ends every ticket of the bench."""
    monkeypatch.setattr(fleet_view, "TICKETS_OUTLAST_S", 0)
    servers, split = bench.servers, bench.split
    version = pb.FixedVersion(number=7, weights=bench.weights, rank=servers.recipe.version_rank)
    terms = {"server": split.name, "codec": Codec.EXACT, "expires_at": servers.ledger.now() + 900}
    ticket = servers.seal.sign(pb.EvaluationTicket(device="stolen", versions=[version], **terms))
    asked = pb.EvaluateRequest(ticket=ticket, version=7, examples=9)
    opening = pb.OpenRequest(ticket=servers.seal.sign(bench.ticket("stolen")))
    await servers.ledger.propose(records.Enroll(["stolen"]))
    assert (await bench.call("stolen", calls.EVALUATE, asked)).adapter
    await servers.ledger.propose(records.Revoke("stolen"))
    with pytest.raises(Refused, match="expired"):
        async with asyncio.timeout(30):
            while await bench.call("stolen", calls.EVALUATE, asked):
                await asyncio.sleep(0.1)
    assert await bench.refusal("stolen", calls.PREDICT, pb.PredictRequest(version=7)) == Reason.NO_SLOT
    assert await bench.refusal("stolen", calls.OPEN, opening) == Reason.EXPIRED
