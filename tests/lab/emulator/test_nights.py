"""Whole emulations, every node a real process."""

import json
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import psutil
import pytest

from tests.support.emulation import add_faults, calm_workload, history, start, succeed, trouble_devices

TROUBLES = {
    "duplicate": {"behaviour": "duplicate"},
    "late": {"behaviour": "late"},
    "replay": {"behaviour": "replay"},
    "nan": {"behaviour": "nan"},
    "huge": {"behaviour": "huge"},
    "silent": {"silent_at": 0.1},
    "tiny": {"memory_mb": 8},
    "never joins": {"join_s": 10**6},
    "joins late": {"join_s": 3},
    "slow": {"slowdown": 3, "rtt_ms": 10, "mbit_s": 50},
    "loses acks": {"lost_acks": 0.7, "lost_replies": 0.1},
    "old disk": {"restart_at": 0.1, "restart_point": "acknowledged", "restart_disk": "old"},
    "same disk": {"restart_at": 0.1, "restart_point": "sending"},
}
UNMERGED = ("late", "nan", "huge", "silent", "tiny", "never joins")
FAULTS = (
    {"night": 1, "at": 0, "role": "aggregator", "action": "kill", "point": "acknowledging", "count": 2, "for_s": 1},
    {"night": 1, "at": 0.2, "role": "split", "action": "kill", "for_s": 1},
    {"night": 1, "at": 0.3, "role": "store", "action": "old_disk", "for_s": 1},
    {"night": 2, "at": 0, "role": "coordinator", "action": "cut_off", "for_s": 3},
    {"night": 2, "at": 0.2, "role": "split", "action": "pause", "for_s": 2},
)


@dataclass
class Finished:
    run: Path
    nights: list[dict]
    ids: dict[str, str]

    def device(self, trouble: str, night: int = 1) -> dict:
        return self.nights[night - 1]["devices"][self.ids[trouble]]

    def events(self, trouble: str, event: str) -> list[dict]:
        return history(self.run, self.ids[trouble], event)


@pytest.fixture(scope="module")
def finished(tmp_path_factory) -> Finished:
    folder = tmp_path_factory.mktemp("nights")
    workload = calm_workload(folder / "workload", devices=20, examples=48, nights=2)
    ids = dict(zip(TROUBLES, trouble_devices(workload, list(TROUBLES.values())), strict=True))
    (workload / "data" / "k00019" / "night-2.jsonl").unlink()
    add_faults(workload, *FAULTS)
    succeed(start("emulate", workload, "--out", folder / "run", "--split-servers", 2))
    return Finished(folder / "run", json.loads((folder / "run" / "report.json").read_text())["nights"], ids)


def test_the_promises_hold(finished):
    assert "Promise 5 held" in succeed(start("audit", finished.run))


def test_every_fault_fires_and_no_process_ends_of_its_own_accord(finished):
    assert [night["faults_fired"] for night in finished.nights] == [3, 2]
    for night in json.loads((finished.run / "emulation.json").read_text())["nights"]:
        assert (night["ended"], night["crashes"]) == ({}, {})


def test_faults_cost_no_coverage(finished):
    excused = {finished.ids[trouble] for trouble in UNMERGED} | {"k00019"}
    for night in finished.nights:
        outcomes = {name: device["outcome"] for name, device in night["devices"].items() if name not in excused}
        assert outcomes == dict.fromkeys(outcomes, "merged")
    assert finished.nights[1]["devices"]["k00019"]["examples_merged"] == 0


def test_each_trouble_really_happens(finished):
    assert {note["same"] for note in finished.events("duplicate", "injected")} == {True}
    assert "stale_stamp" in {note["answer"] for note in finished.events("replay", "injected")}
    assert {ack["carried"] for ack in finished.events("late", "acked")} == {True}
    assert "not_finite" in {refusal["reason"] for refusal in finished.events("nan", "refused")}
    assert "too_small" in {refusal["reason"] for refusal in finished.events("tiny", "refused")}
    assert finished.device("silent")["outcome"] in ("went silent", "partial")
    assert finished.device("never joins")["examples_merged"] == 0
    assert finished.device("joins late")["finished_s"] > 3
    for trouble in ("loses acks", "huge"):
        assert finished.events(trouble, "injected")
    for trouble in ("old disk", "same disk"):
        assert [note["night"] for note in finished.events(trouble, "injected")] == [1, 2]


def test_each_round_is_closed_once_only_the_silenced_are_left(finished):
    ledger = map(json.loads, (finished.run / "ledger.jsonl").read_text().splitlines())
    reasons = [line["why"] for line in ledger if line["kind"] == "closed"]
    assert reasons[:2] == ["only devices that the emulator had silenced were left (3)"] * 2


def test_it_leaves_adapters_and_the_cost_of_every_role(finished):
    for night in finished.nights:
        assert min(*night["cpu_seconds"].values(), *night["peak_mb"].values()) > 0
        for cluster in {device["cluster"] for device in night["devices"].values()} - {None}:
            assert (finished.run / f"adapters/night-{night['night']}/{cluster}/adapter_model.safetensors").exists()
    assert (finished.run / "base" / "tokenizer.json").exists()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_command(tmp_path, ending):
    workload = calm_workload(tmp_path / "workload", devices=4, examples=5000)
    add_faults(workload, {"night": 1, "at": 0, "role": "split", "action": "pause"})
    with start("emulate", workload, "--out", tmp_path / "run", "--split-servers", 1) as command:
        assert any("fault: pause" in line for line in command.stdout)
        family = psutil.Process(command.pid).children(recursive=True)
        command.send_signal(ending)
        assert "Traceback" not in command.stdout.read()
    assert len(family) >= 4 + 5 + 6
    deadline = time.monotonic() + 60
    while survivors := [process for process in family if _lives(process)]:
        assert time.monotonic() < deadline, survivors
        time.sleep(0.1)


def _lives(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
