"""CPU time and peak memory by role, kept for processes that have died as well."""

import asyncio
import ctypes
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

from fleettune.lab.emulator.messages import Usage
from fleettune.ops.launch.deployment import SERVER_ROLES

_WEIGH_S = 1.0
_WEIGHING_SHARE = 0.05
"""Of one core, at most: the kernel walks every page of a process to give its proportional set size."""
_clock_of = ctypes.CDLL(None).clock_getcpuclockid


class Meter:
    """A process that dies unannounced loses what it spent since the last sample."""

    def __init__(self, processes: Callable[[], Iterable[tuple[str, int]]]) -> None:
        self._processes = processes
        self._readings: dict[int, float] = {}
        self._cpu_seconds: Counter[str] = Counter()
        self._peak_mb: dict[str, float] = {}
        self._servers_peak_mb = 0.0
        self._is_running = False

    @property
    def usage(self) -> Usage:
        return Usage(dict(self._cpu_seconds), dict(self._peak_mb), self._servers_peak_mb)

    def start(self) -> None:
        self._is_running = True
        self.sample()
        self.clear()

    def clear(self) -> None:
        self._cpu_seconds.clear()
        self._peak_mb.clear()
        self._servers_peak_mb = 0.0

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

    async def keep_weighing(self) -> NoReturn:
        """Samples all servers' memory together, as proportional set sizes, so that a shared page counts once."""
        while True:
            started = time.monotonic()
            if self._is_running:
                pids = [pid for role, pid in self._processes() if role in SERVER_ROLES]
                size = await asyncio.to_thread(proportional_bytes, pids)
                self._servers_peak_mb = max(self._servers_peak_mb, size / 2**20)
            await asyncio.sleep(max(_WEIGH_S, (time.monotonic() - started) / _WEIGHING_SHARE))


def proportional_bytes(pids: Iterable[int]) -> int:
    return sum(status_bytes(pid, "Pss", "smaps_rollup") for pid in pids)


def status_bytes(pid: int, field: str, file: str = "status") -> int:
    """One of the kernel's sizes for a process; zero if it is gone."""
    try:
        _, found, rest = Path(f"/proc/{pid}/{file}").read_text().partition(f"\n{field}:")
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
