"""A night whose last few devices trained alone, through the real rules and the real verdict, with made-up losses."""

import numpy as np
import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import Marks
from fleettune.coordinator.releases.measurements import _may_count, counts, to_measure
from fleettune.ledger import records as r
from fleettune.ledger.recovery import do_without, needed_blobs
from fleettune.ledger.state import Version
from fleettune.ops.operator.versions import _trained_in, find, in_words
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_update
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_releases import BAD, GOOD, GUESS, SWAPPED, UNTRAINED, Fleet
from tests.lab.audit.test_old_faults import breaches
from tests.support.scripted import NO_LEAD


class Late(Fleet):
    """Each device trains 8 examples in time. Then d1 goes on with that leg for 8 more, and d0 has one of 32."""

    def train_with_a_tail(self, together: bool = False) -> None:
        self.open()
        self.labels[self.state.round.number] = "right"
        if not self.state.clusters:
            self.found()
        for name in self.kinds:
            self.report_backlog(name, {"d0": 40, "d1": 16}.get(name, 8), "c1", measures=True)
            self.held[name].append(pb.HeldBack(night=self.state.round.number, cluster="c1"))
            if name != "d1":
                self.leg(name, "c1", 8)
        if together:
            legs = [r.LegSteps(self.assign(name, "c1").number, name, 0, ()) for name in ("d2", "d3")]
            self._publish("c1", [], r.ReplicaUpdate(self.state.number, legs, 0, bytes(256), NO_LEAD))
        self.spanning = self.assign("d1", "c1")
        self.train(self.spanning, 8)
        self.publish("c1")
        self.before, self.is_in_tail = self.cluster.head, True
        update = self.train(self.spanning, 8)
        self.hand_in(self.spanning, replace(update, work=replace(update.work, examples=16)))
        self.last = self.leg("d0", "c1", 32)
        self.publish("c1")
        self.is_in_tail = False

    def report(self, name: str, last: float, before: float) -> None:
        night, in_use = self.state.round.number, GOOD if self.cluster.has_own_release else UNTRAINED
        nights = [each.night for each in self.held[name]] * 8
        losses = ([each] * len(nights) for each in (last, in_use))
        about = "c1", night, self.cluster.head.weights, name, "box", False, nights
        swapped = [SWAPPED] * nights.count(night)
        report = r.Measurement(*about, *losses, [UNTRAINED] * len(swapped), swapped)
        self.propose(replace(report, before_tail_losses=[before] * len(nights), before_tail_swapped_losses=swapped))

    def end(self, *reports: tuple[float, float]) -> str:
        """Closes the round, and cuts off the tail if these losses with it and without it show harm."""
        self.close()
        for name, losses in zip(self.kinds, reports, strict=False):
            self.report(name, *losses)
        if harm := judging.harm_of_tail(self.state, "c1"):
            self.propose(r.CutTail("c1", self.state.round.number, self.cluster.head.weights, harm))
        return harm


THIEF, HARMED, UNHARMED = (GOOD, BAD), (BAD, GOOD), (GOOD, GOOD)
SLIGHTLY_HARMED = 0.222, 0.007


@pytest.mark.parametrize("earlier_nights", [0, 1])
def test_a_harmful_tail_is_cut_off_and_the_rest_of_the_night_is_released(earlier_nights, tmp_path):
    fleet = Late(5)
    for _ in range(earlier_nights):
        fleet.night("right")
    fleet.train_with_a_tail()
    assert fleet.before.weights in needed_blobs(fleet.state)
    assert fleet.end(THIEF, *[HARMED] * 4)
    review, cluster = fleet.review(), fleet.cluster
    assert review.outcome == "released" and review.losses["tonight"].loss == pytest.approx(GOOD)
    assert cluster.released.weights == cluster.head.weights == fleet.before.weights
    assert cluster.released.number > fleet.state.devices["d0"].highest_version
    assert cluster.has_notice and "set 40 examples aside, 32 from d0, 8 from d1" in in_words(review, "c1")
    assert cluster.set_aside == 40 and cluster.kept[review.round] == cluster.released
    assert explain_update(Digest(fleet.state), fleet.now, fleet.last.update_id).facts["outcome"] == "set aside"
    for found in breaches(fleet, tmp_path):  # the script numbers the steps of both parts of d1's leg from zero
        assert all(f"of leg {fleet.spanning.number} " in each for each in found)


def test_a_hold_after_a_cut_sets_the_rest_aside_and_a_release_by_hand_brings_back_no_tail():
    (fleet := Late(5)).night("right")
    fleet.train_with_a_tail()
    assert fleet.end(*[(UNTRAINED, BAD)] * 5)
    review = fleet.review()
    assert (review.outcome, review.set_aside, fleet.cluster.set_aside) == ("held", 40, 80)
    fleet.propose(r.Release("c1", review.version))
    assert fleet.cluster.released.weights == fleet.before.weights and fleet.cluster.set_aside == 40


@pytest.mark.parametrize(
    "reports",
    [[UNHARMED] * 5, [(1e5, 0.0), *[UNHARMED] * 4], [(1e5, 0.0), UNHARMED, UNHARMED]],
    ids=["no harm", "a liar among five", "a liar among three"],
)
def test_a_tail_stays_unless_the_witnesses_show_harm(reports):
    (fleet := Late(5)).train_with_a_tail()
    last = fleet.cluster.head.weights
    assert not fleet.end(*reports)
    assert to_measure(fleet.cluster, "d2")[-1] == fleet.before
    fleet.review()
    assert fleet.cluster.head.weights == last and not fleet.cluster.set_aside
    assert fleet.before.weights not in needed_blobs(fleet.state)


def test_after_a_first_release_a_tail_that_nobody_measured_stays_and_the_version_before_it_goes():
    (fleet := Late(5)).night("right")
    fleet.train_with_a_tail()
    last = fleet.cluster.head.weights
    assert not fleet.end()
    assert to_measure(fleet.cluster, "d2")[-1] == fleet.before
    fleet.review()
    assert fleet.cluster.head.weights == last and not fleet.cluster.set_aside
    fleet.open()
    assert fleet.before.weights not in needed_blobs(fleet.state)


@pytest.mark.parametrize("heard", [0, 2])
@pytest.mark.parametrize("meanwhile", ["nothing", "the thief trains", "a restore"])
def test_a_tail_that_too_few_measured_is_judged_before_the_first_release(heard, meanwhile, tmp_path):
    (fleet := Late(5)).train_with_a_tail()
    last, more = fleet.cluster.head.weights, 8 * (meanwhile == "the thief trains")
    assert not fleet.end(*[HARMED] * heard) and fleet.review().outcome == "unmeasured"
    assert fleet.cluster.head.weights == last and not fleet.cluster.set_aside
    if meanwhile == "a restore":
        fleet.propose(r.Restored(1))
    fleet.open()
    for name in fleet.kinds:
        fleet.report_backlog(name, more * (name == "d0"), "c1", measures=True)
    if more:
        fleet.leg("d0", "c1", more), fleet.publish("c1")
    assert fleet.before.weights in needed_blobs(fleet.state)
    assert fleet.end(THIEF, *[HARMED] * 4) and fleet.review().outcome == "released"
    assert fleet.cluster.released.weights == fleet.before.weights and fleet.cluster.set_aside == 40 + more
    for found in breaches(fleet, tmp_path):
        assert all(f"of leg {fleet.spanning.number} " in each for each in found)


@pytest.mark.parametrize(("reports", "set_aside"), [([THIEF, *[HARMED] * 4], 32), ([UNHARMED] * 5, 0)])
def test_what_is_trained_after_an_unmeasured_first_night_is_judged_as_a_tail(reports, set_aside):
    (fleet := Late(5)).work("right")
    first = fleet.cluster.head.weights
    assert fleet.review().outcome == "unmeasured"
    fleet.open()
    for name in fleet.kinds:
        fleet.report_backlog(name, 32 * (name == "d0"), "c1", measures=True)
    fleet.leg("d0", "c1", 32), fleet.publish("c1")
    assert bool(fleet.end(*reports)) == bool(set_aside) and fleet.review().outcome == "released"
    assert (fleet.cluster.released.weights == first) == bool(set_aside) and fleet.cluster.set_aside == set_aside


def after_a_night_that_nobody_measured(labels: str, trainers: int) -> tuple[Fleet, str]:
    """Some devices then train `spoilt` labels. No version but that night's knows its own, nor forgets the first's."""
    (fleet := Fleet(5)).night("right")
    fleet.work(labels)
    unmeasured, loss = fleet.cluster.head.weights, fleet.loss
    assert fleet.review().outcome == "unmeasured"
    if labels == "more":
        fleet.loss = lambda weights, of: GOOD if weights and of == "right" else loss(weights, of)
    fleet.work("spoilt" if labels == "more" else "right", idle=[*fleet.kinds][trainers:])
    for name in fleet.cluster.measuring.awaited[:]:
        fleet.measure(name)
    if fleet.cluster.tail and (harm := judging.harm_of_tail(fleet.state, "c1")):
        fleet.propose(r.CutTail("c1", 3, fleet.cluster.head.weights, harm))
    return fleet, unmeasured


def test_after_a_first_release_one_device_does_not_undo_a_night_that_nobody_measured(tmp_path):
    fleet, unmeasured = after_a_night_that_nobody_measured("more", trainers=1)
    assert fleet.review().outcome == "released" and fleet.cluster.released.weights == unmeasured
    assert fleet.cluster.set_aside == 8 and not fleet.breaches(tmp_path)


@pytest.mark.parametrize("trainers", [1, 2, 5])
def test_but_devices_may_put_such_a_nights_wrong_labels_right(trainers):
    fleet, unmeasured = after_a_night_that_nobody_measured("wrong", trainers)
    assert fleet.review().outcome == "released" and fleet.cluster.released.weights != unmeasured
    assert not fleet.cluster.set_aside


@pytest.mark.parametrize("earlier_nights", [0, 1])
def test_once_devices_train_together_again_a_cut_takes_only_their_own_nights_tail(earlier_nights):
    fleet = Late(5)
    for _ in range(earlier_nights):
        fleet.night("right")
    fleet.work("right")
    assert fleet.review().outcome == "unmeasured"
    fleet.train_with_a_tail(together=True)
    assert fleet.end(THIEF, *[HARMED] * 4) and fleet.review().outcome == "released"
    assert fleet.cluster.released.weights == fleet.before.weights and fleet.cluster.set_aside == 40


def test_a_fleet_that_corrects_an_unmeasured_first_night_one_device_at_a_time_is_not_cut_off():
    (fleet := Fleet(3)).work("wrong")
    assert fleet.review().outcome == "unmeasured"
    fleet.work("right")
    for name in fleet.kinds:
        losses = {"losses": [BAD] * 8 + [GOOD], "before_tail_losses": [GOOD] * 8 + [BAD]}
        tonights = {"base_losses": [UNTRAINED], "swapped_losses": [BAD], "candidate_losses": []}
        fleet.measure(name, nights=[1] * 8 + [2], released_losses=[UNTRAINED] * 9, **losses, **tonights)
    assert not (fleet.cluster.tail and judging.harm_of_tail(fleet.state, "c1"))


@pytest.mark.parametrize(("labels", "outcome"), [("right", "released"), ("wrong", "held")])
@pytest.mark.parametrize("is_taken_by_hand", [False, True])
def test_a_night_that_is_cut_off_whole_does_not_judge_the_next(labels, outcome, is_taken_by_hand):
    (fleet := Late(3)).work("right"), fleet.review()
    fleet.is_in_tail = True
    fleet.open()
    fleet.labels[2] = "wrong"
    for name in fleet.kinds:
        fleet.report_backlog(name, 8, "c1", measures=True)
        fleet.held[name].append(pb.HeldBack(night=2, cluster="c1"))
    fleet.leg("d0", "c1", 8), fleet.publish("c1"), fleet.close()
    last, fleet.is_in_tail = fleet.cluster.head, False
    fleet.knows[last.weights] = "wrong"
    for name in fleet.kinds:
        fleet.measure(name)
    fleet.propose(r.CutTail("c1", 2, last.weights, "it did harm"))
    assert fleet.review().outcome == "released" and fleet.knows[fleet.cluster.released.weights] == "right"
    assert all(_may_count(fleet.state, each) for each in fleet.held["d0"])
    if is_taken_by_hand:
        fleet.propose(r.Release("c1", last.number))
    fleet.open(), fleet.close()
    assert [each.night for each in fleet.held["d0"] if counts(fleet.state, each, "c1")] == [1 + is_taken_by_hand]
    assert (fleet.night(labels) == outcome) != is_taken_by_hand


def harm_by_set(fleet: Late, last: float, before: float, released: float = UNTRAINED) -> str:
    new, earlier, in_use, base = (
        Marks(np.full(50, loss), np.full(50, float(loss < 1))) for loss in (last, before, released, UNTRAINED)
    )
    return judging.harm_of_tail(fleet.state, "c1", judging.Evaluated("set", new, in_use, base), earlier)


def test_the_evaluation_set_decides_whether_a_tail_did_harm():
    (fleet := Late(5)).train_with_a_tail()
    fleet.close()
    assert harm_by_set(fleet, BAD, GOOD)
    for name in fleet.kinds:
        fleet.report(name, *HARMED)
    assert not harm_by_set(fleet, GOOD, GOOD)


@pytest.mark.parametrize(
    ("released", "before", "reports", "is_cut"),
    [
        pytest.param(GOOD, BAD, [], False, id="it would hold the night anyway"),
        pytest.param(GOOD, BAD, [UNHARMED] * 5, False, id="and the devices see no harm"),
        pytest.param(GOOD, BAD, [SLIGHTLY_HARMED] * 5, False, id="or slight harm"),
        pytest.param(GOOD, BAD, [HARMED] * 5, True, id="or wrong answers"),
        pytest.param(BAD, BAD, [UNHARMED] * 5, False, id="the night after a release by hand"),
        pytest.param(GOOD, GOOD, [HARMED] * 5, True, id="a set that is up to date"),
        pytest.param(GOOD, GOOD, [], True, id="and nobody measures"),
    ],
)
def test_a_set_that_may_be_out_of_date_leaves_the_tail_to_the_devices(released, before, reports, is_cut):
    (fleet := Late(5)).night("right")
    fleet.train_with_a_tail(), fleet.close()
    for name, losses in zip(fleet.kinds, reports, strict=False):
        fleet.report(name, *losses)
    assert bool(harm_by_set(fleet, 2 * BAD, before, released)) == is_cut


def test_a_tail_that_leaves_the_answers_right_is_released_with_a_first_night():
    (fleet := Late(5)).train_with_a_tail()
    last = fleet.cluster.head.weights
    assert not fleet.end(*[SLIGHTLY_HARMED] * 5) and not harm_by_set(fleet, *SLIGHTLY_HARMED)
    assert fleet.review().outcome == "released" and fleet.cluster.released.weights == last


@pytest.mark.parametrize(("before", "is_cut"), [(GOOD, True), (0.3, False)])
def test_it_is_cut_off_only_if_that_saves_the_night_from_a_hold(before, is_cut):
    (fleet := Late(5)).night("right")
    fleet.train_with_a_tail()
    assert bool(fleet.end(*[(GUESS, before)] * 5)) == is_cut
    assert fleet.review().outcome == ("released" if is_cut else "held")
    fleet.train_with_a_tail(), fleet.close()
    assert bool(harm_by_set(fleet, GUESS, before, GOOD)) == is_cut


def test_an_honest_tail_that_was_cut_off_can_be_had_by_hand():
    (fleet := Late(5)).train_with_a_tail()
    last = fleet.cluster.head
    fleet.end(*[HARMED] * 5), fleet.review()
    fleet.propose(r.Release("c1", last.number))
    assert fleet.cluster.released.weights == last.weights


def cut_on_a_second_night(report: tuple[float, float] = HARMED) -> tuple[Late, Version]:
    """And the version with the tail."""
    (fleet := Late(5)).night("right")
    fleet.train_with_a_tail()
    last = fleet.cluster.head
    assert fleet.end(*[report] * 5)
    return fleet, last


def is_rejected(fleet: Late, record: r.AnyRecord) -> bool:
    return isinstance(fleet.propose(record)[0], lines.Rejected)


@pytest.mark.parametrize(("report", "outcome"), [(HARMED, "released"), ((UNTRAINED, BAD), "held")])
@pytest.mark.parametrize("meanwhile", ["nothing", "a round opens", "a restore"])
def test_then_nothing_is_set_aside_and_the_next_night_builds_on_it(report, outcome, meanwhile, tmp_path):
    fleet, last = cut_on_a_second_night(report)
    assert is_rejected(fleet, r.Release("c1", last.number)), "before the verdict"
    assert fleet.review().outcome == outcome and last.blobs <= needed_blobs(fleet.state)
    if meanwhile == "a round opens":
        fleet.open()
    elif meanwhile == "a restore":
        fleet.propose(r.Restored(1))
    assert is_rejected(fleet, r.Rollback("c1", last.number)) and not is_rejected(fleet, r.Release("c1", last.number))
    cluster = fleet.cluster
    assert cluster.released == cluster.head and cluster.head.weights == last.weights
    assert not (cluster.set_aside or cluster.reviews[-2].set_aside or cluster.has_notice or cluster.cut_off)
    assert explain_update(Digest(fleet.state), fleet.now, fleet.last.update_id).facts["outcome"] != "set aside"
    if meanwhile == "a round opens":
        fleet.close()
    fleet.knows[last.weights] = "right"
    assert fleet.night("right") == "released" and not cluster.set_aside
    assert cluster.kept[2].weights == last.weights and fleet.before.weights not in needed_blobs(fleet.state)
    for found in breaches(fleet, tmp_path):
        assert all(f"of leg {fleet.spanning.number} " in each for each in found)


def test_a_tail_that_was_taken_by_mistake_can_be_rolled_back():
    fleet, last = cut_on_a_second_night()
    without = fleet.review().version
    fleet.propose(r.Release("c1", last.number)), fleet.propose(r.Rollback("c1", without))
    assert fleet.cluster.released.weights == fleet.before.weights and fleet.cluster.set_aside == 40
    assert [each.outcome for each in fleet.cluster.reviews] == ["released", "released", "withdrawn"]
    fleet.knows[fleet.before.weights] = "right"
    fleet.night("right")
    assert not is_rejected(fleet, r.Rollback("c1", without)) and last.weights not in needed_blobs(fleet.state)


def test_a_tail_is_not_taken_at_the_cost_of_a_later_night_and_goes_when_that_closes():
    fleet, last = cut_on_a_second_night()
    fleet.review(), fleet.open()
    fleet.report_backlog("d2", 8, "c1", measures=True), fleet.leg("d2", "c1", 8), fleet.publish("c1")
    assert is_rejected(fleet, r.Release("c1", last.number))
    fleet.close()
    assert last.weights not in needed_blobs(fleet.state)


def test_a_tail_that_a_backup_lacks_is_not_offered():
    fleet, last = cut_on_a_second_night()
    fleet.review(), do_without(fleet.state, {last.weights})
    assert is_rejected(fleet, r.Release("c1", last.number))


def test_a_tail_outlasts_a_revocation_and_is_cut_off_only_once():
    (fleet := Late(5)).train_with_a_tail()
    last = fleet.cluster.head.weights
    assert isinstance(fleet.propose(cut := r.CutTail("c1", 1, last, "too soon"))[0], lines.Rejected)
    fleet.propose(r.Revoke("d0"))
    assert fleet.end(THIEF, *[HARMED] * 4) and fleet.cluster.head.weights == fleet.before.weights
    assert isinstance(fleet.propose(cut)[0], lines.Rejected)


def test_a_tail_outlasts_a_restore_in_its_middle():
    (fleet := Late(5)).train_with_a_tail()
    fleet.propose(r.Restored(1))
    fleet.is_in_tail = True
    fleet.report_backlog("d0", 8, "c1", measures=True), fleet.leg("d0", "c1", 8), fleet.publish("c1")
    assert fleet.end(THIEF, *[HARMED] * 4) and fleet.review().outcome == "released"
    assert fleet.cluster.released.weights == fleet.before.weights and fleet.cluster.set_aside == 48


def test_there_is_no_tail_once_the_fleet_has_trained_again():
    (fleet := Late(5)).train_with_a_tail()
    fleet.report_backlog("d2", 8, "c1", measures=True), fleet.leg("d2", "c1", 8)
    assert fleet.cluster.tail is None


def test_a_first_nights_tail_is_set_aside_under_its_own_round():
    (fleet := Late(5)).train_with_a_tail()
    assert fleet.end(THIEF, *[HARMED] * 4)
    assert {each.why_set_aside for each in fleet.cluster.stints} == {"", "the tail of round 1 did harm"}


@pytest.mark.parametrize("idle_nights", [0, 1])
def test_a_tail_that_follows_an_unmeasured_night_is_not_called_that_nights(idle_nights):
    (fleet := Late(5)).work("right"), fleet.review()
    for _ in range(idle_nights):
        fleet.open(), fleet.close()
    fleet.open()
    for name in fleet.kinds:
        fleet.report_backlog(name, 32 * (name == "d0"), "c1", measures=True)
    fleet.leg("d0", "c1", 32), fleet.publish("c1")
    assert fleet.end(THIEF, *[HARMED] * 4) and fleet.review().last_taught_in == 1
    set_aside = {each.why_set_aside: each.examples for each in fleet.cluster.stints if each.why_set_aside}
    assert set_aside[f"the tail of round {2 + idle_nights} did harm"] == 32
    assert _trained_in(fleet.state, find(fleet.state, "c1", None)) == 1
