"""How often a made-up fleet's clustering goes wrong. The product's code decides, with no servers.

    python -m benchmarks.clusters.failures [--model DIR] [--only WORD] [--seeds 40] [--old-sketches]

A fleet is *mixed* if a night trains over 16 examples in another task's cluster, and *cut* if a task ends with two.
"""

import re
from collections import Counter
from functools import cache, partial
from multiprocessing import Pool
from pathlib import Path
from random import Random

import click

from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads import kestrel, long_tail
from fleettune.lab.workloads.fleet import Scenario
from fleettune.lab.workloads.task import Instructed
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.wire.fingerprint import TELLING
from tests.support.fleets import Day, Fleet, Model, days_of

CASES = {
    "small fleets, easy": (kestrel, range(6, 13), (40, 100), {"drift": 0.2}),
    "small fleets, default": (long_tail, range(6, 13), (40, 100), {"drift": 0.2}),
    "easy chat alone, 3 depots": (kestrel, (6, 12, 24), (200,), {"tasks": {"chat": 1}, "depots": 3, "drift": 0}),
    "easy, 200 of 25": (kestrel, (200,), (25,), {"drift": 0}),
    "default, 40 of 200": (long_tail, (40,), (200,), {}),
    "default, 96 of 48": (long_tail, (96,), (48,), {}),
    "default, 300 of 48": (long_tail, (300,), (48,), {}),
}
"""The workload, the numbers of devices and of examples to draw from, and the rest of the scenario."""


@cache
def _model(folder: Path, old_sketches: bool) -> Model:
    return Model(Sketcher(BaseModel(folder), old_sketches), Encoder(folder))


def play(case: str, folder: Path, old_sketches: bool, seed: int) -> tuple[bool, ...]:
    source, devices, examples, rest = CASES[case]
    rng, fleet = Random(seed), Fleet(model=_model(folder, old_sketches))
    scenario = Scenario(devices=rng.choice(devices), examples=rng.choice(examples), seed=seed, broken=0, **rest)
    tasks = {name: source.load(name, seed, scenario.depots) for name in scenario.task_names}
    if source is long_tail:
        tasks = {name: Instructed(task, long_tail.INSTRUCTIONS[name]) for name, task in tasks.items()}
    kept, mixed, waits = dict[str, Day](), [], []
    for number in (1, 2):
        night = fleet.night({name: kept.get(name, []) + day for name, day in days_of(scenario, tasks, number).items()})
        mixed.append(round(night.misplaced * night.trained.total()) > TELLING)
        waits.append(bool(kept := night.unplaced))
    mostly = {cluster: task for (task, cluster), _ in reversed(night.trained.most_common())}
    return any(mixed), mixed[-1], max(Counter(mostly.values()).values()) > 1, *waits


@click.command()
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--old-sketches", is_flag=True, help="As in a deployment that release 0.1.0 began.")
@click.option("--only", default="", help="Only the fleets whose names match this pattern.")
@click.option("--seeds", default=40, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--cores", default=4, show_default=True)
def main(model: Path, old_sketches: bool, only: str, seeds: int, first_seed: int, cores: int) -> None:
    click.echo(f"| of {seeds} fleets | mixed | on night 2 | cut | examples wait | after night 2 |\n{'| --- ' * 6}|")
    with Pool(cores) as pool:
        for case in filter(partial(re.search, only), CASES):
            played = pool.map(partial(play, case, model, old_sketches), range(first_seed, first_seed + seeds), 1)
            click.echo(f"| {case} | {' | '.join(str(sum(each)) for each in zip(*played, strict=True))} |")


if __name__ == "__main__":
    main()
