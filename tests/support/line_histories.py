"""Random histories of followed files and of disks, in which each line has a true identity that no device can see."""

import gzip
import json
import os
import random
import shutil
from collections import Counter
from itertools import count
from pathlib import Path
from typing import NamedTuple

from fleettune.model.fields import Fields

FEWEST_LINES = 5
"""A file that begins with all of a shorter one may do so by chance, which the manual gives as a limit."""
GROWING = {"append": 6, "new_file": 2, "rotate": 3, "compress": 1, "copy": 1, "delete": 1, "change_the_fields": 1}
EDITS = {"correct": 1, "trim": 1, "sort": 1, "filter": 1, "mend": 1, "copy_a_part": 1, "copy_sorted": 1, "rename": 1}
OVERWRITING = {"overwrite": 6, "new_file": 1, "rotate": 2, "compress": 1, "copy": 1, "change_the_fields": 1}
FIELDS = [{}, {"completion": "{completion}!"}, {"system": "completion", "completion": "completion"}]
_clock = count(1)


class Line(NamedTuple):
    who: int
    content: int
    is_broken: bool = False
    correction: str = ""

    def spelt(self) -> str:
        feedback = {"correction": self.correction} if self.correction else {}
        text = json.dumps({"prompt": str(self.content), "completion": "yes", "timestamp": self.who} | feedback)
        return f"{text[:-1] if self.is_broken else text}\n"


class Folder:
    """An application's files. With `kinds`, its lines are drawn from so many stock ones, and otherwise all differ."""

    def __init__(self, path: Path, dice: random.Random, kinds: int, numbers: count) -> None:
        self.path, self._dice, self._kinds, self._numbers = path, dice, kinds, numbers
        self.fields = dict[str, str]()

    def names(self) -> list[str]:
        return sorted(path.name for path in self.path.glob("[!.]*"))

    def read(self, name: str) -> list[Line]:
        data = (self.path / name).read_bytes()
        texts = (gzip.decompress(data) if name.endswith(".gz") else data).decode().splitlines()
        records = [(json.loads(text.removesuffix("}") + "}"), not text.endswith("}")) for text in texts]
        return [
            Line(each["timestamp"], int(each["prompt"]), is_broken, each.get("correction", ""))
            for each, is_broken in records
        ]

    def sound(self, name: str) -> list[int]:
        return [line.who for line in self.read(name) if not line.is_broken]

    def write(self, name: str, lines: list[Line]) -> None:
        if sum(not line.is_broken for line in lines) >= FEWEST_LINES:
            data = "".join(line.spelt() for line in lines).encode()
            (self.path / name).write_bytes(gzip.compress(data) if name.endswith(".gz") else data)
            os.utime(self.path / name, (now := next(_clock), now))

    def _fresh(self, most: int = 20) -> list[Line]:
        whos = [next(self._numbers) for _ in range(self._dice.randint(FEWEST_LINES + 1, most))]
        lines = [Line(who, self._dice.randrange(self._kinds) if self._kinds else who) for who in whos]
        if self._dice.random() < 0.2:
            lines[2] = lines[2]._replace(is_broken=True)
        return lines

    def _new_name(self, ending: str = ".jsonl") -> str:
        return f"{next(self._numbers)}{ending}"

    def _any(self) -> tuple[str, list[Line]]:
        if not self.names():
            self.new_file()
        name = self._dice.choice(self.names())
        return name, self.read(name)

    def append(self) -> None:
        name, lines = self._any()
        self.write(name, lines + self._fresh())

    def new_file(self) -> None:
        self.write(self._new_name(), self._fresh())

    def overwrite(self) -> None:
        self.write(self._any()[0], self._fresh())

    def rotate(self) -> None:
        """As logrotate does, keeping two."""
        for older, newer in ("day.jsonl.2", "day.jsonl.1"), ("day.jsonl.1", "day.jsonl"):
            if (self.path / newer).exists():
                (self.path / newer).replace(self.path / older)
        self.write("day.jsonl", self._fresh())

    def rename(self) -> None:
        (self.path / self._any()[0]).rename(self.path / "moving")
        is_packed = (self.path / "moving").read_bytes().startswith(b"\x1f\x8b")
        (self.path / "moving").rename(self.path / self._new_name(".jsonl.gz" if is_packed else ".jsonl"))

    def compress(self) -> None:
        name, lines = self._any()
        self.write(self._new_name(".jsonl.gz"), lines)
        (self.path / name).unlink()

    def copy(self) -> None:
        self.write(self._new_name(), self._any()[1])

    def delete(self) -> None:
        (self.path / self._any()[0]).unlink()

    def change_the_fields(self) -> None:
        self.fields = self._dice.choice(FIELDS)

    def correct(self) -> None:
        name, lines = self._any()
        who = next(self._numbers)
        lines[self._dice.randrange(len(lines))] = Line(who, who)
        self.write(name, lines)

    def give_feedback(self) -> None:
        """A correction is a new example."""
        name, lines = self._any()
        who, place = next(self._numbers), self._dice.randrange(len(lines))
        lines[place] = lines[place]._replace(who=who, correction=f"no {who}")
        self.write(name, lines)

    def trim(self) -> None:
        name, lines = self._any()
        self.write(name, lines[len(lines) // 2 :])

    def sort(self) -> None:
        name, lines = self._any()
        self.write(name, self._shuffled(lines))

    def filter(self) -> None:
        name, lines = self._any()
        self.write(name, [line for line in lines if self._dice.random() < 0.7])

    def mend(self) -> None:
        name, lines = self._any()
        self.write(name, [line._replace(is_broken=False) for line in lines])

    def copy_a_part(self) -> None:
        _, lines = self._any()
        self.write(self._new_name(), lines[: len(lines) // 2])

    def copy_sorted(self) -> None:
        self.write(self._new_name(), self._shuffled(self._any()[1]))

    def _shuffled(self, lines: list[Line]) -> list[Line]:
        return self._dice.sample(lines, len(lines))


class Revealing(Fields):
    """Gives the encoder a line's true identity in place of its prompt. What a line is known by stays as it is."""

    def read(self, record, is_queued=False):
        line = super().read(record, is_queued)
        return line._replace(example={"prompt": str(record["timestamp"])})


def replace_folder(folder: Path, image: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(image, folder, symlinks=True)


def doubled(trained: list[int]) -> list[int]:
    return [who for who, times in Counter(trained).items() if times > 1]
