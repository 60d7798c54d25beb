"""Where a device's queue is cut between tasks."""

from itertools import permutations
from random import Random

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.runs import runs_of
from fleettune.lab.workloads import kestrel
from tests.support.examples import Machine
from tests.support.fleets import ENCODER, SKETCHER

DRAWS = [(seed, *tasks) for seed in range(10) for tasks in permutations(("chat", "damage", "route"), 2)]


def cuts(seed: int, first: str, second: str, second_file: int) -> list[int]:
    """Of 100 examples of one task and 100 of another."""
    pairs = (pair for task in (first, second) for pair in kestrel.load(task, seed, 1).examples(Random(seed), 0, 100))
    examples = Examples.of(({"prompt": prompt, "completion": answer} for prompt, answer in pairs), ENCODER)
    forms_EF, sources_E = SKETCHER.forms(examples.some(0, 200)), np.arange(200) >= second_file
    return [run.start for run in runs_of(forms_EF, [""] * 200, np.array(examples.digests), sources_E)]


def test_a_task_that_begins_with_a_file_is_cut_exactly_there():
    assert all(100 in cuts(*draw, second_file=100) for draw in DRAWS)
    assert not all(100 in cuts(*draw, second_file=0) for draw in DRAWS)


def test_a_file_that_begins_in_the_middle_of_a_task_moves_no_cut():
    assert all(cuts(*draw, second_file=70) == cuts(*draw, second_file=0) for draw in DRAWS)


def test_a_files_last_rows_are_placed_again_beside_those_saved_tonight(tmp_path):
    machine, seen = Machine(tmp_path), []
    for name, numbers in ("a", range(20)), ("b", range(100, 132)), ("c", range(200, 240)):
        machine.write(f"{name}.jsonl", numbers)
    assert machine.night(most_legs=1)[-1] == 129

    def place(examples, tasks):
        seen.extend(int(ids[0]) for ids, *_ in examples.some(0, len(examples)))
        return ["c2"] * len(examples)

    machine.backlog.place(place)
    machine.backlog.select(0)
    assert seen == [*range(100, 132), *range(200, 240)] and machine.backlog.waiting == {"c2": 42}
