"""What slow devices, silent ones and a killed server cost the normal devices, over real link delays.

    OMP_NUM_THREADS=1 python -m benchmarks.speed.slowest

One fleet is run four times: with nobody slow or silent, with 15% of scanners ten times slower and 5% silent, and that
again while a split server or an aggregator is killed at peak. Each gets 8 cores, side by side where there are enough.
Times of finishing are those of the same devices: the ones that are normal in the second fleet.
"""

import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

from benchmarks import nights
from benchmarks.nights import Figures

CORES, DEVICES, EXAMPLES, WINDOW_S = 8, 200, 200, 240
KILL = '\n[[faults]]\nnight = 1\nat = 0.4\nrole = "{}"\ncount = 1\naction = "kill"\nfor_s = 20\n'


def workloads(folder: Path, seed: int, devices: int) -> dict[str, Path]:
    size = f"--devices={devices}", f"--examples={EXAMPLES}", f"--window={WINDOW_S}", f"--seed={seed}"
    fleets = {
        "nobody slow": nights.workload(folder / "even", *size, "--slow=0", "--silent=0"),
        "slow and silent": nights.workload(folder / "uneven", *size),
    }
    for role in ("split", "aggregator"):
        copy = fleets[f"{role} killed"] = shutil.copytree(folder / "uneven", folder / role)
        with (copy / "workload.toml").open("a") as file:
            file.write(KILL.format(role))
    return fleets


def run_all(fleets: dict[str, Path]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    lanes = [cores[first : first + CORES] for first in range(0, max(1, len(cores) - CORES + 1), CORES)]
    waiting = list(fleets.values())
    while waiting:
        running = [nights.emulate(x, x / "run", lane) for x, lane in zip(waiting, lanes, strict=False)]
        if any([night.wait() for night in running]):  # noqa: C419 (waits for them all)
            raise click.ClickException("a night failed")
        del waiting[: len(running)]


def finishing(night: dict[str, Any], normal: list[str]) -> Figures:
    """A device that the window cut short counts as finishing at its end."""
    devices = [night["devices"][name] for name in normal if night["devices"][name]["examples_usable"]]
    seconds = [x["finished_s"] if x["outcome"] == "merged" else night["seconds"] for x in devices]
    return {
        "normal devices merged in full, %": 100 * float(np.mean([x["outcome"] == "merged" for x in devices])),
        "normal devices finish, mean s": float(np.mean(seconds)),
        "normal devices finish, last s": max(seconds),
    }


def waits(night: dict[str, Any]) -> Iterator[tuple[str, float]]:
    """Where a server was killed, only from then on."""
    [span] = night["faults"] or [night]
    for name, latency in span["latency_ms"].items():
        yield from ((f"{name}, {statistic} ms", latency[statistic]) for statistic in ("median", "p99") if latency)


def measure(folder: Path, seed: int, devices: int = DEVICES) -> dict[str, Figures]:
    fleets = workloads(folder, seed, devices)
    run_all(fleets)
    profiles = json.loads((fleets["slow and silent"] / "run" / "emulation.json").read_text())["devices"]
    normal = [name for name, profile in profiles.items() if profile["normal"]]
    results = {}
    for name, workload in fleets.items():
        night = nights.night_of(workload / "run")
        if name.endswith("killed") and not night["faults"]:
            raise click.ClickException("the night never reached its fault")
        results[name] = finishing(night, normal) | dict(waits(night)) | nights.checks(workload / "run")
    return results


@click.command(help=__doc__)
@click.option("--seed", default=0)
@click.option("--devices", default=DEVICES)
def main(seed: int, devices: int) -> None:
    with TemporaryDirectory() as scratch:
        click.echo(json.dumps(measure(Path(scratch), seed, devices)))


if __name__ == "__main__":
    main()
