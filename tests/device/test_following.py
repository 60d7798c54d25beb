"""The exact rules by which a followed file's lines are new, saved or unsure, whatever names the file has."""

import json
import os
import random
import shutil

import pytest

from fleettune.device.examples import retention
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import folder_sources, with_tasks
from fleettune.model.fields import Fields
from tests.support.checking import USER, jsonl
from tests.support.examples import Machine, acknowledge, backlog_of, numbered

ANSWER = {"role": "assistant", "content": "No."}


def notes(first, stop, field="label"):
    return [{"text": f"Parcel {number} is wet.", field: "soaked"} for number in range(first, stop)]


def night(folder, **options):
    """The counts that are not zero, once all that waited is acknowledged."""
    backlog = backlog_of(folder / ".state", folder_sources(folder), **options)
    if backlog.counts["usable"]:
        acknowledge(backlog, backlog.counts["usable"])
    return +backlog.counts


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_a_linked_file_is_one_file_in_the_task_of_either_name(tmp_path, link):
    (tmp_path / "monday.jsonl").write_bytes(jsonl(*notes(0, 1)))
    link(tmp_path / "monday.jsonl", tmp_path / "current.jsonl")
    assert night(tmp_path) == {"usable": 1}
    for name in "monday.jsonl", "current.jsonl":
        assert [each.task for each in with_tasks(folder_sources(tmp_path), {name: "damage"})] == ["damage"]


def test_a_file_in_a_linked_folder_is_one_file_in_the_task_of_either_name(tmp_path):
    (tmp_path / "apps").mkdir()
    (tmp_path / "apps/monday.jsonl").write_bytes(jsonl(*notes(0, 1)))
    (tmp_path / "chat").symlink_to("apps")
    (tmp_path / "apps/back").symlink_to("../chat")
    assert night(tmp_path) == {"usable": 1}
    for name in "apps/*", "chat/*":
        assert [each.task for each in with_tasks(folder_sources(tmp_path), {name: "chat", "*": "other"})] == ["chat"]


def test_a_copy_is_trained_once_and_leaves_no_doubt_when_either_file_is_deleted(tmp_path):
    machine = Machine(tmp_path)
    for name in "day.jsonl", "spare.jsonl":
        machine.write(name, range(60))
    assert machine.night(most_legs=1) == list(range(50))
    (machine.data / "day.jsonl").unlink()
    machine.append("spare.jsonl", range(60, 70))
    assert (machine.night(), machine.counts["unsure"]) == (list(range(50, 70)), 0)
    assert machine.backlog.progress() == {"spare.jsonl": (70, 70)}


@pytest.mark.parametrize("names", ["ab", "abc"])
@pytest.mark.parametrize("lag", [0, 10])
def test_copies_that_grow_together_are_trained_once(tmp_path, names, lag):
    machine = Machine(tmp_path)
    for day in range(1, 5):
        for name in names if day % 2 else names[::-1]:
            machine.write(f"{name}.jsonl", range(50 * day - lag * (name == "a")))
        machine.night()
    machine.write("a.jsonl", range(200)), machine.night()
    assert sorted(machine.ledger.trained) == list(range(200)) and not machine.counts["unsure"]


def test_two_files_that_continue_one_differently_each_have_their_own_lines_trained(tmp_path):
    machine = Machine(tmp_path)
    machine.write("a.jsonl", range(10))
    machine.night()
    shutil.copy(machine.data / "a.jsonl", machine.data / "b.jsonl")
    machine.append("a.jsonl", [20, 21, 5])
    machine.append("b.jsonl", [30, 21, 5])
    assert machine.night() == [20, 21, 5, 30, 21, 5]


@pytest.mark.parametrize("keeps_files", [True, False])
def test_honest_repeats_under_new_paths_are_all_trained(tmp_path, keeps_files):
    machine, draw = Machine(tmp_path), random.Random(0)
    for day in range(4):
        if not keeps_files:
            shutil.rmtree(machine.data), machine.data.mkdir()
        machine.write(f"{day}.jsonl", lines := sorted(draw.choices(range(5), k=200)))
        assert machine.night() == lines


def test_honest_repeats_in_a_rotated_file_are_all_trained(tmp_path):
    machine, draw = Machine(tmp_path), random.Random(0)
    for _ in range(5):
        for older, newer in ("day.jsonl.2", "day.jsonl.1"), ("day.jsonl.1", "day.jsonl"):
            if (machine.data / newer).exists():
                (machine.data / newer).replace(machine.data / older)
        machine.write("day.jsonl", lines := draw.choices(range(5), k=100))
        assert machine.night() == lines


def days_of(habit: str) -> list[list[int]]:
    draw = random.Random(0)
    habits = {
        "nearly all of a list": lambda: [item for item in range(400) if draw.random() < 0.97],
        "half of a list": lambda: draw.sample(range(400), 200),
        "sorted repeats": lambda: sorted(draw.choices(range(48), k=400)),
        "bursts": lambda: [item for item in draw.sample(range(200), 40) for _ in range(draw.randint(1, 12))],
    }
    return [habits[habit]() for _ in range(3)]


HABITS = ["nearly all of a list", "half of a list", "sorted repeats", "bursts"]


@pytest.mark.parametrize("habit", HABITS)
def test_an_overwritten_files_known_lines_are_unsure_until_the_user_says_replace(tmp_path, habit):
    machine, seen = Machine(tmp_path), set()
    for lines in days_of(habit):
        machine.write("today.jsonl", lines)
        assert machine.night() == [line for line in lines if line not in seen]
        unsure, seen = [line for line in lines if line in seen], seen | set(lines)
        assert machine.counts["unsure"] == machine.counts["rewritten"] == len(unsure)
        assert machine.backlog.progress() == {"today.jsonl": (len(lines) - len(unsure), len(lines))}
    machine.files = "replace"
    assert (machine.night(), machine.counts["unsure"]) == (unsure, 0)


@pytest.mark.parametrize("habit", HABITS)
def test_with_replace_each_days_file_is_trained_whole_and_once(tmp_path, habit):
    machine, (first, second, _) = Machine(tmp_path, files="replace"), days_of(habit)
    for lines in first, second, first, [*first, 7]:
        machine.write("today.jsonl", lines)
        assert (machine.night(), machine.night()) == (lines, [])
    (machine.data / "today.jsonl").rename(machine.data / "yesterday.jsonl")
    assert machine.night() == []


@pytest.mark.parametrize("begins_as", ["append", "unique"])
def test_with_unique_a_cumulative_sorted_file_and_its_exports_are_trained_once(tmp_path, begins_as):
    machine, draw = Machine(tmp_path, files=begins_as), random.Random(0)
    for day in 1, 2, 3:
        machine.write("all.jsonl", sorted(range(50 * day), key=str))
        machine.night()
    machine.files = "unique"
    machine.write("export.jsonl", [*draw.sample(range(100, 200), 100), 150])
    machine.night()
    assert sorted(machine.ledger.trained) == list(range(200)) and not machine.counts["unsure"]


@pytest.mark.parametrize("train", [True, False])
def test_settling_a_file_that_was_edited_once_ends_the_doubt(tmp_path, train):
    machine = Machine(tmp_path)
    machine.write("log.jsonl", range(20))
    machine.night()
    machine.write("log.jsonl", range(1, 20))
    assert (machine.night(), machine.queue.settle(train, ["other*"]), machine.queue.settle(train, ["log*"])) == (
        [],
        0,
        19,
    )
    machine.append("log.jsonl", [3, 3])
    assert (machine.night(), machine.counts["unsure"]) == ([*range(1, 20)] * train + [3, 3], 0)


def test_lines_that_were_trained_while_a_file_was_edited_are_unsure_when_the_edit_is_undone(tmp_path):
    machine = Machine(tmp_path)
    for lines, trained in ([1, 2], [1, 2]), ([2, 3], [3]), ([1, 2, 3, 4], [4]):
        machine.write("log.jsonl", lines)
        assert machine.night() == trained
    assert machine.counts["unsure"] == 1


def test_an_unfinished_last_line_is_trained_once_it_is_whole(tmp_path):
    (tmp_path / "day.jsonl").write_bytes((whole := jsonl(*notes(0, 5)))[:-9])
    assert night(tmp_path) == {"usable": 4, "broken": 1}
    (tmp_path / "day.jsonl").write_bytes(whole)
    assert night(tmp_path) == {"usable": 1}


@pytest.mark.parametrize("name", ["chat-a.jsonl.1", "chat-a.jsonl-20270105", "chat-a.jsonl.2.gz", "chat-a.jsonl.gz"])
def test_a_rotated_file_keeps_its_task(tmp_path, name):
    (tmp_path / name).touch()
    assert with_tasks(folder_sources(tmp_path), {"chat-*.jsonl": "chat", "*": "other"})[0].task == "chat"


def test_notes_that_an_application_keeps_in_a_turn_make_no_difference(tmp_path):
    for is_read, counts in (False, {"usable": 20}), (True, {}):
        asked = [{"role": "user", "content": f"Is van {number} late?", "metadata": is_read} for number in range(20)]
        (tmp_path / "chats.jsonl").write_bytes(jsonl(*({"messages": [turn, ANSWER]} for turn in asked)))
        assert night(tmp_path) == counts


def test_a_whole_folder_that_is_away_for_some_nights_is_not_trained_again(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 100)
    machine = Machine(tmp_path)
    for day in range(20):
        machine.write(f"{day}.jsonl", range(30 * day, 30 * day + 30))
    machine.night()
    card = machine.data.rename(tmp_path / "card")
    for day in range(3):
        shutil.rmtree(machine.data, ignore_errors=True), machine.data.mkdir()
        machine.write(f"local-{day}.jsonl", range(1000 + 30 * day, 1030 + 30 * day))
        machine.night()
    shutil.copytree(card, machine.data, dirs_exist_ok=True)
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)


def test_bad_lines_are_counted_until_an_update_has_followed_their_count(tmp_path):
    def bad(first, stop):
        too_long = [{"prompt": str(number), "completion": "word " * 300} for number in range(first, stop)]
        return [
            *({"prompt": str(number)} for number in range(first, stop)),
            *(b"{%d" % number for number in range(first, stop)),
            *too_long,
        ]

    lines = []
    for added, counts in [
        (bad(0, 2) + notes(0, 20), {"usable": 20, "broken": 4, "skipped": 2}),
        ([], {}),
        (bad(2, 5), {"broken": 6, "skipped": 3}),
        (notes(20, 30), {"usable": 10, "broken": 6, "skipped": 3}),
        ([], {}),
    ]:
        (tmp_path / "day.jsonl").write_bytes(jsonl(*(lines := lines + added)))
        assert night(tmp_path) == counts


def test_bad_lines_are_counted_though_another_files_were_just_like_them(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(jsonl(*[b"{nope"] * 3, *notes(0, 20)))
    (tmp_path / "b.jsonl").write_bytes(jsonl(*notes(20, 40)))
    assert night(tmp_path) == {"usable": 40, "broken": 3}
    (tmp_path / "b.jsonl").write_bytes(jsonl(*[b"{nope"] * 3, *notes(20, 40)))
    assert night(tmp_path) == {"broken": 3}


def test_deep_json_and_a_pipe_are_counted_and_the_rest_is_trained(tmp_path):
    deep = json.dumps({"messages": [USER | {"extra": "HERE"}, ANSWER]}).replace('"HERE"', "[" * 600 + "]" * 600)
    tools = {"messages": [USER, ANSWER], "tools": "[" * 2000 + "]" * 2000}
    (tmp_path / "day.jsonl").write_bytes(jsonl(deep.encode(), tools, *notes(0, 1)))
    assert night(tmp_path, replacer=Replacer(["phone"])) == {"usable": 1, "broken": 2}
    os.mkfifo(tmp_path / "pipe.jsonl")
    assert night(tmp_path) == {"unread": 1}


def write(machine: Machine, *lines, name: str = "log.jsonl") -> None:
    (machine.data / name).write_bytes(jsonl(*(numbered([x])[0] if isinstance(x, int) else x for x in lines)))


@pytest.mark.parametrize(
    ("files", "name"), [(None, "log.jsonl"), (None, "log.jsonl.1"), ("append", "log.jsonl"), ("unique", "log.jsonl.1")]
)
def test_mending_broken_lines_trains_only_those_and_asks_once_about_the_others(tmp_path, files, name):
    machine = Machine(tmp_path, files=files)
    write(machine, b"{first", 1, 2, b"{two {joined", 3, b"{cut in", b"two}", 4, b"{deleted", 5, 6)
    assert machine.night() == [1, 2, 3, 4, 5, 6]
    (machine.data / "log.jsonl").unlink()
    write(machine, 10, 1, 2, 11, 12, 3, 13, 4, 5, 6, name=name)
    assert (machine.night(), machine.queue.settle(train=False)) == ([10, 11, 12, 13], 0 if files == "unique" else 6)
    machine.append(name, [14])
    assert (machine.night(), machine.counts["unsure"]) == ([14], 0)
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)


def test_a_line_that_is_put_where_none_was_broken_makes_a_file_rewritten(tmp_path):
    write(machine := Machine(tmp_path), 1, b"{", 2, 3)
    machine.night()
    write(machine, 9, 1, 8, 2, 3)
    assert (machine.night(), machine.counts["unsure"]) == ([9, 8], 3)


@pytest.mark.parametrize("files", ["append", "replace", "unique"])
def test_changing_the_fields_back_and_forth_trains_each_line_once(tmp_path, files):
    machine, (one, two, three) = Machine(tmp_path, files=files), numbered([1, 2, 3])
    write(machine, one | {"metadata": "a"}, two | {"metadata": "b", "train": 0}, three)
    other = {"id": "metadata", "train": ""}
    for names, trained in ({}, [1, 3]), (other, [2]), ({}, []), ({"train": ""}, []), (other, []):
        machine.fields = Fields(names)
        assert (machine.night(), machine.counts["unsure"]) == (trained, 0)


@pytest.mark.parametrize("files", ["append", "unique"])
def test_lines_that_differ_only_in_their_system_are_each_trained(tmp_path, files):
    machine = Machine(tmp_path, files=files)
    for system in "Be brief.", "Be kind.":
        write(machine, *(line | {"system": system} for line in numbered([1, 2])), name=f"{system}.jsonl")
    assert machine.night() == [1, 2, 1, 2]


@pytest.mark.parametrize("files", ["append", "replace"])
@pytest.mark.parametrize("has_broken_lines", [True, False])
@pytest.mark.parametrize("chatter", [[b"ok"], [b"ok"] * 10], ids=len)
def test_a_new_day_of_repeating_lines_is_not_taken_for_the_last_one_mended(tmp_path, files, has_broken_lines, chatter):
    machine, draw = Machine(tmp_path, files=files), random.Random(0)
    sunday, monday = ([0, *draw.choices(range(4), k=count)] for count in (9, 99))
    write(machine, *(each for line in sunday for each in (line, *chatter)), name="sunday.jsonl")
    machine.night()
    (machine.data / "sunday.jsonl").unlink()
    write(machine, *(each for line in monday for each in (line, *chatter * has_broken_lines)), name="monday.jsonl")
    assert (len(machine.night()), machine.counts["unsure"]) == (100, 0)


@pytest.mark.parametrize(("files", "trained", "unsure"), [(None, [3], 2), ("append", [1, 3, 2], 0)])
def test_a_new_day_that_repeats_the_last_but_for_its_broken_line_is_not_called_saved(tmp_path, files, trained, unsure):
    write(machine := Machine(tmp_path, files=files), 1, b"{cut", 2, name="sunday.jsonl")
    machine.night()
    (machine.data / "sunday.jsonl").unlink()
    write(machine, 1, 3, 2, name="monday.jsonl")
    assert (machine.night(), machine.counts["unsure"]) == (trained, unsure)
