"""Whole nights on two workers, in which a worker or an engine fails."""

import json

import pytest

from tests.support.emulation import add_faults, calm_workload, start, succeed

CUT_OFF = [{"at": 0.1, "role": "worker", "action": "cut_off", "for_s": 6}]
SIGNALLED = [
    {"at": 0.1, "role": "engine", "action": "kill", "count": 2},
    {"at": 0.2, "role": "worker", "action": "kill"},
    {"at": 0.3, "role": "engine", "action": "pause", "for_s": 3},
    {"at": 0.4, "role": "worker", "action": "pause", "for_s": 3},
]


@pytest.mark.parametrize("faults", [CUT_OFF, SIGNALLED], ids=["cut off", "killed and paused"])
def test_faults_on_workers_and_engines_cost_only_time(tmp_path, faults):
    workload, run = calm_workload(tmp_path / "workload", devices=12, examples=200), tmp_path / "run"
    add_faults(workload, *({"night": 1} | fault for fault in faults))
    succeed(start("emulate", workload, "--out", run, "--split-servers", 5, "--set", "split.workers=2"))
    succeed(start("audit", run))
    [night] = json.loads((run / "report.json").read_text())["nights"]
    assert night["faults_fired"] == len(faults)
    assert night["faults"][-1]["nodes"] in (["split-1", "split-3"], ["split-2", "split-4"])
    assert {device["outcome"] for device in night["devices"].values()} == {"merged"}
    assert night["servers_peak_mb"] > night["peak_mb"]["store"]
