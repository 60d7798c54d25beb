"""Runs COMMAND, which is one machine's part of an emulation, and notes how that machine spent each second.

FOLDER gets `seconds.npz`, which `phases.py` reads. With no COMMAND, it is made from what FOLDER already has.
"""

import os
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.speed.timeline import JOBS

TICKS_A_SECOND = 100
COUNTERS = "user", "nice", "system", "softirq", "iowait", "steal", "idle", "sent_bytes", "written_bytes"


def watch(command: tuple[str, ...], folder: Path) -> int:
    """Runs the command with its processes traced, and reads the machine's counters each second."""
    (folder / "traces").mkdir(parents=True)
    path = [str(Path(__file__).with_name("tracing")), *filter(None, [os.environ.get("PYTHONPATH")])]
    hooks = {"PYTHONPATH": os.pathsep.join(path), "TIMELINE": str((folder / "traces").resolve())}
    with subprocess.Popen(command, env=os.environ | hooks) as process, (folder / "counters").open("w") as file:
        while process.poll() is None:
            counters = psutil.cpu_times()._asdict()
            counters["sent_bytes"] = psutil.net_io_counters().bytes_sent
            counters["written_bytes"] = getattr(psutil.disk_io_counters(), "write_bytes", 0)
            print(time.time(), *(counters[name] for name in COUNTERS), file=file, flush=True)
            with suppress(subprocess.TimeoutExpired):
                process.wait(1)
    return process.returncode


def running(spans: np.ndarray, seconds: int) -> np.ndarray:
    """How many of these starts and lengths run in each tick."""
    ticks = seconds * TICKS_A_SECOND
    edges = np.clip(np.round(TICKS_A_SECOND * np.c_[spans[:, 0], spans[:, 0] + spans[:, 1]]), 0, ticks).astype(int)
    changes = np.bincount(edges[:, 0], minlength=ticks + 1) - np.bincount(edges[:, 1], minlength=ticks + 1)
    return np.cumsum(changes[:-1])


def by_second(ticks: np.ndarray) -> np.ndarray:
    return ticks.reshape(-1, TICKS_A_SECOND).mean(1)


def account_of(trace: Path, first_second: int, seconds: int) -> dict[str, np.ndarray]:
    """One process's calls, seconds and processor seconds in each function, second by second."""
    found, forward_ends, awaited = defaultdict(list), {}, []
    for name, detail, *numbers in map(str.split, trace.read_text().splitlines()):
        start, wall_s, user_s, system_s = map(float, numbers)
        start -= first_second
        if name == "Engine.forward":
            forward_ends[detail] = start + wall_s
        elif name == "Engine.backward" and detail in forward_ends:
            awaited.append((forward_ends[detail], start - forward_ends[detail]))
        found[f"{name}:{detail}" if detail.isalpha() else name].append((start, wall_s, user_s + system_s))
    account = {}
    # A device that has finished may stay to rehearse. Only its time until then is counted.
    last_start = max((start for start, *_ in found.get("Servers.hand_in", ())), default=np.inf)
    for name, every in found.items():
        spans = np.array([span for span in every if span[0] <= last_start]).reshape(-1, 3)
        second = np.clip(spans[:, 0], 0, seconds - 1).astype(int)
        account[f"calls {name}"] = np.bincount(second, minlength=seconds)
        account[f"cpu {name}"] = np.bincount(second, spans[:, 2], minlength=seconds)
        account[f"wall {name}"] = by_second(running(spans, seconds))
    if awaited:
        jobs = np.array([span for name in JOBS for span in found[name]])
        is_waiting = (running(np.array(awaited), seconds) > 0) & (running(jobs, seconds) == 0)
        account |= {"engines": np.ones(seconds), "idle for a gradient": by_second(is_waiting)}
    return account


def reduce(folder: Path) -> None:
    times, *totals = np.loadtxt(folder / "counters", ndmin=2).T
    first_second, seconds = int(times[0]), int(times[-1] - times[0]) + 2
    edges = first_second + np.arange(seconds + 1)
    sums = defaultdict(lambda: np.zeros(seconds, np.float32))
    for name, total in zip(COUNTERS, totals, strict=True):
        sums[name] += np.diff(np.interp(edges, times, total))
    for trace in (folder / "traces").iterdir():
        for name, each in account_of(trace, first_second, seconds).items():
            sums[name] += each
    np.savez_compressed(folder / "seconds.npz", first_second=first_second, **sums)


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True, "allow_interspersed_args": False})
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("command", nargs=-1, type=click.UNPROCESSED)
def main(folder: Path, command: tuple[str, ...]) -> None:
    code = watch(command, folder) if command else 0
    reduce(folder)
    print(folder / "seconds.npz")
    if code:
        sys.exit(code)


if __name__ == "__main__":
    main()
