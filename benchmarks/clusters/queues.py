"""Where a device puts the examples of an awkward queue, among the clusters that a fleet's first night has founded.

    python -m benchmarks.clusters.queues --data FOLDER [--fresh] [--seeds 12] [--model DIR]

The folder is that of `public.py`. Only the text of `--fresh` has shaped nothing.
"""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import permutations
from multiprocessing import Pool
from operator import itemgetter
from pathlib import Path
from random import Random

import click

from benchmarks.clusters.fleets import DEPOTS, TOKEN_LIMIT, load
from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.task import Task
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from tests.support.fleets import Day, Fleet, Model, SimulatedDevice

TUNING = {"easy": ("damage", "chat", "route", "repair"), "public": ("clinc", "summary", "question", "hotels")}
FRESH = {
    "default": ("long-damage", "long-chat", "long-route", "booking"),
    "fresh": ("assistant", "abstract", "fact", "snips"),
}
"""The last task of each has no cluster."""
COLUMNS = "queues", "with any misplaced", "with 8 or more", "examples misplaced", "with any waiting", "examples waiting"


def queues(tasks: dict[str, Task], rng: Random) -> Iterator[tuple[str, Day]]:
    def some(name: str, count: int) -> Day:
        return [(name, each) for each in tasks[name].examples(rng, depot, count)]

    def by_answer(name: str, count: int) -> Day:
        return sorted(some(name, count), key=lambda each: each[1][1])

    *known, new = tasks
    for one, other in permutations(known, 2):
        depot, first = rng.randrange(DEPOTS), rng.randrange(21_000)
        yield "300 of one task", some(one, 300)
        yield from (("16 to 32 of one task", some(one, count)) for count in range(16, 33, 2))
        yield "300 from a sorted file of 22,000", sorted(some(one, 22_000))[first : first + 300]
        yield "300, sorted by answer", by_answer(one, 300)
        yield "240 and 60 of another, sorted together", sorted(some(one, 240) + some(other, 60), key=itemgetter(1))
        yield "240, then 60 of another, each sorted by answer", by_answer(one, 240) + by_answer(other, 60)
        yield "240, then 60 of a new task, each sorted by answer", by_answer(one, 240) + by_answer(new, 60)
        yield "100, then 100 of another", some(one, 100) + some(other, 100)
        yield "20 amid 300 of another", some(one, 150) + some(other, 20) + some(one, 150)
        yield "10 amid 300 of another", some(one, 150) + some(other, 10) + some(one, 150)


def play(names: tuple[str, ...], data: Path, folder: Path, seed: int) -> Counter[tuple[str, str]]:
    """Nothing, unless the first night gives each task one cluster."""
    model, rng = Model(Sketcher(BaseModel(folder)), Encoder(folder, TOKEN_LIMIT)), Random(seed)
    tasks = {
        name: kestrel.load(name, seed, DEPOTS) if name in kestrel.TASKS else load(name, seed, data) for name in names
    }
    days = {
        f"{name}{seed}.{depot}": [(name, each) for each in tasks[name].examples(rng, depot, 120)]
        for name in names[:-1]
        for depot in range(8)
    }
    night, counts = (fleet := Fleet(model=model)).night(days), Counter[tuple[str, str]]()
    homes, centres = {name: night.largest(name) for name in names[:-1]}, centres_message(fleet.state)
    for kind, day in queues(tasks, rng) if sorted(homes.values()) == sorted(fleet.state.centres) else ():
        device = SimulatedDevice(day, seed, model=model)
        chosen = device.chooser.clusters(centres)
        wrong = sum(name not in ("", homes.get(task)) for task, name in zip(device.tasks, chosen, strict=True))
        waiting = sum(task in homes and not name for task, name in zip(device.tasks, chosen, strict=True))
        cells = 1, wrong > 0, wrong >= 8, wrong, waiting > 0, waiting
        counts.update({(kind, column): int(cell) for column, cell in zip(COLUMNS, cells, strict=True)})
    return counts


@click.command()
@click.option("--data", type=Path, required=True, help="The folder that public.py describes.")
@click.option("--fresh", is_flag=True, help="The text on which nothing was chosen.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--seeds", default=12, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--cores", default=3, show_default=True)
def main(data: Path, fresh: bool, model: Path, seeds: int, first_seed: int, cores: int) -> None:
    click.echo(f"| text | queue | {' | '.join(COLUMNS)} |\n{'| --- ' * (2 + len(COLUMNS))}|")
    with Pool(cores) as pool:
        for text, names in (FRESH if fresh else TUNING).items():
            counts = sum(pool.map(partial(play, names, data, model), range(first_seed, first_seed + seeds)), Counter())
            for kind in dict.fromkeys(kind for kind, _ in counts):
                click.echo(f"| {text} | {kind} | {' | '.join(str(counts[kind, each]) for each in COLUMNS)} |")


if __name__ == "__main__":
    main()
