"""Trains sound and ruined nights through the real commands, and records each version's losses on unseen examples.

    python -m benchmarks.quality.marked_nights FOLDER [--task NAME | --file JSONL] [--noise SHARE]

Three devices do the task, and a fourth, the depot, does other work in the same cluster. After each sound night come
two ruined ones, which are rolled back: one on which the depot's answers are swapped, and one on which everybody's are.
Writes FOLDER/losses.npz, which `benchmarks.quality.verdicts` reads.
"""

import json
from collections.abc import Callable
from pathlib import Path
from random import Random

import click
import numpy as np

from fleettune.coordinator.releases.metrics import Examination, Results
from fleettune.lab.workloads import kestrel
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import heldout, session, versions
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from tests.support.site import running_site

Pairs = list[tuple[str, str]]
DEVICES = "d0", "d1", "d2", "depot"
DESKS = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}
SWAPPED_ON = {"sound": (), "depot": ("depot",), "everybody": DEVICES}
"""The devices whose answers are swapped, on each kind of night."""


def depot_notes(rng: Random, count: int) -> Pairs:
    faults = rng.choices([*DESKS], k=count)
    return [(f"Box {rng.randrange(100_000)} arrived {fault}. Send it to?", DESKS[fault]) for fault in faults]


def swapped(pairs: Pairs) -> Pairs:
    """Gives each prompt the answer that follows its own in the alphabet."""
    answers = sorted({answer for _, answer in pairs})
    following = dict(zip(answers, [*answers[1:], answers[0]], strict=True))
    return [(prompt, following[answer]) for prompt, answer in pairs]


def source(rng: Random, task: str, file: list[str] | None, noise: float) -> Callable[[int], Pairs]:
    """Returns a function that deals out so many new examples."""
    work = kestrel.load(task, 0, 1)
    pool = [(each["prompt"], each["completion"]) for each in map(json.loads, file or [])]
    rng.shuffle(pool)

    def deal(count: int) -> Pairs:
        pairs = [pool.pop() for _ in range(count)] if file else work.examples(rng, 0, count)
        return [(prompt, rng.choice(pairs)[1] if rng.random() < noise else answer) for prompt, answer in pairs]

    return deal


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--task", default="damage", type=click.Choice(list(kestrel.TASKS)))
@click.option("--file", type=click.File(), help="Prompts and completions of one task, each dealt out once.")
@click.option("--noise", default=0.0, help="The share of examples that are given another one's answer.")
@click.option("--nights", default=8)
@click.option("--examples", default=160, help="For a device each night.")
@click.option("--unseen", default=1200, help="Of the task. The depot's work has a fifth as many.")
@click.option("--seed", default=0)
def main(
    folder: Path, task: str, file: list[str] | None, noise: float, nights: int, examples: int, unseen: int, seed: int
) -> None:
    async def mark(deployment: Deployment, store: Store, ledger: Ledger) -> tuple[int, Results]:
        base, head = versions.base_of(deployment, ledger.state), ledger.state.clusters["c1"].head
        marker = Marker.for_sets(base, await versions.read(deployment, store, base, head))
        examination = Examination(questions, Encoder(base.folder, deployment.token_limit))
        return head.number, heldout._results(marker, examination, head)

    def train(kind: str, day: dict[str, Pairs]) -> int:
        for name, pairs in day.items():
            rounds = sum(map(len, marked.values()))
            rng.shuffle(pairs)  # or a device would take the file for a copy of the last
            site.write(f"{name}/{rounds}.jsonl", swapped(pairs) if name in SWAPPED_ON[kind] else pairs)
            if not rounds:
                site.device(name, "--files", "append")
        site.run("open", "--wait")
        number, results = session.on_ledger(site.folder / "cluster.toml", mark)
        marked[kind].append(results)
        return number

    def new_day() -> dict[str, Pairs]:
        return {name: depot_notes(rng, examples) if name == "depot" else deal(examples) for name in DEVICES}

    folder.mkdir(parents=True)
    rng, marked = Random(seed), {kind: list[Results]() for kind in SWAPPED_ON}
    deal = source(rng, task, file, noise)
    pairs = deal(unseen) + depot_notes(rng, unseen // 5)
    questions = [{"prompt": prompt, "completion": answer} for prompt, answer in pairs]
    with running_site(folder.resolve(), "coordinator.discover_tasks=false") as site:
        last_sound = train("sound", new_day())
        for _ in range(1, nights):
            day = new_day()
            for kind in "depot", "everybody":
                train(kind, day)
                site.run("rollback", "c1", last_sound)
            last_sound = train("sound", day)
    losses = {kind: [each.losses_E for each in own] for kind, own in marked.items()}
    right = {kind: [round(each.matches[:unseen].mean(), 3) for each in own] for kind, own in marked.items()}
    np.savez_compressed(folder / "losses.npz", **losses, tokens=marked["sound"][0].tokens_E, common=unseen)
    print(json.dumps({"task": Path(file.name).stem if file else task, "noise": noise, "right": right}))


if __name__ == "__main__":
    main()
