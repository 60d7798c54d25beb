"""CPU time and peak memory by role, kept for processes that have died as well."""

import ctypes
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from fleettune.lab.emulator.messages import Usage

_clock_of = ctypes.CDLL(None).clock_getcpuclockid


class Meter:
    """A process that dies unannounced loses what it spent since the last sample."""

    def __init__(self, processes: Callable[[], Iterable[tuple[str, int]]]) -> None:
        self._processes = processes
        self._readings: dict[int, float] = {}
        self._cpu_seconds: Counter[str] = Counter()
        self._peak_mb: dict[str, float] = {}
        self._is_running = False

    @property
    def usage(self) -> Usage:
        return Usage(dict(self._cpu_seconds), dict(self._peak_mb))

    def start(self) -> None:
        self._is_running = True
        self.sample()
        self.clear()

    def clear(self) -> None:
        self._cpu_seconds.clear()
        self._peak_mb.clear()

    def stop(self) -> None:
        self.sample()
        self._is_running = False

    def sample(self) -> None:
        if not self._is_running:
            return
        earlier, self._readings = self._readings, {}
        for role, pid in self._processes():
            if (reading := _cpu_seconds(pid)) is not None:
                self._readings[pid] = reading
                self._cpu_seconds[role] += max(0.0, reading - earlier.get(pid, 0.0))  # type: ignore[assignment]
                if role != "device":
                    self._peak_mb[role] = max(self._peak_mb.get(role, 0.0), status_bytes(pid, "VmHWM") / 2**20)


def status_bytes(pid: int, field: str) -> int:
    """One of the kernel's sizes for a process; zero if it is gone."""
    try:
        _, found, rest = Path(f"/proc/{pid}/status").read_text().partition(f"\n{field}:")
    except OSError:
        return 0
    return int(rest.split()[0]) * 1024 if found else 0


def _cpu_seconds(pid: int) -> float | None:
    """The process's own clock counts nanoseconds. /proc counts ticks, which a thousand small processes round away."""
    clock = ctypes.c_int()
    try:
        return None if _clock_of(pid, ctypes.byref(clock)) else time.clock_gettime(clock.value)
    except OSError:
        return None
