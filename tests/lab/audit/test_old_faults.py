"""Faults that once passed both the audit and the checker, each put back into the real rules or the real owner."""

import json
from dataclasses import replace

import msgspec
import pytest

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import lineage, stints
from fleettune.ledger import records as r
from fleettune.ops.transcript.export import judge
from tests.promises.histories import lineages, merges
from tests.promises.record import Record
from tests.support import states
from tests.support.owner_bench import Bench
from tests.support.scripted import NO_LEAD, Script
from tests.support.set_aside import Fleet

CHECKS = lineages.set_aside_is_counted, lineages.revocations_end_replicas, merges.versions_follow_their_updates
CHECKS += (merges.steps_follow_their_sums,)


def breaches(script: Script, folder) -> list[list[str]]:
    """The audit's, and the checker's."""
    record = object.__new__(Record)
    record.ledger = json.loads(msgspec.json.encode(script.lines))
    verdicts = audit_run(script.write(folder, nights=script.state.round.number))
    return [
        [breach.what for verdict in verdicts for breach in verdict.breaches],
        [breach for check in CHECKS for breach in check(record)],
    ]


def going_back(command: str) -> Fleet:
    """A night with a carried update is held, or rolled back, or held and then released by hand."""
    fleet = Fleet()
    assert fleet.hand_in(*fleet.night(20, late=3)).carried
    if command == "rollback":
        fleet.propose(r.Rollback("c1", fleet.good.number))
    else:
        held = fleet.judge("held")
    if command == "release":
        fleet.propose(r.Release("c1", held.version))
    fleet.night(40), fleet.judge("held")
    return fleet


@pytest.mark.parametrize("command", ["hold", "rollback", "release"])
def test_a_carried_update_that_is_dropped_uncounted_is_found(command, tmp_path, monkeypatch):
    assert breaches(going_back(command), tmp_path) == [[], []]
    count = stints.count
    monkeypatch.setattr(stints, "count", lambda cluster, *update: cluster.measuring or count(cluster, *update))
    for found in breaches(going_back(command), tmp_path):
        assert "sets 23 examples aside, and says 20" in found[0]


def revoked_after_a_move() -> Script:
    """The owner goes on with its replica unless the ledger begins a new lineage."""
    script = Script(dict.fromkeys(("ann", "eve"), "scanner"))
    script.open(), script.found(), script.found()
    script.report_backlog("ann", 8, "c1"), script.report_backlog("eve", 16, "c1")
    for cluster in "c1", "c2":
        script.leg("eve", cluster, 8), script.publish(cluster)
    script.propose(r.Revoke("eve"))
    script.leg("ann", "c1", 8), script.publish("c1"), script.close()
    first, *_, last = (line for line in script.lines if getattr(line, "replica", None))
    if not script.state.clusters["c1"].head.lineage:
        last.replica, last.legs[0].steps = first.replica, [1]
        next(event for event in script.histories["ann"] if event["event"] == "trained")["replica_steps"] = [
            [first.replica, 1]
        ]
    return script


def test_a_revocation_that_misses_a_cluster_which_its_device_has_left_is_found(tmp_path, monkeypatch):
    assert breaches(revoked_after_a_move(), tmp_path) == [[], []]
    begin = lineage.begin
    monkeypatch.setattr(lineage, "begin", lambda state, name, *a, **k: name == "c1" or begin(state, name, *a, **k))
    for [found] in breaches(revoked_after_a_move(), tmp_path):
        assert "a revoked device had trained" in found


@pytest.mark.parametrize("devices", [1, 2])
def test_a_night_whose_sums_are_all_lost_is_found_and_one_devices_zeros_are_not(devices, tmp_path):
    fleet = Fleet()
    fleet.open()
    for name in list(fleet.kinds)[:devices]:
        fleet.report_backlog(name, 8, "c1")
        leg = fleet.assign(name, "c1")
        steps = [r.LegSteps(leg.number, name, 8, (0,), 8)]
        nothing = msgspec.structs.replace(NO_LEAD, had_gradient=False)
        fleet._publish("c1", [], r.ReplicaUpdate(fleet.state.number, steps, 0, bytes(256), nothing))
        fleet.propose(r.Update(leg.number, "device-half", r.Work(1, 8, 400, 40, 1.0), 1.0, b"\x3f" * 256))
    fleet.publish("c1"), fleet.close()
    assert ("no gradient reached c1 in round 2" in str(breaches(fleet, tmp_path)[0])) == (devices > 1)


@pytest.mark.parametrize("is_mistaken", [False, True])
async def test_an_owner_that_takes_a_rollback_for_its_own_version_is_found(is_mistaken, tmp_path, monkeypatch):
    def write(self, record, at=0.0):
        verdict, written = judge(self.state, self.state.sequence + 1, 0.0, r.Envelope(record, 0, at))
        script.lines += written
        return verdict

    script = Script({})
    script.lines.clear()
    monkeypatch.setattr(states.Script, "write", write)
    bench = Bench()
    untrained, keeper = bench.cluster.head, bench.new_owner()
    await bench.train(draft := await keeper._load(), 3)
    snapshot = await draft.stepper.snapshot()
    bench.script.write(r.Rollback("c1", untrained.number))
    assert not await keeper._publish(draft, snapshot)
    draft = replace(draft, parent=draft.parent + 1) if is_mistaken else await keeper._load()
    await bench.train(draft, 3)
    assert await keeper._publish(draft, await draft.stepper.snapshot())
    for found in breaches(script, tmp_path):
        assert ("is not its parent plus" in str(found)) == is_mistaken
