"""After `revoke` and `rollback`, nothing from that device or from the discarded versions can move an adapter."""

from copy import deepcopy

import pytest

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.answers import ANSWER_ROUNDS
from fleettune.ledger.review import Review
from fleettune.ledger.state import Version
from fleettune.ops.operator.rollbacks import founded_since
from fleettune.ops.transcript import lines
from tests.support.scripted import Script


def after_an_honest_night() -> tuple[Script, Version]:
    script = Script(dict.fromkeys(("ann", "bob", "eve"), "scanner"))
    script.open()
    script.found()
    script.report_backlog("ann", 8), script.leg("ann", "c1", 8), script.publish("c1"), script.close()
    script.open()
    for name in script.kinds:
        script.report_backlog(name, 64)
    return script, script.state.clusters["c1"].head


def muted(script: Script) -> dict[str, str]:
    versions = [line for line in script.lines if isinstance(line, lines.Version)]
    return {
        name: each.why
        for each in versions
        for name, weight in zip(each.updates, each.weights, strict=True)
        if not weight
    }


def waiting(script: Script) -> list[str]:
    return [saved.device for saved in script.state.clusters["c1"].pending.values()]


@pytest.mark.parametrize("order", [("revoke", "rollback"), ("rollback", "revoke")])
def test_carried_updates_and_legs_in_flight_do_not_outlive_the_two_commands(order, tmp_path):
    script, good = after_an_honest_night()
    script.leg("eve", "c1", 8), script.publish("c1")
    poison, tainted, in_flight = (script.assign(name, "c1") for name in ("eve", "ann", "bob"))
    updates = {leg.number: script.train(leg, 8) for leg in (poison, tainted, in_flight)}
    script.close()
    assert all(script.hand_in(leg, updates[leg.number]).carried for leg in (poison, tainted))

    for command in order:
        script.propose(r.Revoke("eve") if command == "revoke" else r.Rollback("c1", good.number))
    reasons = {"revoke": "eve was revoked", "rollback": f"c1 was rolled back to version {good.number}"}
    assert script.hand_in(in_flight, updates[in_flight.number]).why == reasons["rollback"]
    assert muted(script) == {poison.update_id: reasons[order[0]], tainted.update_id: reasons["rollback"]}

    script.open(), script.publish("c1")
    head = script.state.clusters["c1"].head
    assert head.weights == good.weights and head.lineage > good.lineage
    script.report_backlog("bob", 8), script.leg("bob", "c1", 8), script.publish("c1"), script.close()
    assert script.state.clusters["c1"].head.lineage == head.lineage
    assert not [breach for verdict in audit_run(script.write(tmp_path, nights=3)) for breach in verdict.breaches]


def test_a_revocation_alone_loses_nothing_of_an_honest_device():
    script, _ = after_an_honest_night()
    poison, honest = script.leg("eve", "c1", 8), script.leg("ann", "c1", 8)
    update = script.train(in_flight := script.assign("bob", "c1"), 8)
    script.assign("eve", "c1")
    script.propose(r.Revoke("eve"))
    assert list(muted(script)) == [poison.update_id]
    assert waiting(script) == ["ann"] and honest.number in script.state.clusters["c1"].pending
    assert script.state.devices["bob"].remaining == 64 and list(script.state.legs) == [in_flight.number]
    assert script.hand_in(in_flight, update).reason is None  # or its stored passes would be trained a second time


def test_a_revocation_ends_the_momentum_of_a_carried_update_that_was_merged_tonight():
    script, _ = after_an_honest_night()
    update = script.train(late := script.assign("eve", "c1"), 8)
    script.close()
    assert script.hand_in(late, update).carried
    script.open(), script.publish("c1")
    before = script.state.clusters["c1"].head
    script.propose(r.Revoke("eve"))
    assert script.state.clusters["c1"].head.lineage > before.lineage


def test_revoking_a_device_with_no_work_in_flight_disturbs_nobody():
    script, good = after_an_honest_night()
    leg = script.assign("bob", "c1")
    script.propose(r.Revoke("eve"))
    assert script.state.clusters["c1"].head == good and leg.number in script.state.legs


def test_a_revocation_reaches_a_cluster_that_the_device_has_trained_tonight_and_left():
    script, good = after_an_honest_night()
    script.leg("eve", "c1", 8), script.publish("c1")
    script.report_backlog("eve", 8, script.found())
    script.propose(r.Revoke("eve"))
    assert script.state.clusters["c1"].head.lineage > good.lineage


def test_a_rollback_touches_no_other_cluster():
    script, good = after_an_honest_night()
    script.leg("eve", "c1", 8), script.publish("c1")
    child = script.found("c1")
    script.leg("bob", child, 8)
    before = deepcopy(script.state.clusters[child])
    script.propose(r.Rollback("c1", good.number))
    assert script.state.clusters["c1"].released.weights == good.weights
    assert script.state.clusters[child] == before and not muted(script)


def test_a_rollback_names_the_clusters_founded_from_what_it_discards_and_no_others():
    script, good = after_an_honest_night()
    script.found(script.found("c1"))
    script.leg("eve", "c1", 8), script.publish("c1"), script.close()
    head = script.state.clusters["c1"].head
    script.propose(r.Reviewed(Review("c1", 2, head.number, head.weights, "released", "")))
    child, retired = script.found("c1"), script.found("c1")
    script.found(child)  # from the base model, since nothing of its parent's has passed
    for name in child, retired:
        script.propose(r.Rollback(name, script.state.clusters[name].head.number))
    grandchildren = [script.found(child), script.found(retired)]
    revivable = script.found("c1")  # it has no release, but goes on from its head once it is declared
    script.propose(r.Retire(retired, "")), script.propose(r.Retire(revivable, ""))
    assert founded_since(script.state, "c1", good) == [child, retired, *grandchildren, revivable]


@pytest.mark.parametrize("is_carried", [False, True])
def test_a_devices_latest_saved_update_keeps_its_answer_however_long_it_is_away(is_carried):
    script, _ = after_an_honest_night()
    earlier = script.leg("bob", "c1", 8)
    update = script.train(leg := script.assign("bob", "c1"), 8)
    if is_carried:
        script.close()
    answer = script.hand_in(leg, update)
    for _ in range(3 * ANSWER_ROUNDS):
        script.publish("c1"), script.close(), script.open()
    assert script.hand_in(leg, update) == answer and not answer.reason
    assert script.state.answers.get(earlier.number) is None


def test_a_backup_does_not_bring_back_the_update_of_a_device_that_was_revoked_since():
    script, good = after_an_honest_night()
    poison, honest = script.leg("eve", "c1", 8), script.leg("ann", "c1", 8)
    script.propose(r.Restored(1, revoked=["eve"]))
    cluster = script.state.clusters["c1"]
    assert list(muted(script)) == [poison.update_id] and waiting(script) == ["ann"] and honest.number in cluster.pending
    assert cluster.head.lineage > good.lineage
