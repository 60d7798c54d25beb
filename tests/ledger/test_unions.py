"""A cluster ends only by joining another, which then gets all that it had learnt."""

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ops.transcript import lines
from fleettune.wire.refusals import Reason
from tests.support.scripted import Script


def two_trained_clusters() -> Script:
    """After a night, and a version each into the second."""
    script = Script(dict.fromkeys(("ann", "bob"), "scanner"))
    for night in (1, 2):
        script.open()
        homes = ("c1", "c2") if night == 2 else (script.found(), script.found())
        for device, cluster in zip(script.kinds, homes, strict=True):
            (
                script.report_backlog(device, 8 if night == 1 else 64),
                script.leg(device, cluster, 8),
                script.publish(cluster),
            )
        if night == 1:
            script.close()
    return script


def is_rejected(written: list) -> bool:
    return isinstance(written[0], lines.Rejected)


def breaches(script: Script, path) -> str:
    return " ".join(each.what for verdict in audit_run(script.write(path, 2)) for each in verdict.breaches)


def test_the_heir_gets_the_devices_the_centres_the_name_and_then_every_acknowledged_update(tmp_path):
    script = two_trained_clusters()
    state, (heir, other) = script.state, script.state.clusters.values()
    script.propose(r.NameCluster("c2", "damage"))
    script.leg("bob", "c2", 8)
    in_flight = script.train(script.assign("bob", "c2"), 8)
    script.propose(r.Union("c2", "c1", 0.25, "one adapter will do"))
    assert (state.devices["bob"].cluster, len(heir.centres), heir.label) == ("c1", 2, "damage")

    script.hand_in(state.legs[in_flight.leg], in_flight)
    assert state.answers.get(in_flight.leg).reason == Reason.CLUSTER_ENDED
    assert is_rejected(script.absorb("c1", "c2"))
    script.publish("c2"), script.close()
    assert not state.settled
    (version,) = script.absorb("c1", "c2")
    assert state.settled and heir.kept[2] == heir.head
    assert (version.absorbed.version, version.absorbed.share) == (other.head.number, 0.25)
    assert is_rejected(script.absorb("c1", "c2"))
    assert not breaches(script, tmp_path)


def test_the_audit_sees_an_heir_that_throws_the_other_away(tmp_path):
    script = two_trained_clusters()
    script.propose(r.Union("c2", "c1", 0.5, "")), script.absorb("c1", "c2", true_share=0), script.close()
    assert "is not the mean" in breaches(script, tmp_path)


def test_a_cluster_joins_only_a_live_one_and_only_with_all_that_has_joined_it():
    script = two_trained_clusters()
    third = script.found()
    script.propose(r.Union("c2", "c1", 0.5, ""))
    for cluster, heir in (("c1", "c1"), ("c1", "c2"), ("c2", third), ("c1", third), ("c9", "c1")):
        assert is_rejected(script.propose(r.Union(cluster, heir, 0.5, "")))


def test_a_rollback_reaches_the_heir_of_what_it_discards(tmp_path):
    script = two_trained_clusters()
    heir, other = script.state.clusters.values()
    script.propose(r.Union("c2", "c1", 0.5, "")), script.absorb("c1", "c2")
    script.propose(r.Rollback("c2", other.kept[1].number)), script.close()
    assert heir.head.weights == heir.kept[1].weights
    assert not breaches(script, tmp_path)
