"""Millions of distinct examples of real text: the next line of the source files that are installed on this machine.

A depot is a run of neighbouring files, so a package or a part of one. Held-out lines come from files of their own.
"""

import re
import sys
import sysconfig
import zlib
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from pathlib import Path
from random import Random

from fleettune.errors import UserError
from fleettune.lab.workloads.task import Example, Task

LONGEST_LINE = 100
HELDOUT_ONE_FILE_IN = 25

TASKS = ("python", "c", "prose")
SHARES = {"python": 0.6, "c": 0.25, "prose": 0.15}
INSTRUCTIONS = {"python": "Add a line of Python.", "c": "Add a line of C.", "prose": "Add a line of text."}
PREAMBLE = "You work for a large company. Read the text below with care, and keep the answer as short as you can."
"""Before an instruction, this makes it about half of an example."""
HELDOUT = 8000

_FIVE_WORDS = re.compile(r"[a-z,.](?: [A-Za-z,.']+){4}")


class DealtTask:
    """Each depot deals its shuffled examples to its devices in turn, and repeats none until they run out."""

    def __init__(self, training: Sequence[Example], heldout: Sequence[Example], seed: int, depots: int) -> None:
        self._heldout, self.size = heldout, len(training)
        ends = [len(training) * depot // depots for depot in range(depots + 1)]
        self._depots = [list(training[start:end]) for start, end in pairwise(ends)]
        for examples in self._depots:
            Random(seed).shuffle(examples)

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        examples = self._depots[depot]
        return [examples[index % len(examples)] for index in range(taken, taken + count)]

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return rng.sample(self._heldout, min(count, len(self._heldout)))


def load(name: str, seed: int, depots: int, folders: Sequence[Path] = ()) -> Task:
    training, heldout = _corpus(tuple(folders or installed_folders()))[name]
    if len(training) < depots or not heldout:
        raise UserError(f"found too little source for the task {name}: leave it out of --tasks, or give --code-folder")
    return DealtTask(training, heldout, seed, depots)


def installed_folders() -> list[Path]:
    """This environment's packages, those of the Python beneath it, the standard library and the C headers."""
    beneath = sysconfig.get_path("purelib", vars={"base": sys.base_prefix})
    return [
        Path(name) for name in (sysconfig.get_path("purelib"), beneath, sysconfig.get_path("stdlib"), "/usr/include")
    ]


@cache
def _corpus(folders: tuple[Path, ...]) -> dict[str, tuple[list[Example], list[Example]]]:
    """Each task's examples for training, in the order of their files, and those held out. None appears twice."""
    found: dict[str, tuple[dict[Example, None], dict[Example, None]]] = {task: ({}, {}) for task in TASKS}
    for name, path in _source_files(folders):
        language = "python" if path.suffix == ".py" else "c"
        is_heldout = zlib.crc32(name.encode()) % HELDOUT_ONE_FILE_IN == 0
        for example in _line_pairs(path):
            found["prose" if _FIVE_WORDS.search(example[1]) else language][is_heldout][example] = None
    return {
        task: (list(training), [example for example in heldout if example not in training])
        for task, (training, heldout) in found.items()
    }


def _source_files(folders: Sequence[Path]) -> list[tuple[str, Path]]:
    """A package that is installed twice counts once, or one copy's lines would give away the other's."""
    files: dict[str, Path] = {}
    for folder in folders:
        for path in folder.rglob("*"):
            name = path.relative_to(folder).as_posix()
            if path.suffix in (".py", ".c", ".h") and "site-packages/" not in name and path.is_file():
                files.setdefault(name, path)
    return sorted(files.items())


def _line_pairs(path: Path) -> Iterator[Example]:
    lines = filter(None, (" ".join(line.split()) for line in path.read_text("utf-8", "ignore").splitlines()))
    return (pair for pair in pairwise(lines) if len(pair[0]) <= LONGEST_LINE >= len(pair[1]))
