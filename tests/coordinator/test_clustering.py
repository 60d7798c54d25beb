from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters.clustering import centres_for, centres_message, cluster_for
from fleettune.coordinator.clusters.fingerprints import FingerprintCache, Report
from fleettune.coordinator.clusters.proposing import MOST_CENTRES
from fleettune.coordinator.clusters.regrouping import EMPTY_ROUNDS, MOST_FOUNDINGS
from fleettune.coordinator.clusters.stored_centres import CentreCache
from fleettune.coordinator.settings import Settings
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.choosing import Chooser
from fleettune.lab.workloads import kestrel
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.support.fleets import ENCODER, SKETCHER, Fleet, SimulatedDevice
from tests.support.states import Script
from tests.support.tasks import CALM, LABELS, day_of, days, declare, favouring, tokens


def settled(**changes) -> Fleet:
    (fleet := Fleet()).night(days(**changes))
    assert len(fleet.state.centres) == 3
    return fleet


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"tasks": {"chat": 1}},
        {"devices": 12},
        {"devices": 100, "examples": 50},
        {"devices": 100, "tasks": {**kestrel.SHARES, "repair": 0.03}},
        {"devices": 60, "examples": 300, "tasks": {"damage": 1, "damage-twin": 1}},
        {"drift": 0.3},
        {"drift": 1},
    ],
    ids=str,
)
def test_each_task_gets_one_cluster_and_its_examples_train_there_on_the_first_night(changes):
    fleet, tasks = Fleet(), changes.get("tasks", CALM.tasks)
    night = fleet.night(days(**changes))
    assert len({night.largest(task) for task in tasks}) == len(fleet.state.centres) == len(tasks)
    assert night.together >= 0.95 and night.misplaced < 0.03


@pytest.mark.parametrize(("devices", "favour"), [(12, 0.9), (60, 0.9), (60, 0.5), (28, 1.0)])
def test_devices_that_favour_different_labels_are_one_task(devices, favour):
    (fleet := Fleet()).night(favouring(LABELS, devices, favour))
    assert len(fleet.state.centres) == 1


def test_a_depot_that_mostly_gives_stock_answers_stays_with_its_task():
    fleet, rng = days(tasks={"route": 1}, examples=200), Random(0)
    for name in list(fleet)[:8]:
        fleet[name] = [(task, (q, a if rng.random() < 0.4 else "Ask the depot.")) for task, (q, a) in fleet[name]]
    night = (played := Fleet()).night(fleet)
    assert len(played.state.centres) == 1 and not night.unplaced


def test_two_labelling_tasks_stay_apart_though_their_devices_favour_labels():
    night = Fleet().night(favouring(LABELS, 28) | favouring(["red", "green", "blue", "black"], 16))
    assert night.together == 1 and night.misplaced == 0


def test_a_new_task_begins_from_the_nearest_adapter_and_keeps_its_cluster():
    fleet, tasks = settled(devices=100), {**kestrel.SHARES, "booking": 0.031}
    before = fleet.state.centres
    second, third = (fleet.night(days(night, devices=100, tasks=tasks)) for night in (2, 3))
    assert second.largest("booking") == third.largest("booking") == "c4" and second.misplaced < 0.001
    assert fleet.state.centres.keys() == {*before, "c4"} and fleet.state.clusters["c4"].parent in before


def test_a_cluster_outlasts_its_devices_absence_and_retires_once_it_has_none():
    fleet = settled()
    chat = {name: day for name, day in days().items() if day[0][0] == "chat"}
    for _ in range(EMPTY_ROUNDS + 1):
        fleet.night(chat)
    assert len(fleet.state.centres) == 3
    named, unnamed = {"c1", "c2", "c3"} - {fleet.state.devices[min(chat)].cluster}
    fleet.write(records.NameCluster(named, "kept"))
    for name in fleet.state.devices.keys() - chat.keys():
        fleet.write(records.Revoke(name))
    fleet.night(chat)
    assert named in fleet.state.centres and unnamed not in fleet.state.centres


def test_devices_join_the_tasks_that_were_declared_from_a_few_examples():
    fleet, labelling = Fleet(), favouring(LABELS, 28)
    for task in ("damage", "chat"):
        declare(fleet, task, day_of(task, 8))
    declare(fleet, "act", [day[0] for day in labelling.values()])
    night = fleet.night(days() | labelling)
    assert [fleet.state.title(night.largest(task)) for task in ("damage", "chat", "act", "route")] == [
        "damage",
        "chat",
        "act",
        "c4",
    ]
    assert night.together == 1 and len(fleet.state.centres) == 4


def test_without_discovery_no_cluster_is_founded_but_the_first():
    (fleet := Fleet(discovers=False)).night(days())
    assert len(fleet.state.all_centres) == 1


def test_without_discovery_work_that_is_like_no_clusters_trains_in_whole_legs():
    declare(fleet := Fleet(discovers=False), "damage", day_of("damage", 20))
    device, centres = SimulatedDevice(day_of("chat", 100), 0), centres_message(fleet.state)
    assert device.check_in(centres).is_surely_stray and device.chooser.leg_stop(centres, 0, "c1") == 100


def test_a_retired_cluster_is_not_founded_again_until_it_is_declared():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    assert fleet.night(days(2)).largest("chat") == route and len(fleet.state.clusters) == 3
    declare(fleet, "chat", day_of("chat", 20), chat)
    night = fleet.night(days(3))
    assert night.largest("chat") == chat and night.together == 1 and len(fleet.state.clusters) == 3


def test_a_named_run_goes_to_that_task_whatever_it_looks_like():
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    declare(fleet, "route", day_of("route", 20))
    examples, centres = Examples.of([pair for _, pair in day_of("chat", 63)], ENCODER), centres_message(fleet.state)
    chooser, legs, first = Chooser(SKETCHER, examples, ["route"] * 3 + ["unknown"] * 30 + [""] * 30), [], 0
    while first < len(examples):
        chooser.describe(request := pb.CheckInRequest(), centres, first)
        legs.append((request.cluster, first := chooser.leg_stop(centres, first, request.cluster)))
    assert legs == [("c2", 3), ("", 33), ("c1", 63)]


def test_devices_with_a_few_examples_train_and_found_nothing():
    fleet = Fleet()
    chat = fleet.night(days()).largest("chat")
    night = fleet.night({f"few{seed}": day_of("booking", wire.TELLING - 1, seed) for seed in range(100)})
    assert len(fleet.state.centres) == 3 and not fleet.state.proposed and not night.unplaced
    night = fleet.night({f"few{seed}": day_of("chat", 4, seed) for seed in range(300)})
    assert night.largest("chat") == chat and night.together > 0.96 and not night.unplaced


def test_copies_of_a_fingerprint_are_no_task_of_their_own():
    fleet = settled()
    fleet.reports = dict(enumerate(Random(0).choices(list(fleet.reports.values()), k=100)))
    assert not fleet.regroup()


@pytest.mark.filterwarnings("error")
def test_made_up_fingerprints_found_no_cluster_and_move_no_centre():
    fleet, rng = settled(), Random(0)
    before, honest = fleet.state.all_centres, fleet.reports
    made_up = [rng.randbytes(wire.SIZE) for _ in range(40)] + [bytes(wire.SIZE), b"\x80" * wire.SIZE]
    hostile = {f"eve{index}": Report(each) for index, each in enumerate(made_up)}
    for fleet.reports in (honest | hostile, hostile, honest):
        assert not fleet.regroup() and fleet.state.all_centres == before
    for each in made_up:
        assert cluster_for(pb.CheckInRequest(fingerprint=each), fleet.state, "c1") in fleet.state.centres
    assert not wire.is_valid(b"") and not wire.is_valid(b"x" * 5000)


def conspire(fleet: Fleet, liars: int, turns: int) -> None:
    """Again and again they agree on a new and likely fingerprint, and then speak for its centre."""
    rng = np.random.default_rng(0)
    for _ in range(turns):
        mean_D = np.zeros(wire.WIDTH)
        mean_D[wire.ANSWERS] = rng.normal(0, 0.09, 40)
        fleet.claim({f"eve{liar}": wire.encode(rng.normal(512 * mean_D), 512) for liar in range(liars)})
        assert len(fleet.state.all_centres) <= MOST_CENTRES


def test_one_device_in_a_hundred_cannot_found_a_cluster_by_colluding():
    fleet = settled(devices=300, examples=40)
    conspire(fleet, liars=3, turns=5)
    assert len(fleet.state.centres) == 3


def test_not_even_a_majority_that_conspires_can_found_clusters_without_end_or_end_one():
    fleet = settled()
    honest = fleet.state.centres.keys()
    conspire(fleet, liars=80, turns=2 * MOST_FOUNDINGS)
    assert honest <= fleet.state.centres.keys() and len(fleet.state.centres) <= 3 + MOST_FOUNDINGS
    fleet.reports.clear()
    night = fleet.night(days(2))
    assert {night.largest(task) for task in CALM.tasks} == honest and night.misplaced == 0


def test_devices_that_conspire_cannot_found_clusters_without_end_or_keep_a_new_task_from_its_own():
    fleet = settled()
    conspire(fleet, liars=3, turns=2 * MOST_CENTRES)
    assert len(fleet.state.centres) == 3 + MOST_FOUNDINGS
    fleet.reports.clear()
    for night in range(2, 3 + EMPTY_ROUNDS):
        last = fleet.night(days(night, tasks={**kestrel.SHARES, "booking": 0.2}))
        assert last.misplaced == 0
    while fleet.regroup():
        pass
    assert len(fleet.state.centres) == 4


def test_no_fleet_gets_more_centres_than_the_most():
    rng, fleet = np.random.default_rng(0), Fleet()
    means = wire.NORMS_D * rng.normal(0, 0.07, (MOST_CENTRES + 12, wire.WIDTH))
    sums = [500 * mean_D + rng.normal(0, wire.noise(500)) for mean_D in means for _ in range(4)]
    fleet.begin_night([])
    for first in range(0, len(sums), 48):
        fleet.claim({str(index): wire.encode(sums[index], 500) for index in range(first, first + 48)})
    assert MOST_CENTRES / 2 < len(fleet.state.all_centres) <= MOST_CENTRES


def test_a_device_that_chooses_is_given_the_centres_until_it_has_the_latest():
    state = Script("a").state
    assert centres_for(pb.CheckInRequest(), state, CentreCache(), Settings()) is None
    centres = centres_for(pb.CheckInRequest(grouping=0), state, CentreCache(), Settings()).centres
    assert centres.clusters == ["c1", "c2"]
    assert centres_for(pb.CheckInRequest(grouping=centres.grouping), state, CentreCache(), Settings()) is None


def test_a_device_is_in_the_cluster_of_its_latest_work_as_soon_as_its_last_update_is_saved():
    script = Script("a")
    script.write(records.BacklogReport("a", 1, "", 8, "c2", home="c1"))
    script.hand_in(script.assign("a", "c2"), at=0)
    assert script.state.devices["a"].done and script.state.devices["a"].cluster == "c1"


def test_only_the_latest_fingerprint_of_an_enrolled_device_is_held_and_no_record_has_room_for_one():
    script, held = Script("a", "b"), FingerprintCache()
    held.note("a", Report(b"old")), held.note("a", Report(b"new")), held.note("b", Report(b"any"))
    script.write(records.Revoke("b"))
    assert held.of_enrolled(script.state) == {"a": Report(b"new")}
    assert "fingerprint" not in records.BacklogReport.__struct_fields__ + script.state.devices["a"].__struct_fields__


def test_a_lone_device_of_a_known_task_is_not_blended_into_a_new_tasks_centre():
    declare(fleet := Fleet(), "damage", day_of("damage", 400))
    fleet.night({"big": day_of("damage", 400, 1)} | {f"van{row}": day_of("route", 100, row) for row in range(5)})
    centres_CD = wire.decode_centres(fleet.state.centres["c2"]) - SKETCHER.mean(tokens(day_of("route", 400)))
    assert np.linalg.norm(centres_CD[0, wire.FORM]) < 0.22 and len(fleet.state.centres) == 2
