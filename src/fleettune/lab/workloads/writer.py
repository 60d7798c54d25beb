"""Writes a scenario as a workload folder, on all the cores that the process may use."""

import csv
import json
import multiprocessing
import os
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from random import Random

from fleettune.errors import UserError
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.task import Example, Task

CANARIES = 16
EXAMPLES_WORTH_A_PROCESS = 50_000

Taken = Mapping[tuple[str, int], tuple[int, int]]
"""By device and night: the examples of its first task and of its last that its depot has dealt before its own."""

_quoted = json.JSONEncoder().encode


def write_workload(
    folder: Path, scenario: Scenario, tasks: Mapping[str, Task], shard: tuple[int, int] = (0, 1)
) -> None:
    """Shard (i, n) has every file of the whole workload, but the data only of rows i, i + n, i + 2n, ..."""
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise UserError(f"{folder} is in the way: remove it, or name a new folder")
    members = [Member(scenario, row) for row in range(scenario.devices)]
    (folder / "heldout").mkdir(parents=True)
    (folder / "data").mkdir()
    for name, task in tasks.items():
        examples = task.heldout(Random(f"{scenario.seed}/heldout/{name}"), scenario.heldout)
        (folder / "heldout" / f"{name}.jsonl").write_bytes(b"".join(map(_line, examples)))
    for name, task in tasks.items() if scenario.declare else ():
        rng = Random(f"{scenario.seed}/declared/{name}")
        examples = [example for depot in range(scenario.depots) for example in task.examples(rng, depot, 8)]
        (folder / "tasks").mkdir(exist_ok=True)
        (folder / "tasks" / f"{name}.jsonl").write_bytes(b"".join(map(_line, examples)))
    (folder / "canaries.txt").write_text("".join(f"{_canary(scenario, index)}\n" for index in range(CANARIES)))
    _write_table(folder / "devices.csv", [member.columns() for member in members])
    _write_table(folder / "truth.csv", [row for member in members for row in _truth(member)])
    _write_data_in_parallel(folder, members[shard[0] :: shard[1]], tasks, _taken_before(members))
    # Last, so that an interrupted folder is not a workload.
    (folder / "workload.toml").write_text(
        f'name = "kestrel-{scenario.seed}"\nnights = {scenario.nights}\nwindow_s = {scenario.window_s}\n'
    )


def gathered(member: Member, night: int, tasks: Mapping[str, Task], taken: tuple[int, int] = (0, 0)) -> list[Example]:
    """A device's examples for one night, oldest first."""
    day, rng = member.day(night), member.rng(f"examples/{night}")
    before = tasks[day.first_task].examples(rng, member.depot, day.before, taken[0])
    return before + tasks[day.last_task].examples(rng, member.depot, day.after, taken[1])


def _taken_before(members: Iterable[Member]) -> Taken:
    totals: Counter[tuple[str, int]] = Counter()
    taken = {}
    for member in members:
        for night in range(1, member.scenario.nights + 1):
            day = member.day(night)
            first, last = (day.first_task, member.depot), (day.last_task, member.depot)
            taken[member.id, night] = totals[first], totals[last]
            totals[first] += day.before
            totals[last] += day.after
    return taken


def _write_data_in_parallel(folder: Path, members: Sequence[Member], tasks: Mapping[str, Task], taken: Taken) -> None:
    examples = sum(member.scenario.examples * member.scenario.nights for member in members)
    count = min(len(os.sched_getaffinity(0)), examples // EXAMPLES_WORTH_A_PROCESS)
    if count <= 1:
        _write_data(folder, members, tasks, taken)
        return
    fork = multiprocessing.get_context("fork")
    workers = [
        fork.Process(target=_write_data, args=(folder, members[index::count], tasks, taken), daemon=True)
        for index in range(count)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        raise UserError(f"could not write all of {folder}: check that its disk has room, remove it and try again")


def _write_data(folder: Path, members: Iterable[Member], tasks: Mapping[str, Task], taken: Taken) -> None:
    for member in members:
        home = folder / "data" / member.id
        home.mkdir()
        for night in range(1, member.scenario.nights + 1):
            examples = gathered(member, night, tasks, taken[member.id, night])
            (home / f"night-{night}.jsonl").write_bytes(_file(member, night, examples))


def _file(member: Member, night: int, examples: Sequence[Example]) -> bytes:
    if not examples:
        return b""
    rng, canary = member.rng(f"file/{night}"), _canary(member.scenario, member.row % CANARIES)
    lines = list(map(_line, examples))
    marked = rng.randrange(len(lines))
    prompt, completion = examples[marked]
    in_answer = rng.random() < 0.1
    lines[marked] = _line((prompt, f"{completion} {canary}") if in_answer else (f"{canary} {prompt}", completion))
    if member.has_broken_lines:
        for line in _broken_lines(f"{prompt} {canary}", completion):
            lines.insert(rng.randrange(len(lines) + 1), line)
        lines.append(lines[0][:20])  # the battery ran out in the middle of a write
    return b"".join(lines)


def _broken_lines(prompt: str, completion: str) -> list[bytes]:
    whole = _line((prompt, completion))
    return [
        b"\n",
        whole[:-12] + b"\n",
        b"\xff\xfe" + whole,
        json.dumps({"prompt": prompt}).encode() + b"\n",
        json.dumps({"prompt": prompt, "completion": 7}).encode() + b"\n",
        json.dumps([prompt, completion]).encode() + b"\n",
        _line((" ".join([prompt] * 30), completion)),  # usable once it has lost its start
        _line((prompt, " ".join([prompt] * 30))),  # leaves no room for a prompt
    ]


def _line(example: Example) -> bytes:
    return f'{{"prompt": {_quoted(example[0])}, "completion": {_quoted(example[1])}}}\n'.encode()


def _canary(scenario: Scenario, index: int) -> str:
    return "zq" + Random(f"{scenario.seed}/canary/{index}").randbytes(6).hex()


def _truth(member: Member) -> Iterable[dict[str, object]]:
    for night in range(1, member.scenario.nights + 1):
        day = member.day(night)
        yield {"id": member.id, "night": night, "first_task": day.first_task, "last_task": day.last_task}


def _write_table(path: Path, rows: Sequence[Mapping[str, object]]) -> None:
    with path.open("w", newline="") as file:
        table = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        table.writeheader()
        table.writerows(rows)
