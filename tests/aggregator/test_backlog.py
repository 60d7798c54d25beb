"""Updates that wait take nothing from an aggregator's capacity, and no legs are added to them."""

import asyncio
import itertools
import random
import time
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import msgpack

from benchmarks.control_plane.crowd import crowd, names
from benchmarks.control_plane.jam import give_each_an_update, starve
from fleettune.coordinator.fleet_view import FleetView
from fleettune.store.context import running
from fleettune.store.settling import Settling, Unfinished, answer_coordinators
from fleettune.wire import calls
from fleettune.wire.door import Door, Guest
from tests.support.light import CONFIG, check_in
from tests.support.rig import running_rig
from tests.support.simulation.clock import in_simulated_time
from tests.support.states import Script
from tests.support.workers import PlainWorkers

DEVICES = 600


async def test_a_starved_aggregator_works_off_a_standing_backlog_and_no_leg_begins_until_it_has(tmp_path):
    async with running_rig(tmp_path, {"aggregator": 1}) as rig, crowd(rig, DEVICES, "hand_in", within_s=1) as go:
        await give_each_an_update(rig, names(DEVICES))
        first, position = rig.light("first"), rig.ledger.state.devices["first"].position
        request = check_in(position=position, total=position + 16, cluster="c1")
        async with running(starve(rig, share=0.05)):
            handing_in = asyncio.ensure_future(go())
            await rig.until(lambda: len(rig.ledger.state.legs) < DEVICES - 40, 120)
            reply = await first.insist([first.coordinator], calls.CHECK_IN, request)
            assert reply.HasField("call_again_s") and "aggregator" in reply.why
        assert (await handing_in)["acknowledged"] == DEVICES
        assert await first.get_ticket(request)


async def test_a_backlog_is_not_over_because_the_lobby_is_empty_as_a_heartbeat_is_sent():
    door, reports = Door(8, free=lambda: 0), []
    for in_between, at_the_beat in [(3, 0), (5, 5), (4, 0), (0, 0), (0, 0)]:
        door._lobby = Mock(queued=in_between, knocking=in_between)
        door._let_in()
        door._lobby.knocking = at_the_beat
        reports.append(door.report_backlog())
    assert reports == [0, 5, 5, 4, 0]


def test_a_backlog_is_not_over_because_its_aggregator_beats_late():
    view = Mock(aggregators=Mock(serving=Mock(side_effect=[[Mock(waiting=9)], [], [Mock(waiting=0)], []])))
    assert [FleetView.is_intake_behind(view) for _ in range(4)] == [True, True, False, False]


async def test_an_owner_answers_a_repeated_question_once_and_does_other_work_between_answers():
    bus, turns = Mock(subscribe=AsyncMock()), []
    async with running(answer_coordinators(bus, lambda legs: turns.append(legs.device))):
        while not bus.subscribe.called:
            await asyncio.sleep(0)
        for device in "abc" * 12:
            bus.subscribe.call_args.args[1](msgpack.encode(Unfinished("c1", 1, device, 9)))
        while "c" not in turns:
            turns.append(await asyncio.sleep(0, " "))
    assert "".join(turns).split() == ["a", "b", "c"]


async def test_steps_stop_naming_a_leg_that_has_ended_and_go_on_naming_one_that_has_yet_to_begin():
    script, workers, named = Script(*"abc"), PlainWorkers(CONFIG), []
    ended, coming, working = (script.assign(name, answer_tokens=4).number for name in "abc")

    def take_passes(step, callee, take=workers.take_passes):
        named.append(legs := {each.leg for each in callee.legs})
        absent = legs & ({coming} if len(named) == 1 else {coming, ended})
        callee.legs = [each for each in callee.legs if each.leg not in absent]
        outcome = take(step, callee)
        outcome.absent = [*absent]
        return outcome

    workers.take_passes = take_passes
    async with running(workers.new_stepper(script.state).run()):
        while len(named) < 10:
            await asyncio.sleep(0.01)
    assert set().union(*named[-4:]) == {coming, working} and ended in script.state.legs


@pytest.mark.parametrize("devices", [8, 700])
@in_simulated_time
async def test_a_slow_owner_settles_every_leg_however_many_devices_wait_for_that(devices):
    """It reads fifty questions a second, in the order of their coming, and every device calls until it has one."""

    async def until_settled(device: int) -> None:
        while not await settling.settle(Unfinished(cluster="c1", term=1, device=str(device), through=next(numbers))):
            pass

    async def answer_slowly() -> None:
        while True:
            legs = msgpack.decode(await asked.get())
            await asyncio.sleep(0.02)
            settling._hear(msgpack.encode((legs, 1)))

    asked, numbers = asyncio.Queue[bytes](), itertools.count()
    settling = Settling(Mock(publish=lambda _, question: asked.put(question)))
    async with running(answer_slowly()):
        _, waiting = await asyncio.wait(
            [asyncio.create_task(until_settled(each)) for each in range(devices)], timeout=60
        )
    assert not waiting


@pytest.mark.parametrize(
    ("callers", "is_paced"), [("w" * 16, True), ("wwc" * 16, True), ("wc" * 32, False), ("s" * 64, False)]
)
@in_simulated_time
async def test_a_door_begins_few_handshakes_once_most_of_the_fleets_lead_to_no_call(callers, is_paced):
    """Each caller wastes its handshake, or calls, or is a stranger. The event loop is never late."""
    door = Door(384, free=lambda: 96)
    door._lobby = Mock(queued=0, knocking=1)
    for caller in callers:
        door._guests["1"], door._yet_to_call["1"] = Guest(has_knocked=caller != "s"), Mock()
        if caller == "c":
            door.guest("inside-1", "device")
        door._left("1")
    door._pace(Mock(), time.monotonic())
    door._yet_to_call = {str(number): Mock(answered_at=0) for number in range(4)}
    assert door._would_serve_another() != is_paced


@pytest.mark.parametrize("stuck", [1, 40])
@in_simulated_time
async def test_legs_that_cannot_be_settled_yet_keep_no_other_from_its_turn(stuck):
    async def publish(_, question: bytes) -> None:
        if (legs := msgpack.decode(question, type=Unfinished)).device == "other":
            settling._hear(msgpack.encode((legs, 1)))

    async def keep_calling(device: int) -> None:
        while True:
            await asyncio.sleep(dice.uniform(0, 0.5))
            await settling.settle(Unfinished("c1", 1, str(device), 9))

    settling, dice = Settling(Mock(publish=publish)), random.Random(0)
    async with running(*map(keep_calling, range(stuck))):
        for _ in range(20):
            await asyncio.sleep(0.7)
            assert await settling.settle(Unfinished("c1", 1, "other", 9)) == 1
