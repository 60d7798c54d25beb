"""What only the scorer may know of a workload: each device's task, each task's examples, and those held out."""

import csv
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

from fleettune.errors import UserError
from fleettune.lab.workloads.spec import night_files
from fleettune.model import shapes
from fleettune.model.tokens import Encoded, Encoder


class Example(NamedTuple):
    prompt: str
    completion: str
    whole: shapes.Example | None = None
    """Where those two are only its gist."""

    def encode(self, encoder: Encoder) -> Encoded | None:
        return encoder.encode_example(self.whole) if self.whole else encoder.encode(self.prompt, self.completion)


class Day(NamedTuple):
    device: str
    night: int
    first_task: str
    last_task: str


class Placing(NamedTuple):
    """The cluster where most of a task's devices ended a night."""

    cluster: str | None
    in_cluster: int
    devices: int


def read_days(workload: Path) -> list[Day]:
    try:
        with (workload / "truth.csv").open(newline="") as file:
            rows = list(csv.DictReader(file))
        return [Day(row["id"], int(row["night"]), row["first_task"], row["last_task"]) for row in rows]
    except (OSError, KeyError, ValueError, TypeError) as error:
        raise UserError(f"Cannot read truth.csv in {workload} ({error}): name a whole workload.") from error


def read_examples(path: Path) -> list[Example]:
    """The lines that parse. A missing file has none."""
    return list(_parsed(path.read_bytes().splitlines())) if path.is_file() else []


def _parsed(lines: Sequence[bytes]) -> Iterator[Example]:
    for line in lines:
        try:
            fields = json.loads(line.decode())
        except (ValueError, RecursionError):
            continue
        if isinstance(fields, dict) and (example := shapes.example_of(fields)):
            yield Example(*shapes.texts_of(example), None if "prompt" in example else example)


def encoded(encoder: Encoder, examples: Sequence[Example]) -> list[Encoded]:
    return [tokens for example in examples if (tokens := example.encode(encoder))]


class Truth:
    def __init__(self, workload: Path, encoder: Encoder) -> None:
        self._workload, self._encoder = workload, encoder
        self.days = read_days(workload)

    @cached_property
    def heldout(self) -> dict[str, list[Example]]:
        tasks = sorted({task for day in self.days for task in (day.first_task, day.last_task)})
        heldout = {task: self._usable(self._workload / "heldout" / f"{task}.jsonl") for task in tasks}
        for task, examples in heldout.items():
            if not examples:
                raise UserError(f"{self._workload} has no usable example in heldout/{task}.jsonl: add some.")
        return heldout

    def placings(self, night: int, devices: Mapping[str, Any]) -> dict[str, Placing]:
        """Where each task's devices were placed. `devices` is that night's, from `report.json`."""
        ended = defaultdict(list)
        for day in self.days:
            if day.night == night:
                ended[day.last_task].append(devices.get(day.device, {}).get("cluster"))
        placings = {}
        for task, clusters in sorted(ended.items()):
            [(cluster, count)] = Counter(filter(None, clusters)).most_common(1) or [(None, 0)]
            placings[task] = Placing(cluster, count, len(clusters))
        return placings

    def gathered(self, day: Day) -> dict[str, list[Encoded]]:
        """A device's usable examples of one night, by task."""
        examples = (each for path in self.files(day) for each in read_examples(path))
        usable = [(each, ids) for each in examples if (ids := each.encode(self._encoder))]
        change = self._change_of_task([example for example, _ in usable], day)
        tokens = [ids for _, ids in usable]
        return {day.first_task: tokens[:change], day.last_task: tokens[change:]}

    def files(self, day: Day) -> list[Path]:
        return night_files(self._workload / "data" / day.device, day.night)

    def _usable(self, path: Path) -> list[Example]:
        return [example for example in read_examples(path) if example.encode(self._encoder)]

    def _change_of_task(self, examples: Sequence[Example], day: Day) -> int:
        """A workload does not say at which line a device drifts, so take the likeliest, by naive Bayes on its words."""
        if day.first_task == day.last_task:
            return 0
        first, last = self._word_counts[day.first_task], self._word_counts[day.last_task]
        ratio = first.total() / last.total()
        odds = [sum(math.log((first[w] + ratio) / (ratio * (last[w] + 1))) for w in _words(e)) for e in examples]
        evidence = [0.0, *accumulate(odds)]
        return evidence.index(max(evidence))

    @cached_property
    def _word_counts(self) -> dict[str, Counter[tuple[str, str]]]:
        return {task: Counter(w for e in examples for w in _words(e)) for task, examples in self.heldout.items()}


def _words(example: Example) -> Iterator[tuple[str, str]]:
    """Tasks may share their prompts, so each word of the prompt brings the completion too, alone and as a pair."""
    for word in example.prompt.split():
        yield from (("in a prompt", word), (example.completion, word))
        yield from (("in a completion", answer) for answer in example.completion.split())
