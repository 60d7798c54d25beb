"""Real nights on public text: where devices end, what is merged, and how well the adapters that they hold answer.

    python -m benchmarks.clusters.nights FOLDER --data DATA [--devices 10] [--examples 200] [--nights 3] [--model DIR]

Every server and device is a process, with the settings that ship. Each device's own adapter answers its task's held-out
examples, for a score of exact match in labelling and ROUGE-L otherwise. The reference is one pass of pooled AdamW
over all of that task's examples, at the best of three rates. A device that has no adapter counts with the base model.
"""

import json
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.clusters.fleets import load
from fleettune.coordinator.releases.metrics import Examination
from fleettune.device.adapter_folder import WEIGHTS_FILE
from fleettune.lab.scoring import pooled
from fleettune.lab.scoring.references import FIRST_RATE
from fleettune.lab.scoring.truth import Truth
from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.lab.workloads.fleet import Scenario
from fleettune.lab.workloads.writer import write_workload
from fleettune.model.arrays import Adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.marking import Marker, finished, grouped
from fleettune.model.tokens import Encoder

LABELLING = ("banking", "clinc", "hotels", "assistant", "snips", "banking-dealt", "assistant-dealt")
TOKEN_LIMIT = 192


@cache
def _truth(folder: Path, model: Path) -> Truth:
    return Truth(folder / "workload", Encoder(model, TOKEN_LIMIT))


def score(folder: Path, model: Path, task: str, adapter: Adapter) -> np.ndarray:
    """2 x E: each held-out example's points, and its share of the loss in nats per token."""
    examples = [{"prompt": each.prompt, "completion": each.completion} for each in _truth(folder, model).heldout[task]]
    exam, marker, marks = Examination(examples, Encoder(model, TOKEN_LIMIT)), Marker(BaseModel(model), adapter), {}
    for group in grouped(exam.questions, marker.config):
        marks |= zip(group, finished(marker.marking([exam.questions[at] for at in group], exam.end_ids)), strict=True)
    results = exam.results([marks[at] for at in sorted(marks)])
    points_E = 100 * np.array(results.matches if task in LABELLING else results.overlaps["ROUGE-L"])
    return np.stack([points_E, results.losses_E / results.tokens_E.mean()])


def held_score(folder: Path, model: Path, task: str, held: Path | None) -> np.ndarray:
    config = BaseModel(model).config
    return score(
        folder, model, task, import_peft(held, config) if held else pooled.new_adapter(config, pooled.Method())
    )


def pooled_score(folder: Path, model: Path, task: str, rate: float) -> np.ndarray:
    base, method, truth = BaseModel(model), pooled.Method(), _truth(folder, model)
    corpus = Corpus.of([example for day in truth.days for example in truth.gathered(day).get(task, [])])
    start, rows = pooled.new_adapter(base.config, method), np.random.default_rng(0).permutation(len(corpus))
    whole = WholeModel(base, start, exact=False)
    optimizer = pooled.AdamW(whole.stack.parameters, start, method)
    batches = np.array_split(rows, -(-len(rows) // method.batch(len(rows))))
    for step, batch in enumerate(batches):
        gradient = whole.gradient(corpus, batch) / float(corpus.scored[batch].sum())
        gradient *= min(1, method.clip / (float(np.linalg.norm(gradient)) + 1e-6))
        optimizer.step(gradient, rate * method.schedule(step, len(batches)))
    return score(folder, model, task, whole.stack.as_factors(whole.stack.parameters))


def judge(folder: Path, model: Path, cores: int) -> None:
    truth, nights = _truth(folder, model), json.loads((folder / "run/report.json").read_bytes())["nights"]
    for night in nights:
        placings = truth.placings(night["night"], night["devices"])
        days = [day for day in truth.days if day.night == night["night"]]
        usable = sum(len(examples) for day in days for examples in truth.gathered(day).values())
        merged = sum(each["examples_merged"] for each in night["devices"].values())
        homes = ", ".join(
            f"{task} {each.in_cluster} of {each.devices} in {each.cluster}" for task, each in placings.items()
        )
        click.echo(f"Night {night['night']}: {homes}. Merged {merged:,} of {usable:,}, held-back ones included.")
    holders: dict[tuple[str, Path | None], int] = defaultdict(int)
    first_with: dict[bytes, Path] = {}
    for day in days:
        weights = folder / "run/devices" / day.device / "adapter" / WEIGHTS_FILE
        holders[
            day.last_task, first_with.setdefault(weights.read_bytes(), weights.parent) if weights.exists() else None
        ] += 1
    rates = [FIRST_RATE * 128 / BaseModel(model).config.width * each for each in (0.5, 1, 2)]
    with ProcessPoolExecutor(cores) as pool:
        asked = {key: pool.submit(held_score, folder, model, *key) for key in holders}
        trained = [pool.submit(pooled_score, folder, model, task, rate) for task in placings for rate in rates]
    scores, references = {key: each.result() for key, each in asked.items()}, [each.result() for each in trained]
    for index, task in enumerate(placings):
        own_R2E = np.stack(references[index * len(rates) :][: len(rates)])
        held_D2E = np.stack([scores[key] for key, count in holders.items() if key[0] == task for _ in range(count)])
        held_2E, best_2E = held_D2E.mean(axis=0), own_R2E[own_R2E[:, 0].mean(axis=1).argmax()]
        gaps_E, tried = (held_2E - best_2E)[0], ", ".join(f"{each:.1f}" for each in own_R2E[:, 0].mean(axis=1))
        click.echo(
            f"{task}: devices hold {held_2E[0].mean():.1f} (worst {held_D2E[:, 0].mean(axis=1).min():.1f}), "
            f"pooled {best_2E[0].mean():.1f} ({tried}), a gap of {gaps_E.mean():+.1f} "
            f"± {gaps_E.std() / len(gaps_E) ** 0.5:.1f} on {len(gaps_E)}. "
            f"Losses: {held_2E[1].mean():.3f} and {best_2E[1].mean():.3f}."
        )


@click.command()
@click.argument("folder", type=Path)
@click.option("--data", type=Path, required=True, help="The folder that public.py describes.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--tasks", default="banking,summary,question", show_default=True)
@click.option("--devices", default=10, show_default=True)
@click.option("--examples", default=200, show_default=True)
@click.option("--nights", default=3, show_default=True)
@click.option("--heldout", default=200, show_default=True)
@click.option("--faults", default=0, help="Random faults, over all the nights.")
@click.option("--declare", is_flag=True)
@click.option("--seed", default=0)
@click.option("--cores", default=4, show_default=True)
def main(folder: Path, data: Path, model: Path, tasks: str, faults: int, cores: int, **fleet: Any) -> None:
    if not (folder / "run").exists():
        scenario = Scenario(tasks=dict.fromkeys(tasks.split(","), 1), links=False, slow=0, silent=0, broken=0, **fleet)
        write_workload(
            folder / "workload", scenario, {name: load(name, scenario.seed, data) for name in scenario.tasks}
        )
        options = f"--model={model}", f"--set=token_limit={TOKEN_LIMIT}", f"--random-faults={faults}"
        command = sys.executable, "-m", "fleettune", "emulate", folder / "workload", "--out", folder / "run", *options
        with (folder / "emulate.log").open("w") as log:
            subprocess.run(command, check=True, stdout=log, stderr=log)
    judge(folder, model, cores)


if __name__ == "__main__":
    main()
