"""The same nights on a GPU and on cores, at once and through the real commands. `make gpu` runs it.

    python -m benchmarks.deployment.gpu_nights FOLDER [--model MODEL]

Each has two tasks with evaluation sets, and loses an engine in the second night. It ends with code 1 unless every
example is saved, both audits are clean, and the tasks' mean loss on the GPU is within 0.01 of that on cores.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from statistics import fmean

import click

from fleettune.lab.emulator.workers import Workers
from fleettune.lab.workloads import long_tail
from fleettune.ops.operator.options import model_path
from tests.support.site import Site, running_site, until

TASKS, DEVICES_A_TASK, CHECKED = ("damage", "chat"), 3, 300
MOST_LOSS_GAP, INTO_THE_NIGHT_S = 0.01, 1.0


@click.command()
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--model", type=model_path, help="A Hub name or a folder.  [default: the small model]")
@click.option("--nights", default=3)
@click.option("--examples", default=400, help="For each device and night.")
@click.option("--cores", default=4, help="That compute beside the GPU's night.")
@click.option("--gpus", default=1, help="With 0 both sides use cores, which shows what chance alone gives.")
def main(folder: Path, model: Path | None, nights: int, examples: int, cores: int, gpus: int) -> None:
    shared = [f"model={model.resolve()}"] if model else []
    with ThreadPoolExecutor() as pool:
        jobs = {
            "gpu": pool.submit(train, folder / "gpu", shared, gpus, cores, nights, examples),
            "cores": pool.submit(train, folder / "cores", shared, 0, cores, nights, examples),
        }
    losses = {side: job.result() for side, job in jobs.items()}
    click.echo(json.dumps(losses))
    gap = abs(fmean(losses["gpu"].values()) - fmean(losses["cores"].values()))
    click.echo(f"The mean losses differ by {gap:.4f}.")
    sys.exit(gap > MOST_LOSS_GAP)


def train(folder: Path, settings: list[str], gpus: int, cores: int, nights: int, examples: int) -> dict[str, float]:
    """Each task's loss on its evaluation set, after the last night."""
    folder.mkdir(parents=True)
    tasks = {name: long_tail.load(name, seed=0, depots=DEVICES_A_TASK) for name in TASKS}
    devices = {f"{task}-{depot}": (task, depot) for task in TASKS for depot in range(DEVICES_A_TASK)}
    engines = ["split.gpu=true"] if gpus else []
    with running_site(folder, *settings, *engines, split=gpus or cores, discovers=False) as site:
        for name, task in tasks.items():
            site.write(f"{name}.jsonl", task.heldout(Random(name), CHECKED))
            site.run("task", name, f"{name}.jsonl")
            site.run("evaluation-set", name, f"{name}.jsonl")
        for night in range(1, nights + 1):
            for name, (task, depot) in devices.items():
                site.write(f"{name}/{night}.jsonl", tasks[task].examples(Random(f"{name}/{night}"), depot, examples))
                if night == 1:
                    site.device(name)
            take_night(site, loses_an_engine=night == 2)
            saved = {name: site.json("status", "--device", name)["examples_saved"] for name in devices}
            click.echo(f"{folder.name}, night {night}: {sum(saved.values()):,} examples are saved.")
            assert set(saved.values()) == {night * examples}, saved
        site.run("audit")
        last = [row for row in site.json("versions") if row["round"] == nights]
    return {row["name"]: row["review"]["scores"]["new"]["loss"] for row in last}


def take_night(site: Site, loses_an_engine: bool) -> None:
    waiting = site.start("open", "open", "--wait")
    if loses_an_engine:
        servers = site.deployment.of_role("split")
        until(lambda: any(site.metric(server.name, "fleettune_slots_taken") for server in servers))
        time.sleep(INTO_THE_NIGHT_S)
        (machine,) = site.deployment.workers
        # A GPU's engine is the one that has loaded PyTorch.
        max(Workers([machine]).engines(machine), key=lambda engine: engine.memory_info().rss).kill()
    assert waiting.wait() == 0, site.log("open")


if __name__ == "__main__":
    main()
