"""Holds `fleettune plan` to emulated nights that were not used to fit it.

    python -m benchmarks.deployment.plan_check FOLDER

For each model, one night first gives this machine's rate, as `plan --like` takes it from a user. Three other nights are
then projected from their devices' specifications and data, and run. It exits with 1 if a night's length, its tokens or
its devices' bytes are out by over 25%. It takes about a quarter of an hour on two cores, and is steadier on four idle
ones. With `--fitted` it runs the nights on which the projection was fitted, in place of those three.
A night that is already in FOLDER is not run again.
"""

import csv
import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

import click

from benchmarks.nights import fleettune, night_of
from fleettune.coordinator.admission.planning import smallest_plan_bytes
from fleettune.model.base import SMALL_MODEL, default_limit
from fleettune.model.config import ModelConfig
from fleettune.model.hub import folder_of
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import MEMORY_MB
from fleettune.ops.capacity.read_kinds import NOT_FOR_TRAINING_MB

SMALL, REAL = str(SMALL_MODEL), "HuggingFaceTB/SmolLM2-135M-Instruct"
TOLERANCE = 0.25
DEVICE_GFLOPS = 30
"""Emulated devices of every kind compute on this machine's cores."""


class Night(NamedTuple):
    model: str
    workload: str
    """The options of `fleettune workload`."""


RATES = {
    SMALL: Night(SMALL, "--devices=24 --examples=300 --slow=0 --seed=1"),
    REAL: Night(REAL, "--devices=6 --examples=80 --tasks=chat=1 --slow=0 --seed=1"),
}
FITTED = {
    "few": Night(SMALL, "--devices=6 --examples=500 --tasks=damage=1 --slow=0 --seed=2"),
    "slow": Night(SMALL, "--devices=20 --examples=150 --tasks=chat=1 --slow=0.2 --seed=3"),
    "many": Night(SMALL, "--devices=70 --examples=150 --tasks=damage=1,route=1 --slow=0 --seed=4"),
    "two tasks": Night(REAL, "--devices=10 --examples=100 --tasks=damage=1,route=1 --slow=0 --seed=5"),
    "a pilot": Night(REAL, "--devices=12 --examples=150 --tasks=route=1 --slow=0 --seed=11"),
    "real text": Night(SMALL, "--code --devices=14 --examples=700 --slow=0 --seed=12"),
    "slow scanners": Night(SMALL, "--devices=28 --examples=300 --seed=13"),
}
CHECKED = {
    "a pilot of three tasks": Night(REAL, "--devices=15 --examples=120 --slow=0 --seed=21"),
    "lines of Python": Night(SMALL, "--code --tasks=python=1 --devices=12 --examples=900 --slow=0 --seed=22"),
    "with slow scanners": Night(SMALL, "--devices=22 --examples=260 --tasks=damage=1,chat=1 --slow=0.2 --seed=23"),
}


def run_night(folder: Path, night: Night, servers: int) -> Path:
    """Returns the run's folder, beside which is its `workload`."""
    if not (folder / "run" / "report.json").exists():
        calm = "--declare", "--silent=0", "--drift=0", "--broken=0", "--heldout=8", "--window=1800"
        emulate = f"--out={folder / 'run'}", f"--model={night.model}", f"--split-servers={servers}", "--no-capture"
        for arguments in (
            ("workload", folder / "workload", *calm, *night.workload.split()),
            ("emulate", folder / "workload", *emulate, "--aggregators=1", "--coordinators=1"),
        ):
            subprocess.run(fleettune(*arguments), check=True, stdout=sys.stderr)
    return folder / "run"


def described(workload: Path, model: str) -> list[str]:
    """Returns the options by which an operator who knew this fleet would describe it to `plan`."""
    lines = {each.name: (each / "night-1.jsonl").read_text().splitlines() for each in (workload / "data").iterdir()}
    kinds, tasks = defaultdict(list), defaultdict(list)
    for device in csv.DictReader((workload / "devices.csv").read_text().splitlines()):
        kinds[device["kind"], float(device["slowdown"]) > 1].append(device)
    for day in csv.DictReader((workload / "truth.csv").read_text().splitlines()):
        tasks[day["first_task"]].append(day["id"])

    folder = folder_of(Path(model))
    a_scanners_mb = 1.25 * smallest_plan_bytes(ModelConfig.load(folder), Recipe(), default_limit(folder)) / 2**20
    options = []
    for (kind, is_slow), devices in kinds.items():
        counts = [len(lines[device["id"]]) for device in devices]
        facts = {
            "devices": len(devices),
            "examples": round(fmean(counts)),
            "most-examples": max(counts),
            "memory-mb": NOT_FOR_TRAINING_MB + a_scanners_mb * MEMORY_MB[kind] / MEMORY_MB["scanner"],
            "gflops": DEVICE_GFLOPS,
            "rtt-ms": fmean(float(device["rtt_ms"]) for device in devices),
            "mbit-s": fmean(float(device["mbit_s"]) for device in devices),
            "slow": int(is_slow),
        }
        name = f"far-{kind}" if is_slow else kind
        options.append(f"--kind={name}:" + ",".join(f"{key}={value}" for key, value in facts.items()))
    for task, devices in tasks.items():
        sample = workload.parent / f"{task}.jsonl"
        sample.write_text("\n".join([line for device in devices for line in lines[device]][:1000]) + "\n")
        options += [f"--task={task}={sample}", f"--share={task}={len(devices) / len(lines):.6f}"]
    return options


def compare(folder: Path, night: Night, servers: int, like: Path) -> dict[str, Any]:
    measured = night_of(run_night(folder, night, servers))
    options = f"--model={night.model}", f"--servers={servers}", f"--like={like / 'report.json'}", "--window=1800"
    command = fleettune("plan", "--json", *options, *described(folder / "workload", night.model))
    plan = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    moved = sum(device["bytes_up"] + device["bytes_down"] for device in measured["devices"].values())
    pairs = {
        "seconds": (plan["seconds"], measured["seconds"]),
        "tokens": (plan["tokens"], measured["tokens_merged"]),
        "mb": (plan["bytes"] / 1e6, moved / 1e6),
    }
    return {
        name: {"projected": round(projected, 1), "measured": round(real, 1), "error": round(projected / real - 1, 3)}
        for name, (projected, real) in pairs.items()
    }


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--servers", default=1, help="The cores that compute. Leave as many again, at least, for the rest.")
@click.option("--fitted", is_flag=True)
def main(folder: Path, servers: int, fitted: bool) -> None:
    errors = []
    for name, night in (FITTED if fitted else CHECKED).items():
        like = run_night(folder / f"rate of {Path(night.model).name}", RATES[night.model], servers)
        figures = compare(folder / name, night, servers, like)
        errors += [abs(each["error"]) for each in figures.values()]
        print(json.dumps({"night": name, "servers": servers} | figures), flush=True)
    sys.exit(max(errors) > TOLERANCE)


if __name__ == "__main__":
    main()
