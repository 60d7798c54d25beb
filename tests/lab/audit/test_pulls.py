"""The audit sees examples that were saved at no weight, a device over its allowance, and one that repeats itself."""

import pytest
from msgspec.structs import replace

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger.records import RollCall
from fleettune.ops.transcript import lines
from tests.support.scripted import Script


def night(box: int, lost_legs: int = 0) -> Script:
    script = Script(dict.fromkeys(("box", "van1", "van2"), "scanner"))
    script.open(), script.found()
    for name, examples in ("box", box), ("van1", 100), ("van2", 100):
        script.report_backlog(name, examples, "c1")
    script.propose(RollCall("c1", 1))
    for _ in range(lost_legs):
        script.train(script.assign("box", "c1"), 8)
        script.state.devices["box"].excuse = None
    script.leg("box", "c1", box), script.leg("van1", "c1", 100), script.leg("van2", "c1", 100)
    script.publish("c1"), script.close()
    return script


def breaches(script: Script, folder) -> list[str]:
    return [breach.what for verdict in audit_run(script.write(folder, nights=1)) for breach in verdict.breaches]


def test_a_device_may_count_for_four_usual_ones_and_no_more(tmp_path):
    assert not breaches(night(400), tmp_path)
    [breach] = breaches(night(401), tmp_path)
    assert "over its allowance" in breach


def test_an_update_that_weighs_next_to_nothing_is_a_breach(tmp_path):
    script = night(100)
    stored = next(line for line in script.lines if isinstance(line, lines.ReplicaUpdate))
    stored.legs = [replace(stored.legs[0], pull=1e-15)]
    [breach] = breaches(script, tmp_path)
    assert "at a weight of 1.0e-17" in breach


def test_a_device_may_lose_nine_legs_in_a_row_and_no_more(tmp_path):
    assert not breaches(night(100, lost_legs=9), tmp_path)
    [breach] = breaches(night(100, lost_legs=10), tmp_path)
    assert "again and again" in breach


def test_steps_that_are_short_of_their_quorum_are_a_breach(tmp_path):
    script = night(100, lost_legs=4)
    for line in script.lines:
        if isinstance(line, lines.ReplicaUpdate):
            line.turns = [[turn] for each in line.legs for turn in each.steps]
    assert not breaches(script, tmp_path)
    for line in script.lines:
        if isinstance(line, lines.Leg):
            line.quorum = 2
    assert "fewer devices than their quorum" in breaches(script, tmp_path)[0]


@pytest.mark.parametrize(
    ("false", "said"),
    [({"allowance": 404}, "over four of its median"), ({"examples": {"box": 400}, "allowance": 1600}, "miscounts")],
)
def test_a_roll_call_that_raises_the_allowance_is_a_breach(tmp_path, false, said):
    script = night(400)
    script.lines = [replace(line, **false) if isinstance(line, lines.RollCall) else line for line in script.lines]
    [breach] = breaches(script, tmp_path)
    assert said in breach


def test_an_old_releases_replica_that_had_slow_lanes_is_no_breach_of_quorums(tmp_path):
    script = night(100, lost_legs=4)
    for line in script.lines:
        if isinstance(line, lines.ReplicaUpdate):
            line.turns = [[turn] for each in line.legs for turn in each.steps]
            line.slow_steps = [lines.SlowStep(line.turns[0][0], began_after=0, merged_after=1)]
        if isinstance(line, lines.Leg):
            line.quorum = 2
    assert not breaches(script, tmp_path)
