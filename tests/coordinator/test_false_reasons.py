"""No device is refused or kept waiting for a false reason."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.admission import companions
from fleettune.coordinator.admission.validation import validate_check_in
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds.company import SUMMONS_S
from fleettune.coordinator.settings import Settings
from fleettune.device.examples.backlog import Backlog
from fleettune.ledger import records as r
from fleettune.ledger import stints
from fleettune.ledger.company import may_rehearse
from fleettune.ops.status.stages import awaited
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.coordinator.test_check_in import Coordinator
from tests.coordinator.test_closing import why_close
from tests.coordinator.test_company import Night
from tests.support.light import check_in

SPLIT, AGGREGATOR = Member("split", "s", "", 1, slots=24, wants=8), Member("aggregator", "a", "", 1)
TROUBLES = {
    "no split server": ([], [AGGREGATOR]),
    "stuck split server": ([Member("split", "s", "", 1, slots=24, is_stuck=True)], [AGGREGATOR]),
    "full split server": ([Member("split", "s", "", 1, slots=24)], [AGGREGATOR]),
    "no aggregator": ([SPLIT], []),
    "backlog of updates": ([SPLIT], [Member("aggregator", "a", "", 1, waiting=9)]),
    "paused coordinator": None,
}


@pytest.mark.parametrize("trouble", TROUBLES)
@pytest.mark.parametrize(("begins_s", "ends_s"), [(0, 60), (5, 25), (29, 200)])
async def test_a_last_device_is_too_late_only_after_the_servers_have_been_well_for_a_whole_summons(
    monkeypatch, trouble, begins_s, ends_s
):
    monkeypatch.setattr(companions, "LOOK_EVERY_S", 1e-9), monkeypatch.setattr(companions, "HOLD_S", 1e-9)
    (night := Night(6)).finish(*night.names[1:])
    night.call("d0"), night.call_roll()
    ledger = Mock(state=night.state, now=lambda: now, propose=AsyncMock(side_effect=lambda x: night.write(x, now)))
    aggregators = Mock(serving=lambda: members[1], alive=lambda: members[1])
    view = FleetView(ledger, Mock(), Mock(serving=lambda: members[0]), aggregators)
    service = companions.Companions(view, Mock(), Settings())
    with pytest.raises(Refused, match="too_late"):
        for now in range(300):
            if members := TROUBLES[trouble] if begins_s <= now < ends_s else ([SPLIT], [AGGREGATOR]):
                view.look_at_servers()
                assert await service.admit("d0", "c1") is None
    assert now == pytest.approx(ends_s + SUMMONS_S, abs=1)


@pytest.mark.parametrize("has_trained", [False, True])
def test_a_rollback_ends_rehearsal_only_if_it_sets_some_of_the_rounds_examples_aside(has_trained):
    night = Night(3)
    night.write(r.CloseRound(1, "")), night.write(r.OpenRound(2, 1000))
    cluster = night.state.clusters["c1"]
    night.finish(*night.names[:has_trained])
    stints.begin(night.state, cluster, "earlier weights", "the operator rolled back")
    assert may_rehearse(night.state, cluster) != has_trained


async def is_queued(coordinator: Coordinator, name: str, **request) -> bool:
    coordinator._service._settling.settle = AsyncMock(return_value=1)
    call = asyncio.ensure_future(coordinator.call(name, **request))
    while not (call.done() or coordinator.queue.devices):
        await asyncio.sleep(0)
    if call.done():
        assert call.result().call_again_s
        return False
    call.cancel(), await asyncio.wait([call])
    return True


@pytest.mark.parametrize("limit", [Reason.TOO_SMALL, Reason.BYTE_CAP])
async def test_a_device_that_died_in_mid_leg_replays_once_its_own_limit_is_raised(limit):
    coordinator = Coordinator(van=300)
    coordinator.write(coordinator.replica_update(leg := coordinator.assign("van")))
    coordinator.write(r.BacklogReport("van", 1, "scanner", 300, "c1", limit))
    assert await is_queued(coordinator, "van", taught=pb.Taught(leg=leg.number, examples=8), replays=True)
    assert coordinator.assign("van", is_replay=True, examples=8)


async def test_a_device_does_not_wait_for_its_own_leg_whose_ticket_was_lost():
    coordinator = Coordinator(van=300)
    allowance = coordinator.call_roll()
    for _ in range(2):
        coordinator.assign("van", allowance=allowance, examples=8)
    assert await is_queued(coordinator, "van")


async def test_a_stop_at_the_byte_cap_is_acknowledged_only_once_the_ledger_has_it():
    coordinator = Coordinator(van=300)
    while coordinator._service._reporter.may_cause_record("van"):
        pass
    coordinator.now += (await coordinator.call("van", at_byte_cap=True)).call_again_s
    assert (await coordinator.call("van", at_byte_cap=True)).finished
    assert coordinator.state.devices["van"].excuse == Reason.BYTE_CAP


async def test_a_round_does_not_wait_for_a_device_that_is_refused_as_ahead_of_the_ledger():
    coordinator = Coordinator(van=300)
    coordinator._service._catch_up.to_device = AsyncMock()
    with pytest.raises(Refused, match="older_version"):
        await coordinator.call("van", highest_version=10**9)
    assert coordinator.state.devices["van"].done
    assert await is_queued(coordinator, "van")


async def test_a_device_that_is_too_small_to_rehearse_is_not_refused_for_the_night():
    coordinator = Coordinator(van=8, other=300)
    coordinator.hand_in(coordinator.assign("van"), at=0), coordinator.call_roll()
    coordinator._view.servers = [SPLIT]
    assert "MB" in (await coordinator.call("van", rehearses=["c1"], memory_bytes=1)).finished


async def test_an_empty_round_names_the_outdated_device_that_it_awaits_and_closes_once_that_has_called(monkeypatch):
    monkeypatch.setattr("fleettune.coordinator.catch_up.is_caller_of_another_release", lambda: True)
    state = (coordinator := Coordinator(new=0, old=0)).state
    for record in r.CloseRound(1, ""), r.Outdated("old", True), r.OpenRound(2, 1000):
        coordinator.write(record)
    coordinator.write(r.BacklogReport("new", 2, "scanner", 0, None))
    assert (
        not why_close(coordinator, 60)
        and "another release of Fleettune than the servers (old)" in awaited(state, 60)[0]
    )
    before = state.sequence
    for _ in range(3):
        with pytest.raises(Refused, match="wrong_model"):
            await coordinator._service.hello("old", pb.HelloRequest())
    assert why_close(coordinator, 60) and state.sequence == before + 1


def test_a_device_with_over_ten_million_examples_is_not_refused_as_malformed():
    examples = Mock(mean_positions=20, mean_answer=4, longest=30)
    request = check_in(total=1)
    request.backlog.CopyFrom(Backlog.summary(Mock(total=2 * 10**7, examples=examples, held_back=examples), 5))
    validate_check_in(request, 192)
    assert request.backlog.total == 5 + 10**7
