"""An update whose file is lost is given up, and its examples are behind the head once, whatever else has happened."""

import pytest

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger import replay
from tests.support import scripted
from tests.support.states import Script


def give_up(night, *more: str) -> None:
    night.write(r.Restored(1, [*(each.update.factors for each in night.state.clusters["c1"].pending.values()), *more]))


def fate(night: Script) -> tuple[int, int, int]:
    """The device's position, how many examples it has to replay, and how many the stints count."""
    device, stints = night.state.devices["a"], night.state.clusters["c1"].stints
    return device.position, replay.due(night.state, device).unsaved, sum(each.examples for each in stints)


@pytest.mark.parametrize("replayed", [0, 10, 16])
def test_a_lost_updates_examples_are_replayed_since_the_head_has_their_passes(replayed):
    night = Script("a")
    night.write(night.replica_update(leg := night.assign("a"), examples=24))
    night.write(night.update(leg, 8))
    if replayed:
        version = night.replica_update(again := night.assign("a", is_replay=True, examples=replayed))
        version.replica.legs[0] = r.LegSteps(again.number, "a", replayed, (1,), pull=0.0)
        night.write(version), night.write(night.update(again, replayed))
    give_up(night)
    assert fate(night) == (0, 24, 0)


@pytest.mark.parametrize("is_handed_in", [False, True])
def test_examples_before_a_devices_latest_leg_stay_saved_since_they_cannot_be_replayed(is_handed_in):
    night = Script("a")
    night.hand_in(night.assign("a"), 0, examples=8)
    night.write(night.replica_update(later := night.assign("a"), examples=5))
    if is_handed_in:
        night.write(night.update(later, 5))
    give_up(night)
    assert fate(night) == (8, 5, 8)


def test_examples_are_trained_anew_if_their_passes_are_lost_with_the_head():
    night = Script("a")
    for _ in range(2):
        night.hand_in(night.assign("a"), 0)
    give_up(night, night.state.clusters["c1"].head.weights)
    assert fate(night) == (0, 0, 0)


def test_the_audit_reports_a_lost_update_and_does_not_count_its_examples_twice(tmp_path):
    script = scripted.Script({"a": "scanner"})
    script.open(), script.found(), script.report_backlog("a", 16, "c1")
    script.leg("a", "c1", 8), script.publish("c1"), script.close()
    first = (cluster := script.state.clusters["c1"]).head.number
    script.open(), script.report_backlog("a", 8, "c1")
    lost = script.leg("a", "c1", 8)
    script.propose(r.Restored(1, [cluster.pending[lost.number].update.factors]))
    script.report_backlog("a", 8, "c1"), script.leg("a", "c1", 8), script.publish("c1"), script.close()
    script.propose(r.Rollback("c1", first))
    assert cluster.set_aside == 8
    found = [breach.what for verdict in audit_run(script.write(tmp_path, nights=2)) for breach in verdict.breaches]
    assert found == [f"{lost.update_id} was saved, and is in 0 versions: its file was lost"]
