"""Who waits for a slot in which order, and who is sent away for the night."""

import asyncio
from collections.abc import Collection
from unittest.mock import Mock

import pytest

from fleettune.coordinator.admission import companions
from fleettune.coordinator.admission.check_in import CheckInService
from fleettune.coordinator.admission.legs import MOST_HASTE
from fleettune.coordinator.admission.opening import REPEATS_PER_S, Opener
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.admission.wait_queue import WaitingDevice, WaitQueue
from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import BacklogReport, CloseRound, OpenRound, RollCall
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_device
from fleettune.wire.refusals import Reason, Refused
from tests.support.light import CONFIG, check_in
from tests.support.states import Script


class Coordinator(Script):
    def __init__(self, silent: Collection[str] = (), **totals: int) -> None:
        super().__init__(*totals)
        self.totals, self.queue, self.now = totals, WaitQueue(), 0.0
        for name, total in totals.items():
            if name not in silent:
                self.report_backlog(name, total)

        async def propose(record):
            return self.write(record)

        ledger, planner = (
            Mock(state=self.state, now=lambda: self.now, propose=propose),
            Planner(CONFIG, Recipe(), 192, Codec.INT8),
        )
        self._view = view = FleetView(ledger, Mock(), Mock(), Mock(), fingerprints=Mock())
        self._service = CheckInService(
            view, planner, Settings(), self.queue, Mock(), LedgerCatchUp(ledger), tuple, Mock()
        )

    async def call(self, name: str, **more):
        position, grouping = self.state.devices[name].position, self.state.grouping
        request = check_in(total=self.totals[name], position=position, cluster="c1", grouping=grouping, **more)
        return await self._service.check_in(name, request)

    async def planned_batch(self, name: str) -> int | None:
        """None if it is told to call again."""
        waiting = await self.planned(name)
        return waiting.plan.batch if waiting else None

    async def planned(self, name: str) -> WaitingDevice | None:
        self._view.census = FleetCensus.of(self.state)
        call = asyncio.ensure_future(self.call(name))
        while not (call.done() or self.queue.devices):
            await asyncio.sleep(0)
        if call.done():
            assert call.result().HasField("call_again_s")
            return None
        [waiting] = self.queue.in_order
        call.cancel(), await asyncio.wait([call])
        return waiting


async def test_a_small_clusters_first_caller_is_not_planned_for_as_if_it_were_alone():
    coordinator = Coordinator(silent=["small", "large"], small=300, large=1200)
    assert [await coordinator.planned_batch("small") for _ in range(2)] == [None, None]
    await coordinator.planned_batch("large")
    assert await coordinator.planned_batch("small") == 4


async def test_a_first_caller_does_not_wait_long_for_a_device_that_is_switched_off():
    coordinator = Coordinator(silent=["off"], small=300, off=1200)
    assert not await coordinator.planned_batch("small")
    coordinator.now = 2 * Settings.idle_call_s
    assert await coordinator.planned_batch("small")


async def test_calls_grow_rarer_while_the_fleet_is_awaited_since_they_count_against_its_byte_cap():
    coordinator = Coordinator(silent=["off"], small=300, off=1200)
    coordinator.now = 1.5 * Settings.idle_call_s
    coordinator._view.census = FleetCensus.of(coordinator.state)
    assert (await coordinator.call("small")).call_again_s == pytest.approx(coordinator.now / 10)


async def test_a_large_fleet_that_waits_for_its_roll_call_leaves_the_coordinators_to_those_yet_to_call():
    view = Mock(census=FleetCensus(reported=20_000), ledger=Mock(state=Script().state, now=lambda: 10.0))
    assert 20_000 / Opener(view, Settings()).again_s() <= REPEATS_PER_S


async def test_a_large_cluster_waits_only_for_half_of_the_fleet():
    totals = {f"d{number}": 300 for number in range(40)}
    assert not await Coordinator(silent=[*totals][20:], **totals).planned_batch("d0")
    assert await Coordinator(silent=[*totals][21:], **totals).planned_batch("d0")


async def test_a_small_cluster_does_not_wait_for_devices_that_could_not_move_its_median():
    assert await Coordinator(silent=["off"], ann=300, bob=400, cat=500, off=900).planned_batch("ann")
    assert not await Coordinator(silent=["off"], ann=100, bob=3000, off=3000).planned_batch("ann")


async def test_a_device_that_missed_the_last_round_is_not_waited_for():
    coordinator = Coordinator(silent=["off"], ann=300, off=1200)
    coordinator.write(CloseRound(1, "its window is ending")), coordinator.write(OpenRound(2, 1000))
    coordinator.write(BacklogReport("ann", 2, "scanner", 300, "c1"))
    assert FleetCensus.of(coordinator.state).usual["c1"].is_settled


@pytest.mark.parametrize("seconds", [(30, 35, 40), (30, 100, 105)], ids=["in a row", "one far ahead"])
async def test_a_new_fleet_that_calls_slowly_is_not_held_to_the_least_allowance(monkeypatch, seconds):
    monkeypatch.setattr(companions, "HOLD_S", companions.LOOK_EVERY_S)
    totals = {f"d{number}": 3000 for number in range(5)}
    coordinator = Coordinator(silent=totals, **totals)
    coordinator.state.round.window_s = Settings.window_s
    for called, at in enumerate(seconds):
        for name in [*totals][:called]:
            coordinator.now = at - 1
            await coordinator.planned_batch(name)
        coordinator.state.time = coordinator.now = at
        coordinator.report_backlog(f"d{called}", 3000)
        await coordinator.planned_batch(f"d{called}")
    await coordinator.planned_batch("d0")
    assert coordinator.state.clusters["c1"].allowance == 12_000


async def test_a_weak_device_shrinks_the_others_passes_only_while_the_cluster_has_time_to_spare():
    coordinator = Coordinator(weak=800, other=800, third=800)
    coordinator.state.round.window_s, coordinator.state.time, coordinator.now = 10_000, 5000, 5000
    coordinator.write(RollCall("c1", 1), at=5000)
    coordinator.assign("weak", largest_pass=2, at=5000, allowance=3200)
    assert await coordinator.planned_batch("other") == 2
    coordinator.now += 600
    assert await coordinator.planned_batch("other") == 16


async def test_a_large_clusters_device_gets_passes_in_proportion_to_its_work():
    totals = {f"d{number}": 3000 for number in range(1000)} | {"half": 1500, "twice": 6000, "liar": 10**6}
    coordinator = Coordinator(**totals)
    coordinator.call_roll()
    plans = [await coordinator.planned(name) for name in ("half", "d0", "twice", "liar")]
    rates = [each.haste * each.pass_examples for each in plans]
    assert [rate / rates[1] for rate in rates[:3]] == pytest.approx([0.5, 1, 2])
    assert plans[-1].haste == MOST_HASTE


async def test_a_device_with_little_gets_its_first_leg_before_a_large_one_gets_its_second():
    coordinator = Coordinator(large=12_000, larger=13_000, late=12_500, small=100)
    for name in "large", "larger":
        coordinator.hand_in(coordinator.assign(name, allowance=coordinator.call_roll()), at=0)
    calls = [asyncio.ensure_future(coordinator.call(name)) for name in coordinator.totals]
    while len(coordinator.queue.devices) < len(calls) and not any(call.done() for call in calls):
        await asyncio.sleep(0)
    order = [each.name for each in coordinator.queue.in_order]
    for call in calls:
        call.cancel()
    assert set(order[:2]) == {"late", "small"} and set(order[2:]) == {"large", "larger"}


async def test_a_device_whose_allowance_is_spent_gets_no_leg_and_status_says_why():
    coordinator = Coordinator(box=6000, van1=100, van2=100)
    coordinator.hand_in(coordinator.assign("box", allowance=coordinator.call_roll()), at=0, examples=400)
    with pytest.raises(Refused) as refusal:
        await coordinator.call("box")
    facts = explain_device(Digest(coordinator.state), 0.0, "box").facts
    assert refusal.value.reason == facts["reason"] == Reason.ALLOWANCE_SPENT and facts["examples_left"] == 5600


async def test_a_device_that_has_spent_one_clusters_allowance_is_not_sent_away_with_work_for_another():
    coordinator = Coordinator(box=6000, van1=100, van2=100)
    coordinator.hand_in(coordinator.assign("box", allowance=coordinator.call_roll()), at=0, examples=400)
    assert (await coordinator.call("box", for_other_clusters=100, can_put_off=True)).put_off
    assert not coordinator.state.devices["box"].done
