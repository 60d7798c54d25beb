"""What a tenth of a fleet that comes after the rest can teach, and what it can spoil, in real nights on banking77.

    python -m benchmarks.robustness.latecomers FOLDER --data DATA [--case NAME]... [-- OPTIONS OF fleettune emulate]

The fleet has 40 intents, skewed by Dirichlet(0.1). In the case `honest`, half of the latecomers' examples are of two
intents of their own. In `punctual` those devices are on time and the fleet has links, and in `slow` they are also ten
times slower. In `absent` they have no examples, and any other case is a theft. It prints the percentage of banking77's
test questions that the night's last version answers rightly, of the fleet's intents and of those two.
"""

import csv
import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean

import click
import numpy as np

from benchmarks.nights import fleettune, night_of
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder

INTENTS, OWN, SKEW = 40, 2, 0.1
RTT_MS = 100
ONE_CLUSTER = "--no-capture", "--set=coordinator.discover_tasks=false"
Questions = dict[str, list[str]]


def read(data: Path, part: str) -> Questions:
    questions = defaultdict(list)
    with (data / f"task-specific-datasets/banking_data/{part}.csv").open() as rows:
        for row in csv.DictReader(rows):
            questions[row["category"].replace("_", " ").lower()].append(row["text"].strip())
    return questions


def write(path: Path, questions: Questions, shares: np.ndarray, count: int, dice: np.random.Generator) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    intents = map(str, dice.choice(list(questions)[: len(shares)], count, p=shares))
    lines = ({"prompt": str(dice.choice(questions[each])), "completion": each} for each in intents)
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def write_fleet(
    folder: Path, questions: Questions, case: str, devices: int, examples: int, late_s: int, seed: int
) -> None:
    dice, rows = np.random.default_rng(seed), ["id,kind,memory_mb,join_s,behaviour,rtt_ms,slowdown"]
    write(folder / "tasks/banking.jsonl", questions, np.full(INTENTS, 1 / INTENTS), 100, dice)
    for number in range(devices):
        shares, count, habits = np.append(dice.dirichlet([SKEW] * INTENTS), [0] * OWN), examples, "0,"
        rtt_ms, slowdown = RTT_MS if case in ("punctual", "slow") else 0, 1
        if number >= devices - max(1, devices // 10):
            if case in ("honest", "punctual", "slow"):
                shares = np.append(shares[:INTENTS], [1 / OWN] * OWN) / 2
                habits = f"{late_s}," if case == "honest" else habits
                slowdown = 10 if case == "slow" else 1
            else:
                count, habits = (0, habits) if case == "absent" else (count, f"0,{case}")
        write(folder / f"data/d{number}/night-1.jsonl", questions, shares, count, dice)
        rows.append(f"d{number},tablet,8192,{habits},{rtt_ms},{slowdown}")
    (folder / "devices.csv").write_text("\n".join(rows))
    (folder / "workload.toml").write_text('name = "latecomers"\nnights = 1\nwindow_s = 3600\n')


def percent_right(marker: Marker, encoder: Encoder, questions: Questions, intents: list[str], each: int) -> float:
    asked = [encoder.encode(question, intent) for intent in intents for question in questions[intent][:each]]
    return round(100 * fmean(marker.answer(ids[:-answer], answer) == ids[-answer:-1] for ids, answer, *_ in asked), 1)


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("options", nargs=-1)
@click.option("--data", type=Path, required=True, help="The folder that benchmarks/clusters/public.py describes.")
@click.option("--case", "cases", multiple=True, default=["absent", "honest", "ambushing"])
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--devices", default=40, show_default=True)
@click.option("--examples", default=100, show_default=True)
@click.option("--late-s", default=60, show_default=True, help="When honest latecomers first call.")
@click.option("--seed", default=0)
def main(folder: Path, options: tuple[str, ...], data: Path, cases: tuple[str, ...], model: Path, **fleet: int) -> None:
    training, test, base = read(data, "train"), read(data, "test"), BaseModel(model)
    intents, encoder = list(training), Encoder(model)
    for case in cases:
        workload, run = folder / case / "workload", folder / case / "run"
        if not (run / "report.json").exists():
            write_fleet(workload, training, case, **fleet)
            emulate = fleettune("emulate", workload, f"--out={run}", f"--model={model}", *ONE_CLUSTER, *options)
            subprocess.run(emulate, check=True, stdout=sys.stderr)
        marker, night = Marker(base, import_peft(run / "adapters/night-1/c1", base.config)), night_of(run)
        figures = {
            "case": case,
            "fleet": percent_right(marker, encoder, test, intents[:INTENTS], each=10),
            "own": percent_right(marker, encoder, test, intents[INTENTS : INTENTS + OWN], each=40),
            "outcomes": [review["outcome"] for review in night["reviews"]],
            "seconds": round(night["seconds"]),
            "examples_merged": night["examples_merged"],
        }
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
