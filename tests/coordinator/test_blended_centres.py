"""A centre that is the mean of two tasks is neither's, so each would leave its cluster for another."""

import numpy as np
import pytest

from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.wire import fingerprint as wire
from tests.coordinator.test_clustering import day_of, declare, tokens
from tests.support.fleets import SKETCHER, Fleet, noised


def call(fleet: Fleet, *tasks: str, examples: int = 200) -> None:
    for row, task in enumerate(tasks, len(fleet.reports)):
        fleet.reports[f"van{row}"] = Report(noised(tokens(day_of(task, examples, row)), row))
    fleet.regroup()


LABELLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they could be depots with favourite labels")


@pytest.mark.parametrize(
    "first_callers",
    [("route", "chat"), ("damage", "chat", "route"), pytest.param(("damage", "repair"), marks=LABELLED)],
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
