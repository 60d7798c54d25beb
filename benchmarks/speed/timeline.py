"""Runs a night, and accounts for all of its engines' time. Further options go to `fleettune emulate`.

Steps are told apart only in a night of one cluster.
"""

import json
import os
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from benchmarks.nights import fleettune, night_of

TICK_S = 0.001
JOBS = "Engine.forward", "Engine.backward", "Engine.step"


class Span(NamedTuple):
    start: float
    seconds: float
    user_s: float
    system_s: float
    pid: int


def read_spans(folder: Path, opened_at: float, seconds: float) -> dict[str, list[Span]]:
    """Those that overlap the night, by the time since it opened."""
    spans = defaultdict(list)
    for path in folder.iterdir():
        for name, _, start, *spent in map(str.split, path.read_text().splitlines()):
            span = Span(float(start) - opened_at, *map(float, spent), int(path.name))
            if -span.seconds < span.start < seconds:
                spans[name].append(span)
    return defaultdict(list, {name: sorted(each) for name, each in spans.items()})


def running(spans: list[Span], seconds: float) -> np.ndarray:
    """How many of them run in each tick."""
    counts = np.zeros(round(seconds / TICK_S))
    for each in spans:
        counts[max(round(each.start / TICK_S), 0) : round((each.start + each.seconds) / TICK_S)] += 1
    return counts


def account(spans: dict[str, list[Span]], seconds: float) -> dict[str, float]:
    """The mean engine's seconds. They add up to the night."""
    engines = len({each.pid for name in JOBS for each in spans[name]})
    busy = {name: running(spans[name], seconds) / engines for name in JOBS}
    idle, ticks = 1 - sum(busy.values()), np.arange(round(seconds / TICK_S)) * TICK_S
    causes = {
        "before the first pass": ticks < spans[JOBS[0]][0].start,
        "after the last step": ticks > spans[JOBS[2]][-1].start,
        "while others take passes": busy[JOBS[0]] + busy[JOBS[1]] > 0,
        "while a step is applied": running(spans["Holders.apply"] + spans["Stepper._collect"], seconds) > 0,
        "while a snapshot holds a step": running(spans["Stepper._take_step"], seconds) > 0,
        "for devices": ticks >= 0,
    }
    parts = {name: share.sum() * TICK_S for name, share in busy.items()}
    for cause, during in causes.items():
        parts[f"idle {cause}"], idle = idle[during].sum() * TICK_S, idle * ~during
    return parts


def print_seconds(spans: dict[str, list[Span]], seconds: float) -> None:
    """For each half second, the mean number of each kind that runs."""
    counts, ticks = {name: running(each, seconds) for name, each in sorted(spans.items())}, round(0.5 / TICK_S)
    print("     s", *(f"{name.split('.')[1].strip('_')[:8]:>8}" for name in counts))
    for first in range(0, round(seconds / TICK_S), ticks):
        means = (each[first : first + ticks].mean() for each in counts.values())
        print(f"{first * TICK_S:6.1f}", *(f"{mean:8.2f}" if mean else 8 * " " for mean in means))


def opening_of(run: Path) -> float:
    records = map(json.loads, (run / "ledger.jsonl").read_text().splitlines())
    return next(each["t"] for each in records if each["kind"] == "opened")


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.argument("workload", type=click.Path(exists=True, path_type=Path))
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
@click.option("--by-second", is_flag=True, help="Also print what runs in each half second.")
def main(workload: Path, run: Path, options: tuple[str, ...], by_second: bool) -> None:
    traces = Path(f"{run.resolve()}-timeline")
    if not run.exists():
        shutil.rmtree(traces, ignore_errors=True)
        traces.mkdir(parents=True)
        hooks = {"PYTHONPATH": str(Path(__file__).parent / "tracing"), "TIMELINE": str(traces)}
        command = fleettune("emulate", workload, f"--out={run}", "--no-capture", *options)
        subprocess.run(command, env=os.environ | hooks, stdout=sys.stderr, check=True)
    night = night_of(run)
    spans = read_spans(traces, opening_of(run), seconds := night["seconds"])
    if by_second:
        print_seconds(spans, seconds)
    print(f"{'':20} calls  mean ms  wall s  user s  system s")
    for name, each in sorted(spans.items()):
        _, wall_s, user_s, system_s, _ = np.sum(each, axis=0)
        print(f"{name:20}{len(each):6}{1000 * wall_s / len(each):9.1f}{wall_s:8.1f}{user_s:8.1f}{system_s:8.1f}")
    for part, part_s in account(spans, seconds).items():
        print(f"{part_s:6.1f} s {part}")
    print(json.dumps({name: night[name] for name in ("seconds", "tokens_per_s", "cpu_seconds", "servers_peak_mb")}))


if __name__ == "__main__":
    main()
