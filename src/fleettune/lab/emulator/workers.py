"""Finds a machine's workers and their engines, which are no supervisor's children."""

import os
from collections.abc import Collection
from contextlib import suppress

import psutil

MACHINE_VARIABLE = "FLEETTUNE_MACHINE"


class Workers:
    """A worker and its engines have its `Context.machine` in their environment, and the worker leads their group."""

    def __init__(self, machines: Collection[str]) -> None:
        self._machines = machines
        self._found: dict[psutil.Process, str] = {}
        self._seen_once: set[int] = set()
        self._seen_twice: set[int] = set()

    def pids(self) -> list[int]:
        return [process.pid for process in self._look()]

    def worker(self, machine: str) -> list[psutil.Process]:
        """Empty while it is being replaced."""
        return self._of(machine, leaders=True)

    def engines(self, machine: str) -> list[psutil.Process]:
        return self._of(machine, leaders=False)

    def _of(self, machine: str, leaders: bool) -> list[psutil.Process]:
        found = []
        for process, its_machine in self._look().items():
            with suppress(psutil.Error, ProcessLookupError):
                is_leader = os.getpgid(process.pid) == process.pid
                if its_machine == machine and is_leader == leaders and process.status() != psutil.STATUS_ZOMBIE:
                    found.append(process)
        return found

    def _look(self) -> dict[psutil.Process, str]:
        """Reads each new process twice, since one that has only just been forked still shows its parent's program."""
        pids = set(psutil.pids())
        for pid in pids - self._seen_twice:
            with suppress(psutil.Error):
                process = psutil.Process(pid)
                is_ours = any(word.startswith("fleettune.") for word in process.cmdline())
                if is_ours and (machine := process.environ().get(MACHINE_VARIABLE, "")) in self._machines:
                    self._found[process] = machine
        self._seen_once, self._seen_twice = pids, pids & self._seen_once
        self._found = {process: machine for process, machine in self._found.items() if process.pid in pids}
        return self._found
