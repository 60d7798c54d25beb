"""The operator has the last word: `release`, with approval and by shares, and `rollback`."""

import re

import pytest

from fleettune.coordinator.releases.own_metrics import named_for
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.operator.versions import find, in_words
from fleettune.ops.status.adoption import adoptions
from fleettune.ops.transcript import lines
from tests.support.gate import BAD, GOOD, OTHER, RIGHT, WRONG

EVERYONE = ["d0", "d1", "d2", "d3", "d4"]


def holders(fleet, version) -> list[str]:
    return [name for name, device in fleet.devices.items() if device.has() == version.sha256]


def test_releasing_a_held_night_changes_the_answers_on_every_device_even_one_that_was_off(fleet):
    assert fleet.night(WRONG, {"d3": "", "d4": None}) == "held" and not fleet.release()
    assert fleet.c1.set_aside == 0 and fleet.night(WRONG, {"d4": None}) == "released"
    fleet.morning()
    assert fleet.who_knows(WRONG) == EVERYONE and not fleet.breaches()
    assert fleet.night(RIGHT) == "held"


def test_a_held_night_is_not_released_over_later_work(fleet):
    fleet.night(WRONG), fleet.open(), fleet.train_on("d0", RIGHT)
    assert "throw away" in fleet.release()
    fleet.close()
    assert "no verdict" in fleet.release()


def test_an_unmeasured_night_can_be_released_while_the_next_builds_on_it(fleet):
    fleet.work(RIGHT), fleet.review(), fleet.open(), fleet.train_on("d0", RIGHT)
    head = fleet.c1.head
    assert not fleet.release() and fleet.c1.head == head and fleet.c1.released.weights == fleet.c1.kept[2].weights
    fleet.train_on("d1", RIGHT), fleet.close()
    assert not fleet.breaches()


def test_releasing_the_older_of_two_unmeasured_nights_sets_the_newer_aside_and_orders_nothing(fleet):
    for work in RIGHT, WRONG:
        fleet.work(work), fleet.review()
    assert not fleet.release(number=(older := fleet.c1.kept[2]).number)
    assert fleet.c1.head.weights == fleet.c1.released.weights == older.weights and fleet.c1.set_aside == 40
    assert fleet.c1.imposed is None and fleet.night() == "released" and not fleet.breaches()


@pytest.mark.usefixtures("twenty_devices")
def test_with_nothing_waiting_release_reaches_the_devices_that_kept_another_adapter(fleet):
    with pytest.raises(UserError, match="waits to be released"):
        fleet.release()
    fleet.night(RIGHT, {"d0": "rare:right"}), fleet.work(RIGHT, {"d0": ""})
    del fleet.knowledge[fleet.c1.head.sha256]["rare"]
    fleet.judge()
    assert holders(fleet, fleet.c1.released) == [*fleet.devices][1:] and not fleet.release()
    fleet.morning()
    assert holders(fleet, fleet.c1.released) == [*fleet.devices]


def test_the_command_that_status_advises_for_a_link_releases_no_held_night(fleet):
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    assert fleet.night(RIGHT, {"d0": "damage:worse@c2"}) == "released held"
    with pytest.raises(UserError, match=r"\(released\) or .* \(held\)"):
        fleet.release("c2")
    number = int(re.findall(r"release c2 --version (\d+)", fleet.warnings("c2"))[0])
    fleet.release("c2", number=number), fleet.morning()
    assert fleet.who_knows(WRONG) == ["d0"] and fleet.state.clusters["c2"].is_held


def test_a_rollback_reaches_every_device_whatever_it_measures_and_undoes_a_change_of_answers(fleet):
    good = fleet.c1.released
    fleet.night(WRONG), fleet.release(), fleet.morning(), fleet.night(WRONG)
    fleet.propose(r.Rollback("c1", good.number)), fleet.set_split_servers(False), fleet.morning(off=["d4"])
    assert holders(fleet, good) == EVERYONE[:4] and fleet.c1.released.number > fleet.c1.kept[3].number
    assert [each.outcome for each in fleet.c1.reviews] == ["released", "withdrawn", "withdrawn"]
    fleet.set_split_servers(True)
    assert [fleet.night(WRONG, {"d4": None}), fleet.night(RIGHT, {"d4": None})] == ["held", "released"]
    fleet.morning()
    assert fleet.who_knows(RIGHT) == EVERYONE and not fleet.breaches()


def test_undoing_a_rollback_brings_the_change_of_answers_back(fleet):
    first = fleet.c1.released
    fleet.night(WRONG), fleet.release(), fleet.morning(), fleet.night(WRONG)
    newest = fleet.c1.released
    fleet.propose(r.Rollback("c1", first.number)), fleet.propose(r.Rollback("c1", newest.number))
    assert fleet.night(WRONG) == "released" and fleet.c1.reviews[-1].losses["all"].loss == pytest.approx(GOOD)


def test_a_rollback_never_releases_a_held_version(fleet):
    fleet.night(WRONG), fleet.night()
    assert isinstance(fleet.propose(r.Rollback("c1", fleet.c1.kept[2].number))[0], lines.Rejected)


def test_a_release_is_still_known_by_the_numbers_that_it_had(fleet):
    first = fleet.c1.released
    fleet.night(WRONG)
    second = fleet.c1.released
    fleet.night()
    assert {find(fleet.state, "c1", each.number).version.weights for each in (first, second)} == {first.weights}


def test_with_manual_approval_no_device_gets_a_version_until_the_operator_releases_it(new_fleet):
    fleet = new_fleet(devices=5, approval=True)
    assert fleet.night() == "passed" and not fleet.c1.released.number and not fleet.who_knows(RIGHT)
    assert "waiting for your approval" in in_words(fleet.c1.reviews[-1], "c1") and fleet.c1.has_notice
    assert not fleet.release() and fleet.c1.released.number == fleet.c1.reviews[-1].version
    fleet.morning()
    assert holders(fleet, first := fleet.c1.released) == EVERYONE
    assert fleet.night() == "passed" and holders(fleet, first) == EVERYONE and not fleet.breaches()


def test_a_hold_goes_back_only_to_the_latest_version_that_awaits_approval(new_fleet):
    fleet = new_fleet(devices=5, approval=True)
    assert [fleet.night(), fleet.night(), fleet.night(WRONG)] == ["passed", "passed", "held"]
    assert fleet.c1.set_aside == 40 and fleet.c1.head.weights == fleet.c1.kept[2].weights
    passed, held = fleet.c1.reviews[-2:]
    with pytest.raises(UserError, match=rf"--version {passed.version} \(passed\) or --version {held.version} \(held"):
        fleet.release()
    assert not fleet.release(number=passed.version)
    with pytest.raises(UserError, match="Say which"):
        fleet.release()
    fleet.morning()
    assert fleet.who_knows(RIGHT) == EVERYONE and not fleet.breaches()


def test_approval_loses_neither_later_work_nor_earlier_examples(new_fleet):
    fleet = new_fleet(devices=5, approval=True)
    fleet.night(), fleet.night(), fleet.open(), fleet.train_on("d0", RIGHT)
    head = fleet.c1.head
    assert not fleet.release(number=fleet.c1.kept[1].number) and not fleet.release()
    assert fleet.c1.head == head and len(fleet.c1.trusted_reviews) == 2 and not fleet.c1.candidate
    assert "not waiting" in fleet.release(number=fleet.c1.kept[1].number)


def test_a_share_of_the_devices_gets_a_version_first_and_shows_how_it_measures(new_fleet):
    fleet = new_fleet(devices=20, approval=True)
    fleet.night(), fleet.release(), fleet.morning(), fleet.work(RIGHT)
    fleet.extra_loss[(version := fleet.c1.head).sha256] = -0.05
    fleet.judge(), fleet.release(share=0.05), fleet.morning()
    [first], trial = holders(fleet, version), adoptions(fleet.state, "c1")[-1]
    assert (trial.offered, trial.taken, trial.measured) == (1, 1, 1)
    assert (trial.loss.loss, trial.loss.released_loss) == pytest.approx((GOOD - 0.05, GOOD))
    assert not fleet.release(share=0.25) and "only a rollback" in fleet.release(share=0.1)
    fleet.work(RIGHT)
    fleet.extra_loss[fleet.c1.head.sha256] = -0.05
    assert fleet.judge() == "passed"
    assert first in holders(fleet, version) and len(holders(fleet, version)) == 5
    fleet.release(number=version.number), fleet.morning()
    assert len(holders(fleet, version)) == 20 and not fleet.c1.trial and fleet.c1.candidate
    assert not fleet.breaches()


@pytest.mark.parametrize("nights_since", [1, 3])
def test_a_trial_reaches_its_share_of_a_tasks_devices_though_they_are_in_another_cluster(new_fleet, nights_since):
    fleet = new_fleet(devices=6, approval=True)
    fleet.night(), [fleet.night(OTHER, cluster="c2") for _ in range(nights_since)]
    fleet.release(share=0.5), fleet.morning()
    assert sum(bool(device.has("c1")) for device in fleet.devices.values()) == 3
    assert adoptions(fleet.state, "c1")[-1].offered == 3


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_held_version_on_trial_changes_nothing_for_the_others_until_it_is_released_or_rolled_back(fleet, goes_on):
    good = fleet.c1.released
    fleet.night(WRONG), fleet.release(share=0.2), fleet.morning()
    assert len(fleet.who_knows(WRONG)) == 1 and adoptions(fleet.state, "c1")[-1].loss.loss == pytest.approx(BAD)
    assert fleet.night(WRONG) == "held" and len(fleet.who_knows(WRONG)) == 1
    fleet.release(number=fleet.c1.trial.version.number) if goes_on else fleet.propose(r.Rollback("c1", good.number))
    fleet.morning()
    assert fleet.who_knows(work := WRONG if goes_on else RIGHT) == EVERYONE and not fleet.breaches()
    assert fleet.night(work) == "released"


@pytest.mark.parametrize("has_trained", [True, False])
def test_releasing_a_held_night_does_not_discard_the_one_in_which_its_cluster_was_retired(fleet, has_trained):
    fleet.night(WRONG), fleet.open()
    if has_trained:
        fleet.train_on("d0", RIGHT), fleet.publish("c1")
    fleet.propose(r.Retire("c1", "by hand")), fleet.close()
    assert ("throw away" in fleet.release()) == has_trained


def test_a_trial_among_a_few_devices_reaches_only_its_share_of_those_that_come_later(new_fleet):
    fleet = new_fleet(devices=1, approval=True)
    fleet.night()
    for _ in range(5):  # each with another draw
        fleet.c1.trial = None
        assert not fleet.release(share=0.05) and fleet.c1.trial.includes("d0")
        assert sum(fleet.c1.trial.includes(f"new{each}") for each in range(2000)) < 0.08 * 2000


def test_a_wide_trial_among_a_few_devices_reaches_its_share_of_those_that_come_later(new_fleet):
    fleet = new_fleet(devices=1, approval=True)
    fleet.night()
    for _ in range(20):  # each with another draw
        fleet.c1.trial = None
        fleet.release(share=0.99)
        assert sum(fleet.c1.trial.includes(f"new{each}") for each in range(2000)) > 0.95 * 2000


def test_a_growing_trial_keeps_its_devices_and_has_exactly_its_share_of_those_that_are_there(new_fleet):
    fleet = new_fleet(devices=10, approval=True)
    fleet.night()
    for _ in range(10):  # each with another draw
        fleet.c1.trial, before = None, set()
        for tenths in 1, 3, 3, 8:
            assert not fleet.release(share=tenths / 10)
            reached = set(filter(fleet.c1.trial.includes, fleet.devices))
            assert len(reached) == tenths and before <= reached
            before = reached


def test_a_renamed_task_keeps_its_metrics_until_another_takes_the_name(fleet):
    fleet.propose(r.NameCluster("c1", "damage")), fleet.propose(r.NameCluster("c1", "parcels"))
    assert named_for(["damage=checks:is_valid"], *fleet.state.names_of("c1")) == ["checks:is_valid"]
    fleet.propose(r.NameCluster(fleet.found("c1"), "damage"))
    assert not named_for(["damage=checks:is_valid"], *fleet.state.names_of("c1"))
