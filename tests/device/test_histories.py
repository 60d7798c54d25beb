"""Seeded histories of what applications and operators do to devices, and what must hold after any of them."""

import gzip
import json
import random
import shutil
from collections import Counter
from itertools import count, islice
from pathlib import Path

import pytest

from fleettune.device import queue
from fleettune.device.disk import Disk, forget_examples
from fleettune.device.examples.database import Database, Row, one
from fleettune.model.fields import Fields
from tests.support.examples import Ledger, Machine, Numbers, numbered

QUEUE = {"add": 5, "add_a_batch": 3, "retry_a_batch": 1, "restart_the_application": 2}
FILES = {
    "append": 5,
    "new_file": 3,
    "rotate": 2,
    "compress": 1,
    "copy": 1,
    "delete": 1,
    "take_away": 1,
    "bring_back": 1,
}
REWRITES = {"sort": 2, "filter": 2, "export_a_shuffled_copy": 1}
UNTIMELY = {"copy_across_a_night": 2, "archive_after_the_next_day": 2, "change_the_token_limit": 2, "copy": 2}
NIGHTS = {"train": 6, "train_and_be_killed": 3}
RESTORES = {"back_up_the_ledger": 1, "restore_the_ledger": 1}
UNDOING = RESTORES | {"rebase": 1, "account": 3}
DISKS = {"image_the_disk": 1, "put_an_image_back": 1, "clone": 1, "lose_the_state_folder": 1}


class History:
    def __init__(self, folder: Path, seed: int, files: str) -> None:
        self.random, self.folder, self.ledger, self.numbers = random.Random(seed), folder, Ledger(), count(1)
        self.names = (f"n{index}" for index in count())
        machine = Machine(folder / "first", self.ledger, files, self.random.choice([0, 4]), self.random.randint(3, 30))
        machine.encoder = Numbers(range(7, 5000, 29) if self.random.random() < 0.3 else ())
        if self.random.random() < 0.5:
            machine.place = lambda examples, _: [f"c{examples[at][0][0] // 9 % 3}" for at in range(len(examples))]
        self.machines, self.images, self.backups, self.batches, self.log = [machine], [], [], [], []

    def run(self, weights: dict[str, int], steps: int = 60) -> None:
        for step in self.random.choices(list(weights), list(weights.values()), k=steps):
            self.machine = self.random.choice(self.machines)
            self.log.append(step)
            getattr(self, step)()
            seen = Counter(self.ledger.trained + self.ledger.held_back)
            assert max(seen.values(), default=0) <= 1, f"trained twice, after {self.log}"
        for batch in self.batches if "forget" in weights else ():
            self.retry_a_batch(batch)
        for machine in self.machines:
            self.machine = machine
            self._night()
            self._night()
            self._check_the_sum()

    def _night(self, most_legs: int = 10**6, killed: str = "") -> None:
        """Notes the lines that a state folder has seen in that folder, so that the note is lost and copied with it."""
        self.machine.night(most_legs, killed)
        with (self.machine.state / "seen").open("a") as seen:
            print(*self._present(), file=seen)

    def _present(self) -> list[int]:
        return [number for path in self.machine.data.iterdir() for number in self._read(path)]

    def _untrained(self) -> set[int]:
        seen = (path := self.machine.state / "seen").exists() and path.read_text().split()
        return set(map(int, seen or ())).difference(self.ledger.trained, self.ledger.held_back)

    def _has_parked_any(self) -> bool:
        with Database(self.machine.state).reading() as db:
            return bool(one(db, f"SELECT 1 FROM rows WHERE state = {Row.PARKED}"))

    def account(self) -> None:
        self._night(most_legs=0)
        self._night(most_legs=0)
        self._check_the_sum()

    def _check_the_sum(self) -> None:
        """Each line that was seen is in the ledger, or is shown under its file, or is shown once as vanished."""
        counts = self.machine.queue.counts()
        vanished = sum(each.pop("vanished", 0) for each in counts.values())
        for path in self.machine.data.iterdir():
            assert counts[path.name].total() == len(self._read(path)), self.log
            untrained = set(self._read(path)).difference(self.ledger.trained, self.ledger.held_back)
            assert counts[path.name]["saved"] <= len(self._read(path)) - len(untrained), f"called saved: {self.log}"
        lost = self._untrained().difference(self._present())
        assert vanished >= len(lost), f"lost in silence, after {self.log}"
        is_in_doubt = DISKS.keys() & {*self.log} or self._has_parked_any()
        assert vanished == len(lost) or is_in_doubt, f"a false alarm, after {self.log}"

    def added_on(self, machine: Machine) -> dict[int, int]:
        """The furthest state of each example whose text is in the machine's queue."""
        found = dict[int, int]()
        with Database(machine.state).reading() as db:
            for text, state in db.execute("SELECT json, state FROM texts JOIN rows ON id = row"):
                number = int(json.loads(text)["prompt"])
                found[number] = max(state, found.get(number, 0))
        return found

    def _some(self) -> list[int]:
        return list(islice(self.numbers, self.random.randint(2, 25)))

    def _a_file(self, pattern: str = "*.jsonl") -> Path:
        if not (paths := sorted(self.machine.data.glob(pattern))):
            self.machine.write(name := f"{next(self.names)}.jsonl", self._some())
            return self.machine.data / name
        return self.random.choice(paths)

    def _read(self, path: Path) -> list[int]:
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        return [int(json.loads(line)["prompt"]) for line in data.splitlines() if line.endswith(b"}")]

    def add(self) -> None:
        self.machine.queue.add(numbered(self._some()))

    def add_a_batch(self) -> None:
        self.batches.append((self.machine, next(self.names), self._some()))
        self.retry_a_batch(self.batches[-1])

    def retry_a_batch(self, batch: tuple | None = None) -> None:
        if self.batches:
            machine, name, numbers = batch or self.random.choice(self.batches)
            machine.queue.add(numbered(numbers), batch=name)

    def forget(self) -> None:
        self.machine.queue.add([])
        forget_examples(self.machine.state, waiting_too=self.random.random() < 0.5)

    def drop_the_unsure(self) -> None:
        """Never one that is untrained, which the user would lose on purpose."""
        if not (self._untrained() and self._has_parked_any()):
            self.machine.queue.settle(train=False)

    def restart_the_application(self) -> None:
        queue._writing.clear()

    def append(self) -> None:
        self.machine.append(self._a_file().name, self._some())

    def new_file(self) -> None:
        self.machine.write(f"{next(self.names)}.jsonl", self._some())

    def overwrite(self) -> None:
        self.machine.write(self._a_file().name, self._some())

    def rotate(self) -> None:
        (path := self._a_file()).rename(path.with_name(f"{path.name}.{next(self.names)[1:]}"))
        self.machine.write(path.name, self._some())

    def compress(self) -> None:
        path = self._a_file()
        path.with_name(f"{next(self.names)}.jsonl.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()

    def copy(self) -> None:
        shutil.copy2(self._a_file(), self.machine.data / f"{next(self.names)}.jsonl.1")

    def copy_across_a_night(self) -> None:
        whole, path = self._a_file().read_bytes(), self.machine.data / f"{next(self.names)}.jsonl.1"
        for size in sorted(self.random.sample(range(len(whole)), 2)):
            path.write_bytes(whole[:size])
            self.train()
        path.write_bytes(whole)

    def archive_after_the_next_day(self) -> None:
        yesterday = gzip.compress((path := self._a_file()).read_bytes())
        self.machine.write(path.name, self._some())
        path.with_name(f"{next(self.names)}.jsonl.gz").write_bytes(yesterday)

    def change_the_token_limit(self) -> None:
        encoder = Numbers(self.random.choice([(), range(7, 5000, 29), [*range(7, 5000, 29), *range(2, 5000, 3)]]))
        for machine in self.machines:
            machine.encoder = encoder

    def delete(self) -> None:
        self._a_file().unlink()

    def take_away(self) -> None:
        (path := self._a_file()).rename(self.machine.folder / f"{next(self.names)}-{path.name}")

    def bring_back(self) -> None:
        for path in self.machine.folder.glob("*.jsonl"):
            if not (place := self.machine.data / path.name.partition("-")[2]).exists():
                path.rename(place)

    def append_a_broken_line(self) -> None:
        with (path := self._a_file()).open("a") as file:
            file.write("{cut\n")
        self.machine.append(path.name, self._some())

    def mend(self) -> None:
        """Only a line that the device has reported."""
        self._night(most_legs=self.random.randint(0, 1))
        lines = "".join(json.dumps(each) + "\n" for each in numbered(self._some()[: self.random.randint(0, 2)]))
        (path := self._a_file()).write_text(path.read_text().replace("{cut\n", lines, 1))

    def change_the_fields(self) -> None:
        self.machine.fields = Fields(self.random.choice([{}, {"completion": "{completion}!"}]))

    def sort(self) -> None:
        self.machine.write((path := self._a_file()).name, sorted(self._read(path) + self._some(), key=str)[::-1])

    def filter(self) -> None:
        path = self._a_file()
        kept = [number for number in self._read(path) if self.random.random() < 0.7]
        self.machine.write(path.name, kept + self._some())

    def export_a_shuffled_copy(self) -> None:
        if self.machine.files == "unique":
            self.random.shuffle(numbers := self._read(self._a_file()) + self._some())
            self.machine.write(f"{next(self.names)}.jsonl", numbers)

    def train(self) -> None:
        self._night(self.random.choice([1, 2, 100]))

    def train_and_be_killed(self) -> None:
        killed = self.random.choice(["in mid-leg", "before sending", "before the answer"])
        self._night(self.random.randint(1, 3), killed)

    def back_up_the_ledger(self) -> None:
        self.backups.append(self.ledger.backup())

    def restore_the_ledger(self) -> None:
        if self.backups:
            self.ledger.restore(self.random.choice(self.backups), lacks_the_last_update=self.random.random() < 0.3)

    def rebase(self) -> None:
        self.ledger.rebase()

    def image_the_disk(self) -> None:
        self.images.append(self.machine.clone(self.folder / next(self.names)))

    def image_a_device(self) -> None:
        """One that has been started."""
        self.machine.queue.add([])
        Disk(self.machine.state).prepare()
        self.image_the_disk()

    def put_an_image_back(self) -> None:
        if self.images:
            shutil.rmtree(self.machine.folder)
            shutil.copytree(self.random.choice(self.images).folder, self.machine.folder)
            self.restart_the_application()

    def clone(self) -> None:
        if len(self.machines) < 3:
            self.machines.append(self.machine.clone(self.folder / next(self.names)))

    def lose_the_state_folder(self) -> None:
        self.machine.wipe()


SCENARIOS = {
    "queue": (QUEUE | NIGHTS | RESTORES, "append", False),
    "queue_with_old_and_cloned_disks": (QUEUE | NIGHTS | RESTORES | DISKS, "append", True),
    "files": (FILES | QUEUE | NIGHTS | RESTORES, "append", False),
    "files_with_old_and_cloned_disks": (
        {"append": 5, "new_file": 3, "add": 2} | NIGHTS | RESTORES | DISKS,
        "append",
        True,
    ),
    "rotated_files_with_lost_disks": (
        FILES | NIGHTS | {"copy": 0, "take_away": 0, "lose_the_state_folder": 1},
        "append",
        True,
    ),
    "mended_files": (
        {"append_a_broken_line": 5, "mend": 4, "change_the_fields": 2, "new_file": 1, "rotate": 1} | NIGHTS,
        None,
        True,
    ),
    "mended_files_with_restores": (
        {"append_a_broken_line": 5, "mend": 4, "change_the_fields": 2} | NIGHTS | RESTORES,
        "append",
        True,
    ),
    "rewritten_files": ({"append": 3, "new_file": 1} | REWRITES | NIGHTS | RESTORES, "append", True),
    "unique_lines_with_old_and_lost_disks": (
        {"append": 3, "new_file": 2} | REWRITES | NIGHTS | DISKS | {"clone": 0},
        "unique",
        True,
    ),
    "unique_lines": (FILES | REWRITES | NIGHTS | RESTORES, "unique", False),
    "overwritten_files": ({"overwrite": 6, "new_file": 1} | NIGHTS | UNDOING, "replace", False),
    "untimely_copies": (FILES | UNTIMELY | NIGHTS | UNDOING, "append", True),
    "untimely_copies_of_unique_lines": (FILES | REWRITES | UNTIMELY | NIGHTS | UNDOING, "unique", True),
    "untimely_copies_of_overwritten_files": ({"overwrite": 3} | UNTIMELY | NIGHTS | UNDOING, "replace", True),
    "untimely_copies_with_no_restore": (FILES | UNTIMELY | NIGHTS | {"account": 3}, "append", False),
    "rotated_files_with_old_disks": (
        {"append": 6, "rotate": 3, "compress": 1, "image_a_device": 2, "put_an_image_back": 2} | NIGHTS | UNDOING,
        "append",
        True,
    ),
    "dropped_lines": ({"append": 2, "drop_the_unsure": 5} | REWRITES | NIGHTS | UNDOING, "append", True),
    "erased_batches": ({"add_a_batch": 5, "retry_a_batch": 4, "forget": 3} | NIGHTS | UNDOING, "append", True),
    "erased_batches_with_clones": (
        {"add_a_batch": 4, "retry_a_batch": 4, "forget": 3} | NIGHTS | {"clone": 1},
        "append",
        True,
    ),
}


def check(folder: Path, scenario: str, seed: int) -> Counter[int]:
    weights, files, may_be_unsure = SCENARIOS[scenario]
    (history := History(folder, seed, files)).run(weights)
    done = Counter(history.ledger.trained + history.ledger.held_back)
    assert max(done.values()) == 1, "trained twice"
    for machine, _, numbers in history.batches if "forget" in weights else ():
        assert history.added_on(machine).keys() | done >= {*numbers}, f"not added again, after {history.log}"
    for machine in history.machines:
        history.machine, added = machine, history.added_on(machine)
        assert may_be_unsure or not machine.counts["unsure"], f"some are unsure, after {history.log}"
        parked = {number for number, state in added.items() if state == Row.PARKED}
        left = {*history._present(), *added} - done.keys() - machine.encoder.too_long
        assert left <= parked and len(parked) <= machine.counts["unsure"], f"never trained, after {history.log}"
    return done


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_no_example_is_trained_twice_or_lost_in_silence(tmp_path, scenario, seed):
    assert check(tmp_path, scenario, seed).total()
