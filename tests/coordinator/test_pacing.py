"""Weak, large and late devices finish: whole nights in simulated time, with the real admission, rules and close."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from fleettune.coordinator.admission.pacing import LEAST_REHEARSAL
from fleettune.coordinator.admission.planning import LEAST_RANK, Planner, PlanSize
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.wire.refusals import Reason
from tests.support.light import CONFIG
from tests.support.simulation.clock import in_simulated_time
from tests.support.simulation.paced_night import PacedNight

LONGEST_STALL_S = 1000


@pytest.fixture(autouse=True)
def steady_and_quick(monkeypatch):
    monkeypatch.setattr("fleettune.coordinator.admission.scheduler.random", random.Random(0))
    monkeypatch.setattr("fleettune.coordinator.admission.scheduler.time", Mock(thread_time=float))
    monkeypatch.setattr("fleettune.coordinator.admission.scheduler.EVERY_S", 0.5)
    monkeypatch.setattr("fleettune.coordinator.admission.companions.LOOK_EVERY_S", 1.0)


def fleet(devices: int, each: int, name: str = "d") -> dict[str, int]:
    return {f"{name}{number}": each for number in range(devices)}


def memory_for(batch: int) -> int:
    return Planner(CONFIG, Recipe(), 192, Codec.INT8).bytes_for(PlanSize(LEAST_RANK, batch))


@pytest.mark.parametrize("weak", [1, 3])
@in_simulated_time
async def test_devices_with_memory_for_passes_of_two_finish_with_their_cluster(weak):
    examples = fleet(8, 640)
    night = PacedNight(examples, memory=dict.fromkeys([*examples][:weak], memory_for(batch=2)))
    await night.run(LONGEST_STALL_S)
    assert night.saved == examples and not night.ever_refused
    assert night.rehearsed < sum(examples.values()) / 4


@in_simulated_time
async def test_a_device_whose_deadline_allows_passes_of_two_finishes_with_its_cluster():
    night = PacedNight(examples := fleet(8, 640), fitting={"d0": 2})
    await night.run(LONGEST_STALL_S)
    assert night.saved == examples and not night.ever_refused
    assert night.rehearsed < sum(examples.values()) / 2


@in_simulated_time
async def test_a_slow_device_with_passes_of_one_delays_nobody_and_has_company_to_its_end():
    night = PacedNight(examples := fleet(8, 640), fitting={"d0": 1}, slow=["d0"])
    await night.run(LONGEST_STALL_S)
    assert night.saved == examples and not night.ever_refused


@in_simulated_time
async def test_a_device_with_ten_times_the_examples_finishes_with_its_cluster():
    night = PacedNight(examples := fleet(16, 600) | {"large": 6000})
    await night.run(LONGEST_STALL_S)
    assert night.saved == examples and not night.ever_refused
    assert night.rehearsed < sum(examples.values()) / 10


@pytest.mark.parametrize("is_private", [False, True])
@in_simulated_time
async def test_late_devices_that_were_refused_train_once_enough_have_come_for_a_quorum(monkeypatch, is_private):
    """The fleet has left. Under `privacy.epsilon` it could not have rehearsed in any case."""
    examples = fleet(5, 20) | fleet(3, 40, "late")
    night = PacedNight(examples, comes_at={"late0": 100, "late1": 200, "late2": 700}, leaving=fleet(5, 20))
    monkeypatch.setattr("fleettune.coordinator.admission.companions.may_rehearse", lambda *_: not is_private)
    await night.run(LONGEST_STALL_S)
    assert {"late0", "late1"} <= night.ever_refused and min(map(len, night.steps)) >= 3
    assert night.saved == examples


@in_simulated_time
async def test_latecomers_in_a_row_train_among_themselves_once_the_rehearsal_is_used_up():
    examples = fleet(18, 20) | {"late0": 60, "late1": 80, "late2": 100}
    night = PacedNight(examples, comes_at={"late0": 100, "late1": 200, "late2": 700})

    def use_up_the_rehearsal() -> None:
        for name in fleet(18, 20):
            night.state.devices[name].rehearsed = LEAST_REHEARSAL

    asyncio.get_running_loop().call_later(90, use_up_the_rehearsal)
    await night.run(LONGEST_STALL_S)
    assert {"late0", "late1"} <= night.ever_refused and min(map(len, night.steps)) >= 3
    assert night.saved == examples


@in_simulated_time
async def test_a_round_closes_on_late_devices_that_still_ask_when_nobody_more_can_come():
    night = PacedNight(fleet(5, 20) | fleet(2, 40, "late"), comes_at={"late0": 100, "late1": 200}, leaving=fleet(5, 20))
    await night.run(LONGEST_STALL_S)
    assert night.state.round.closed_at < 300
    assert {night.state.devices[name].excuse for name in ("late0", "late1")} == {Reason.TOO_LATE}
