"""The first night of fleets of 100 to 300 uneven devices that find their own tasks. The product's code decides.

    python -m benchmarks.clusters.discovery --data FOLDER [--model DIR] [--only WORD] [--seeds 4]

`public.py` describes the folder. The median device has 120 examples, a tenth have under 33, and a tenth over 430.
The largest task has up to three times the devices of the smallest. An example is *right* if it trains in its task's
largest cluster, *mixed* if in a cluster that is mostly another task's, and *cut* if in a second one of its own task.
"""

import random
import re
from collections import Counter
from functools import cache, partial
from multiprocessing import Pool
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import click

from benchmarks.clusters import corpora, public
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads.task import Task
from fleettune.lab.workloads.text import CorpusTask
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from tests.support.fleets import Day, Fleet, Model

MEDIAN_EXAMPLES, MOST_EXAMPLES, TOKEN_LIMIT = 120, 1000, 128
TASKS = {
    "seven": ("banking", "clinc", "assistant", "snips", "hotels", "summary", "question"),
    "three labelling": ("banking", "clinc", "assistant"),
    "one labelling": ("clinc",),
    "free text": ("summary", "question", "abstract", "fact"),
}
SKEWS = {
    "even": (12, 0.0),
    "half local": (12, 0.5),
    "depots": (12, 0.8),
    "each its own": (300, 0.8),
    "Dirichlet": (12, None),
}
"""The number of depots, and the share of each one's examples that have its two labels or topics. With none, each
depot's shares of the labels are drawn from Dirichlet(0.1)."""


class Shares(NamedTuple):
    """Of a fleet's examples, in %."""

    right: float
    waiting: float
    mixed: float
    cut: float


@cache
def _corpus(name: str, data: Path) -> list:
    return list(public.TASKS[name](data)) if name in public.TASKS else corpora.corpus(name)


@cache
def model_in(folder: Path) -> Model:
    return Model(Sketcher(BaseModel(folder)), Encoder(folder, TOKEN_LIMIT))


def task_of(name: str, skew: str, seed: int, data: Path) -> Task:
    corpus, (depots, share) = _corpus(name, data), SKEWS[skew]
    are_labels = len({answer for _, (_, answer) in corpus}) < len(corpus) / 10
    if share is None and are_labels:
        return corpora.StyledTask(corpora.DealtTask(corpus, seed, depots), seed, depots)
    task = CorpusTask(corpus, seed, depots, corpora.LOCAL_SHARE if share is None else share)
    return corpora.StyledTask(task, seed, depots)


def draw_size(dice: random.Random) -> int:
    return max(1, min(MOST_EXAMPLES, round(MEDIAN_EXAMPLES * dice.lognormvariate(0, 1))))


def first_day(names: tuple[str, ...], skew: str, seed: int, data: Path) -> dict[str, Day]:
    dice, days = random.Random(f"{seed} {names} {skew}"), {}
    tasks, weights = {name: task_of(name, skew, seed, data) for name in names}, [dice.uniform(1, 3) for _ in names]
    for row, name in enumerate(dice.choices(names, weights, k=dice.randint(100, 300))):
        count = draw_size(dice)
        days[f"{seed}.{row}"] = [(name, x) for x in tasks[name].examples(dice, dice.randrange(SKEWS[skew][0]), count)]
    return days


def shares_of(trained: Counter[tuple[str, str]], examples: int) -> Shares:
    """`trained` counts examples by their task and their cluster."""
    mostly = {cluster: task for (task, cluster), _ in reversed(trained.most_common())}
    largest = {task: cluster for (task, cluster), _ in reversed(trained.most_common()) if mostly[cluster] == task}
    right = sum(trained[each] for each in largest.items())
    mixed = sum(count for (task, cluster), count in trained.items() if mostly[cluster] != task)
    counts = right, examples - trained.total(), mixed, trained.total() - right - mixed
    return Shares(*(100 * count / examples for count in counts))


def play(names: tuple[str, ...], skew: str, data: Path, folder: Path, is_half_late: bool, seed: int) -> Shares:
    days = first_day(names, skew, seed, data)
    waves = (len(days) // 2, len(days) // 6, len(days) // 6) if is_half_late else ()
    night = Fleet(model=model_in(folder)).night(days, waves)
    return shares_of(night.trained, night.trained.total() + sum(map(len, night.unplaced.values())))


@click.command()
@click.option("--data", type=Path, required=True, help="The folder that public.py describes.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--only", default="", help="Only the fleets whose names match this pattern.")
@click.option("--half-late", is_flag=True, help="Half of the fleet misses the census, and comes in three waves.")
@click.option("--seeds", default=4, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--cores", default=4, show_default=True)
def main(data: Path, model: Path, only: str, half_late: bool, seeds: int, first_seed: int, cores: int) -> None:
    click.echo(f"| tasks, skew | right, % | in the worst fleet | waiting | mixed | cut | at 98% |\n{'| --- ' * 7}|")
    with Pool(cores) as pool:
        for tasks, skew in ((tasks, skew) for tasks in TASKS for skew in SKEWS if re.search(only, f"{tasks}, {skew}")):
            night = partial(play, TASKS[tasks], skew, data, model, half_late)
            played = pool.map(night, range(first_seed, first_seed + seeds), 1)
            right, *others = zip(*played, strict=True)
            cells = [f"{each:.1f}" for each in (fmean(right), min(right))] + [f"{fmean(each):.2f}" for each in others]
            click.echo(f"| {tasks}, {skew} | {' | '.join(cells)} | {sum(each >= 98 for each in right)} of {seeds} |")


if __name__ == "__main__":
    main()
