"""How a worker or an engine is killed or paused."""

import signal
from collections.abc import Callable
from contextlib import suppress

import psutil

from fleettune.lab.emulator.workers import Workers
from fleettune.lab.workloads.spec import Fault


class WorkerFaults:
    """What is killed is replaced by the servers themselves, so only a pause needs undoing."""

    def __init__(self, workers: Workers) -> None:
        self._workers = workers
        self._struck: set[psutil.Process] = set()

    def targets(self, fault: Fault, machine: str) -> list[psutil.Process]:
        """The busiest engine that is well, or the worker, whose engines pause with it. Empty if the fault must wait."""
        engines = [each for each in self._workers.engines(machine) if each not in self._struck]
        if fault.role == "engine":
            return sorted(engines, key=_cpu_seconds)[-1:]
        worker = [each for each in self._workers.worker(machine) if each not in self._struck]
        return worker + engines if worker and fault.action == "pause" else worker

    def strike(self, fault: Fault, targets: list[psutil.Process]) -> Callable[[], None]:
        """Does the harm, and returns what undoes it."""
        self._struck.update(targets)
        _signal(targets, signal.SIGSTOP if fault.action == "pause" else signal.SIGKILL)
        return lambda: self._wake(targets)

    def wake_all(self) -> None:
        """One that stayed paused could not end with its split servers."""
        self._wake(list(self._struck))

    def _wake(self, processes: list[psutil.Process]) -> None:
        self._struck.difference_update(processes)
        _signal(processes, signal.SIGCONT)


def _signal(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _cpu_seconds(process: psutil.Process) -> float:
    try:
        return process.cpu_times().user
    except psutil.NoSuchProcess:
        return 0.0
