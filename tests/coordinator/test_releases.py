"""Night after night through the real rules and the real verdict, with made-up losses."""

from collections.abc import Collection

import numpy as np
import pytest
from msgspec.structs import replace

from fleettune.aggregator.sweep import garbage
from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import Marks
from fleettune.coordinator.releases.measurements import counts, to_measure
from fleettune.coordinator.releases.votes import Rise, rise
from fleettune.coordinator.settings import Settings
from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.review import Loss, Review, Score
from fleettune.ledger.state import Version
from fleettune.ledger.witnesses import is_drawn
from fleettune.ops.operator.heldout import is_worse
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from tests.support.scripted import Script

GOOD, GUESS, SWAPPED, BAD, UNTRAINED = 0.1, 0.6, 1.5, 2.0, 6.0


class Fleet(Script):
    """A version knows the labels of the last night that went into it, and is confidently wrong about any others.

    One that was trained on `shuffled` labels guesses, and one that saw a `constant` label gives it for any prompt.
    `other` labels are those of an unrelated task. A device measures what the coordinator counts of what it holds back.
    """

    def __init__(self, devices: int = 3) -> None:
        super().__init__({f"d{number}": "box" if number else "scanner" for number in range(devices)})
        self.labels: dict[int, str] = {}
        self.home = "c1"
        self.knows: dict[str, str] = {}
        self.held: dict[str, list[pb.HeldBack]] = {name: [] for name in self.kinds}

    @property
    def cluster(self):
        return self.state.clusters[self.home]

    def join(self, name: str) -> None:
        self.kinds[name], self.held[name] = "box", []
        self.propose(r.Enroll([name]))

    def work(self, labels: str, left: int = 0, idle: Collection[str] = (), off: Collection[str] = ()) -> None:
        self.open()
        self.labels[self.state.round.number] = labels
        if not self.state.clusters:
            self.found()
        self.started_from = self.cluster.head.weights
        for name in self.kinds:
            if name in idle:
                self.report_backlog(name, 0, self.home, measures=True)
            elif name not in off:
                self.report_backlog(name, 8 + left * (name == "d0"), self.home, measures=True)
                self.leg(name, self.home, 8)
                self.held[name].append(pb.HeldBack(night=self.state.round.number, cluster=self.home))
        self.publish(self.home), self.close()
        self.knows.setdefault(self.cluster.head.weights, labels)

    def loss(self, weights: str, labels: str) -> float:
        if not weights or (self.knows[weights] == "other") != (labels == "other"):
            return UNTRAINED
        if "shuffled" in (self.knows[weights], labels):
            return GUESS if self.knows[weights] == "shuffled" else SWAPPED
        return GOOD if self.knows[weights] == labels else BAD

    def swapped_loss(self, weights: str, labels: str) -> float:
        return self.loss(weights, labels if self.knows[weights] == "constant" else "shuffled")

    def measure(self, name: str, is_new: bool = False, **lies: list) -> list:
        night, head = self.state.round.number, self.cluster.head.weights
        labels, (_, in_use, _, *fourth) = self.labels[night], (each.weights for each in to_measure(self.cluster, name))
        elsewhere = [each for each in self.held[name] if each.cluster != self.home]
        other = [each for each in elsewhere if (self.labels[each.night] == "other") != (labels == "other")]
        counted = [each for each in self.held[name] if counts(self.state, each, self.home, name) and each not in other]
        nights = [each.night for each in counted[-4:] if each.night == night or not is_new] * 8
        new, released = ([self.loss(weights, self.labels[each]) for each in nights] for weights in (head, in_use))
        tonights = [UNTRAINED, self.swapped_loss(head, labels)]
        if self.cluster.tail:
            before = fourth.pop()
            lies.setdefault("before_tail_losses", [self.loss(before, self.labels[each]) for each in nights])
            lies.setdefault("before_tail_swapped_losses", [self.swapped_loss(before, labels)] * nights.count(night))
        for weights in fourth:
            tonights += [self.loss(weights, labels), self.swapped_loss(weights, labels)]
        about = (self.home, night, head, name, self.kinds[name], name == "d1")
        truth = r.Measurement(*about, nights, new, released, *([each] * nights.count(night) for each in tonights))
        return self.propose(replace(truth, **{"is_new_work": bool(other) and other == elsewhere} | lies))

    def review(self, held_back: int = 8, evaluated: judging.Evaluated | None = None) -> Review:
        review = judging.review(self.state, self.home, Settings(held_back=held_back), evaluated)
        assert isinstance(self.propose(r.Reviewed(review))[0], lines.Review)
        return self.cluster.reviews[-1]

    def night(self, labels: str, evaluated: judging.Evaluated | None = None, **absent: Collection[str]) -> str:
        self.work(labels, **absent)
        for name in [*self.cluster.measuring.awaited]:
            self.measure(name)
        return self.review(evaluated=evaluated).outcome

    def breaches(self, folder) -> list:
        run = self.write(folder, nights=self.state.round.number)
        return [breach for verdict in audit_run(run) for breach in verdict.breaches]


def test_a_night_of_wrong_labels_is_held_and_the_next_builds_on_the_released_version(tmp_path):
    fleet = Fleet()
    assert fleet.night("right") == "released"
    good = fleet.cluster.released
    assert fleet.night("wrong") == "held"
    released = fleet.cluster.released
    assert released.weights == good.weights and released.number > fleet.cluster.reviews[-1].version
    assert fleet.cluster.is_held and fleet.cluster.reviews[-1].set_aside == 24
    losses = fleet.cluster.reviews[-1].losses
    assert losses["earlier"] == Loss(24, pytest.approx(BAD), pytest.approx(GOOD))
    assert (losses["slow"].examples, losses["kind:box"].examples) == (16, 32)

    assert fleet.night("right") == "released"
    assert fleet.started_from == good.weights
    assert fleet.cluster.reviews[-1].losses["all"].loss == pytest.approx(GOOD)  # the wrong labels count no more
    assert not [breach for verdict in audit_run(fleet.write(tmp_path, nights=3)) for breach in verdict.breaches]


@pytest.mark.parametrize(
    "nights",
    [
        "old:released old:released new:held new:changed new:released old:held",
        "old:released shuffled:held shuffled:held shuffled:held old:released",
        "old:released new:held shuffled:held new:held new:changed",
        "old:released shuffled:held new:held old:released",
        "old:released new:held newer:held old:released",
        "old:released constant:held constant:held constant:held",
        "old:released new:held old:released new:held",
    ],
)
def test_a_change_is_released_on_its_second_night_and_noise_never(nights, tmp_path):
    fleet = Fleet()
    labels = [each.partition(":")[0] for each in nights.split()]
    assert " ".join(f"{each}:{fleet.night(each)}" for each in labels) == nights
    assert not fleet.breaches(tmp_path)


@pytest.mark.parametrize(
    ("labels", "outcomes"),
    [("new", ["held", "changed"]), ("shuffled", ["held", "held"]), ("other", ["released", "released"])],
)
def test_a_new_cluster_is_released_at_once_only_for_a_new_kind_of_work(labels, outcomes, tmp_path):
    fleet = Fleet()
    fleet.night("old")
    good, fleet.home = fleet.cluster.released, fleet.found("c1")
    assert fleet.night(labels) == outcomes[0]
    assert fleet.cluster.reviews[-1].is_noise == (labels == "shuffled")
    if outcomes[0] == "held":
        assert not fleet.cluster.has_own_release and fleet.cluster.head.weights == good.weights
    assert fleet.night(labels) == outcomes[1]
    assert not fleet.breaches(tmp_path)


@pytest.mark.parametrize("nights", ["new new new new", "new newer new newer"])
def test_wrong_labels_do_not_escape_by_founding_a_cluster_of_their_own(nights, tmp_path):
    """Night after night, they get no further than they would have at home."""
    at_home, founding = Fleet(), Fleet()
    at_home.night("old"), founding.night("old")
    for labels in nights.split():
        founding.home = founding.found(founding.home)
        assert founding.night(labels) in ("held", at_home.night(labels))
    assert not founding.breaches(tmp_path)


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
    for name in fleet.kinds:
        fleet.measure(name)
    assert fleet.review().outcome == "held"
    fleet.open()
    assert fleet.cluster.head.weights == good.weights


def test_a_few_old_examples_do_not_outvote_many_new_ones():
    fleet, outcomes = Fleet(devices=30), []
    fleet.night("old")
    for _ in range(2):
        fleet.work("new")
        for name in fleet.kinds:
            fleet.measure(name, is_new=name != "d0")
        outcomes.append(fleet.review().outcome)
    assert outcomes == ["unmeasured", "changed"]


def test_a_version_that_beats_the_released_one_but_not_the_base_model_is_held():
    fleet = Fleet()
    fleet.night("old"), fleet.work("new")
    for name in fleet.kinds:
        fleet.measure(name, is_new=True, base_losses=[GOOD - 0.01] * 8)
    assert (review := fleet.review()).outcome == "held" and "base model" in review.why


def test_a_hold_leaves_a_carried_update_its_weight(tmp_path):
    fleet = Fleet()
    fleet.night("right")
    fleet.close, close = lambda: None, fleet.close
    fleet.work("wrong", left=8)
    late = fleet.assign("d0", "c1")
    update = fleet.train(late, 8)
    fleet.publish("c1"), close()
    fleet.knows[fleet.cluster.head.weights] = "wrong"
    assert fleet.hand_in(late, update).carried
    fleet.measure("d1"), fleet.measure("d2")
    assert ((review := fleet.review()).outcome, review.set_aside) == ("held", 24 + 8)
    fleet.open(), fleet.publish("c1"), close()
    (home,) = [line for line in fleet.lines if isinstance(line, lines.Version) and late.update_id in line.updates]
    assert home.cause == "merge" and min(home.weights) > 0
    assert not fleet.breaches(tmp_path)


def test_the_evaluation_set_decides_and_the_devices_dissent_is_recorded():
    def evaluated(loss: float, right: int) -> judging.Evaluated:
        def marks(loss: float, right: int) -> Marks:
            return Marks(np.full(100, loss), (np.arange(100) < right).astype(float))

        return judging.Evaluated("set", marks(loss, right), marks(0.5, 80), marks(3.0, 10))

    fleet = Fleet()
    assert fleet.night("old", evaluated(0.5, 80)) == "released" and not fleet.cluster.has_notice
    assert fleet.night("old", evaluated(0.4, 60)) == "held"
    assert fleet.cluster.reviews[-1].dissent.startswith("the devices would have released it")
    assert fleet.night("old", evaluated(0.7, 80)) == "held"
    assert fleet.night("shuffled", evaluated(0.4, 85)) == "released" and fleet.cluster.has_notice
    assert fleet.cluster.reviews[-1].scores.new == Score(pytest.approx(0.4), 0.85)


def test_a_rollback_never_releases_a_held_version_and_shows_the_loss_of_the_one_that_it_does():
    fleet = Fleet()
    fleet.night("right"), fleet.night("wrong"), fleet.night("right")
    assert isinstance(fleet.propose(r.Rollback("c1", fleet.cluster.kept[2].number))[0], lines.Rejected)
    fleet.propose(r.Rollback("c1", fleet.cluster.kept[1].number))
    assert [each.outcome for each in fleet.cluster.reviews] == ["released", "held", "withdrawn"]
    assert fleet.cluster.review_of(fleet.cluster.released).round == 1


@pytest.mark.parametrize("too_late", [False, True], ids=["in the morning", "once the next night has begun"])
def test_the_operator_can_overrule(too_late, tmp_path):
    fleet = Fleet()
    fleet.night("old"), fleet.night("new")
    held = fleet.cluster.kept[2]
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
    fleet.night("wrong")
    fleet.propose(r.Rollback("c1", good.number))
    assert fleet.cluster.released.weights == good.weights and fleet.cluster.released.number > good.number
    assert not fleet.cluster.is_held
    assert fleet.night("wrong") == "held"


def test_a_version_that_nobody_measured_is_built_on_but_not_released_even_if_it_is_the_first():
    fleet = Fleet()
    fleet.work("right")
    fleet.cluster.measuring.awaited.clear()
    assert fleet.review().outcome == "unmeasured"
    assert fleet.night("right", idle=fleet.kinds) == "released"  # on the examples of the night that made it
    first = fleet.cluster.released
    fleet.work("right")
    assert fleet.review().outcome == "unmeasured" and replace(fleet.cluster.released, number=first.number) == first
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
    review = judging.review(fleet.state, "c1", Settings())
    fleet.open()
    assert isinstance(fleet.propose(r.Reviewed(review))[0], lines.Rejected)


@pytest.mark.parametrize(("devices", "liars"), [(3, 1), (20, 3), (256, 25)])
@pytest.mark.parametrize(("labels", "outcome"), [("right", "released"), ("wrong", "held"), ("shuffled", "held")])
@pytest.mark.parametrize(("new", "old"), [(30.0, 0.0), (0.0, 30.0)], ids=["against", "for"])
def test_liars_with_the_most_examples_allowed_change_no_verdict(devices, liars, labels, outcome, new, old):
    fleet = Fleet(devices)
    fleet.night("right"), fleet.work(labels)
    lies = {"nights": [1, 2] * 64, "losses": [new] * 128, "released_losses": [old] * 128}
    lies |= {"base_losses": [old] * 64, "swapped_losses": [old] * 64}
    for index, name in enumerate(fleet.kinds):
        fleet.measure(name, **lies if index < liars else {})
    assert fleet.review().outcome == outcome


def test_one_report_in_an_outage_decides_nothing():
    fleet = Fleet()
    fleet.night("right"), fleet.work("right"), fleet.measure("d0")
    assert fleet.review().outcome == "unmeasured"


def test_only_a_device_that_trained_is_asked_about_a_first_version_and_its_name_does_not_decide_the_lot():
    fleet = Fleet()
    fleet.close, close = lambda: None, fleet.close
    fleet.work("right")
    fleet.kinds["idle"] = "box"
    fleet.propose(r.Enroll(["idle"])), fleet.report_backlog("idle", 0, "c1", measures=True), close()
    assert fleet.cluster.measuring.awaited == ["d0", "d1", "d2"]
    trainers = set(map(str, range(2560)))
    assert sum(is_drawn(secret, "7", trainers) for secret in range(2000)) == pytest.approx(200, rel=0.25)


@pytest.mark.parametrize(("others_left", "awaited"), [(0, []), (8, ["d0"])])
def test_a_cluster_does_not_wait_for_a_lone_device_that_left_it_and_fell_silent(others_left, awaited):
    fleet = Fleet()
    fleet.open(), fleet.found(), fleet.found()
    fleet.report_backlog("d0", 16, "c1", measures=True), fleet.leg("d0", "c1", 8), fleet.publish("c1")
    for name, total in {"d0": 16, "d1": others_left, "d2": others_left}.items():
        fleet.report_backlog(name, total, "c2", measures=True)
    fleet.close()
    assert fleet.cluster.measuring.awaited == awaited


def test_noise_is_not_taken_for_a_rise_and_a_few_examples_can_show_one():
    rng = np.random.default_rng(0)
    for devices in (1, 3, 30, 256):
        assert sum(rise(rng.normal(0, 0.3, (devices, 8)), 0.05) == Rise.CLEAR for _ in range(200)) < 16
    assert rise(rng.normal(0.1, 0.3, (256, 8)), 0.05) == Rise.CLEAR
    assert is_worse(rises_E := rng.normal(0.06, 0.2, 8000), np.zeros(8000))
    assert rise([rises_E]) == Rise.CLEAR
    assert is_worse(np.array([0, 0, 5, 7.0]), np.zeros(4))
    assert rise([np.array([0, 0, 5, 7.0])]) != Rise.NONE


def test_the_wait_for_measurements_allows_for_slow_devices_and_for_an_outage():
    def enough(reported_at: list[float], awaited: int, now: float, ends_at: float = 1000) -> bool:
        return judging.has_heard_enough(
            Measuring(["x"] * awaited, Version(0, 0), [(at, None) for at in reported_at]), 0, now, 900, ends_at
        )

    assert enough([1, 1], 0, 1) and enough([9, 10, 11], 1, 19.5, ends_at=20)
    assert not enough([9, 10, 11], 1, 39) and enough([9, 10, 11], 1, 40)
    assert not enough([1], 3, 899) and enough([1], 3, 900)
