"""How soon a pilot's night has saved nine tenths of its examples, and how well it has learnt them.

    python benchmarks/speed/pilot_night.py OUT [--devices 400] [--model NAME] [-- OPTIONS OF fleettune emulate]

The fleet has three declared tasks, delayed links, and slow and silent devices. The default size is for 32 cores. The
script uses only commands and files that release 0.3.0 has too, so that release's Python can run it for a comparison.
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
import numpy as np


class Saving(NamedTuple):
    at: float
    examples: int
    device: str


def fleettune(*arguments: object) -> str:
    command = [sys.executable, "-m", "fleettune", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def opened_at(run: Path) -> float:
    return next(line["t"] for line in read_lines(run / "ledger.jsonl") if line["kind"] == "opened")


def timings(run: Path, usable: int) -> dict[str, float]:
    """In seconds from the round's opening, by the devices' histories."""
    savings, passes, late, began = [], 0, 0, opened_at(run)
    for history in run.glob("devices/*/history.jsonl"):
        for line in read_lines(history):
            if line["event"] == "trained":
                passes += line["steps"]
                late += line["late"]
            elif line["event"] == "sent":
                examples = line["examples"]
            elif line["event"] == "acked":
                savings.append(Saving(line["t"] - began, examples, history.parent.name))
    savings.sort()
    saved = np.cumsum([each.examples for each in savings])
    if saved[-1] < 0.9 * usable:
        raise click.ClickException(f"only {saved[-1]} of {usable} examples were saved")
    finished = {each.device: each.at for each in savings}
    return {
        "passes": passes,
        "late passes": late,
        "half of the examples saved, s": savings[np.searchsorted(saved, 0.5 * usable)].at,
        "90% of the devices finished, s": float(np.percentile([*finished.values()], 90)),
        "90% of the examples saved, s": savings[np.searchsorted(saved, 0.9 * usable)].at,
    }


def spent(history: list[dict[str, Any]], began: float) -> dict[str, float]:
    """What one device's night went on, until its last update was acknowledged."""
    legs = [line for line in history if line["event"] == "trained"]
    tickets = [line["t"] for line in history if "leg" in line and line["event"] == "handed"]
    acks = [line for line in history if line["event"] == "acked"]
    return {
        "first ticket, s": tickets[0] - began,
        "finished, s": acks[-1]["t"] - began,
        "legs": len(legs),
        "passes": sum(line["steps"] for line in legs),
        "in passes, s": sum(line["seconds"] for line in legs),
        "waiting for acknowledgements, s": sum(line["ms"] for line in acks) / 1000,
    }


def medians(workload: Path, run: Path) -> dict[str, float]:
    """Of the quick devices, and of the slow ones."""
    figures, began = defaultdict(list), opened_at(run)
    for row in csv.DictReader((workload / "devices.csv").read_text().splitlines()):
        history = read_lines(run / "devices" / row["id"] / "history.jsonl")
        if any(line["event"] == "acked" for line in history):
            for name, value in spent(history, began).items():
                figures[f"the median {'quick' if row['slowdown'] == '1' else 'slow'} device, {name}"].append(value)
    return {name: float(np.median(values)) for name, values in sorted(figures.items())}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("out", type=click.Path(path_type=Path))
@click.argument("options", nargs=-1)
@click.option("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
@click.option("--devices", default=400)
@click.option("--examples", default=96, help="Each device's, on average.")
@click.option("--heldout", default=1000, help="Of each task.")
@click.option("--seed", default=6601)
@click.option("--tasks", help="As for `fleettune workload`. With one task, a third of the cores can time one cluster.")
def main(out: Path, options: tuple[str, ...], model: str, **fleet: int | str | None) -> None:
    workload, run = out / "workload", out / "run"
    fleet = {name: value for name, value in fleet.items() if value is not None}
    fleettune("workload", workload, "--declare", "--window=1200", *(f"--{name}={x}" for name, x in fleet.items()))
    fleettune("emulate", workload, f"--out={run}", f"--model={model}", "--no-capture", *options)
    click.echo(fleettune("audit", run).splitlines()[-1])
    [night] = json.loads((run / "report.json").read_text())["nights"]
    [scores] = json.loads(fleettune("score", run, "--losses-only", "--json").splitlines()[-1])["nights"]
    losses = {f"held-out loss, {task}": row["loss"] for task, row in scores["tasks"].items()}
    figures = {
        **{f"CPU seconds, {role}": seconds for role, seconds in night["cpu_seconds"].items()},
        **medians(workload, run),
        "examples merged, %": 100 * night["coverage"]["examples"],
        "the night, s": night["seconds"],
        **timings(run, usable=sum(each["examples_usable"] for each in night["devices"].values())),
        **losses,
        "mean held-out loss": fmean(losses.values()),
    }
    for name, value in figures.items():
        click.echo(f"{name}: {value:.4f}" if "loss" in name else f"{name}: {value:.1f}")


if __name__ == "__main__":
    main()
