"""The rig's long-running processes, and which of them a fault has to itself."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tests.promises.rig.network import HOSTS, Lan


def send(processes: Sequence[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)


@contextmanager
def paused(processes: Sequence[psutil.Process]) -> Iterator[None]:
    send(processes, signal.SIGSTOP)
    yield
    send(processes, signal.SIGCONT)


def beside(function, *arguments, **named) -> threading.Thread:
    (thread := threading.Thread(target=function, args=arguments, kwargs=named, daemon=True)).start()
    return thread


class Processes:
    """One for each machine, named by its address, and one for each device."""

    def __init__(self, lan: Lan) -> None:
        self._lan, self._lock = lan, threading.Lock()
        self._started: dict[str, subprocess.Popen] = {}
        self._claimed: set[str] = set()

    def __getitem__(self, name: str) -> subprocess.Popen:
        return self._started[name]

    def start(self, name: str, address: str, command: Sequence, environment: dict[str, str]) -> None:
        with Path("logs", f"{name}.log").open("a") as log:
            line = [*self._lan.inside(address), *map(str, command)]
            self._started[name] = subprocess.Popen(line, stdout=log, stderr=log, env=os.environ | environment)

    def of(self, name: str, server: str | None = None) -> list[psutil.Process]:
        """All of a device's or a machine's, or those of that machine's one server."""
        found = []
        with suppress(psutil.Error):
            top = psutil.Process(self._started[name].pid)
            for process in top.children(recursive=True) if server else [top]:
                with suppress(psutil.Error):
                    if not server or process.cmdline()[-1:] == [server]:
                        found += [process, *process.children(recursive=True)]
        for orphan in psutil.Process(1).children() if name in HOSTS and not server else ():
            with suppress(psutil.Error):  # a worker outlives the split server that started it
                if orphan.environ().get("RIG_HOST") == name:
                    found += [orphan, *orphan.children(recursive=True)]
        return found

    def kill(self, name: str) -> None:
        """All at once. What was written and not synced survives, unlike in a real power cut."""
        send(everything := self.of(name), signal.SIGKILL)
        self._started[name].wait()
        psutil.wait_procs(everything, 1)

    @contextmanager
    def claim(self, *things: str) -> Iterator[bool]:
        """Says whether they were all free. If so, nothing else restarts or claims them meanwhile."""
        with self._lock:
            mine = set() if self._claimed & set(things) else set(things)
            self._claimed |= mine
        try:
            yield mine == set(things)
        finally:
            with self._lock:
                self._claimed -= mine

    @contextmanager
    def reserve(self, *things: str) -> Iterator[None]:
        """Claims them, once they are free."""
        while True:
            with self.claim(*things) as is_free:
                if is_free:
                    yield
                    return
            time.sleep(0.1)
