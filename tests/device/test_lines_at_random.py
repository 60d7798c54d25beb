"""In no history of edits, rotations, kills and lost disks is a line trained twice, wrongly called saved, or left out
with no word, as long as what the user has said of the files is true. `benchmarks/data/histories.py` runs many more."""

import random
from collections import Counter
from itertools import count
from pathlib import Path

import pytest

from tests.support.examples import Machine
from tests.support.line_histories import EDITS, GROWING, OVERWRITING, Folder, Revealing, doubled, replace_folder

NIGHTS = {"night": 7, "night_that_is_cut_short": 4}
DISKS = {"lose_the_disk": 1, "image_the_disk": 1, "put_an_old_disk_back": 1}
CLONES = {"clone": 1}
SCENARIOS = {
    "nothing said, distinct lines": (None, 0, GROWING | EDITS | CLONES | {"drop_the_unsure": 1}),
    "nothing said, stock lines": (None, 20, GROWING | EDITS | CLONES),
    "nothing said, some repeats": (None, 1000, GROWING | EDITS | CLONES),
    "unique": ("unique", 0, GROWING | EDITS | CLONES),
    "append": ("append", 20, GROWING),
    "replace": ("replace", 20, OVERWRITING),
    "nothing said, with feedback": (None, 20, GROWING | EDITS | {"give_feedback": 6}),
    "unique, with feedback": ("unique", 0, GROWING | EDITS | {"give_feedback": 6}),
    "append, with feedback": ("append", 20, GROWING | {"give_feedback": 6, "copy": 0, "change_the_fields": 0}),
}


class History:
    def __init__(self, folder: Path, seed: int, scenario: str) -> None:
        self._folder, self._dice, self._numbers = folder, random.Random(seed), count(1000)
        files, self._kinds, self._steps = SCENARIOS[scenario]
        first = Machine(folder / "first", files=files, held_back=self._dice.choice([0, 2]))
        first.leg_size = self._dice.randint(4, 30)
        self._machines = [(first, Folder(first.data, self._dice, self._kinds, self._numbers))]
        self._ledger, self._images, self._log = first.ledger, list[Path](), list[str]()
        self.sums = Counter[str]()

    def run(self, steps: int = 50) -> Counter[str]:
        weights = self._steps | NIGHTS | DISKS
        for step in self._dice.choices(list(weights), list(weights.values()), k=steps):
            self._machine, self._files = self._dice.choice(self._machines)
            self._log.append(step)
            (getattr(self, step, None) or getattr(self._files, step))()
        for pair in self._machines:
            self._machine, self._files = pair
            self.night()
        return self.sums + Counter(trained=len(self._ledger.trained))

    def night(self) -> None:
        self._train()
        done = self._check()
        untrained = {who for name in self._files.names() for who in self._files.sound(name)} - done
        self.sums["asked"] += bool(self._machine.counts["unsure"])
        if not self._kinds:
            assert not untrained, f"a line that equals no other is not trained, after {self._log}"

    def night_that_is_cut_short(self) -> None:
        killed = self._dice.choice(["", "before its list", "in mid-leg", "before sending", "before the answer"])
        self._train(self._dice.randint(1, 3), killed)
        self._check()

    def _train(self, most_legs: int = 10**6, killed: str = "") -> None:
        self._machine.fields = Revealing(self._files.fields)
        self._machine.night(most_legs, killed)

    def _check(self) -> set[int]:
        """What the application is told that it still owes, it must be told of each line that no update has."""
        done = self._ledger.trained + self._ledger.held_back
        assert not doubled(done), f"trained twice, after {self._log}"
        backlog, shown = self._machine.backlog, self._machine.queue.counts()
        to_hold, progress = len(backlog.held_back), backlog.progress()
        for name in self._files.names():
            lines, own = self._files.sound(name), progress[name]
            untrained = len(set(lines).difference(done))
            assert own.acknowledged <= len(lines) - untrained, f"called saved, after {self._log}"
            assert own.usable - own.acknowledged - own.skipped + to_hold >= untrained, f"no word, after {self._log}"
            assert shown[name].total() - shown[name]["vanished"] == len(lines), f"miscounted, after {self._log}"
        return set(done)

    def drop_the_unsure(self) -> None:
        self.night()
        self._machine.queue.settle(train=False)

    def lose_the_disk(self) -> None:
        self._machine.wipe()

    def image_the_disk(self) -> None:
        self._machine.queue.add([])
        self._images.append(self._folder / str(next(self._numbers)))
        replace_folder(self._images[-1], self._machine.state)

    def put_an_old_disk_back(self) -> None:
        if self._images:
            replace_folder(self._machine.state, self._dice.choice(self._images))

    def clone(self) -> None:
        if len(self._machines) < 3:
            clone = self._machine.clone(self._folder / str(next(self._numbers)))
            self._machines.append((clone, Folder(clone.data, self._dice, self._kinds, self._numbers)))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_no_line_is_trained_twice_or_called_saved_or_left_out_with_no_word(tmp_path, scenario, seed):
    assert History(tmp_path, seed, scenario).run()["trained"]


def test_copies_that_grow_apart_as_the_fields_change_train_their_untrained_beginning_once(tmp_path):
    assert History(tmp_path, 106, "append").run()["trained"]


def test_a_copy_that_is_read_between_two_longer_ones_and_then_grows_has_its_beginning_trained_once(tmp_path):
    assert History(tmp_path, 177, "append").run()["trained"]
