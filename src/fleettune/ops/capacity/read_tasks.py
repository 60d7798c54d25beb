"""Reads `plan --task` and `--share`: each task's lengths, as they are given or from a sample of its data."""

import re
from collections.abc import Callable, Sequence
from pathlib import Path

from fleettune.device.examples.encoding import Examples
from fleettune.device.examples.files import read_file, why_unreadable
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import Encoder
from fleettune.ops.capacity.workload import Task

_LENGTHS = re.compile(r"(\d+),(\d+)(?:,(\d+))?")


def task_of_lengths(name: str, prompt: int, completion: int, instruction: int = 0) -> Task:
    if not (prompt and completion):
        raise UserError(f"The task {name} needs a token at least in its prompt, and one in its completion.")
    if instruction >= prompt:
        raise UserError("An instruction is a part of the prompt: make it shorter than the prompt.")
    return Task(name, prompt=prompt, completion=completion, instruction=instruction, longest=prompt + completion)


def read_tasks(
    tasks: Sequence[str], shares: Sequence[str], fields: Fields, encoder: Callable[[], Encoder]
) -> tuple[Task, ...]:
    """Returns the tasks of these options. Those with no share of the devices divide what is left."""
    read = {}
    for name, _, source in (each.partition("=") for each in tasks):
        if not (name and source):
            raise UserError(f"Cannot read --task {name!r}: write NAME=FILE, or NAME=PROMPT,COMPLETION in tokens.")
        if name in read:
            raise UserError(f"The task {name} is given twice: give each once.")
        if lengths := _LENGTHS.fullmatch(source):
            read[name] = task_of_lengths(name, *map(int, lengths.groups("0")))
        else:
            read[name] = _task_of_sample(name, Path(source), fields, encoder())
    given = dict(_share(each, list(read)) for each in shares)
    left, others = 1 - sum(given.values()), len(read) - len(given)
    is_whole = left > 0.001 if others else abs(left) <= 0.011
    if not is_whole:
        raise UserError("The tasks' shares must add up to 1: correct --share, or leave a part for those without one.")
    return tuple(task._replace(share=given.get(name) or left / others) for name, task in read.items())


def _share(assignment: str, names: list[str]) -> tuple[str, float]:
    name, _, share = assignment.partition("=")
    if name not in names:
        raise UserError(f"--share names {name!r}, which no --task does: correct it.")
    if not re.fullmatch(r"\d*\.?\d+", share) or not 0 < float(share) <= 1:
        raise UserError(f"Cannot read --share {assignment!r}: give a share of the devices, as in {name}=0.25.")
    return name, float(share)


def _task_of_sample(name: str, path: Path, fields: Fields, encoder: Encoder) -> Task:
    try:
        examples = Examples.of((record for _, record in read_file(path, fields)), encoder, fields.ignored)
    except OSError as error:
        raise UserError(
            f"{why_unreadable(str(path), error)}: name a file, or write {name}=PROMPT,COMPLETION."
        ) from None
    if not len(examples):
        raise UserError(f"{path} has no usable example: `fleettune check {path}` says why.")
    layouts = [batch.layout for batch in examples.batches(0, len(examples), Recipe.batch, examples.tokens)]
    shared = sum(layout.example_positions - layout.positions for layout in layouts)
    return Task(
        name,
        prompt=examples.mean_positions + 1 - examples.mean_answer,
        completion=examples.mean_answer,
        instruction=shared / max(len(examples) - len(layouts), 1),
        longest=examples.longest,
    )
