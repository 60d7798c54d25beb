"""Fleets whose fingerprints show their tasks badly."""

from random import Random

import pytest

from fleettune.coordinator.clusters import founding
from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.coordinator.test_clustering import LABELS, day_of, declare, favouring, tokens
from tests.support.fleets import SKETCHER, Day, Fleet, SimulatedDevice


def test_a_centre_that_blends_two_tasks_founds_no_empty_cluster():
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    blend = wire.encode_centre(SKETCHER.mean(tokens(day_of("damage", 100) + day_of("route", 100))))
    fleet.write(records.Regroup(fleet.state.grouping, {}, [], "two devices have called", [blend]))
    night = fleet.night({f"{task}{row}": day_of(task, 100, row) for task in ("damage", "route") for row in range(4)})
    assert not night.misplaced and len(fleet.state.centres) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fingerprints of a few examples are all noise")
def test_tasks_are_found_in_a_fleet_whose_devices_all_have_a_few_examples_a_night():
    fleet, tasks = Fleet(), ["damage", "chat"] * 6
    for number in range(6):
        night = fleet.night({f"van{row}": day_of(task, 8, 20 * number + row) for row, task in enumerate(tasks)})
    assert not night.misplaced


def test_depots_found_no_cluster_beside_one_whose_favourite_labels_are_hidden_by_noise():
    depots = favouring(LABELS, 2 * len(LABELS), 0.4)
    first, second = ([*depots.values()][row :: len(LABELS)] for row in (0, 1))
    blurred_D, other_D = (SKETCHER.mean(tokens(one + other)) for one, other in (first, second))
    blurred_D[wire.LABELS] = other_D[wire.LABELS] = 0
    fleet, founded = Fleet(), records.NewCluster(wire.encode_centre(blurred_D, 0.07), None)
    fleet.write(records.Regroup(0, {}, [founded], "by hand", [wire.encode_centre(other_D, 0.07)]))
    reports = (Report.of(SimulatedDevice(day, 0).check_in(centres_message(fleet.state))) for day in second)
    heard = {f"van{row}": each.sighting for row, each in enumerate(reports) if each.sighting}
    assert not founding.judge(fleet.state, heard, quorum=2)
    night = fleet.night({f"van{row}": day for row, day in enumerate(second)})
    assert len(fleet.state.clusters) == 1 and not night.unplaced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first centre is too blurred to rule a task out")
def test_the_second_caller_of_a_first_night_does_not_train_in_the_first_callers_task():
    for seed in range(4):
        fleet = Fleet()
        fleet.night({f"first{seed}": day_of("damage", 40, seed)})
        assert ("route", "c1") not in fleet.night({f"second{seed}": day_of("route", 100, seed)}).trained


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first centre is too blurred to rule a task out")
def test_an_early_caller_with_a_few_examples_of_two_tasks_does_not_train_both_in_one_cluster():
    for seed in range(4):
        night = Fleet().night({f"van{seed}": day_of("damage", 22, seed) + day_of("route", 23, seed)})
        assert not night.misplaced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise hides which labels a blurred centre favours")
def test_a_small_fleet_that_grows_by_depots_with_favourite_labels_stays_in_one_cluster():
    labels = [one + other for one in ("act", "food", "place", "thing", "plant") for other in ("", "s", "ed", "ing")]

    def day(rng: Random, own: str) -> Day:
        answers = (own if rng.random() < 0.6 else rng.choice(labels) for _ in range(60))
        return [("kind", (f"Which kind is number {rng.randrange(10**6)}?", answer)) for answer in answers]

    for seed in range(8):
        fleet, rng = Fleet(), Random(seed)
        owns = rng.choices(labels[:4], k=8)
        for count in range(2, 9):
            fleet.night({f"{seed}.{row}": day(rng, own) for row, own in enumerate(owns[:count])})
        assert len(fleet.state.centres) == 1
