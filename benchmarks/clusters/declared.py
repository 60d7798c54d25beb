"""Where devices put their examples when their own task has a cluster, and when it has none.

    python -m benchmarks.clusters.declared --data FOLDER [--model DIR] [--seeds 2] [--labels] [--found 100]

The tasks, the devices and the kinds of skew are those of `discovery.py`. All figures are % of examples.
"""

import random
from collections import Counter
from functools import partial
from itertools import product
from multiprocessing import Pool
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.clusters import discovery
from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.ledger.state import State
from fleettune.model.base import SMALL_MODEL
from fleettune.wire import fleet_pb2 as pb
from tests.support.fleets import Day, Fleet, SimulatedDevice, declaration

LABELLING, FREE_TEXT = ("banking", "clinc", "assistant", "snips", "hotels"), ("summary", "question", "fact")
DEVICES = 12
"""Of each task, in each draw."""
EVERY_LABEL = 3000
"""Among so many examples of a task, each of its labels comes."""
COLUMNS = ("declared", "waiting"), ("declared", "mixed"), ("undeclared", "mixed")


def play(data: Path, folder: Path, size: int, has_all_labels: bool, skew: str, seed: int) -> Counter[tuple[str, ...]]:
    """Counts examples by their kind of task, whether it is declared, and what becomes of them."""
    model, dice, counts = discovery.model_in(folder), random.Random(f"{seed} {skew}"), Counter[tuple[str, ...]]()
    tasks = {name: discovery.task_of(name, skew, seed, data) for name in LABELLING + FREE_TEXT}
    files = {name: task.heldout(dice, size) for name, task in tasks.items()}
    words = dict.fromkeys(tasks)
    if has_all_labels:
        words |= dict.fromkeys(LABELLING, True)
        for name in LABELLING:
            files[name] += {pair[1]: pair for pair in tasks[name].heldout(dice, EVERY_LABEL)}.values()
    declared = {
        name: declaration(State(), name, file, model=model, has_all_labels=words[name]) for name, file in files.items()
    }

    def declaring(names: list[str]) -> pb.Centres:
        fleet = Fleet(discovers=None)
        for name in names:
            fleet.write(replace(declared[name], grouping=fleet.state.grouping))
        return centres_message(fleet.state)

    for name, task in tasks.items():
        cases = {"declared": declaring([*tasks]), "undeclared": declaring([each for each in tasks if each != name])}
        for row in range(DEVICES):
            pairs = task.examples(dice, dice.randrange(discovery.SKEWS[skew][0]), discovery.draw_size(dice))
            day = [(name, pair) for pair in pairs]
            device = SimulatedDevice(day, row, model=model)
            for case, centres in cases.items():
                device = SimulatedDevice(day, row, model=model) if device.chooser.are_few else device  # to vote again
                fates = {"": "waiting", centres.labels.get(name): "right"}
                kind = "labelling" if name in LABELLING else name
                counts.update((kind, case, fates.get(each, "mixed")) for each in device.chooser.clusters(centres))
                counts[kind, case] += len(device.tasks)
    return counts


def play_found(data: Path, folder: Path, size: int, any_labels: bool, skew: str, seed: int) -> Counter[tuple[str, ...]]:
    """Likewise for the night after the census of so many devices, which lacked one labelling task.

    Each founder has more of its own work, but for one in five, which turns to that task. As many new devices do it.
    """
    dice, counts = random.Random(f"{seed} {skew}"), Counter[tuple[str, ...]]()
    tasks = {name: discovery.task_of(name, skew, seed, data) for name in LABELLING + FREE_TEXT}
    late = LABELLING[(seed + [*discovery.SKEWS].index(skew)) % len(LABELLING)]
    early = [name for name in tasks if name != late]
    depots = [dice.randrange(discovery.SKEWS[skew][0]) for _ in range(size + size // 5)]

    def days(names: list[str]) -> dict[str, Day]:
        pairs = (tasks[name].examples(dice, depots[row], discovery.draw_size(dice)) for row, name in enumerate(names))
        return {f"{seed}.{row}": [(names[row], pair) for pair in own] for row, own in enumerate(pairs)}

    fleet, names = Fleet(model=discovery.model_in(folder), any_labels=any_labels), dice.choices(early, k=size)
    mostly = {cluster: task for (task, cluster), _ in reversed(fleet.night(days(names)).trained.most_common())}
    night = fleet.night(days([name if row % 5 else late for row, name in enumerate(names)] + [late] * (size // 5)))
    waiting = Counter((task, "") for day in night.unplaced.values() for task, _ in day)
    for (task, cluster), count in (night.trained + waiting).items():
        where = "labelling" if task in LABELLING else task, "undeclared" if task == late else "declared"
        fate = "waiting" if not cluster else "right" if mostly.get(cluster, task) == task else "mixed"
        counts.update({where: count, (*where, fate): count})
    return counts


@click.command()
@click.option("--data", type=Path, required=True, help="The folder that public.py describes.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--sizes", default="20,100,1000", show_default=True, help="Of the files that declare the tasks.")
@click.option("--labels", is_flag=True, help="Each label is added to its file, and the operator says so.")
@click.option("--found", is_flag=True, help="A census finds the tasks, in fleets of those sizes.")
@click.option("--any-labels", is_flag=True, help="With --found, as that setting does.")
@click.option("--seeds", default=2, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--cores", default=4, show_default=True)
def main(
    data: Path,
    model: Path,
    sizes: str,
    labels: bool,
    found: bool,
    any_labels: bool,
    seeds: int,
    first_seed: int,
    cores: int,
) -> None:
    game, word = (play_found, any_labels) if found else (play, labels)
    click.echo(f"| size | work | {' | '.join(map(': '.join, COLUMNS))} |\n{'| --- ' * 5}|")
    with Pool(cores) as pool:
        for size in map(int, sizes.split(",")):
            draws = product(discovery.SKEWS, range(first_seed, first_seed + seeds))
            counts = sum(pool.starmap(partial(game, data, model, size, word), draws, 1), Counter())
            for kind in ("labelling", *FREE_TEXT):
                cells = (f"{100 * counts[kind, case, fate] / max(1, counts[kind, case]):.2f}" for case, fate in COLUMNS)
                click.echo(f"| {size} | {kind} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
