"""A small fleet trains only the tasks that are declared. Work that fits none waits, and is trained once it has one."""

import asyncio
from random import Random

import pytest

from fleettune.coordinator.clusters.clustering import FEWEST_TO_DISCOVER
from fleettune.device.queue import Queue
from fleettune.device.state_folder import adopt
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support import placing
from tests.support.fleets import Day, Fleet
from tests.support.placing import chats
from tests.support.servers import running_servers, sums
from tests.support.tasks import day_of, declare, declaring

TASKS = ("damage", "chat", "route")
CODES = [(f"{n}:", " ".join(f"#{n * k % 97}/{k};" for k in range(1, 9))) for n in range(120)]


def vans(count: int = 12, examples: int = 60) -> dict[str, Day]:
    return {f"van{row}": day_of("damage", examples, row) for row in range(count)}


@pytest.mark.parametrize("waves", [(), (1, 2, 4)], ids=["together", "in waves"])
@pytest.mark.parametrize("seed", range(8))
def test_uneven_devices_of_a_small_fleet_train_in_their_declared_tasks(seed, waves):
    dice = Random(seed)
    sizes = [max(16, min(600, round(60 * dice.lognormvariate(0, 1)))) for _ in range(dice.randint(8, 12))]
    days = {f"{seed}.{row}": day_of(TASKS[row % 3], size, 100 * seed + row) for row, size in enumerate(sizes)}
    night = declaring(*TASKS).night(days, waves)
    assert night.trained.keys() == {("damage", "c1"), ("chat", "c2"), ("route", "c3")}
    assert night.trained.total() == sum(sizes)


def test_a_small_fleet_with_no_declared_task_founds_no_cluster_and_keeps_its_examples():
    fleet, days = declaring(), vans(FEWEST_TO_DISCOVER - 1)
    assert fleet.night(days).unplaced == days and not fleet.state.clusters


def test_a_fleet_finds_its_own_tasks_once_it_is_large_enough():
    assert not declaring().night(vans(FEWEST_TO_DISCOVER)).unplaced


def test_revoked_devices_do_not_make_a_fleet_large():
    fleet = declaring()
    fleet.write(records.Enroll(["stolen"]))
    fleet.write(records.Revoke("stolen"))
    assert not fleet.night(vans(FEWEST_TO_DISCOVER - 1)).trained


@pytest.mark.parametrize(
    "counts", [[57], [16], [30, 27], [200], [120, 120, 120]], ids=["under 100", "the fewest", "two", "one", "three"]
)
def test_work_that_fits_no_task_waits_on_every_night_until_it_is_declared(counts):
    fleet = declaring("damage")
    desks = {f"desk{row}": day_of("chat", count, row) for row, count in enumerate(counts)}
    for _ in range(8):
        night = fleet.night(vans(4) | desks)
        assert night.unplaced == desks and night.trained == {("damage", "c1"): 240}
    declare(fleet, "chat", day_of("chat", 20, 999))
    assert fleet.night(desks).trained == {("chat", "c2"): sum(counts)}


def test_a_task_that_no_census_founds_in_a_large_fleet_waits_until_it_is_declared():
    fleet, desk = Fleet(), {"desk": day_of("chat", 200)}
    fleet.night(vans())
    for _ in range(3):
        assert fleet.night(desk).unplaced == desk
    declare(fleet, "chat", day_of("chat", 20, 999))
    assert fleet.night(desk).trained == {("chat", "c2"): 200}


@pytest.mark.parametrize(
    ("days", "trained"),
    [
        ([chats(96), CODES], {"chats": 96, "codes": 120}),
        ([chats(15), chats(15) * 4], {"chats": 75}),
        ([chats(wire.TELLING)], {"chats": wire.TELLING - 1}),
    ],
    ids=["one task behind another", "texts that have voted", "too few once one is held back"],
)
async def test_a_real_devices_waiting_work_is_trained_once_its_task_is_declared(tmp_path, days, trained):
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state

        async def night() -> None:
            await servers.open_round([] if state.devices else ["desk"])
            await asyncio.to_thread(servers.device("desk", []).night)
            await servers.until(lambda: not state.round.open and state.reviewed)

        await servers.start_all(held_back=8 * (len(days[0]) == wire.TELLING), discover_tasks=None)
        await placing.declare(servers, "sums", sums(20))
        await placing.declare(servers, "damage", [pair for _, pair in day_of("damage", 20)])
        adopt(tmp_path / "desk")
        for pairs in days:
            Queue(tmp_path / "desk").add([{"prompt": prompt, "completion": answer} for prompt, answer in pairs])
            await night()
        assert state.devices["desk"].excuse == "fits_no_cluster" and [*state.clusters] == ["c1", "c2"]
        await placing.declare(servers, "chats", chats(20, 900))
        await placing.declare(servers, "codes", CODES[::6])
        await night()
        assert {each.label: each.trained for each in state.clusters.values() if each.trained} == trained


async def test_a_real_device_of_a_small_fleet_keeps_its_examples_through_a_round_with_no_task(tmp_path):
    """The schedule opens such a round, though `fleettune open` does not."""
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start_all(discover_tasks=None)
        await servers.open_round(["van"])
        await asyncio.to_thread(servers.device("van", sums(120)).night)
        await servers.until(lambda: not state.round.open)
        assert state.devices["van"].excuse == "fits_no_cluster" and not state.clusters
        await placing.declare(servers, "sums", sums(20, 900))
        await servers.open_round([])
        await asyncio.to_thread(servers.device("van", sums(120)).night)
        assert state.clusters["c1"].trained == 120
