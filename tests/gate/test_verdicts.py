"""A cluster's verdict: its night's last version against its own release."""

import math
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.releases.evaluation_set import EvaluationSets
from fleettune.coordinator.releases.measurements import HIGHEST_LOSS
from fleettune.coordinator.releases.verdict import Verdict
from fleettune.ledger import records as r
from fleettune.ledger.panel import PANEL_SIZE, is_drawn, may_be_asked
from fleettune.ledger.review import Review
from fleettune.ledger.scores import Score, Scores
from fleettune.ledger.state import RuleTally
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.votes import Rise, rise, tally
from fleettune.ops.operator.versions import in_words
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.gate import BAD, GOOD, OTHER, RIGHT, UNTRAINED, WRONG
from tests.support.scripted import Script

EVERYONE = ["d0", "d1", "d2", "d3", "d4"]


def by_set(outcome: str, name: str = "set", before: float = 1) -> Verdict:
    return Verdict(outcome, "the set says so", Scores(name, Score(1, 1), Score(before, 1), Score(2, 0)))


def test_a_night_of_wrong_labels_is_held_and_the_next_builds_on_the_release(fleet):
    released = fleet.c1.released
    assert fleet.night(WRONG) == "held" and fleet.c1.reviews[-1].set_aside == 40
    assert fleet.c1.head.weights == fleet.c1.released.weights == released.weights
    assert fleet.c1.released.number > released.number and fleet.c1.is_held
    assert fleet.night() == "released" and fleet.who_knows(RIGHT) == EVERYONE
    assert not fleet.breaches()


def test_the_same_wrong_labels_are_held_on_every_night_and_status_says_what_a_true_change_takes(fleet):
    assert {fleet.night(WRONG, {"d3": RIGHT, "d4": RIGHT}) for _ in range(6)} == {"held"}
    assert fleet.who_knows(RIGHT) == EVERYONE
    held = fleet.c1.reviews[-1]
    assert f"`fleettune release c1 --version {held.version}`, or give it a new evaluation set" in in_words(held, "c1")


@pytest.mark.parametrize(("devices", "ruined"), [(3, 1), (6, 3), (10, 3), (10, 5)])
def test_a_night_that_ruins_the_work_of_over_a_fifth_of_the_devices_is_held_and_names_them(new_fleet, devices, ruined):
    fleet = new_fleet(devices=devices)
    depot = [*fleet.devices][:ruined]
    fleet.night(RIGHT, dict.fromkeys(depot, "depot:right"))
    assert {fleet.night(RIGHT, dict.fromkeys(depot, "depot:wrong")) for _ in range(3)} == {"held"}
    assert f"{ruined} of the {devices} devices that measured it, such as d0" in fleet.c1.reviews[-1].why


def test_wrong_labels_are_held_though_no_device_has_examples_of_a_released_night(fleet):
    [fleet.wipe(name) for name in EVERYONE]
    assert [fleet.night(RIGHT), fleet.night(WRONG)] == ["unmeasured", "held"]


def test_each_loss_is_per_token_and_beside_its_predecessors_on_the_same_examples(fleet):
    fleet.night(WRONG)
    losses = fleet.c1.reviews[-1].losses
    assert (losses["tonight"].examples, losses["all"].examples) == (20, 40)
    assert (losses["tonight"].loss, losses["tonight"].released_loss) == pytest.approx((GOOD, BAD))
    assert (losses["earlier"].loss, losses["earlier"].released_loss) == pytest.approx((BAD, GOOD))
    assert "is 2.000 nats per token, and that of its predecessor 0.100" in fleet.c1.reviews[-1].why


def test_a_first_version_that_is_worse_than_the_base_model_is_held_and_nothing_is_released(new_fleet):
    fleet = new_fleet()
    fleet.work(RIGHT)
    fleet.extra_loss[fleet.c1.head.sha256] = UNTRAINED
    assert fleet.judge() == "held" and not fleet.c1.released.number and not fleet.c1.head.weights
    assert fleet.night() == "released" and not fleet.breaches()


def test_a_night_that_too_few_measured_is_built_on_and_judged_with_the_next(fleet):
    fleet.work(WRONG)
    assert fleet.judge(off=EVERYONE[1:]) == "unmeasured" and fleet.c1.head.weights != fleet.c1.released.weights
    assert fleet.night(but=dict.fromkeys(EVERYONE, "")) == "held" and fleet.c1.reviews[-1].set_aside == 40


def test_many_unmeasured_nights_do_not_push_out_the_examples_of_released_ones(fleet):
    for _ in range(6):
        fleet.work(WRONG), fleet.review(), [device.vote() for device in fleet.devices.values()]
    assert fleet.night(WRONG) == "held" and len(fleet["d0"].disk.held_back.nights) <= 4


def test_nothing_follows_a_release_until_examples_of_a_released_night_or_the_operator_allow_it(fleet):
    for name in EVERYONE:
        fleet.wipe(name)
    assert [fleet.night() for _ in range(3)] == ["unmeasured"] * 3
    assert fleet.c1.reviews[-1].why.endswith("on examples of released nights")
    assert not fleet.release() and fleet.night() == "released"


def test_idle_devices_guard_the_release_against_any_number_of_newcomers(fleet):
    for _ in range(12):
        fleet.enroll()
    assert fleet.night(WRONG, dict.fromkeys(EVERYONE, "")) == "held"


def test_one_device_releases_nothing_while_the_others_are_switched_off(fleet):
    assert fleet.night(but=dict.fromkeys(EVERYONE[1:])) == "unmeasured"


def test_a_fleet_that_grows_from_one_device_goes_on_releasing(new_fleet):
    fleet = new_fleet(devices=1)
    fleet.night(), [fleet.enroll() for _ in range(12)]
    assert [fleet.night(), fleet.night()] == ["released"] * 2


def lie(fleet, liars: int, new: float = 1e5, old: float = 0) -> None:
    night, released = fleet.state.round.number, fleet.c1.trusted_reviews[0].round
    losses = {"tokens": [1] * 128, "losses": [new] * 128, "released_losses": [old] * 128, "base_losses": [old] * 64}
    about = {"round": night, "cluster": "c1", "version": fleet.c1.head.number}
    for name in [*fleet.devices][:liars]:
        fleet[name].measure(pb.MeasureRequest(**about, **losses, nights=[night] * 64 + [released] * 64))
    assert len(fleet.c1.measuring.reports) == liars


@pytest.mark.parametrize(("devices", "liars"), [(5, 1), (10, 2)])
def test_a_few_liars_with_the_most_examples_release_no_bad_night(new_fleet, devices, liars):
    fleet = new_fleet(devices=devices)
    fleet.night(), fleet.work(WRONG), lie(fleet, liars, new=0, old=1e5)
    assert fleet.judge() == "held"


def test_a_twentieth_of_liars_delay_no_sound_night(new_fleet):
    fleet = new_fleet(devices=40)
    fleet.night(), fleet.work(RIGHT), lie(fleet, 2)
    assert fleet.judge() == "released"


@pytest.mark.parametrize(("devices", "liars"), [(5, 1), (10, 2)])
def test_a_fifth_of_liars_look_like_ruined_devices_and_cost_the_operator_one_command(new_fleet, devices, liars):
    fleet = new_fleet(devices=devices)
    fleet.night(), fleet.work(RIGHT), lie(fleet, liars)
    assert fleet.judge() == "unmeasured" and not fleet.c1.set_aside
    words = in_words(review := fleet.c1.reviews[-1], "c1")
    assert "such as d0" in words and "Roll it back if they are right, and release it if not" in words
    assert f"`fleettune release c1 --version {review.version}`" in words and not fleet.release()
    for _ in range(2):
        fleet.work(RIGHT), lie(fleet, liars)
        assert fleet.judge() == "released"


@pytest.mark.parametrize("end", ["a rollback", "right labels", "revocation"])
def test_a_night_that_ruins_two_devices_of_ten_is_not_released_though_they_then_fall_silent(new_fleet, end):
    def depot(work):
        return {"d0": work, "d1": work}

    fleet = new_fleet(devices=10)
    fleet.night(RIGHT, depot("depot:right"))
    good = fleet.c1.released
    assert fleet.night(RIGHT, depot("depot:wrong")) == fleet.night(RIGHT, depot(None)) == "unmeasured"
    if end != "right labels":
        for name in "d0", "d1":
            fleet[name].disk.held_back.nights = []
        assert fleet.night() == fleet.night() == "unmeasured"
    assert fleet.c1.released == good and "2 of the 10 voters, such as d0, d1" in fleet.c1.reviews[-1].caveat
    if end == "a rollback":
        fleet.propose(r.Rollback("c1", good.number))
    elif end == "revocation":
        fleet.propose(r.Revoke("d0")), fleet.propose(r.Revoke("d1"))
    assert fleet.night(RIGHT, depot("depot:right" if end == "right labels" else None)) == "released"


def test_an_old_disk_that_lacks_the_ruined_examples_does_not_end_an_objection(new_fleet):
    fleet = new_fleet(devices=10)
    fleet.night(RIGHT)
    old = [*(held_back := fleet["d0"].disk.held_back).nights]
    assert fleet.night(RIGHT, dict.fromkeys(["d0", "d1"], "depot:right")) == "released"
    assert fleet.night(RIGHT, dict.fromkeys(["d0", "d1"], "depot:wrong")) == "unmeasured"
    held_back.nights = old
    assert fleet.night() == fleet.night() == "unmeasured" and fleet.c1.reviews[-1].objectors == ("d0", "d1")


@pytest.mark.parametrize("kept", [2, 4, "all"])
def test_an_objection_that_took_several_nights_examples_is_not_ended_by_those_of_one(new_fleet, kept):
    fleet, two = new_fleet(devices=10), ("d0", "d1")
    for _ in range(4):
        assert fleet.night(RIGHT, dict.fromkeys(two, "depot:right")) == "released"
    for each in (each for name in two for each in fleet[name].disk.held_back.nights):
        each.examples = each.examples[:1]
    assert fleet.night(RIGHT, dict.fromkeys(two, "depot:wrong")) == "unmeasured"
    if kept == "all":
        assert fleet.night(RIGHT, dict.fromkeys(two, "depot:right")) == "released"
    else:
        for held_back in (fleet[name].disk.held_back for name in two):
            held_back.nights = [each for each in held_back.nights if each.number == kept]
        assert fleet.night(RIGHT, dict.fromkeys(two, "")) == "unmeasured"


def test_a_revoked_devices_vote_is_struck_off(fleet):
    fleet.work(RIGHT), fleet["d0"].vote(), fleet.propose(r.Revoke("d0")), fleet.propose(r.Revoke("d1"))
    assert not fleet.c1.measuring.reports and fleet.c1.measuring.awaited == EVERYONE[2:]


def test_small_losses_do_not_add_up(fleet):
    outcomes = []
    for night in range(1, 8):
        fleet.work(RIGHT)
        fleet.extra_loss[fleet.c1.head.sha256] = 0.02 * night
        outcomes.append(fleet.judge())
    assert outcomes[0] == "released" and fleet.loss(fleet.c1.released.sha256, RIGHT) < 1.04 * (1 + GOOD) - 1
    assert "released" not in outcomes[-3:]


def test_the_operator_is_shown_a_gain_on_newer_examples_and_asked_if_the_earlier_ones_cannot_tell(fleet):
    fleet.work(OTHER)
    fleet.extra_loss[fleet.c1.head.sha256] = 0.05
    assert fleet.judge() == "unmeasured"
    words = in_words(review := fleet.c1.reviews[-1], "c1")
    assert "inconclusive, and not released: the devices vote it 4.55% worse" in words
    assert "on 20 examples held back on released nights. Its loss there is 0.150 nats per token" in words
    assert "If the latest answers are right, it is 83.57% better on 20 newer examples" in words
    assert "`fleettune evaluate`" in words and f"`fleettune release c1 --version {review.version}`" in words
    assert not fleet.release() and fleet.c1.released.weights == review.weights


@pytest.mark.parametrize(("easy_loss", "vote"), [(0.4, "14.44%"), (0.9, "43.89%")])
def test_a_night_whose_vote_and_mean_loss_disagree_is_inconclusive_and_says_only_what_decided(
    new_fleet, easy_loss, vote
):
    """Three answers in four are less sure than they were, and the fourth has been learnt."""
    fleet = new_fleet()
    fleet.night(), fleet.work(RIGHT)
    about = {"round": 2, "cluster": "c1", "version": fleet.c1.head.number, "nights": [2] * 4 + [1] * 4}
    losses = {"losses": [*[easy_loss] * 3, 4] * 2, "released_losses": [0, 0, 0, 7] * 2, "base_losses": [9] * 4}
    for device in fleet.devices.values():
        device.measure(pb.MeasureRequest(**about, **losses, tokens=[1] * 8))
    review = fleet.review()
    assert review.name == "inconclusive" and review.why.startswith(f"the devices vote it {vote} worse")
    assert review.losses["all"].loss < review.losses["all"].released_loss and "Its loss" not in review.why


def second_night_measured(new_fleet, losses: list[float], released_losses: list[float]) -> Review:
    """Each of three devices reports these losses on tonight's examples, and on as many of the first night's."""
    fleet, count = new_fleet(), len(losses)
    fleet.night(), fleet.work(RIGHT)
    about = {"round": 2, "cluster": "c1", "version": fleet.c1.head.number, "nights": [2] * count + [1] * count}
    measured = {"losses": losses * 2, "released_losses": released_losses * 2, "base_losses": [99] * count}
    for device in fleet.devices.values():
        device.measure(pb.MeasureRequest(**about, **measured, tokens=[1] * 2 * count))
    return fleet.review()


def test_a_night_that_loses_right_answers_waits_though_its_vote_and_mean_loss_are_better(new_fleet):
    """As after wrong labels on a task that is hardly learnt: its one good answer is lost, and the bad ones gain."""
    review = second_night_measured(new_fleet, [2.5] + [4] * 7, [0.7] + [5] * 7)
    assert review.name == "inconclusive" and review.losses["all"].loss < review.losses["all"].released_loss
    assert review.why.startswith(
        "it gets about 5% of 24 examples held back on released nights right, and its predecessor 14%."
    )


def test_long_answers_that_no_version_gets_right_are_judged_by_their_loss_alone(new_fleet):
    assert second_night_measured(new_fleet, [25] + [45] * 7, [20] + [50] * 7).name == "released"


@pytest.mark.parametrize(
    ("losses", "released_losses", "name"),
    [
        ([0.16] * 15 + [9], [0.1] * 15 + [10], "released"),
        ([0.16] * 15 + [10], [0.1] * 15 + [10], "inconclusive"),
        ([10.6] * 15 + [80], [10] * 15 + [90], "inconclusive"),
    ],
    ids=["only less sure of right answers", "its mean loss has risen too", "its answers are not right"],
)
def test_a_slightly_worse_vote_is_forgiven_only_if_the_answers_stay_right_and_the_mean_loss_does_not_rise(
    new_fleet, losses, released_losses, name
):
    assert second_night_measured(new_fleet, losses, released_losses).name == name


def test_a_night_waits_for_the_operators_word_on_a_rule_for_secrets_that_changed_its_task(fleet):
    fleet.work(RIGHT)
    fleet.c1.rule_tallies["phone"] = RuleTally(round=2, changed=30, examples=40)
    assert fleet.judge() == fleet.night() == "unmeasured" and not fleet.c1.set_aside
    assert "is masked, and not released: the rule for secrets `phone`" in in_words(fleet.c1.reviews[-1], "c1")
    fleet.propose(r.SecretRuleKept("c1", "phone", is_kept=True))
    assert fleet.night() == "released"


def test_a_large_panel_allows_one_percent_in_all_and_a_small_one_three():
    rng = np.random.default_rng(0)
    noise = rng.normal(0, 0.1, (256, 24))
    assert [tally([*noise + each]).rise for each in (0.008, 0.02, 0.04)] == [*Rise]
    assert tally([*noise + 0.008], drift=0.008).rise == Rise.UNCLEAR
    few = np.tile([-0.3, 0.3], (10, 4))
    assert [tally([*few + each]).rise for each in (0.029, 0.031)] == [Rise.NONE, Rise.UNCLEAR]
    assert sum(tally([*rng.normal(0, 0.3, (10, 8))]).rise == Rise.CLEAR for _ in range(500)) <= 10


def test_with_nothing_held_back_every_version_is_released_and_taken(new_fleet):
    fleet = new_fleet()
    for work in (RIGHT, WRONG):
        fleet.work(work, held=0)
        assert fleet.review(is_gated=False).outcome == "released"
        fleet.morning()
        assert len(fleet.who_knows(work)) == 3


def test_the_evaluation_set_decides_and_the_devices_dissent_is_recorded(fleet):
    assert fleet.night(by_set=by_set("released")) == "released" and not fleet.c1.has_notice
    assert fleet.night(by_set=by_set("held")) == "held"
    assert fleet.c1.reviews[-1].dissent.startswith("the devices would have released it")
    assert fleet.night(WRONG, by_set=by_set("released")) == "released" and fleet.c1.has_notice
    assert fleet.who_knows(RIGHT) == EVERYONE, "an old set says nothing of the devices' earlier examples"


def test_a_new_evaluation_set_is_the_operators_word_that_the_answers_have_changed(fleet):
    fleet.night(by_set=by_set("released"))
    assert fleet.night(WRONG, {"d4": ""}, by_set("released", "new set", before=2)) == "released"
    assert fleet.who_knows(WRONG) == EVERYONE and fleet.night(WRONG) == "released"


@pytest.mark.parametrize("before", [1, 2], ids=["the release does as well on it", "the night gains on it"])
def test_a_new_evaluation_set_with_the_same_answers_ends_no_devices_finding(fleet, before):
    fleet.night(RIGHT, {"d0": "rare:right"}), fleet.night(RIGHT, {"d0": "rare:wrong"})
    for name in "first set", "with a line more":
        assert fleet.night(RIGHT, {"d0": ""}, by_set("released", name, before)) == "released"
        assert fleet["d0"].knows("rare:right") and "d0" in fleet.warnings()


def test_a_new_evaluation_set_that_the_release_answers_as_well_is_no_change_of_the_answers(fleet):
    assert fleet.night(WRONG, by_set=by_set("released")) == "released" and fleet.who_knows(RIGHT) == EVERYONE


def test_devices_wait_for_the_operators_order_if_a_set_came_a_night_before_the_new_answers(fleet):
    """A night that gains on the set and ruins other work measures the same."""
    fleet.night(by_set=by_set("released"))
    fleet.night(WRONG, by_set=by_set("released", before=2))
    assert fleet.who_knows(RIGHT) == EVERYONE and "`fleettune release c1" in fleet.warnings()
    assert not fleet.release()
    fleet.morning()
    assert fleet.who_knows(WRONG) == EVERYONE


def test_a_new_cluster_has_no_release_until_its_own_night_passes(fleet):
    fleet.work(RIGHT, {"d3": f"{OTHER}@c2", "d4": f"{OTHER}@c2"})
    [fleet[name].vote() for name in EVERYONE[:3]], fleet.review("c2")
    assert fleet.judge() == "released" and not fleet.state.clusters["c2"].released.number
    assert fleet["d3"].fetch().cluster == "c1" and fleet["d3"].fetch("c2").version == 0
    assert fleet.night(RIGHT, {"d3": f"{OTHER}@c2", "d4": f"{OTHER}@c2"}) == "released released"


def test_the_cluster_that_takes_a_retired_ones_devices_is_not_held_for_being_behind_it(new_fleet):
    fleet = new_fleet(devices=4)
    fleet.night(RIGHT, {"d2": f"{OTHER}@c2", "d3": f"{OTHER}@c2"})
    fleet.propose(r.Retire("c2", "", "c1"))
    fleet.work(RIGHT, {"d2": OTHER, "d3": OTHER})
    del fleet.knowledge[fleet.c1.head.sha256]["chat"]
    assert fleet.judge() == "released" and fleet["d2"].folder.preferred() == "c2" and fleet["d2"].knows(OTHER)
    assert fleet.night(RIGHT, {"d2": OTHER, "d3": OTHER}) == "released" and fleet["d2"].folder.preferred() == "c1"


def test_a_task_that_is_retired_into_another_gets_that_ones_later_releases_under_its_own_name(new_fleet):
    fleet = new_fleet(devices=4)
    fleet.night(RIGHT, {"d2": f"{OTHER}@c2", "d3": f"{OTHER}@c2"})
    fleet.propose(r.NameCluster("c2", "chat")), fleet.propose(r.Retire("c2", "", "c1"))
    assert fleet["d2"].fetch("chat") and fleet["d2"].has("c2") == fleet.state.clusters["c2"].released.sha256
    for _ in range(2):
        assert fleet.night(RIGHT, {"d2": OTHER, "d3": OTHER}) == "released"
        assert fleet["d3"].has("c2") == fleet["d2"].has("c2") == fleet.c1.released.sha256
        assert fleet["d2"].fetch("chat").cluster == "chat" and not fleet.warnings()
    assert centres_message(fleet.state).labels == {"chat": "c1"} and not fleet.breaches()


def test_wrong_answers_in_a_cluster_whose_own_devices_are_gone_are_never_released(new_fleet):
    fleet = new_fleet(devices=4)
    fleet.night(RIGHT, {"d2": f"{OTHER}@c2", "d3": f"{OTHER}@c2"})
    fleet.propose(r.Retire("c2", "", "c1"))
    assert [fleet.night(work, {"d0": None, "d1": None}) for work in (WRONG, OTHER, OTHER)] == ["unmeasured"] * 3
    assert fleet.loss(fleet.c1.released.sha256, RIGHT) == GOOD


def test_a_hold_leaves_a_carried_update_its_weight(fleet):
    fleet.open()
    for name in EVERYONE:
        fleet.train_on(name, WRONG, left=8 * (name == "d0"))
    late = fleet.assign("d0", "c1")
    update = fleet.train(late, 8)
    fleet.close()
    assert fleet.hand_in(late, update).carried
    assert fleet.judge() == "held" and fleet.c1.reviews[-1].set_aside == 40 + 8
    fleet.open(), fleet.publish("c1"), fleet.close()
    (home,) = [line for line in fleet.lines if isinstance(line, lines.Version) and late.update_id in line.updates]
    assert home.cause == "merge" and min(home.weights) > 0 and not fleet.breaches()


def test_only_a_sound_measurement_of_the_last_version_is_recorded_and_only_once(new_fleet):
    fleet = new_fleet()
    fleet.work(RIGHT)
    head, reports = fleet.c1.head.number, fleet.c1.measuring.reports

    def report(**changes) -> pb.MeasureReply:
        sound = {"version": head, "nights": [1, 1], "tokens": [0, 1], "losses": [1e30, -5.0], "base_losses": [2, 2]}
        return fleet["d0"].measure(pb.MeasureRequest(round=1, cluster="c1", released_losses=[1, 1], **sound | changes))

    ticket = pb.EvaluationTicket.FromString(report(version=head - 1).ticket.body)
    assert [version.number for version in ticket.versions] == [head, 0, 0]
    for spoilt in (
        {"losses": [1]},
        {"losses": [1, math.nan]},
        {"tokens": []},
        {"base_losses": [2]},
        {"nights": [0, 1]},
    ):
        with pytest.raises(Refused):
            report(**spoilt)
    assert not reports
    assert [report().WhichOneof("answer") for _ in range(2)] == [None, None]
    assert [(each.losses, each.tokens) for each in reports] == [([HIGHEST_LOSS, 0.0], [1, 1])]


def test_a_large_fleet_keeps_only_some_devices_waiting_and_those_include_all_that_are_drawn():
    script = Script({f"d{number}": "box" for number in range(8 * PANEL_SIZE)})
    script.open(), script.found()
    cluster, waiting = script.state.clusters["c1"], set()
    for name in script.kinds:
        script.report_backlog(name, 8, "c1", measures=True), script.leg(name, "c1", 8)
    waiting = {name for name in script.kinds if may_be_asked(script.state, name, cluster)}
    script.publish("c1"), script.close()
    assert set(cluster.measuring.awaited) == waiting and len(waiting) == pytest.approx(PANEL_SIZE, rel=0.25)
    assert sum(is_drawn(secret, "d7", script.kinds) for secret in range(2000)) == pytest.approx(250, rel=0.25)


def test_noise_is_not_taken_for_a_rise_and_a_few_examples_can_show_one():
    rng = np.random.default_rng(0)
    for devices in (1, 3, 30, 256):
        assert sum(rise(rng.normal(0, 0.3, (devices, 8)), 0.05) == Rise.CLEAR for _ in range(200)) < 16
    assert rise(rng.normal(0.1, 0.3, (256, 8)), 0.05) == Rise.CLEAR
    assert rise([rng.normal(0.06, 0.2, 8000)]) == Rise.CLEAR
    assert rise([np.array([0, 0, 5, 7.0])]) != Rise.NONE


def test_the_loss_shown_is_the_mean_of_all_the_examples_and_devices_are_told_the_usual_one(new_fleet):
    fleet = new_fleet(devices=3)
    fleet.open()
    for name, work, held in ("d0", RIGHT, 2), ("d1", RIGHT, 4), ("d2", WRONG, 6):
        fleet.train_on(name, work, held=held)
    fleet.close(), fleet.judge()
    review = fleet.c1.reviews[-1]
    assert review.losses["all"].loss == pytest.approx((GOOD + BAD) / 2)
    assert "on 12 held-back examples. Its loss there is 1.050" in review.why
    assert fleet["d0"].adapter(pb.AdapterRequest(cluster="c1")).usual_loss == pytest.approx(GOOD)


@pytest.mark.parametrize(
    ("extra", "outcome", "vote"),
    [
        (-0.055, "released", "5.00% better"),
        (0.022, "released", "2.00% worse, where 3.05% is allowed"),
        (0.055, "unmeasured", "5.00% worse, where 3.05% is allowed"),
        (0.55, "held", "50.00% worse, where 3.05% is allowed"),
        (6.6, "held", "10.00% worse than the base model"),
    ],
)
def test_the_verdict_shows_the_vote_that_decided_it(fleet, extra, outcome, vote):
    fleet.work(RIGHT)
    fleet.extra_loss[fleet.c1.head.sha256] = extra
    assert fleet.judge() == outcome and f"the devices vote it {vote}" in fleet.c1.reviews[-1].why


@pytest.mark.parametrize(
    ("work", "held", "outcome"), [(WRONG, 0, "unmeasured"), (RIGHT, 4, "unmeasured"), (WRONG, 4, "held")]
)
def test_an_evaluation_set_with_no_usable_example_releases_nothing(fleet, work, held, outcome):
    fleet.work(work, held=held)
    fleet.c1.evaluation_set = "set"
    blobs = Mock(get=AsyncMock(return_value=b'[{"prompt": "Wet?", "completion": "%s"}]' % (b"very " * 99)))
    context = Mock(store=Mock(blobs=blobs), base=BaseModel(SMALL_MODEL), token_limit=8)
    of_set = fleet.run(EvaluationSets(context, fleet.state, None, ()).judge("c1"))
    [device.vote() for device in fleet.devices.values() if held]
    review = fleet.review(by_set=of_set, is_gated=bool(held))
    assert review.outcome == outcome and ("no example of its evaluation set" in review.why) == (outcome != "held")
