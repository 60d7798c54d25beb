"""Runs many seeds of `tests/device/test_lines_at_random.py`, and prints any that fails.

python -m benchmarks.data.histories FIRST_SEED SEEDS

`forked` counts the histories in which `append` was untrue: a file and its copy both grew before either was read, and
only their common beginning was trained twice.
"""

import json
import logging
import os
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations
from pathlib import Path

from tests.device.test_lines_at_random import SCENARIOS, History
from tests.support.line_histories import doubled


class NotingForks(History):
    def __init__(self, folder: Path, seed: int, scenario: str) -> None:
        super().__init__(folder, seed, scenario)
        self._read, self._forked = set[int](), set[int]()

    def _train(self, most_legs: int = 10**6, killed: str = "") -> None:
        files = [self._files.sound(name) for name in self._files.names()]
        for one, other in combinations(map(set, files), 2):
            if one - other and other - one:
                self._forked |= (one & other) - self._read
        if killed != "before its list":
            self._read.update(*files)
        super()._train(most_legs, killed)

    def has_doubled_only_forks(self) -> bool:
        twice = set(doubled(self._ledger.trained + self._ledger.held_back))
        return bool(twice) and twice <= self._forked


def trial(scenario: str, seed: int) -> Counter[str]:
    logging.disable()
    with tempfile.TemporaryDirectory() as folder:
        history = NotingForks(Path(folder), seed, scenario)
        try:
            return history.run() + Counter(histories=1)
        except AssertionError as error:
            if scenario == "append" and history.has_doubled_only_forks():
                return Counter(forked=1)
            print(scenario, seed, error, flush=True)
            return Counter(failed=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name in SCENARIOS:
            sums = sum(processes.map(partial(trial, name), range(first, first + count)), Counter[str]())
            print(json.dumps({"scenario": name, **sums}), flush=True)
