"""Learning from thumbs and corrections, with real servers, real devices and the shipped settings.

    python -m benchmarks.quality.feedback DATA FOLDER [--corrected 0.3] [--seed 0]

DATA has banking77's train.csv and test.csv (PolyAI; Casanueva et al., 2020; CC BY 4.0). The small model learns a first
release from 1,200 labelled examples. On each of two nights the release answers 4,000 new prompts, and the devices get
a thumb for each, made from the labels, of which a tenth are wrong. A last night has only thumbs-down.
Prints one line of JSON, with the share of the 3,080 test prompts that each night's release answers exactly.
"""

import csv
import json
from pathlib import Path

import click
import numpy as np

from fleettune.device.queue import Queue
from fleettune.model.adapter import Adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.marking import Marker, Question, finished, grouped
from fleettune.model.tokens import Encoder
from tests.support.site import FLEETTUNE, Site, running_site

DEVICES, LABELLED, NIGHT, WRONG_THUMBS, LONGEST_ANSWER = 8, 1200, 4000, 0.1, 20
FIELDS = {"verdict": "thumbs", "correction": "fixed"}

Pair = tuple[str, str]


@click.command()
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--corrected", default=0.0, help="The share of the thumbs-down on wrong answers that give the right one.")
@click.option("--seed", default=0)
def main(data: Path, folder: Path, corrected: float, seed: int) -> None:
    random, train, test = np.random.default_rng(seed), read(data / "train.csv"), read(data / "test.csv")
    pool = [train[index] for index in random.permutation(len(train))]
    folder.mkdir(parents=True)
    with running_site(folder, command=[*FLEETTUNE]) as site:  # a copy of the command, for the shipped settings
        site.write("sample.jsonl", pool[:100])
        site.run("task", "intent", "sample.jsonl")
        for device in range(DEVICES):
            site.start(f"d{device}", "device", "--join", site.run("enroll", f"d{device}"), "--state", f"d{device}")
            site.wait_for(f"d{device}", "Waiting for a round")
        site.run("epochs", "intent", 3)
        releases = [night(site, 0, [{"prompt": prompt, "completion": label} for prompt, label in pool[:LABELLED]])]
        site.run("epochs", "intent", 1)
        for number in 1, 2:
            asked = pool[LABELLED + (number - 1) * NIGHT :][:NIGHT]
            given = zip(asked, answers(releases[-1], asked), strict=True)
            releases.append(night(site, number, [rated(*each, corrected, random) for each in given]))
        complaints = [{"prompt": prompt, "completion": "card arrival", "thumbs": "down"} for prompt, _ in pool[-400:]]
        last, status = night(site, 3, complaints), site.json("status")
    right = [
        np.mean([x == label for x, (_, label) in zip(answers(each, test), test, strict=True)]) for each in releases
    ]
    is_unchanged = all(np.array_equal(x, y) for key in last for x, y in zip(last[key], releases[-1][key], strict=True))
    figures = {"seed": seed, "corrected": corrected, "right": [round(100 * each, 1) for each in right]}
    print(json.dumps(figures | {"thumbs_down_changed_no_weight": is_unchanged, "feedback": status.get("feedback")}))


def read(path: Path) -> list[Pair]:
    with path.open() as file:
        return [(row["text"].strip(), row["category"].replace("_", " ").lower()) for row in csv.DictReader(file)]


def rated(pair: Pair, answer: str, corrected: float, random: np.random.Generator) -> dict[str, str]:
    """The line that an application would log."""
    (prompt, label), (flip, correct) = pair, random.random(2)
    is_up = (answer == label) != (flip < WRONG_THUMBS)
    line = {"prompt": prompt, "completion": answer, "thumbs": "up" if is_up else "down"}
    return line | ({"fixed": label} if not is_up and answer != label and correct < corrected else {})


def night(site: Site, number: int, lines: list[dict[str, str]]) -> Adapter:
    """Deals the lines out to the devices, and runs a round. Returns the release after it."""
    for device in range(DEVICES):
        Queue(site.folder / f"d{device}").add(lines[device::DEVICES], task="intent", fields=FIELDS)
    site.run("open", "--wait")
    site.run("export", "intent", f"release-{number}")
    return import_peft(site.folder / f"release-{number}", BaseModel(SMALL_MODEL).config)


def answers(adapter: Adapter, pairs: list[Pair]) -> list[str]:
    """The likeliest token each time. The labels only save time, as drafts that are checked."""
    marker, encoder = Marker(BaseModel(SMALL_MODEL), adapter), Encoder(SMALL_MODEL)
    encoded = (encoder.encode(prompt, label) for prompt, label in pairs)
    questions, written = [Question(each.ids, each.answer, (), LONGEST_ANSWER) for each in encoded], {}
    for group in grouped(questions, marker.config):
        marks = finished(marker.marking([questions[index] for index in group], encoder.end_ids()))
        written |= {index: encoder.decode(mark.written) for index, mark in zip(group, marks, strict=True)}
    return [written[index] for index in range(len(pairs))]


if __name__ == "__main__":
    main()
