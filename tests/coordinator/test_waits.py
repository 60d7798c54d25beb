"""With every device on, waits form no cycle: some device can always go on, and the round closes by itself."""

import random
from unittest.mock import Mock

import pytest

from fleettune.wire.refusals import Reason
from tests.support.simulation.admission import Night
from tests.support.simulation.clock import in_simulated_time


@pytest.fixture(autouse=True)
def steady_scheduler(monkeypatch):
    monkeypatch.setattr("fleettune.coordinator.admission.scheduler.random", random.Random(0))
    monkeypatch.setattr("fleettune.coordinator.admission.scheduler.time", Mock(thread_time=float))


@pytest.mark.parametrize("seed", range(40))
@in_simulated_time
async def test_in_a_random_small_fleet_some_device_can_always_go_on_and_the_round_closes(seed):
    dice, work = random.Random(seed), {}
    for number in range(dice.randint(2, 10)):
        clusters = dice.sample(["c1", "c2", "c3"], dice.randint(0, 3)) + [""] * (dice.random() < 0.3)
        work[f"d{number}"] = [[cluster, dice.choice([8, 40, 120])] for cluster in clusters]
    await (night := Night(work, seed)).run(longest_stall_s=60)
    assert Reason.NO_COMPANY not in night.refusals.values()  # which says that others are switched off
    assert "" not in night.reasons
    assert all(name in night.refusals for name, runs in work.items() if runs)
