"""Ten nights through the real commands, with a restore, a bad night, a rollback, a changed answer and a new task.

    python -m benchmarks.quality.ten_nights FOLDER [--seed N] [--examples N]

Each morning it judges the adapters that the devices have fetched by themselves, on a fixed set for each task. Prints a
line of JSON for each night, and ends with code 1 if any morning was wrong.
"""

import json
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

import click
import numpy as np

from fleettune.coordinator.settings import Settings
from fleettune.lab.workloads import kestrel
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.inference import Inference
from fleettune.model.tokens import Encoder
from tests.support.site import Site, restore, running_site, until

DEVICES = [f"d{number}" for number in range(12)]
RESTORED, SHUFFLED, ROLLED_BACK, CHANGED, NEW_TASK = 3, 5, 6, 7, 9
TWINS = {"damage": "damage-twin", "damage-twin": "damage"}
ALLOWED_RISE = 0.05


def tasks_of(index: int, night: int) -> list[str]:
    """Four devices do two tasks, and four of the rest take up a new one."""
    if index < 4:
        return ["repair", "route"]
    if index < 8 and night >= NEW_TASK:
        return ["booking"]
    return ["damage" if night < CHANGED else "damage-twin"]


class Trial:
    def __init__(self, site: Site, seed: int, examples: int) -> None:
        self.site, self.examples, self.rng = site, examples, Random(seed)
        self.tasks = {name: kestrel.load(name, seed, len(DEVICES)) for name in kestrel.TASKS}
        self.base, encoder = BaseModel(SMALL_MODEL), Encoder(SMALL_MODEL)
        pairs = {name: task.heldout(Random(f"heldout {seed}"), 200) for name, task in self.tasks.items()}
        encoded = {name: filter(None, (encoder.encode(*pair) for pair in own)) for name, own in pairs.items()}
        self.fixed = {name: [(np.array(each.ids), each.answer) for each in own] for name, own in encoded.items()}
        untrained = Inference(self.base, initial_adapter(self.base.config, 1))
        self.base_losses = {name: untrained.loss(examples) for name, examples in self.fixed.items()}
        self.releases: dict[int, dict[str, int]] = {}
        self.losses: dict[int, dict[str, float]] = {}

    def gather(self, night: int) -> None:
        for index, device in enumerate(DEVICES):
            for place, task in enumerate(tasks_of(index, night)):
                prompts, answers = zip(*self.tasks[task].examples(self.rng, index, self.examples), strict=True)
                if (night, task) == (SHUFFLED, "damage"):
                    answers = tuple(self.rng.sample(answers, len(answers)))
                self.site.write(f"{device}/{night:02}.{place}.jsonl", list(zip(prompts, answers, strict=True)))

    def night(self, night: int) -> dict[str, Any]:
        site = self.site
        self.gather(night)
        for device in DEVICES if night == 1 else ():
            site.device(device)
        outcomes = site.json("open", "--wait")["outcomes"]
        said = site.run("status")
        if night == RESTORED - 1:
            site.run("backup", "backup")
        elif night == RESTORED:
            restore(site, "backup")
        elif night == ROLLED_BACK:
            cluster = site.json("status", "--device", DEVICES[-1])["cluster"]
            site.run("rollback", cluster, self.releases[RESTORED + 1][cluster], "--descendants", "keep")
        self.releases[night] = {each["name"]: each["released"] or 0 for each in site.json("status")["clusters"]}
        fetched = self.fetched(night)
        self.losses[night] = {task: max(self.loss(each, task) for each in own) for task, own in fetched.items()}
        notices = [line for line in said.splitlines() if line.startswith("Version")]
        wrongs = list(self.wrongs(night, fetched, said))
        losses = {task: round(loss, 3) for task, loss in self.losses[night].items()}
        return {"night": night, "outcomes": outcomes, "worst_losses": losses, "notices": notices, "wrong": wrongs}

    def fetched(self, night: int) -> dict[str, list[Path]]:
        """For each task, its devices' adapters. That of a device's first task is where its first update went."""
        folders: dict[str, list[Path]] = {}
        for index, device in enumerate(DEVICES):
            state, sent = self.site.folder / device / ".fleettune", self.site.history(device, "sent")
            clusters = [line["cluster"] for line in sent if line["night"] == sent[-1]["night"]]
            for task, cluster in zip(reversed(tasks_of(index, night)), (clusters[-1], clusters[0]), strict=False):
                folder, wanted = state / "adapters" / cluster, self.releases[night].get(cluster, 0)
                until(lambda: version_in(folder) >= wanted, 60)  # noqa: B023
                folders.setdefault(task, []).append(folder if folder.exists() else state / "adapter")
        return folders

    def loss(self, folder: Path, task: str) -> float:
        if not folder.exists():
            return self.base_losses[task]
        return Inference(self.base, import_peft(folder, self.base.config)).loss(self.fixed[task])

    def wrongs(self, night: int, fetched: dict[str, list[Path]], said: str) -> Iterator[str]:
        for task, loss in self.losses[night].items():
            right = (
                TWINS[task] if (night, task) == (CHANGED, "damage-twin") else task
            )  # the change is not confirmed yet
            if task in TWINS and any(self.loss(each, right) > self.loss(each, TWINS[right]) for each in fetched[task]):
                yield f"an adapter prefers other answers to those of {right}"
            if right == task and loss > self.base_losses[task] / 4:
                yield f"an adapter has not learnt {task}"
            before = self.losses.get(RESTORED + 1 if (night, task) == (ROLLED_BACK, "damage") else night - 1, {})
            if loss > before.get(task, np.inf) + ALLOWED_RISE:
                yield f"{task} has got worse"
        if night == ROLLED_BACK and self.losses[night]["damage"] != self.losses[RESTORED + 1]["damage"]:
            yield "the rollback has not reached the devices"
        notice = {SHUFFLED: "set aside", CHANGED: "set aside", CHANGED + 1: "answers have changed"}.get(night, "")
        if notice not in said:
            yield f"status does not say {notice!r}"


def version_in(folder: Path) -> int:
    return json.loads(facts.read_text())["version"] if (facts := folder / "release.json").exists() else 0


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--seed", default=0)
@click.option("--examples", default=200, help="Of each task, for each device and night.")
def main(folder: Path, seed: int, examples: int) -> None:
    folder.mkdir(parents=True)
    is_wrong = False
    with running_site(
        folder.resolve(), f"coordinator.held_back={Settings().most_held_back(is_small_fleet=True)}"
    ) as site:
        trial = Trial(site, seed, examples)
        for night in range(1, 11):
            figures = trial.night(night)
            print(json.dumps({"seed": seed, "examples": examples} | figures), flush=True)
            is_wrong |= bool(figures["wrong"])
    raise SystemExit(is_wrong)


if __name__ == "__main__":
    main()
