"""Runs many seeds of `tests/device/test_lines_at_random.py`, and prints any that fails.

python -m benchmarks.data.histories FIRST_SEED SEEDS
"""

import json
import logging
import os
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.device.test_lines_at_random import SCENARIOS, History


def trial(scenario: str, seed: int) -> Counter[str]:
    logging.disable()
    with tempfile.TemporaryDirectory() as folder:
        try:
            return History(Path(folder), seed, scenario).run() + Counter(histories=1)
        except AssertionError as error:
            print(scenario, seed, error, flush=True)
            return Counter(failed=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        for name in SCENARIOS:
            sums = sum(processes.map(partial(trial, name), range(first, first + count)), Counter[str]())
            print(json.dumps({"scenario": name, **sums}), flush=True)
