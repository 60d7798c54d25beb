"""Where devices put their examples among declared tasks, when their own is one of them and when it is not.

    python -m benchmarks.clusters.declared --data FOLDER [--model DIR] [--seeds 2]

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
from tests.support.fleets import Fleet, SimulatedDevice, declaration

LABELLING, FREE_TEXT = ("banking", "clinc", "assistant", "snips", "hotels"), ("summary", "question", "fact")
DEVICES = 12
"""Of each task, in each draw."""
COLUMNS = ("declared", "waiting"), ("declared", "mixed"), ("undeclared", "mixed")


def play(data: Path, folder: Path, size: int, keeps_answers: bool, skew: str, seed: int) -> Counter[tuple[str, ...]]:
    """Counts examples by their kind of task, whether it is declared, and what becomes of them."""
    model, dice, counts = discovery.model_in(folder), random.Random(f"{seed} {skew}"), Counter[tuple[str, ...]]()
    tasks = {name: discovery.task_of(name, skew, seed, data) for name in LABELLING + FREE_TEXT}
    files = {name: task.heldout(dice, size) for name, task in tasks.items()}

    declared = {name: declaration(State(), name, file, model=model) for name, file in files.items()}

    def declaring(names: list[str]) -> pb.Centres:
        fleet = Fleet(discovers=None)
        for name in names:
            fleet.write(replace(declared[name], grouping=fleet.state.grouping))
        centres = centres_message(fleet.state)
        if not keeps_answers:
            centres.ClearField("answer_sets")
        return centres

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


@click.command()
@click.option("--data", type=Path, required=True, help="The folder that public.py describes.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--sizes", default="20,100,1000", show_default=True, help="Of the files that declare the tasks.")
@click.option("--answers/--no-answers", default=True, help="Without them, tasks are as 0.3.0 declared them.")
@click.option("--seeds", default=2, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--cores", default=4, show_default=True)
def main(data: Path, model: Path, sizes: str, answers: bool, seeds: int, first_seed: int, cores: int) -> None:
    click.echo(f"| declared from | work | {' | '.join(map(': '.join, COLUMNS))} |\n{'| --- ' * 5}|")
    with Pool(cores) as pool:
        for size in map(int, sizes.split(",")):
            draws = product(discovery.SKEWS, range(first_seed, first_seed + seeds))
            counts = sum(pool.starmap(partial(play, data, model, size, answers), draws, 1), Counter())
            for kind in ("labelling", *FREE_TEXT):
                cells = (f"{100 * counts[kind, case, fate] / counts[kind, case]:.2f}" for case, fate in COLUMNS)
                click.echo(f"| {size} | {kind} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
