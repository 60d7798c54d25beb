"""What the clustering makes of whole fleets, night after night. The product's code decides, with no servers.

    python -m benchmarks.clusters.fleets [--data FOLDER] [--devices 10,40,300] [--only WORD] [--losses] [--model DIR]

Without `--data`, the text is that on which the constants were chosen. With it, it is that of `public.py`.
Only that of `--fresh` has shaped nothing.
Devices are uneven: the median one has 120 examples a night, a tenth have under 33, and a tenth over 430.
*At home* is the share of devices that end a night in their task's cluster, with tasks and clusters matched one to one.
"""

import random
import re
from collections import Counter
from dataclasses import dataclass
from functools import cache
from multiprocessing import Pool
from pathlib import Path
from statistics import fmean

import click

from benchmarks.clusters import corpora, public
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads.task import Task
from fleettune.lab.workloads.text import CorpusTask
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from tests.support.fleets import Day, Fleet, Model, Night, declaration

DEPOTS, TOKEN_LIMIT = 12, 128
TUNING = {
    "labels": ("category", "subject", "field"),
    "many labels": ("subject", "section"),
    "other labels": ("character_class", "long-damage"),
    "summaries": ("define", "explain", "translate"),
    "questions": ("genus", "expand", "function_name"),
}
PUBLIC = {
    "labels": ("clinc",),
    "many labels": ("banking",),
    "other labels": ("hotels",),
    "summaries": ("summary",),
    "questions": ("question",),
}
FRESH = {
    "labels": ("assistant",),
    "many labels": ("assistant",),
    "other labels": ("snips",),
    "summaries": ("abstract",),
    "questions": ("fact",),
}
THREE = ("labels", "summaries", "questions")


@dataclass(frozen=True)
class Case:
    kinds: tuple[str, ...] = THREE
    examples: int = 120
    in_waves: bool = False
    """On the first night, 1, 2 and 4 devices each finish before the next are switched on."""
    drift: float = 0.0
    """The share of devices that change their task half way through each night."""
    late: str = ""
    """A task that a fifth of the devices take up on the second night."""
    are_declared: bool = False


CASES = {
    "three tasks": Case(),
    "... 30 examples each": Case(examples=30),
    "... in waves": Case(in_waves=True),
    "... 30% drift each night": Case(drift=0.3),
    "... a new task on night 2": Case(THREE[:2], late=THREE[2]),
    "four, two of them labelling": Case((*THREE, "other labels")),
    "three tasks, with many labels": Case(("many labels", *THREE[1:])),
    "many labels alone": Case(("many labels",)),
    "... dealt to depots by Dirichlet(0.1)": Case(("dealt",)),
    "... so dealt, beside two tasks": Case(("dealt", *THREE[1:])),
    "labels alone": Case(("labels",)),
    "other labels alone": Case(("other labels",)),
    "questions alone": Case(("questions",)),
    "three, declared, 4 examples each": Case(examples=4, are_declared=True),
    "twins, declared": Case(("labels", "twin"), are_declared=True),
}


@cache
def _corpus(name: str, data: Path | None) -> list:
    if name.endswith("-twin"):
        return corpora.relabelled(_corpus(name.removesuffix("-twin"), data))
    return list(public.TASKS[name](data)) if data else corpora.corpus(name)


def load(name: str, seed: int, data: Path | None) -> Task:
    if name.endswith("-dealt"):
        dealt = corpora.DealtTask(_corpus(name.removesuffix("-dealt"), data), seed, DEPOTS)
        return corpora.StyledTask(dealt, seed, DEPOTS)
    if name.startswith("long-"):
        return corpora.load(name, seed, DEPOTS)
    return corpora.StyledTask(CorpusTask(_corpus(name, data), seed, DEPOTS, corpora.LOCAL_SHARE), seed, DEPOTS)


def nights_of(case: Case, devices: int, seed: int, tasks: dict[str, Task], nights: int) -> list[dict[str, Day]]:
    rng, days = random.Random(seed), []
    kinds = rng.sample([case.kinds[row % len(case.kinds)] for row in range(devices)], devices)
    sizes, depots = [rng.lognormvariate(0, 1) for _ in kinds], [rng.randrange(DEPOTS) for _ in kinds]
    for night in range(nights):
        days.append(day := dict[str, Day]())
        for row, size in enumerate(sizes):
            count = max(1, min(1000, round(case.examples * size)))
            first = kinds[row] = case.late if case.late and night and row % 5 == 0 else kinds[row]
            if rng.random() < case.drift:
                kinds[row] = rng.choice([kind for kind in case.kinds if kind != first])
            parts = (first, count // 2), (kinds[row], count - count // 2)
            day[f"{seed}.{row}"] = [(kind, e) for kind, n in parts for e in tasks[kind].examples(rng, depots[row], n)]
    return days


def at_home(night: Night, devices: int) -> float:
    """Tasks take clusters greedily, the largest overlap first."""
    matched, used = 0, set[str]()
    for (task, cluster), count in Counter(night.homes.values()).most_common():
        if not {task, cluster} & used:
            matched, used = matched + count, used | {task, cluster}
    return matched / devices


def play(
    case: Case, devices: int, seed: int, data: Path | None, folder: Path, losses: int, nights: int, fresh: bool = False
) -> list[float]:
    sources = FRESH if fresh else PUBLIC if data else TUNING
    names = {kind: random.Random(f"{seed}{kind}").choice(own) for kind, own in sources.items()}
    names["twin"] = names["labels"] + "-twin"
    names["dealt"] = names["many labels"] + "-dealt"
    tasks = {kind: load(names[kind], seed, data) for kind in {*case.kinds, case.late} - {""}}
    model, adapters = Model(Sketcher(BaseModel(folder)), Encoder(folder, TOKEN_LIMIT)), None
    if losses:
        from benchmarks.clusters.adapters import Adapters

        adapters = Adapters(folder, losses, 4e-3 if folder == SMALL_MODEL else 1.5e-3)
    fleet, played, gathered = Fleet(losses=adapters, model=model), list[Night](), 0
    for kind in case.kinds if case.are_declared else ():
        fleet.write(declaration(fleet.state, kind, tasks[kind].heldout(random.Random(seed), 20), model=model))
    for days in nights_of(case, devices, seed, tasks, nights):
        if adapters and played:
            adapters.train(fleet.state, played[-1].examples)
        gathered += sum(map(len, days.values()))
        days = {name: (played[-1].unplaced.get(name, []) if played else []) + day for name, day in days.items()}
        played.append(fleet.night(days, (1, 2, 4) if case.in_waves and not played else ()))
    trained = sum(night.trained.total() for night in played)
    shares = at_home(played[0], devices), at_home(played[-1], devices), played[-1].misplaced, trained / gathered
    return [
        *(100 * each for each in shares),
        len(fleet.state.centres),
        100 * (adapters.measured if adapters else 0) / trained,
    ]


@click.command()
@click.option("--data", type=Path, help="The folder that public.py describes.")
@click.option("--fresh", is_flag=True, help="The public text on which nothing was chosen.")
@click.option("--model", default=SMALL_MODEL, type=Path)
@click.option("--devices", default="10,40", show_default=True)
@click.option("--nights", default=3, show_default=True)
@click.option("--seeds", default=6, show_default=True)
@click.option("--first-seed", default=lambda: random.randrange(10**6), type=int, help="By default, a fresh one.")
@click.option("--only", default="", help="Only the fleets whose names match this pattern.")
@click.option("--losses", default=0, help="Train each cluster on so many examples a night, and place by loss too.")
@click.option("--cores", default=4, show_default=True)
def main(
    data: Path | None,
    fresh: bool,
    model: Path,
    devices: str,
    nights: int,
    seeds: int,
    first_seed: int,
    only: str,
    losses: int,
    cores: int,
) -> None:
    click.echo(
        f"Seeds {first_seed} to {first_seed + seeds - 1}, {nights} nights. Means, and the worst seed in brackets.\n"
    )
    columns = "at home on night 1, % | on the last | misplaced then, % | trained, % | clusters | passes to place, %"
    click.echo(f"| fleet | devices | {columns} |\n{'| --- ' * 8}|")
    with Pool(cores) as pool:
        for name, size in ((name, int(size)) for name in CASES if re.search(only, name) for size in devices.split(",")):
            runs = [(CASES[name], size, first_seed + n, data, model, losses, nights, fresh) for n in range(seeds)]
            first, last, misplaced, trained, clusters, passes = zip(*pool.starmap(play, runs, 1), strict=True)
            cells = [f"{fmean(each):.0f} ({min(each):.0f})" for each in (first, last)]
            cells += [f"{fmean(misplaced):.1f}", f"{fmean(trained):.1f}", " ".join(map(str, clusters))]
            click.echo(f"| {name} | {size} | {' | '.join(cells)} | {fmean(passes):.1f} |")


if __name__ == "__main__":
    main()
