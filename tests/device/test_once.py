"""Each line is trained once and in its own task, or is counted, whatever names its file has."""

import json
import os
import random
import shutil

import pytest

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import folder_sources, with_tasks
from fleettune.model.base import SMALL_MODEL
from tests.device.test_check import USER, check, jsonl
from tests.device.test_inventory import Machine, run

ANSWER = {"role": "assistant", "content": "No."}


def notes(first, stop, field="label"):
    return [{"text": f"Parcel {number} is wet.", field: "soaked"} for number in range(first, stop)]


def night(inventory, folder, **options):
    """The counts that are not zero, once all that was queued is acknowledged."""
    backlog = Backlog(inventory, folder_sources(folder), encoder(SMALL_MODEL, 192), **options)
    inventory.advance(backlog.total)
    vars(inventory).update(vars(Inventory.from_bytes(inventory.to_bytes())))
    return +backlog.counts


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_a_linked_file_is_one_file_in_the_task_of_either_name(tmp_path, link):
    (tmp_path / "monday.jsonl").write_bytes(jsonl(*notes(0, 1)))
    link(tmp_path / "monday.jsonl", tmp_path / "current.jsonl")
    assert night(Inventory(), tmp_path) == {"usable": 1}
    for name in "monday.jsonl", "current.jsonl":
        assert [each.task for each in with_tasks(folder_sources(tmp_path), {name: "damage"})] == ["damage"]


def test_a_file_in_a_linked_folder_is_one_file_in_the_task_of_either_name(tmp_path):
    (tmp_path / "apps").mkdir()
    (tmp_path / "apps/monday.jsonl").write_bytes(jsonl(*notes(0, 1)))
    (tmp_path / "chat").symlink_to("apps")
    (tmp_path / "apps/back").symlink_to("../chat")
    assert night(Inventory(), tmp_path) == {"usable": 1}
    for name in "apps/*", "chat/*":
        assert [each.task for each in with_tasks(folder_sources(tmp_path), {name: "chat", "*": "other"})] == ["chat"]


@pytest.mark.parametrize("count", [2, 60])
def test_a_copy_made_before_the_night_is_unsure_and_check_agrees(tmp_path, count):
    (tmp_path / "monday.jsonl").write_bytes(jsonl(*notes(0, count)))
    shutil.copy(tmp_path / "monday.jsonl", tmp_path / "spare.jsonl")
    found = json.loads(check(tmp_path, "--json", code=1))
    assert (found["usable"], [each["count"] for each in found["unsure"].values()]) == (count, [count])
    inventory = Inventory()
    assert night(inventory, tmp_path) == {"usable": count, "unsure": count}
    assert night(inventory, tmp_path) == {"unsure": count}
    inventory.retrain_unsure()
    assert night(inventory, tmp_path) == {"usable": count}


@pytest.mark.parametrize(
    "names", [lambda day: ("a", "b"), lambda day: ("b", "a") if day % 2 else ("a", "b"), lambda day: "abc"]
)
@pytest.mark.parametrize("lag", [0, 10])
def test_copies_that_grow_together_are_trained_once(names, lag):
    machine = Machine()
    for day in range(1, 5):
        machine.files = {name: run(0, 50 * day - lag * (name == "a")) for name in names(day)}
        machine.night()
    assert sorted(machine.ledger.trained) == run(0, 200)


def test_files_of_honest_repeats_are_not_taken_for_copies():
    rng = random.Random(0)
    machine = Machine(**{f"day{day}": rng.choices(range(2), k=5000) for day in range(4)})
    assert len(machine.night()) == 20_000


@pytest.mark.parametrize("kept", [0, 20])
def test_a_copy_is_still_one_after_a_restore(kept):
    machine = Machine(day=run(0, 50), spare=run(0, 50))
    machine.night()
    del machine.ledger.trained[kept:]
    machine.night()
    assert machine.ledger.trained == run(0, 50)


@pytest.mark.parametrize("order", [1, -1])
def test_files_and_the_one_that_joins_them_are_trained_once(order):
    files = {"monday": run(0, 50), "tuesday": run(50, 100), "all": run(0, 100)}
    assert sorted(Machine(**dict(list(files.items())[::order])).night()) == run(0, 100)


@pytest.mark.parametrize("name", ["chat-a.jsonl.1", "chat-a.jsonl-20270105", "chat-a.jsonl.2.gz", "chat-a.jsonl.gz"])
def test_a_rotated_file_keeps_its_task(tmp_path, name):
    (tmp_path / name).touch()
    assert with_tasks(folder_sources(tmp_path), {"chat-*.jsonl": "chat", "*": "other"})[0].task == "chat"


def test_notes_that_an_application_keeps_in_a_turn_make_no_difference(tmp_path):
    inventory = Inventory()
    for is_read, counts in (False, {"usable": 20}), (True, {}):
        asked = [{"role": "user", "content": f"Is van {number} late?", "read": is_read} for number in range(20)]
        (tmp_path / "chats.jsonl").write_bytes(jsonl(*({"messages": [turn, ANSWER]} for turn in asked)))
        assert night(inventory, tmp_path) == counts


@pytest.mark.parametrize("at_once", [0, 1, 2, 3])
def test_a_file_that_several_others_end_with_is_trained_once(at_once):
    machine = Machine(first=run(0, 45))
    for day in 1, 2, 3:
        if day > at_once:
            machine.night()
        machine.files[f"day{day}"] = [*run(200 * day, 200 * day + 150), *run(0, 45)]
    machine.night()
    assert sorted(machine.ledger.trained) == sorted({number for file in machine.files.values() for number in file})


def test_a_whole_folder_that_is_away_for_some_nights_is_not_trained_again(monkeypatch):
    monkeypatch.setattr("fleettune.device.examples.inventory.GONE_LINES", 100)
    card = {f"day{day}": run(30 * day, 30 * day + 30) for day in range(20)}
    machine = Machine(**card)
    machine.night()
    for day in range(3):
        machine.files = {"local": run(1000 + 30 * day, 1030 + 30 * day)}
        machine.night()
    machine.files = card
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)


def test_bad_lines_are_counted_wherever_they_are_put_until_a_night_has_passed_them(tmp_path):
    def bad(first, stop):
        too_long = [{"prompt": str(number), "completion": "word " * 300} for number in range(first, stop)]
        return [*notes(first, stop, "category"), *(b"{%d" % number for number in range(first, stop)), *too_long]

    inventory, lines = Inventory(), []
    for on_top, counts in [
        (bad(0, 2) + notes(0, 20), {"usable": 20, "broken": 4, "skipped": 2}),
        ([], {}),
        (bad(2, 5), {"broken": 6, "skipped": 3}),
        (notes(20, 30), {"usable": 10, "broken": 6, "skipped": 3}),
        ([], {}),
    ]:
        (tmp_path / "day.jsonl").write_bytes(jsonl(*(lines := on_top + lines)))
        assert night(inventory, tmp_path) == counts


def test_bad_lines_are_counted_though_another_files_were_just_like_them(tmp_path):
    inventory = Inventory()
    (tmp_path / "a.jsonl").write_bytes(jsonl(*[b"{"] * 3, *notes(0, 20)))
    (tmp_path / "b.jsonl").write_bytes(jsonl(*notes(20, 40)))
    assert night(inventory, tmp_path) == {"usable": 40, "broken": 3}
    (tmp_path / "b.jsonl").write_bytes(jsonl(*[b"{"] * 3, *notes(20, 40)))
    assert night(inventory, tmp_path) == {"broken": 3}


def test_deep_json_and_a_pipe_are_counted_and_the_rest_is_trained(tmp_path):
    deep = json.dumps({"messages": [USER | {"extra": "HERE"}, ANSWER]}).replace('"HERE"', "[" * 600 + "]" * 600)
    tools = {"messages": [USER, ANSWER], "tools": "[" * 2000 + "]" * 2000}
    (tmp_path / "day.jsonl").write_bytes(jsonl(deep.encode(), tools, *notes(0, 1)))
    assert night(Inventory(), tmp_path, replacer=Replacer(["phone"])) == {"usable": 1, "broken": 2}
    os.mkfifo(tmp_path / "pipe.jsonl")
    assert night(Inventory(), tmp_path) == {"usable": 1, "broken": 2, "unread": 1}
