"""Night after night through the real rules and the real verdict, with made-up losses."""

import numpy as np
import pytest

from fleettune.aggregator.sweep import garbage
from fleettune.coordinator.releases import judging
from fleettune.coordinator.settings import Settings
from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.state import Measuring
from fleettune.ops.transcript import lines
from tests.support.scripted import Script

GOOD, BAD, UNTRAINED = 0.1, 3.0, 2.0


class Fleet(Script):
    """A version knows the labels of the last night that went into it, and is confidently wrong about any others."""

    def __init__(self, devices: int = 3) -> None:
        super().__init__({f"d{number}": "box" if number else "scanner" for number in range(devices)})
        self.labels: dict[int, str] = {}
        self.home = "c1"
        self.knows: dict[str, str] = {}

    @property
    def cluster(self):
        return self.state.clusters[self.home]

    def work(self, labels: str) -> None:
        self.open()
        self.labels[self.state.round.number] = labels
        if not self.state.clusters:
            self.found()
        self.started_from = self.cluster.head.weights
        for name in self.kinds:
            self.report_backlog(name, 8, self.home, measures=True)
            self.leg(name, self.home, 8)
        self.publish(self.home), self.close()
        self.knows[self.cluster.head.weights] = labels

    def measure(self, name: str) -> list:
        nights = [self.state.round.number, *judging.trusted_nights(judging.history(self.state, self.home))][:4] * 8

        def losses(weights: str) -> list[float]:
            return [
                UNTRAINED if not weights else GOOD if self.knows[weights] == self.labels[n] else BAD for n in nights
            ]

        head, released = self.cluster.head.weights, self.cluster.released.weights
        about = (self.home, self.state.round.number, head, name, self.kinds[name], name == "d1")
        return self.propose(r.Measurement(*about, nights, losses(head), losses(released)))

    def review(self, held_back: int = 8) -> r.Review:
        reports = [report for _, report in self.cluster.measuring.reports]
        review = judging.review(self.state, self.home, reports, Settings(held_back=held_back))
        assert isinstance(self.propose(r.Reviewed(review))[0], lines.Review)
        return review

    def night(self, labels: str) -> str:
        self.work(labels)
        for name in self.kinds:
            self.measure(name)
        return self.review().outcome


def test_a_night_of_wrong_labels_is_held_and_the_next_builds_on_the_released_version(tmp_path):
    fleet = Fleet()
    assert fleet.night("right") == "released"
    good = fleet.cluster.released
    assert fleet.night("wrong") == "held"
    assert fleet.cluster.released == good and fleet.cluster.is_held
    losses = fleet.cluster.reviews[-1].losses
    assert losses["earlier"] == r.Loss(24, pytest.approx(BAD), pytest.approx(GOOD))
    assert (losses["slow"].examples, losses["kind:box"].examples) == (16, 32)

    assert fleet.night("right") == "released"
    assert fleet.started_from == good.weights
    assert fleet.cluster.reviews[-1].losses["all"].loss == pytest.approx(GOOD)  # the wrong labels count no more
    assert not [breach for verdict in audit_run(fleet.write(tmp_path, nights=3)) for breach in verdict.breaches]


def test_a_task_that_really_changes_is_released_on_its_fourth_night_and_guarded_from_then_on():
    fleet = Fleet()
    outcomes = [fleet.night(labels) for labels in ("old", "old", "new", "new", "new", "new", "new", "old")]
    assert outcomes == ["released", "released", "held", "held", "held", "changed", "released", "held"]


def test_wrong_labels_do_not_escape_by_founding_a_cluster_of_their_own(tmp_path):
    fleet = Fleet()
    fleet.night("old")
    good, outcomes = fleet.cluster.released, []
    for _ in range(4):
        fleet.home = fleet.found(fleet.home)
        assert fleet.cluster.released == good
        outcomes.append(fleet.night("new"))
    assert outcomes == ["held", "held", "held", "changed"]
    assert not [breach for verdict in audit_run(fleet.write(tmp_path, nights=5)) for breach in verdict.breaches]


def test_a_cluster_does_not_keep_what_its_devices_taught_it_on_their_way_out():
    fleet = Fleet()
    fleet.night("right")
    good = fleet.cluster.released
    fleet.close, close = lambda: None, fleet.close
    fleet.work("wrong")
    child = fleet.found("c1")
    for name in fleet.kinds:
        fleet.report_backlog(name, 0, child, measures=True)
    close()
    assert fleet.review().outcome == "deserted" and not fleet.cluster.is_unreleased
    fleet.open()
    assert fleet.cluster.head.weights == good.weights


@pytest.mark.parametrize("too_late", [False, True], ids=["in the morning", "once the next night has begun"])
def test_the_operator_can_overrule(too_late, tmp_path):
    fleet = Fleet()
    fleet.night("old"), fleet.night("new")
    held = fleet.cluster.head
    if too_late:
        fleet.open(), fleet.close()
    fleet.propose(r.Release("c1", held.number))
    assert fleet.cluster.released.weights == held.weights and not fleet.cluster.is_held
    assert fleet.night("new") == "released" and fleet.started_from == held.weights
    assert not [breach for verdict in audit_run(fleet.write(tmp_path, nights=3)) for breach in verdict.breaches]


def test_a_rollback_releases_its_version_under_a_higher_number_and_stops_the_count_towards_a_change():
    fleet = Fleet()
    fleet.night("right")
    good = fleet.cluster.released
    for _ in range(3):
        fleet.night("wrong")
    fleet.propose(r.Rollback("c1", good.number))
    assert fleet.cluster.released.weights == good.weights and fleet.cluster.released.number > good.number
    assert not fleet.cluster.is_held
    assert fleet.night("wrong") == "held"


def test_a_version_that_nobody_measured_is_built_on_but_not_released_unless_it_is_the_first():
    fleet = Fleet()
    fleet.work("right")
    assert fleet.review().outcome == "released"
    first = fleet.cluster.released
    fleet.work("right")
    assert fleet.review().outcome == "unmeasured" and fleet.cluster.released == first
    unmeasured = fleet.cluster.head
    fleet.work("right")
    assert fleet.started_from == unmeasured.weights
    assert fleet.review(held_back=0).outcome == "released"


def test_the_released_version_outlives_the_kept_ones():
    fleet = Fleet()
    fleet.night("right")
    fleet.cluster.released = released = type(fleet.cluster.head)(1, 1, f"version-c1.1.{'0' * 64}")
    assert garbage(fleet.state, [released.weights, "version-c1.1.other"]) == ["version-c1.1.other"]


def test_each_device_is_heard_once_and_only_about_the_last_version():
    fleet = Fleet()
    fleet.work("right")
    assert [len(fleet.measure("d0")) for _ in range(2)] == [0, 1]
    review = judging.review(fleet.state, "c1", [], Settings())
    fleet.open()
    assert isinstance(fleet.propose(r.Reviewed(review))[0], lines.Rejected)


def test_a_few_wild_losses_among_thousands_decide_nothing_and_a_few_examples_can():
    rng = np.random.default_rng(0)
    old_E = rng.gamma(2, 0.5, 8000)
    same_E, worse_E = old_E + rng.normal(0, 0.2, 8000), old_E + rng.normal(0.05, 0.2, 8000)
    same_E[:100], worse_E[:100] = 30, -30
    assert not judging.is_worse(same_E, old_E) and judging.is_worse(worse_E, old_E)
    assert judging.is_worse(np.array([0, 0, 5, 7.0]), np.zeros(4))


def test_the_wait_for_measurements_allows_for_slow_devices_and_for_an_outage():
    def enough(reported_at: list[float], awaited: int, now: float) -> bool:
        return judging.has_heard_enough(Measuring(["x"] * awaited, [(at, None) for at in reported_at]), 0, now, 900)

    assert enough([1, 1], 0, 1)
    assert not enough([9, 10, 11], 1, 149) and enough([9, 10, 11], 1, 150)
    assert not enough([1], 3, 899) and enough([1], 3, 900)
