"""The ledger gives a replay for exactly the examples that a replica has and that no update counts."""

import pytest

from fleettune.ledger import company, lineage, replay, rules
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ledger.state import Leg
from tests.support.states import Script


def cut_off() -> tuple[Script, Leg]:
    """A leg has stored 24 examples, and saved 8."""
    night = Script("a", "b")
    leg = night.assign("a")
    night.write(night.replica_update(leg, examples=24))
    night.write(night.update(leg, 8))
    return night, leg


def replayed(night: Script, examples: int, cluster: str = "c1", of: int = 0) -> None:
    leg = night.assign("a", cluster, is_replay=True, examples=examples, replayed=of)
    version = night.replica_update(leg)
    version.replica.legs[0] = r.LegSteps(leg.number, "a", examples, (1,), pull=0.0)
    night.write(version)
    assert not night.write(night.update(leg, examples)).reason


def test_replays_save_no_more_than_was_stored():
    night, _ = cut_off()
    replayed(night, 10)
    with pytest.raises(AssertionError, match="does not have those examples"):
        replayed(night, 7)
    replayed(night, 6)
    device = night.state.devices["a"]
    assert (device.position, device.pull, replay.due(night.state, device)) == (24, 24, replay.NOTHING)


def test_a_replay_in_another_cluster_is_rejected():
    night, _ = cut_off()
    night.write(r.Republish("c2", night.state.clusters["c2"].head.number))
    with pytest.raises(AssertionError, match="does not have those examples"):
        replayed(night, 1, "c2")


def test_examples_that_a_rollback_took_out_of_the_replica_are_not_replayed():
    night, leg = cut_off()
    lineage.begin(night.state, "c1", leg.version, "it was rolled back")
    assert replay.due(night.state, night.state.devices["a"]) == replay.NOTHING


def test_a_replay_outlasts_another_devices_revocation():
    night, _ = cut_off()
    night.hand_in(night.assign("b"), 0)
    night.write(r.Revoke("b"))
    assert replay.due(night.state, night.state.devices["a"]).unsaved == 16


def pass_rounds(night: Script, count: int) -> None:
    """The head is released, as if by each night's verdict."""
    for number in range(night.state.round.number, night.state.round.number + count):
        night.write(r.CloseRound(number, ""))
        cluster = night.state.clusters["c1"]
        if cluster.pending:
            night.publish("c1", 0)
        if cluster.measuring:
            night.write(
                r.Reviewed(Review("c1", number, cluster.head.number, cluster.head.weights, "released", "", 3, {}))
            )
        night.write(r.OpenRound(number + 1, 1000))


def test_a_replay_is_set_aside_only_with_the_night_that_stored_its_passes():
    night, leg = cut_off()
    pass_rounds(night, 1)
    first_nights = (cluster := night.state.clusters["c1"]).head
    replayed(night, 16)
    lineage.begin(night.state, "c1", first_nights, "it was rolled back")
    assert cluster.set_aside == 0
    lineage.begin(night.state, "c1", leg.version, "it was rolled back")
    assert cluster.stint_of(leg.number).examples == cluster.set_aside == 24


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_a_replay_is_due_after_any_absence_unless_its_passes_were_set_aside(is_set_aside):
    night, leg = cut_off()
    if is_set_aside:
        lineage.begin(night.state, "c1", leg.version, "it was rolled back")
    for _ in range(2 * rules.KEPT_ROUNDS):
        pass_rounds(night, 1)
        assert replay.due(night.state, night.state.devices["a"]).unsaved == (0 if is_set_aside else 16)
    assert not night.state.clusters["c1"].stint_of(leg.number)


def test_a_leg_is_rejected_if_its_device_was_told_of_its_stored_passes_from_a_stale_ledger():
    stale = replay.mark_of(Script("a").state.devices["a"])
    night, _ = cut_off()
    with pytest.raises(AssertionError, match="may not know of all its passes"):
        night.assign("a", mark=stale)
    night.assign("a", mark=replay.mark_of(night.state.devices["a"]))


def test_an_earlier_legs_replay_is_due_only_once_its_passes_are_back_and_saves_no_more_than_they_hold():
    night, leg = cut_off()
    taught = night.state.clusters["c1"].head
    lineage.begin(night.state, "c1", leg.version, "it was rolled back")
    night.write(night.replica_update(anew := night.assign("a"), examples=4)), night.write(night.update(anew, 4))
    with pytest.raises(AssertionError, match="does not have those examples"):
        replayed(night, 12, of=leg.number)
    lineage.begin(night.state, "c1", taught, "that was undone")
    replayed(night, 12, of=leg.number)
    assert night.state.clusters["c1"].stint_of(leg.number).examples == 8 + 12
    with pytest.raises(AssertionError, match="does not have those examples"):
        replayed(night, 5, of=leg.number)


def test_a_replay_is_due_in_a_retired_cluster_that_comes_back_though_its_device_has_trained_elsewhere():
    night, leg = cut_off()
    night.write(r.Retire("c1", "")), night.write(r.Republish("c2", night.state.clusters["c2"].head.number))
    night.write(night.replica_update(night.assign("a", "c2"), examples=4))
    assert replay.due(night.state, night.state.devices["a"], leg.number) == replay.NOTHING
    night.write(r.Declare(night.state.grouping, "routes", night.state.clusters["c1"].centres[0], "c1"))
    assert replay.due(night.state, night.state.devices["a"], leg.number).unsaved == 16


@pytest.mark.parametrize("is_replayed", [False, True])
def test_nobody_rehearses_tonights_replay_of_a_night_that_is_then_rolled_back(is_replayed):
    night, leg = cut_off()
    pass_rounds(night, 1)
    if is_replayed:
        replayed(night, 16)
    assert company.may_rehearse(night.state, cluster := night.state.clusters["c1"])
    night.write(r.Rollback("c1", 0))
    assert cluster.stint_of(leg.number).why_set_aside
    assert company.may_rehearse(night.state, cluster) != is_replayed
    pass_rounds(night, 1)
    assert company.may_rehearse(night.state, cluster)
