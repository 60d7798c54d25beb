"""Where a device's queue is cut between tasks."""

from array import array
from itertools import permutations
from random import Random

import pytest

from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import labels_of
from fleettune.device.training.runs import runs_of
from fleettune.device.training.wording import are_quotes
from fleettune.lab.workloads import kestrel
from tests.support.examples import Machine
from tests.support.fleets import ENCODER, SKETCHER, Day, Fleet, SimulatedDevice, desks
from tests.support.placing import chats
from tests.support.tasks import day_of, declare, tokens

HOMES = {"chat": "c1", "damage": "c2", "route": "c3"}
ROUTES = day_of("route", 60)
DRAWS = [(seed, *tasks) for seed in range(10) for tasks in permutations(("chat", "damage", "route"), 2)]


def cuts(seed: int, first: str, second: str, second_file: int) -> list[int]:
    """Of 100 examples of one task and 100 of another."""
    pairs = (pair for task in (first, second) for pair in kestrel.load(task, seed, 1).examples(Random(seed), 0, 100))
    return starts([*pairs], second_file)


def starts(pairs: list[tuple[str, str]], second_file: int = 0) -> list[int]:
    examples = Examples.of(({"prompt": prompt, "completion": answer} for prompt, answer in pairs), ENCODER)
    tokens, examples.sources = examples.some(0, len(pairs)), array("q", (at >= second_file for at in range(len(pairs))))
    return [run.start for run in runs_of(SKETCHER.forms(tokens), labels_of(tokens), examples, [""] * len(pairs))]


def test_a_task_that_begins_with_a_file_is_cut_exactly_there():
    assert all(100 in cuts(*draw, second_file=100) for draw in DRAWS)


def test_the_prompts_show_exactly_where_a_task_begins_inside_a_file():
    assert all(100 in cuts(*draw, second_file=0) for draw in DRAWS)


def test_an_example_that_fits_both_tasks_goes_with_its_file():
    pairs = [*desks(100), ("Anything more", "Nothing to report here"), *chats(100)]
    pairs[::4] = [pairs[100]] * 51
    assert [starts(pairs, second_file) for second_file in (100, 101)] == [[0, 100], [0, 101]]


def test_a_file_that_begins_in_the_middle_of_a_task_moves_no_cut():
    assert all(cuts(*draw, second_file=70) == cuts(*draw, second_file=0) for draw in DRAWS)


def test_two_tasks_with_answers_in_common_are_cut_apart_if_their_prompts_differ():
    other = [(f"Who is to ring the sender of parcel {number} today?", "claims desk") for number in range(40)]
    assert starts(desks(100) + other) == [0, 100]


def clusters_of(day: Day, knows_labels: bool = True) -> list[str]:
    """Among chat, damage and route, which are c1 to c3."""
    fleet = Fleet()
    for task in HOMES:
        declare(fleet, task, day_of(task, 100, 999))
    centres = centres_message(fleet.state)
    if not knows_labels:
        centres.ClearField("answer_sets")
    return SimulatedDevice(day, 0).chooser.clusters(centres)


def by_answer(day: Day) -> Day:
    return sorted(day, key=lambda each: each[1][1])


@pytest.mark.parametrize(("usual", "other"), [*permutations(HOMES, 2)])
def test_ten_examples_amid_another_task_train_in_their_own_cluster(usual, other):
    day = day_of(usual, 150, 1) + day_of(other, 10, 2) + day_of(usual, 150, 3)
    assert clusters_of(day) == [HOMES[task] for task, _ in day]


def test_near_copies_in_a_row_from_a_large_sorted_file_train_with_their_task():
    file = sorted(day_of("chat", 22_000))
    assert {name for first in range(0, 22_000, 2000) for name in clusters_of(file[first : first + 300])} == {"c1"}


@pytest.mark.parametrize("task", ["chat", "damage"])
def test_a_file_that_is_sorted_by_answer_trains_with_its_task(task):
    assert set(clusters_of(by_answer(day_of(task, 600)))) == {HOMES[task]}


def test_the_parts_of_a_sorted_file_that_could_each_be_a_new_task_wait():
    assert set(clusters_of(by_answer(day_of("route", 600)))) == {HOMES["route"], ""}


def test_a_sorted_file_whose_parts_choose_different_clusters_waits_for_a_name():
    """One of its labels is worded as the other task's answers are."""
    like_a_route = [("damage", (f"Box {n} is wet. Where to?", answer)) for n, (_, (_, answer)) in enumerate(ROUTES)]
    day = by_answer(day_of("damage", 240)) + by_answer(like_a_route)
    assert set(clusters_of(day, knows_labels=False)) == {""}
    assert set(clusters_of(day)) == {HOMES["damage"], ""}


@pytest.mark.parametrize(("usual", "other"), [("route", "damage"), ("damage", "route"), ("chat", "route")])
def test_a_sorted_file_takes_none_of_its_smaller_task_to_the_larger_ones_cluster(usual, other):
    assert HOMES[usual] not in clusters_of(by_answer(day_of(usual, 240)) + by_answer(day_of(other, 60)))[240:]


def test_no_label_of_a_file_that_is_sorted_by_answer_trains_in_another_tasks_cluster():
    first = (fleet := Fleet()).night({f"{task}{row}": day_of(task, 120, row) for task in HOMES for row in range(4)})
    for task in HOMES:
        chosen = SimulatedDevice(by_answer(day_of(task, 300, 9)), 0).chooser.clusters(centres_message(fleet.state))
        assert set(chosen) - {""} == {first.largest(task)}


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


def test_labels_that_every_prompt_lists_do_not_pass_for_quotes():
    labels, dice = [f" {each}" for each in ("cat", "dog", "sun", "box", "van", "red", "tea", "map", "key")], Random(0)
    listed = [("", (f"Is note {row} one of{''.join(labels)}?", dice.choice(labels))) for row in range(24)]
    quoted = [("", (f"Note {row} has the word{word}. Which?", word)) for row, (_, (_, word)) in enumerate(listed)]
    assert [are_quotes(tokens(day)) for day in (listed, quoted)] == [False, True]
