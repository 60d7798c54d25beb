"""Follows the processor time of a deployment's processes, and says what each part took between any two moments."""

import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress

import numpy as np
import psutil

from benchmarks.speed.host import has_a_gpu

ROLES = "split", "aggregator", "coordinator", "store"


class CpuCosts:
    def __init__(self, started: dict[str, subprocess.Popen]) -> None:
        """It follows those commands, and all that they start."""
        self._started = started
        self._parts: dict[psutil.Process, str] = {}
        self._readings: dict[psutil.Process, list[tuple[float, float]]] = defaultdict(list)
        self.look()

    def look(self) -> None:
        for name, started in self._started.items():
            with suppress(psutil.Error, OSError):
                root = psutil.Process(started.pid)
                for each in root, *root.children(recursive=True):
                    if self._parts.get(each, "core_engines") == "core_engines":  # a GPU's looks so until it begins
                        self._parts[each] = _part_of(each, name)
                    self._readings[each].append((time.time(), sum(each.cpu_times()[:2])))

    def by_part(self, began: float, ended: float, tokens: float) -> dict[str, float]:
        """Returns the microseconds for each token."""
        spent = Counter[str]()
        for process, seconds in self._seconds(began, ended).items():
            spent[self._parts[process]] += seconds
        return {part: round(1e6 * seconds / tokens, 2) for part, seconds in spent.items()}

    def of_the_busiest(self, began: float, ended: float, tokens: float) -> dict[str, float]:
        """Returns the microseconds for each token of each part's busiest process."""
        ascending = sorted(self._seconds(began, ended).items(), key=lambda each: each[1])
        return {self._parts[process]: round(1e6 * seconds / tokens, 2) for process, seconds in ascending}

    def _seconds(self, began: float, ended: float) -> dict[psutil.Process, float]:
        return {
            process: float(np.diff(np.interp([began, ended], *np.transpose(readings)))[0])
            for process, readings in self._readings.items()
            if readings
        }


def _part_of(process: psutil.Process, command: str) -> str:
    words = " ".join(process.cmdline()[1:])
    if "split.worker" not in words:
        return next((role for role in ROLES if f"{role}-" in words), command.partition("-")[0])
    if "split.worker" not in " ".join(process.parent().cmdline()):
        return "head"
    return "gpu_engines" if has_a_gpu(process) else "core_engines"
