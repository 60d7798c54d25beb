"""The ways in which an application gives its examples to a device."""

import random
import shutil
from pathlib import Path

from tests.promises.rig import disks, habits
from tests.promises.rig.shell import Operator


class Files:
    """A folder that the device follows."""

    def __init__(self, device: str, operator: Operator) -> None:
        self._device, self._operator, self.folder = device, operator, Path("data", device)
        self.folder.mkdir(parents=True)
        self._batches: list[Path] = []

    @property
    def options(self) -> list:
        """For `fleettune device`."""
        return ["--data", self.folder]

    def give(self, lines: bytes, file: str, dice: random.Random) -> None:
        habits.append(self.folder, lines, file)

    def give_again(self) -> None:
        """After the device has lost its disk, or got an old one."""

    def copy_for(self, twin: str) -> "Files":
        """The application on a clone of the machine. It goes on to use the same names for other examples."""
        copy = type(self)(twin, self._operator)
        shutil.copytree(self.folder, copy.folder, dirs_exist_ok=True)
        copy._batches = list(self._batches)
        return copy


class UniqueFiles(Files):
    """The application also keeps each file sorted, and now and then leaves a copy of half of it."""

    @property
    def options(self) -> list:
        return [*super().options, "--files", "unique"]

    def give(self, lines: bytes, file: str, dice: random.Random) -> None:
        before = path.read_bytes() if (path := self.folder / file).exists() else b""
        super().give(lines, file, dice)
        every = sorted(path.read_bytes().splitlines(keepends=True))
        path.write_bytes(b"".join(every))
        if not path.read_bytes().startswith(before):
            self._operator.note(rewritten=self._device, lines=len(every), is_sorted=True)
        if dice.random() < 0.5:
            path.with_name(f"copy-{self._operator.night}-{file}").write_bytes(b"".join(every[::2]))


class Queue(Files):
    """`fleettune add`, which the application retries once. It keeps its batches, and can add them all again."""

    @property
    def options(self) -> list:
        return []

    def give(self, lines: bytes, file: str, dice: random.Random) -> None:
        if lines:
            self._batches.append(batch := Path("batches", self._device, f"{len(self._batches)}.jsonl"))
            batch.parent.mkdir(parents=True, exist_ok=True)
            batch.write_bytes(lines)
            self._deliver(batch)
            self._deliver(batch)

    def give_again(self) -> None:
        for batch in self._batches:
            self._deliver(batch)

    def _deliver(self, batch: Path) -> None:
        self._operator.run("add", batch, "--state", disks.of_device(self._device), "--batch", batch.stem)


class Inbox(Queue):
    """The same, by files that are renamed into the device's inbox."""

    @property
    def options(self) -> list:
        return ["--inbox", self.folder]

    def _deliver(self, batch: Path) -> None:
        (draft := self.folder / ".draft").write_bytes(batch.read_bytes())
        draft.rename(self.folder / batch.name)


KINDS = {"files": Files, "queue": Queue, "inbox": Inbox, "unique": UniqueFiles}
