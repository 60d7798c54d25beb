"""A device counts feedback once, trains no bare thumbs-down, and keeps the lines that wait for a field."""

import json

import pytest

from fleettune.device.examples.inbox import Inbox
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
