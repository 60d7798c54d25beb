"""Promise 1 with a shared server half: what the ledger makes of a replica's update, and of the legs that it names."""

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.review import Review
from fleettune.wire.refusals import Reason
from tests.support.states import Script


def verdict(script: Script, record: r.AnyRecord) -> rules.Verdict:
    return rules.apply(script.state, script.state.sequence + 1, 0.0, r.Envelope(record, 0, 0.0))


def test_a_leg_is_acknowledged_only_after_all_its_steps_are_stored():
    script = Script("early", "patient")
    early, patient = script.assign("early"), script.assign("patient")
    assert script.write(script.update(early)).reason == Reason.LEG_VOID
    script.write(script.replica_update(early, patient))
    assert script.write(script.update(patient)).reason is None
    assert [device.position for device in script.state.devices.values()] == [0, 8]


def test_a_leg_may_hand_in_fewer_steps_than_are_stored_and_moves_its_position_by_those():
    script = Script("a")
    leg = script.assign("a")
    for _ in range(3):
        script.write(script.replica_update(leg))
    assert script.write(script.update(leg)).reason is None
    assert (script.state.devices["a"].position, script.state.devices["a"].pull) == (8, 24)


def test_a_version_that_is_sent_again_counts_once():
    script = Script("a")
    script.write(version := script.replica_update(leg := script.assign("a")))
    assert verdict(script, version) == rules.Rejected("the cluster has a newer version")
    assert (leg.stored_steps, script.state.clusters["c1"].head.tokens) == (1, 10)


def test_a_device_answers_for_the_steps_of_legs_that_it_abandons_until_the_next_round():
    script = Script("a")
    for _ in range(8):
        replaced, _ = script.assign("a"), script.assign("a")
        script.write(script.replica_update(replaced))
    assert (script.state.devices["a"].position, script.state.devices["a"].pull) == (0, 64)
    assert script.state.devices["a"].excuse == "legs_lost"
    script.write(r.CloseRound(1, "")), script.write(r.OpenRound(2, 1000))
    assert (script.state.devices["a"].pull, script.state.devices["a"].excuse) == (0, None)


def test_a_replica_stores_nothing_after_its_round_or_a_revocation():
    script = Script("a", "b")
    leg = script.assign("a")
    script.write(script.replica_update(leg, script.assign("b")))
    script.write(script.update(script.state.legs[script.state.devices["b"].leg]))
    script.publish("c1", at=1)
    with_momentum = script.replica_update(leg)
    script.write(r.Revoke("b"))
    assert isinstance(verdict(script, with_momentum), rules.Rejected)
    too_late = script.replica_update(script.assign("a"))
    for record in r.CloseRound(1, ""), r.OpenRound(2, 1000):
        script.write(record)
        assert isinstance(verdict(script, too_late), rules.Rejected)


def test_a_new_cluster_and_a_rollback_keep_the_tokens_behind_their_weights():
    script = Script("a")
    for night in 1, 2:
        script.hand_in(script.assign("a"), at=0), script.publish("c1", at=0)
        script.write(r.CloseRound(night, ""))
        head = script.state.clusters["c1"].head
        script.write(r.Reviewed(Review("c1", night, head.number, head.weights, "released", "")))
        script.write(r.OpenRound(night + 1, 1000))
    script.write(r.Regroup(1, {}, [r.NewCluster(b"3", "c1")], ""))
    script.write(r.Rollback("c1", script.state.clusters["c1"].kept[1].number))
    assert [script.state.clusters[name].head.tokens for name in ("c1", "c3")] == [10, 20]
