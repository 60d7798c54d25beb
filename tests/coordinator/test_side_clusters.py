"""Work that is like no cluster's does not wait for ever, and its cluster takes no other work."""

import asyncio

import numpy as np
import pytest

from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.founding import Sighting
from fleettune.coordinator.clusters.side_clusters import MOST_SIDE_CLUSTERS
from fleettune.device.queue import Queue
from fleettune.device.state_folder import adopt
from fleettune.ledger import records
from fleettune.ledger.clusters import side_clusters
from fleettune.wire import fingerprint as wire
from tests.support import placing
from tests.support.fleets import SKETCHER, Day, Fleet, Night
from tests.support.placing import chats
from tests.support.servers import running_servers, sums
from tests.support.tasks import day_of, tokens


def vans(count: int = 12, examples: int = 60) -> dict[str, Day]:
    return {f"van{row}": day_of("damage", examples, row) for row in range(count)}


def until_trained(fleet: Fleet, days: dict[str, Day]) -> list[Night]:
    """No example is added."""
    nights = [fleet.night(days)]
    while nights[-1].unplaced:
        assert len(nights) < 8, "they still wait"
        nights.append(fleet.night(nights[-1].unplaced))
    return nights


@pytest.mark.parametrize(
    ("others", "counts", "nights"),
    [(4, [57], 2), (4, [16], 7), (4, [30, 27], 4), (12, [200], 2), (210, [120, 120, 120], 2)],
    ids=["under 100", "the fewest", "on two devices", "on one device of many", "under the least share"],
)
def test_a_task_that_no_census_founds_gets_one_cluster_once_it_has_waited(others, counts, nights):
    (fleet := Fleet()).night(vans(4, 150))
    fleet.write(records.Enroll(idle := [f"idle{row}" for row in range(others - 4)]))
    for name in idle:
        fleet.write(records.BacklogReport(name, 1, "", 0, "c1"))
    played = until_trained(fleet, {f"desk{row}": day_of("chat", count, row) for row, count in enumerate(counts)})
    assert len(played) == nights and played[-1].trained == {("chat", "c2"): sum(counts)}


def test_a_small_task_whose_cluster_is_retired_gets_another():
    fleet, desks = Fleet(), ["desk0", "desk1"]
    fleet.write(records.Retire(fleet.night(vans() | dict.fromkeys(desks, day_of("chat", 100))).largest("chat"), ""))
    assert until_trained(fleet, dict.fromkeys(desks, day_of("chat", 40, 1)))[-1].trained == {("chat", "c3"): 80}


def test_two_small_tasks_that_wait_together_get_a_cluster_each():
    (fleet := Fleet()).night(vans())
    night = until_trained(fleet, {task: day_of(task, 90) for task in ("chat", "route")})[-1]
    assert {night.largest("chat"), night.largest("route")} == {"c2", "c3"}


def test_nights_that_a_device_waited_count_for_nothing_once_it_has_trained_all():
    (fleet := Fleet()).night(vans())
    until_trained(fleet, {"desk": day_of("chat", 200)})
    assert fleet.night({"desk": day_of("route", 200)}).unplaced


def test_a_side_cluster_is_opened_once_a_quorum_has_its_work():
    (fleet := Fleet()).night(vans())
    until_trained(fleet, {"desk": day_of("chat", 200)})
    assert side_clusters(fleet.state) == {"c2": ["desk"]}
    assert fleet.night({f"new{row}": day_of("chat", 100, row) for row in (1, 2, 3)}).trained == {("chat", "c2"): 300}
    assert fleet.night({"few": day_of("chat", 12, 4)}).trained == {("chat", "c2"): 12}


def lie(fleet: Fleet, fingerprints: dict[str, bytes]) -> None:
    """For a night, these swear that their work is like no centre."""
    fleet.begin_night(fingerprints)
    for _ in range(2 * len(fingerprints)):
        for name, fingerprint in fingerprints.items():
            fleet.stray(name, fingerprint)
            sighting = Sighting(0, 512, wire.encode_evidence(np.full(len(fleet.state.all_centres), -99)))
            fleet.reports[name] = Report(fingerprint, fleet.state.grouping, sighting, True, True)
        fleet.regroup()
    fleet.reports.clear()


@pytest.mark.parametrize("examples", [2, 8, 60])
def test_a_liar_that_waits_draws_no_device_away_with_a_sharper_copy_of_its_centre(examples):
    (fleet := Fleet()).night(vans())
    copy = wire.encode(512 * SKETCHER.mean([each for day in vans().values() for each in tokens(day)]), 512)
    lie(fleet, {"eve": copy}), lie(fleet, {"eve": copy})
    assert "c2" in fleet.state.centres
    assert fleet.night(vans(14, examples)).trained == {("damage", "c1"): 14 * examples}


def test_liars_that_wait_leave_room_for_a_task_with_a_quorum():
    fleet, dice = Fleet(), np.random.default_rng(0)
    fleet.night(vans())
    for _ in range(3):
        lie(fleet, {f"eve{row}": wire.encode(512 * dice.normal(0, 0.05, wire.WIDTH), 512) for row in range(16)})
    assert len(side_clusters(fleet.state)) == MOST_SIDE_CLUSTERS
    night = fleet.night({f"desk{row}": day_of("chat", 100, row) for row in range(2)})
    assert not night.unplaced and fleet.state.clusters[night.largest("chat")].parent == "c1"


CODES = [(f"{n}:", " ".join(f"#{n * k % 97}/{k};" for k in range(1, 9))) for n in range(120)]


@pytest.mark.parametrize(
    ("days", "trained"),
    [
        ([chats(96) + CODES, []], {"c3": 96, "c4": 120}),
        ([chats(15), chats(15) * 4, []], {"c3": 60}),
        ([chats(wire.TELLING)] + 6 * [[]], {"c3": wire.TELLING - 1}),
    ],
    ids=["one task behind another", "texts that have voted", "too few once one is held back"],
)
async def test_a_real_devices_waiting_work_is_trained_in_the_end(tmp_path, days, trained):
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start_all(held_back=8 * (len(days[0]) == wire.TELLING))
        await placing.declare(servers, "sums", sums(20))
        await placing.declare(servers, "damage", [pair for _, pair in day_of("damage", 20)])
        adopt(tmp_path / "desk")
        for pairs in days:
            if pairs:
                Queue(tmp_path / "desk").add([{"prompt": prompt, "completion": answer} for prompt, answer in pairs])
            await servers.open_round([] if state.devices else ["desk"])
            await asyncio.to_thread(servers.device("desk", []).night)
            await servers.until(lambda: not state.round.open and state.reviewed)
        assert {name: each.trained for name, each in state.clusters.items() if each.trained} == trained
