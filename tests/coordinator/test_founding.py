"""Noise and lone voices neither found a cluster nor deny one, and what the operator has decided stands."""

from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters import founding
from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.founding import Sighting
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.choosing import Chooser
from fleettune.lab.workloads import kestrel
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_clustering import LABELS, day_of, days, declare, favouring, tokens
from tests.support.fleets import ENCODER, SKETCHER, Day, Fleet, SimulatedDevice


@pytest.mark.parametrize("seed", range(4))
def test_a_few_devices_of_one_task_stay_in_one_cluster_night_after_night(seed):
    fleet = Fleet()
    for night in range(7):
        fleet.night({f"{seed}.{row}": day_of("damage", 60 + 10 * night, 10 * night + row) for row in range(2)})
    assert len(fleet.state.clusters) == 1


@pytest.mark.parametrize("seed", range(4))
def test_the_first_callers_noise_neither_cuts_its_task_in_two_nor_joins_it_to_another(seed):
    fleet = Fleet()
    fleet.night({f"first{seed}": day_of("damage", 40)})
    night = fleet.night(days(seed=seed))
    assert night.largest("damage") == "c1" and len(fleet.state.clusters) == 3 and night.misplaced < 0.01


@pytest.mark.parametrize("seed", range(6))
def test_a_centre_that_is_all_noise_takes_no_declared_tasks_devices_and_keeps_no_task_from_its_cluster(seed):
    fleet = Fleet()
    fleet.night({f"first{seed}": day_of("damage", 3)})
    fleet.write(records.NameCluster("c1", "named"))
    declare(fleet, "chat", day_of("chat", 20))
    night = fleet.night(days(seed=seed, devices=20))
    assert night.largest("chat") == "c2" and len(fleet.state.clusters) == 3 and night.misplaced < 0.01


def test_one_device_cannot_give_a_new_task_to_a_cluster_whose_devices_are_away():
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    centre = wire.encode_centre(SKETCHER.mean(tokens(day_of("damage", 100))))
    fleet.write(records.Regroup(fleet.state.grouping, {}, [], "a new task", [centre]))
    witnesses = {f"van{row}": Sighting(1, [], 100) for row in range(60)}
    for nearest, heard in (0, witnesses), (1, dict(list(witnesses.items())[:2])):
        lie = Sighting(nearest, [1 - nearest], 100)
        assert founding.judge(fleet.state, heard | {"eve": lie}, quorum=2).record.founded


@pytest.mark.parametrize(("repeats", "clusters"), [(0.0, 1), (0.2, 2)])
def test_labels_and_short_free_answers_of_the_same_form_are_two_tasks(repeats, clusters):
    fleet, free_D, near_D = Fleet(), np.zeros(wire.WIDTH), np.zeros(wire.WIDTH)
    near_D[wire.FORM.start], near_D[wire.REPEATS] = 0.2, repeats
    first = records.NewCluster(wire.encode_centre(free_D), None)
    fleet.write(records.Regroup(0, {}, [first], "by hand", [wire.encode_centre(near_D)]))
    witnesses = {f"van{row}": Sighting(1, [], 100) for row in range(5)}
    fleet.write(founding.judge(fleet.state, witnesses, quorum=2).record)
    assert len(fleet.state.centres) == clusters


JOINED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="so many labels repeat too seldom to stand out")


@pytest.mark.parametrize(
    ("labels", "seed"), [(26, 0), (26, 1), (26, 2), (60, 0), (60, 1), pytest.param(60, 2, marks=JOINED)]
)
def test_a_small_task_with_many_labels_is_parted_from_one_with_short_free_answers(labels, seed):
    rng, syllables = Random(seed), [one + other for one in "bdfgklmnprstvz" for other in "aeiou"]
    words = ["".join(rng.choices(syllables, k=2)) for _ in range(3000)]

    def day(task: str, answers: list[str], weights: list[float] | None = None) -> Day:
        return [(task, (f"What is {rng.choice(words)}?", each)) for each in rng.choices(answers, weights, k=120)]

    fleet = {f"free{seed}.{row}": day("free", words) for row in range(30)}
    weights = [1 / (1 + rank) for rank in range(labels)]
    fleet |= {f"label{seed}.{row}": day("label", words[:labels], weights) for row in range(10)}
    night = Fleet().night(fleet)
    assert night.together == 1 and not night.misplaced


def test_a_third_tasks_devices_do_not_join_labels_to_the_free_answers_that_they_are_nearest():
    """Devices at work are silent, so those that wait may be all that is heard of a centre."""
    fleet, third = Fleet(), favouring(LABELS, 3)
    free_D = SKETCHER.mean(tokens([each for day in third.values() for each in day]))
    labelled_D, free_D[wire.REPEATS], free_D[wire.LABELS] = free_D.copy(), 0, 0
    labelled_D[wire.PROMPT_LENGTH] += 0.3
    first = records.NewCluster(wire.encode_centre(free_D), None)
    fleet.write(records.Regroup(0, {}, [first], "by hand", [wire.encode_centre(labelled_D)]))
    centres = centres_message(fleet.state)
    heard = {name: Report.of(SimulatedDevice(day, 0).check_in(centres), 0).sighting for name, day in third.items()}
    assert {each.nearest for each in heard.values()} == {0}
    heard |= {f"own{row}": Sighting(1, [1], 100) for row in range(5)}
    assert founding.judge(fleet.state, heard, quorum=2).record.founded


@pytest.mark.parametrize(("overlaps", "is_founded"), [([1, 2, 3], True), ([], False)])
def test_labels_that_could_be_a_clusters_found_their_own_only_if_their_depots_overlap(overlaps, is_founded):
    fleet, (first, *others) = Fleet(), map(wire.encode_centre, 0.1 * np.eye(4, wire.WIDTH) + [[0], [0.1], [0.1], [0.1]])
    fleet.write(records.Regroup(0, {}, [records.NewCluster(first, None)], "by hand", others))
    witnesses = {f"van{row}": Sighting(1 + row % 3, overlaps, 100, fits=[0]) for row in range(9)}
    assert bool(founding.judge(fleet.state, witnesses, quorum=2).record.founded) == is_founded


def test_twins_are_not_joined_by_the_labels_that_they_share():
    fleet, (one_D, other_D) = Fleet(), np.zeros((2, wire.WIDTH))
    one_D[wire.PAIRING], other_D[wire.PAIRING] = 0.005, -0.005
    first = records.NewCluster(wire.encode_centre(one_D), None)
    fleet.write(records.Regroup(0, {}, [first], "by hand", [wire.encode_centre(other_D)]))
    witnesses = {f"van{row}": Sighting(row % 2, [0, 1], 100) for row in range(30)}
    assert founding.judge(fleet.state, witnesses, quorum=2).record.founded


@pytest.mark.parametrize("task", ["repair", "route"])
def test_declaring_another_task_undoes_no_retirement(task):
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    declare(fleet, task, day_of(task, 20), route if task == "route" else None)
    declare(fleet, "booking", day_of("booking", 20))
    assert fleet.night(days(2)).largest("chat") == route


def test_declaring_a_retired_clusters_work_under_a_new_name_takes_its_devices():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    centre = wire.encode_centre(SKETCHER.mean(tokens(day_of("chat", 20))))
    fleet.write(records.Declare(fleet.state.grouping, "talk", centre, None, like=[chat]))
    night = fleet.night(days(2))
    assert night.largest("chat") == "c4" and night.together == 1


def test_twins_that_are_declared_from_twenty_examples_are_parted():
    tasks, dice, choosers = {name: kestrel.load(name, 0, 4) for name in ("damage", "damage-twin")}, Random(0), []
    for name, task in tasks.items():
        queues = (Examples.of(task.examples(dice, depot, 200), ENCODER) for depot in range(4))
        choosers += [(name, Chooser(SKETCHER, queue, [""] * 200)) for queue in queues]
    is_right = []
    for _ in range(12):
        means = (SKETCHER.mean(Examples.of(task.heldout(dice, 20), ENCODER).some(0, 20)) for task in tasks.values())
        centres = pb.Centres(grouping=1, centres=map(wire.encode_centre, means), clusters=tasks)
        for name, chooser in choosers:
            chooser.describe(request := pb.CheckInRequest(), centres, 0)
            is_right.append(request.cluster == name)
    assert np.mean(is_right) >= 0.98


@pytest.mark.parametrize("are_declared", [False, True])
def test_twins_on_a_few_devices_share_a_cluster_until_they_are_declared(are_declared):
    fleet, twins = Fleet(), {"damage": 1, "damage-twin": 1}
    for task in twins if are_declared else ():
        declare(fleet, task, day_of(task, 40))
    night = fleet.night(days(devices=12, examples=200, tasks=twins))
    assert len({*map(night.largest, twins)}) == 1 + are_declared and night.together == 1


def test_one_devices_fingerprint_does_not_withdraw_a_proposal_before_its_own_devices_have_called():
    fleet = Fleet()
    fleet.night({f"d{row}": day_of("damage", 200, row) for row in range(4)})
    centre = wire.encode_centre(-wire.decode_centres(fleet.state.centres["c1"])[0])
    fleet.write(records.Regroup(fleet.state.grouping, {}, [], "a new task has appeared", [centre]))
    fleet.reports = {"d0": Report(fleet.reports["d0"].fingerprint)}
    fleet.regroup()
    assert len(fleet.state.proposed) == 1
