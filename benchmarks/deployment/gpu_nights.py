"""The same nights on a GPU and on cores, at once and through the real commands. `make gpu` runs it.

    python -m benchmarks.deployment.gpu_nights FOLDER [--model MODEL]

Each side trains the same tasks, has an evaluation set for each, and loses an engine in the second night. It ends with
code 1 unless every example is saved and both audits are clean, or if the losses differ by over 0.01 beyond chance.

Real nights differ in their steps, so they cannot show that the gap is under 0.01. `quality.twin_nights` shows that.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import NamedTuple

import click

from benchmarks.quality.loss_gap import Gap
from fleettune.lab.emulator.workers import Workers
from fleettune.lab.workloads import long_tail
from fleettune.ops.operator.options import model_path
from tests.support.site import Site, running_site, until

KINDS, TASKS, DEVICES_A_TASK, CHECKED = ("damage", "chat"), 4, 3, 300
INTO_THE_NIGHT_S = 1.0


class Nights(NamedTuple):
    """What both sides do alike."""

    settings: list[str]
    count: int
    examples: int


@click.command()
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--model", type=model_path, help="A Hub name or a folder.  [default: the small model]")
@click.option("--nights", default=3)
@click.option("--examples", default=200, help="For each device and night.")
@click.option("--cores", default=4, help="That compute beside the GPU's night.")
@click.option("--gpus", default=1, help="With 0 both sides use cores, which shows what chance alone gives.")
def main(folder: Path, model: Path | None, nights: int, examples: int, cores: int, gpus: int) -> None:
    alike = Nights([f"model={model.resolve()}"] if model else [], nights, examples)
    with ThreadPoolExecutor() as pool:
        jobs = {
            "gpu": pool.submit(train, folder / "gpu", alike, gpus, cores),
            "cores": pool.submit(train, folder / "cores", alike, 0, cores),
        }
    losses = {side: job.result() for side, job in jobs.items()}
    click.echo(json.dumps(losses))
    gap = Gap.of([loss - losses["cores"][task] for task, loss in losses["gpu"].items()])
    click.echo(gap)
    sys.exit(not gap.may_be_within)


def train(folder: Path, nights: Nights, gpus: int, cores: int) -> dict[str, float]:
    """Returns each task's loss on its evaluation set, after the last night."""
    folder.mkdir(parents=True)
    kinds = [KINDS[seed % len(KINDS)] for seed in range(TASKS)]
    tasks = {f"{kind}{seed}": long_tail.load(kind, seed, DEVICES_A_TASK) for seed, kind in enumerate(kinds)}
    devices = {f"{task}-{depot}": (task, depot) for task in tasks for depot in range(DEVICES_A_TASK)}
    settings = [*nights.settings, "split.gpu=true"] if gpus else nights.settings
    with running_site(folder, *settings, split=gpus or cores, discovers=False) as site:
        for name, task in tasks.items():
            site.write(f"{name}.jsonl", task.heldout(Random(name), CHECKED))
            site.run("task", name, f"{name}.jsonl")
            site.run("evaluation-set", name, f"{name}.jsonl")
        token = site.run("enroll", "depot", "--depot", len(devices))
        for night in range(1, nights.count + 1):
            for name, (task, depot) in devices.items():
                examples = tasks[task].examples(Random(f"{name}/{night}"), depot, nights.examples)
                site.write(f"{name}/{night}.jsonl", examples)
                if night == 1:
                    site.start(name, "device", "--join", token, "--data", name, f"--task={task}")
            for name in devices:
                site.wait_for(name, "Waiting for a round")
            saved = take_night(site, loses_an_engine=night == 2)
            click.echo(f"{folder.name}, night {night}: {saved:,} examples are saved.")
            assert saved == len(devices) * nights.examples
        site.run("audit")
        last = [row for row in site.json("versions") if row["round"] == nights.count]
    return {row["name"]: row["review"]["scores"]["new"]["loss"] for row in last}


def take_night(site: Site, loses_an_engine: bool) -> int:
    """Returns how many examples were saved."""
    waiting = site.start("open", "open", "--wait", "--json")
    if loses_an_engine:
        servers = site.deployment.of_role("split")
        until(lambda: any(site.metric(server.name, "fleettune_slots_taken") for server in servers))
        time.sleep(INTO_THE_NIGHT_S)
        (machine,) = site.deployment.workers
        # A GPU's engine is the one that has loaded PyTorch.
        max(Workers([machine]).engines(machine), key=lambda engine: engine.memory_info().rss).kill()
    assert waiting.wait() == 0, site.log("open")
    return json.loads(site.log("open").splitlines()[-1])["examples"]


if __name__ == "__main__":
    main()
