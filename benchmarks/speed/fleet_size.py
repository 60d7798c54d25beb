"""What ten times as many real device processes cost, on the same servers and with the same examples for each.

    OMP_NUM_THREADS=1 python -m benchmarks.speed.fleet_size --devices 3200

A device's private memory is the kernel's count of the pages that it alone maps. It is sampled throughout the night,
so its peak is the most that was seen, while training or not.
"""

import csv
import json
import os
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

import click
import psutil

from benchmarks import nights
from benchmarks.nights import Figures

EXAMPLES = 100
WATCHED = 160
"""As many in every fleet, so that watching costs each the same."""


def device_processes(emulator: int) -> list[psutil.Process]:
    """In the order of `devices.csv`, in which their parent forked them."""
    for child in psutil.Process(emulator).children():
        if any(word.endswith("devices.fork_server") for word in child.cmdline()):
            pids = Path(f"/proc/{child.pid}/task/{child.pid}/children").read_text().split()
            return [psutil.Process(int(pid)) for pid in pids]
    return []


def private_mb(device: psutil.Process) -> float:
    rollup = Path(f"/proc/{device.pid}/smaps_rollup").read_text()
    return sum(map(int, re.findall(r"Private_(?:Clean|Dirty): +(\d+)", rollup))) / 1024


def watch(workload: Path, run: Path) -> Iterator[tuple[str, float]]:
    """Runs the night, and gives the memory of an even sample of its devices."""
    kinds = [row["kind"] for row in csv.DictReader((workload / "devices.csv").read_text().splitlines())]
    samples: dict[int, list[float]] = defaultdict(list)
    together: list[float] = []
    devices: list[psutil.Process] = []
    with nights.emulate(workload, run, sorted(os.sched_getaffinity(0))) as night:
        while night.poll() is None:
            time.sleep(0.5)
            with suppress(OSError, psutil.Error):
                if len(devices) < len(kinds):
                    devices = device_processes(night.pid)
                    continue
                now = [private_mb(device) for device in devices[:: max(1, len(kinds) // WATCHED)]]
                together.append(fmean(now))
                for place, megabytes in enumerate(now):
                    samples[place * max(1, len(kinds) // WATCHED)].append(megabytes)
    if night.returncode:
        raise click.ClickException("the night failed")
    yield "a device's private MB, fleet's mean at its worst", max(together)
    for kind in sorted({kinds[index] for index in samples}):
        of_kind = [values for index, values in samples.items() if kinds[index] == kind]
        yield f"a {kind}'s private MB, mean", fmean(map(fmean, of_kind))
        yield f"a {kind}'s private MB, most", max(map(max, of_kind))


def measure(folder: Path, seed: int, devices: int) -> Figures:
    size = f"--devices={devices}", f"--examples={EXAMPLES}", f"--seed={seed}"
    workload, run = (
        nights.workload(folder / f"workload-{devices}", *size, *nights.UNHINDERED),
        folder / f"run-{devices}",
    )
    memory = dict(watch(workload, run))
    night = nights.night_of(run)
    return {
        "tokens a second": night["tokens_per_s"],
        "CPU µs a token": 1e6 / night["tokens_per_cpu_s"],
        **{f"CPU µs a token, {role}": 1e6 * s / night["tokens_merged"] for role, s in night["cpu_seconds"].items()},
        **{f"peak MB, {role}": megabytes for role, megabytes in night["peak_mb"].items()},
        **memory,
        **nights.checks(run),
    }


@click.command(help=__doc__)
@click.option("--seed", default=0)
@click.option("--devices", default=3200)
def main(seed: int, devices: int) -> None:
    with TemporaryDirectory() as scratch:
        click.echo(json.dumps(measure(Path(scratch), seed, devices)))


if __name__ == "__main__":
    main()
