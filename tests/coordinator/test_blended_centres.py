"""A centre that is the mean of two tasks is neither's, so each would leave its cluster for another."""

from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.wire import fingerprint as wire
from tests.coordinator.test_clustering import day_of, declare, tokens
from tests.support.fleets import SKETCHER, Day, Fleet, noised


def call(fleet: Fleet, *tasks: str, examples: int = 200) -> None:
    for row, task in enumerate(tasks, len(fleet.reports)):
        fleet.reports[f"van{row}"] = Report(noised(tokens(day_of(task, examples, row)), row))
    fleet.regroup()


LABELLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they could be depots with favourite labels")


@pytest.mark.parametrize(
    "first_callers",
    [
        ("route", "chat"),
        ("damage", "chat", "route"),
        ("damage", "repair"),
        pytest.param(("damage", "booking", "repair"), marks=LABELLED),
    ],
    ids=" and ".join,
)
def test_first_callers_of_different_tasks_leave_each_task_one_cluster(first_callers):
    call(fleet := Fleet(), *first_callers)
    fleet.night({f"van{row}": day_of(task, 200, row) for row, task in enumerate(3 * first_callers)})
    assert len(fleet.state.clusters) == len(first_callers)


def test_a_blurred_centre_does_not_give_way_to_the_mean_of_two_tasks():
    call(fleet := Fleet(), "route", examples=40)
    call(fleet, "route", "damage")
    (centre_D,) = wire.decode_centres(fleet.state.centres["c1"])
    means = (SKETCHER.mean(tokens(day_of(task, 200))) for task in ("route", "damage"))
    own, other = (np.linalg.norm((centre_D - mean_D)[wire.FORM]) for mean_D in means)
    assert other - own > wire.SAME_FORM


def test_two_strays_of_different_tasks_are_not_proposed_as_one():
    declare(fleet := Fleet(), "damage", day_of("damage", 200))
    call(fleet, "chat", "route")
    assert not fleet.state.proposed


ALONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they could be two tasks of a device each")


@pytest.mark.parametrize("others", [12, pytest.param(2, marks=ALONE)])
def test_two_depots_of_a_new_task_found_one_cluster_though_only_one_often_gives_a_stock_answer(others):
    def inspections(stock_share: float) -> Day:
        dice, goods = Random(stock_share), ["apples", "bricks", "candles", "drills", "engines", "forks", "gloves"]
        parcels = [
            (f"{dice.choice(goods)} of van {dice.randrange(99)}", dice.random() < stock_share) for _ in range(400)
        ]
        return [
            ("inspection", (f"Inspect the {what}.", " No damage." if is_whole else f" Send the {what} back."))
            for what, is_whole in parcels
        ]

    (fleet := Fleet()).night({f"van{row}": day_of("route", 60, row) for row in range(others)})
    assert fleet.night({"calm": inspections(0.6), "busy": inspections(0.1)}).trained == {("inspection", "c2"): 800}
