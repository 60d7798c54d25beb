"""The emulator finds, meters and strikes workers and engines. Processes of the same shape stand in for them."""

import os
import secrets
import signal
import subprocess
import sys
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest

from fleettune.lab.emulator.faults.workers import WorkerFaults
from fleettune.lab.emulator.meter import proportional_bytes
from fleettune.lab.emulator.workers import MACHINE_VARIABLE, Workers
from fleettune.lab.workloads.spec import Fault
from tests.support.site import until

SHARED_BYTES = 100 * 2**20
WORKER = f"""
import os, signal
weights = b"w" * {SHARED_BYTES}
print(*(os.fork() or signal.pause() for _ in range(2)), flush=True)
signal.pause()
"""


@pytest.fixture
def worker():
    machine, command = secrets.token_hex(8), [sys.executable, "-c", WORKER, "fleettune.split.worker"]
    with subprocess.Popen(command, env={MACHINE_VARIABLE: machine}, process_group=0, stdout=subprocess.PIPE) as process:
        engines = set(map(int, process.stdout.readline().split()))
        yield SimpleNamespace(machine=machine, process=process, engines=engines)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def strike(faults: WorkerFaults, worker: SimpleNamespace, role: str, action: str):
    fault = Fault(night=1, at=0, role=role, action=action)
    return faults.strike(fault, faults.targets(fault, worker.machine))


def paused(worker: SimpleNamespace) -> set[int]:
    return {pid for pid in (worker.process.pid, *worker.engines) if psutil.Process(pid).status() == "stopped"}


def test_only_a_deployments_own_workers_are_found_and_their_shared_memory_counts_once(worker):
    assert Workers(["another"]).pids() == []
    assert set(pids := Workers([worker.machine]).pids()) == {worker.process.pid, *worker.engines}
    assert SHARED_BYTES < proportional_bytes(pids) < 1.5 * SHARED_BYTES


def test_engines_are_still_found_once_their_worker_has_been_killed(worker):
    strike(WorkerFaults(Workers([worker.machine])), worker, "worker", "kill")
    assert worker.process.wait() == -signal.SIGKILL
    workers = Workers([worker.machine])
    assert set(workers.pids()) == worker.engines and workers.worker(worker.machine) == []


def test_each_pause_takes_another_engine_and_all_are_woken_at_the_end(worker):
    faults = WorkerFaults(Workers([worker.machine]))
    for _ in worker.engines:
        strike(faults, worker, "engine", "pause")
    until(lambda: paused(worker) == worker.engines)
    faults.wake_all()
    until(lambda: not paused(worker))


def test_a_worker_pauses_with_its_engines_and_wakes_none_that_is_under_another_fault(worker):
    faults = WorkerFaults(Workers([worker.machine]))
    strike(faults, worker, "engine", "pause")
    undo = strike(faults, worker, "worker", "pause")
    until(lambda: len(paused(worker)) == 3)
    undo()
    assert len(paused(worker)) == 1 and paused(worker) < worker.engines
