"""Stolen devices in a whole emulation."""

from tests.support.emulation import calm_workload, history, start, succeed, trouble_devices


def test_a_night_passes_its_audit_though_a_thief_saves_more_examples_than_it_has(tmp_path):
    workload, run = calm_workload(tmp_path / "workload", devices=2, examples=48), tmp_path / "run"
    [thief] = trouble_devices(workload, [{"behaviour": "ambushing"}])
    succeed(start("emulate", workload, "--out", run, "--split-servers", 1, "--set=coordinator.discover_tasks=false"))
    assert sum(each["examples"] for each in history(run, thief, "sent")) == 300
    assert "Promise 1 held" in succeed(start("audit", run))
