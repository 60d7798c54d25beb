"""The link follows the task that the application has named, whatever becomes of older examples or of the name."""

import json

import pytest

from fleettune.device.examples.database import Row
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.device.queue import Queue
from fleettune.device.state_folder import LOCK_FILE
from fleettune.ledger import records as r
from fleettune.model.fields import Fields
from fleettune.wire import fleet_pb2 as pb
from tests.support.examples import numbered
from tests.support.gate import RIGHT, WRONG


@pytest.mark.parametrize("change", ["a new export", "a new field"])
def test_leftovers_that_get_new_rows_do_not_unsay_a_named_task(fleet, tmp_path, change):
    def tasks_after(night, numbers, fields):
        lines = ({"prompt": f"box {number}", "completion": "yes", "answer": "no", "desk": "7"} for number in numbers)
        (data / "export.jsonl").write_text("".join(json.dumps(each) + "\n" for each in lines))
        follow(device.disk.database, lambda: folder_sources(data, fields), "append")
        device.adopting.note_new_examples(night)
        return device.folder.memo().tasks

    (data := tmp_path / "data").mkdir()
    (state := (device := fleet["d0"]).folder.in_use.parent).joinpath(LOCK_FILE).touch()
    fields = Fields({"completion": "answer"})
    assert tasks_after(2, [1, 2, 3], fields) == []
    Queue(state).add(numbered([9]), task="chat")
    assert tasks_after(3, [1, 2, 3], fields) == ["chat"]
    numbers, fields = ([3, 2, 1], fields) if change == "a new export" else ([1, 2, 3], Fields({"completion": "desk"}))
    assert tasks_after(4, numbers, fields) == ["chat"]
    assert tasks_after(5, [*numbers, 4], fields) == [], "a new example of no task does unsay it"


def test_the_link_moves_at_once_to_the_task_that_a_misspelt_name_was_retired_into(fleet):
    for name in "chat", "caht":
        fleet.propose(r.NameCluster(fleet.found("c1"), name))
    fleet.propose(r.Retire("c3", "", "c2"))
    fleet["d0"].adopting.note_tasks(["caht", "unknown"], 2)
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    assert fleet.who_knows(WRONG) == ["d0"]


def test_old_rows_that_wait_again_name_no_task_until_they_get_another_name(fleet):
    def tasks_after(night, change="", task=None):
        if task:
            Queue(state).add(numbered([night]), task=task)
        with device.disk.database.writing() as db:
            db.execute(change)
        device.adopting.note_new_examples(night)
        return device.folder.memo().tasks

    (state := (device := fleet["d0"]).folder.in_use.parent).joinpath(LOCK_FILE).touch()
    save, restore = (f"UPDATE rows SET state = {each}" for each in (Row.SAVED, Row.WAITING))
    assert tasks_after(2, task="damage") == tasks_after(3, save) == ["damage"]
    assert tasks_after(4, task="chat") == tasks_after(5, save) == ["chat"]
    assert tasks_after(6, restore) == tasks_after(7, save) == ["chat"]
    assert tasks_after(8, "UPDATE queues SET task = 'harm' WHERE task = 'damage'") == ["chat"], "none of them waits"
    assert tasks_after(9, restore) == ["chat"]
    assert tasks_after(10, "UPDATE queues SET task = 'harm'") == ["harm"], "though it has had that name before"


@pytest.mark.parametrize("named", [["chat"], []])
def test_rows_that_a_restore_undoes_name_a_task_on_an_upgraded_disk_only_if_it_knows_of_none(fleet, named):
    (state := (device := fleet["d0"]).folder.in_use.parent).joinpath(LOCK_FILE).touch()
    Queue(state).add(numbered([1]), task="damage")
    with device.disk.database.writing() as db:
        db.execute(f"UPDATE rows SET state = {Row.SAVED}, position = 1, since = 0")
        db.execute("UPDATE device SET position = 1")
    device.adopting.note_tasks(named, 2)  # with no note of what it has seen, as earlier releases leave it
    device.disk.train_in(pb.HelloReply(era=99))
    for night in 3, 4:
        device.adopting.note_new_examples(night)
        assert device.folder.memo().tasks == (named or ["damage"])
    Queue(state).add(numbered([2]), task="damage")
    device.adopting.note_new_examples(5)
    assert device.folder.memo().tasks == ["damage"]
