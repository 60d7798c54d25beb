"""A device counts feedback once, trains no bare thumbs-down, and keeps the lines that wait for a field."""

import json

import pytest

from fleettune.device.examples.database import Database
from fleettune.device.examples.inbox import Inbox
from fleettune.device.queue import NotExamples
from fleettune.model.fields import Fields
from tests.support.checking import check, jsonl
from tests.support.examples import Machine, numbered

WAYS = ["followed", "inbox", "queue"]


def give(machine: Machine, way: str, lines: list[dict]) -> None:
    if way == "queue":
        machine.queue.add(lines)
    elif way == "followed":
        (machine.data / "day.jsonl").write_bytes(jsonl(*lines))
    else:
        (folder := machine.folder / "inbox").mkdir()
        (folder / "day.jsonl").write_bytes(jsonl(*lines))
        assert Inbox(folder, machine.queue).take() == 0


def rated(verdicts: dict[int, dict]) -> list[dict]:
    return [line | feedback for line, feedback in zip(numbered(verdicts), verdicts.values(), strict=True)]


def may_delete(machine: Machine) -> bool:
    return all(each.may_delete for each in machine.backlog.progress().values())


@pytest.mark.parametrize("way", WAYS)
def test_a_bare_thumbs_down_is_counted_once_as_feedback_and_is_not_owed(tmp_path, way):
    machine = Machine(tmp_path)
    give(machine, way, rated({1: {"verdict": "up"}, 2: {"verdict": "down"}, 3: {"correction": "no"}, 4: {}}))
    assert (machine.night(), +machine.counts) == ([1, 3, 4], {"usable": 3, "thumbs_down": 1})
    assert list(machine.backlog.feedback.values()) == [{"up": 1, "corrected": 1, "down": 1}]
    assert may_delete(machine) and list(machine.queue.counts().values()) == [{"saved": 3, "thumbs_down": 1}]
    assert (machine.night(), +machine.counts, machine.backlog.feedback) == ([], {}, {})


@pytest.mark.parametrize("way", WAYS)
def test_a_night_of_only_thumbs_down_trains_and_holds_back_nothing_and_is_counted_once(tmp_path, way):
    machine = Machine(tmp_path, held_back=8)
    give(machine, way, rated({number: {"verdict": "down"} for number in range(60)}))
    assert (machine.night(), machine.ledger.held_back, +machine.counts) == ([], [], {"thumbs_down": 60})
    assert (machine.night(), +machine.counts) == ([], {})


def test_no_thumbs_down_is_placed_or_held_back(tmp_path):
    placed = []

    def place(examples, _tasks):
        placed.extend(int(ids[0]) for ids, *_ in examples.some(0, len(examples)))
        return ["c7"] * len(examples)

    machine = Machine(tmp_path, held_back=8, place=place)
    give(machine, "queue", rated({number: {"verdict": number % 2} for number in range(200)}))
    assert sorted(machine.night() + machine.ledger.held_back) == placed == list(range(1, 200, 2))
    assert machine.ledger.held_back and machine.backlog.feedback == {"c7": {"up": 100, "down": 100}}


def test_a_thumbs_down_that_is_corrected_in_its_file_is_then_trained_and_its_neighbours_are_not_again(tmp_path):
    machine = Machine(tmp_path)
    for second, trained in ({"verdict": "down"}, [1, 3]), ({"verdict": "down", "correction": "no"}, [2]):
        give(machine, "followed", rated({1: {}, 2: second, 3: {}}))
        assert (machine.night(), machine.counts["unsure"]) == (trained, 0)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("is_for_the_fleet", [False, True])
def test_lines_that_wait_for_a_field_are_trained_once_when_it_is_passed_over(tmp_path, way, is_for_the_fleet):
    machine = Machine(tmp_path, ignore_fields=[])
    give(machine, way, rated({1: {}, 2: {"depot": "north"}, 3: {}}))
    for trained in [1, 3], []:
        assert (machine.night(), machine.counts["unknown_field"], machine.counts["skipped"]) == (trained, 1, 0)
        assert machine.backlog.unknown_fields == {"depot": 1} and not may_delete(machine)
    if is_for_the_fleet:
        machine.ignore_fields = ["Depot"]
    else:
        machine.fields = Fields({"depot": ""})
    assert (machine.night(), +machine.counts) == ([2], {"usable": 1})
    assert may_delete(machine) and machine.night() == []


@pytest.mark.parametrize("way", WAYS)
def test_a_devices_names_for_feedback_reach_the_lines_that_wait(tmp_path, way):
    machine = Machine(tmp_path)
    give(machine, way, rated({1: {"thumbs": "up"}, 2: {"thumbs": "down"}, 3: {"thumbs": "down", "fixed": "no"}}))
    assert (machine.night(), machine.counts["unknown_field"]) == ([], 3)
    machine.fields, machine.ignore_fields = Fields({"verdict": "thumbs", "correction": "fixed"}), ["thumbs"]
    assert (machine.night(), +machine.counts) == ([1, 3], {"usable": 2, "thumbs_down": 1})


def test_check_counts_feedback_and_takes_no_thumbs_down_for_a_fault(tmp_path):
    lines = rated({1: {"verdict": "up"}, 2: {"verdict": "down"}, 3: {"correction": "no"}})
    (tmp_path / "day.jsonl").write_bytes(jsonl(*lines))
    found = json.loads(check(tmp_path, "--json"))
    assert (found["usable"], found["feedback"]) == (2, {"up": 1, "corrected": 1, "down": 1})


UP, DOWN, CORRECTED = {"verdict": "up"}, {"verdict": "down"}, {"verdict": "down", "correction": "no"}


@pytest.mark.parametrize(("files", "trained"), [("append", [1, 2, 3]), ("replace", [1, 2, 3]), ("unique", [2, 3])])
def test_a_file_that_differs_from_another_only_in_its_feedback_is_no_copy(tmp_path, files, trained):
    machine = Machine(tmp_path, files=files)
    give(machine, "followed", rated({1: UP, 2: DOWN, 3: UP, 4: UP}))
    assert machine.night() == [1, 3, 4]
    (machine.data / "next.jsonl").write_bytes(jsonl(*rated({1: UP, 2: UP, 3: CORRECTED, 4: DOWN})))
    machine.night(most_legs=0)
    assert not may_delete(machine)
    assert machine.night() == trained
    assert may_delete(machine) and machine.night() == []


@pytest.mark.parametrize("files", [None, "append", "unique"])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_each_correction_of_a_saved_answer_in_its_file_is_trained_and_nothing_else_is_asked(tmp_path, files, is_wiped):
    machine, verdicts = Machine(tmp_path, files=files), {1: {}, 2: {}, 3: DOWN, 4: {"verdict": None}}
    for changes, trained in (
        ({}, [1, 2]),
        ({1: CORRECTED, 5: {}}, [1, 5]),
        ({2: UP, 4: UP}, [4]),
        ({1: {"correction": "maybe"}}, [1]),
        ({2: DOWN, 3: CORRECTED}, [3]),
        ({6: {}}, [6]),
    ):
        verdicts |= changes
        give(machine, "followed", rated(verdicts))
        assert (machine.night(), machine.counts["unsure"], machine.counts["vanished"]) == (trained, 0, 0)
        if is_wiped:
            machine.wipe()
    assert machine.night() == [] and may_delete(machine)


def test_a_thumbs_down_is_not_counted_again_when_its_neighbour_is_corrected(tmp_path):
    machine = Machine(tmp_path)
    for first, thumbs_down in (UP, 1), (CORRECTED, 0):
        give(machine, "followed", rated({1: first, 2: DOWN}))
        assert (machine.night(), machine.counts["thumbs_down"]) == ([1], thumbs_down)


def test_a_file_that_is_edited_beside_its_feedback_is_asked_about(tmp_path):
    machine = Machine(tmp_path)
    give(machine, "followed", rated({1: {}, 2: {}, 3: {}}))
    machine.night()
    give(machine, "followed", rated({1: CORRECTED, 2: {}, 4: {}}))
    assert (machine.night(), machine.counts["unsure"]) == ([1, 4], 1)


def test_a_file_that_is_corrected_and_then_rotated_is_asked_about_and_not_trained_again(tmp_path):
    machine = Machine(tmp_path)
    give(machine, "followed", rated({1: {}, 2: {}, 3: {}}))
    machine.night()
    (machine.data / "day.jsonl.1").write_bytes(jsonl(*rated({1: {}, 2: CORRECTED, 3: {}})))
    machine.write("day.jsonl", [4])
    assert (sorted(machine.night()), machine.counts["unsure"]) == ([2, 4], 2)
    machine.queue.settle(train=False)
    assert machine.night() == [] and may_delete(machine)


def test_the_thumbs_down_of_a_file_that_may_be_deleted_have_not_vanished_with_it(tmp_path):
    machine = Machine(tmp_path)
    give(machine, "followed", rated({1: UP, 2: DOWN}))
    assert machine.night() == [1] and may_delete(machine)
    (machine.data / "day.jsonl").unlink()
    machine.write("next.jsonl", [3])
    assert (machine.night(), +machine.counts) == ([3], {"usable": 1})


def test_a_batch_that_comes_again_with_other_feedback_is_refused_and_keeps_its_own(tmp_path):
    machine = Machine(tmp_path)
    machine.queue.add(rated({1: UP, 2: UP}), batch="monday")
    with pytest.raises(NotExamples, match="other feedback"):
        machine.queue.add(rated({1: UP, 2: DOWN}), batch="monday")
    assert machine.night() == [1, 2]


@pytest.mark.parametrize("files", ["append", "unique"])
def test_rated_lines_that_release_0_3_saved_stay_saved_and_a_later_correction_of_one_is_trained(tmp_path, files):
    machine, verdicts = Machine(tmp_path, files=files), {1: UP, 2: CORRECTED, 3: UP}
    give(machine, "followed", rated(dict.fromkeys(verdicts, UP)))  # that release passed feedback over
    assert machine.night() == [1, 2, 3]
    with Database(machine.state).writing() as db:
        db.execute("UPDATE queues SET fields = '[3, {}]'")
    for changes, trained in ({}, []), ({4: UP}, [4]), ({3: CORRECTED}, [3]):
        verdicts |= changes
        give(machine, "followed", rated(verdicts))
        assert (machine.night(), machine.counts["unsure"]) == (trained, 0)
