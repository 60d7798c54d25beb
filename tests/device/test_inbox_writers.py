"""The inbox deletes nothing that may still be written to, even if it is another user's file."""

import errno
import fcntl
import json
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from fleettune.device.disk import forget_examples
from fleettune.device.examples import inbox
from fleettune.device.examples.database import Database
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.old_batches import shrink_oldest
from fleettune.device.examples.retention import forget_oldest_batch
from fleettune.device.limits import Stopped
from fleettune.device.queue import Queue
from fleettune.model.fields import Fields
from tests.device.test_queue import drop
from tests.support.examples import Machine, numbered


@pytest.fixture
def folder(tmp_path, monkeypatch) -> Path:
    def refuse(*_):
        raise PermissionError

    monkeypatch.setattr(fcntl, "fcntl", refuse)
    (folder := tmp_path / "inbox").mkdir()
    return folder


def write(file, numbers) -> None:
    print(*map(json.dumps, numbered(numbers)), sep="\n", file=file, flush=True)


@pytest.mark.parametrize("first_name", ["day.jsonl", ".day.jsonl"])
def test_a_file_that_is_made_while_the_device_runs_is_deleted_only_once_it_is_surely_closed(
    tmp_path, folder, first_name, monkeypatch
):
    taker = Inbox(folder, (machine := Machine(tmp_path)).queue)
    with (folder / first_name).open("a") as file:
        with (folder / first_name).open("a") as other:
            write(other, [1])
        (folder / first_name).rename(folder / "day.jsonl").read_text()
        taker.take()
        write(file, [2])
    assert (taker.take(), machine.night()) == (0, [1, 2])
    monkeypatch.setattr(inbox, "boot_id", lambda: "later")
    assert (taker.take(), machine.night(), list(folder.rglob("*.jsonl"))) == (0, [], [])


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("day.csv", 'prompt,completion\n1,yes\n2,"yes"\n3,yes\n'),
        ("day.json", json.dumps(numbered([1, 2, 3]))),
        ("day.jsonl", "\n".join(map(json.dumps, numbered([1, 2, 3])))),
    ],
    ids=["table", "array", "lines"],
)
def test_a_file_that_is_read_after_each_character_gives_only_its_whole_examples(tmp_path, folder, name, text):
    taker = Inbox(folder, (machine := Machine(tmp_path)).queue)
    with (folder / name).open("w") as file:
        for character in text:
            print(character, end="", file=file, flush=True)
            left_over = taker.take()
    with Database(machine.state).reading() as db:
        assert [json.loads(each) for (each,) in db.execute("SELECT json FROM texts")] == numbered([1, 2, 3])
    assert (left_over, machine.night()) == (0, [1, 2, 3])


def test_a_closed_table_needs_no_line_break_at_its_end(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    (folder / "day.csv").write_text("prompt,completion\n1,yes")
    assert (Inbox(folder, (machine := Machine(tmp_path)).queue).take(), machine.night()) == (0, [1])


def test_a_file_that_the_device_did_not_see_made_is_kept_and_followed_until_a_reboot(tmp_path, folder, monkeypatch):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        for numbers in [1, 2], [1, 2], [3]:
            write(file, numbers)
            assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, numbers)
        print('{"prompt": "4", ', end="", file=file, flush=True)
        drop(folder, "day.jsonl", [9])
        assert (Inbox(folder, machine.queue).take(), machine.night()) == (1, [9])
        print('"completion": "yes"}', file=file)
    monkeypatch.setattr(inbox, "boot_id", lambda: "later")
    assert (Inbox(folder, machine.queue).take(), machine.night(), list(folder.glob(".*/*"))) == (0, [4], [])


def test_a_kept_file_does_not_bring_back_what_was_forgotten(tmp_path, folder):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        write(file, [1, 2])
        Inbox(folder, machine.queue).take()
        forget_examples(machine.state, waiting_too=True)
        write(file, [3])
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [3])


def test_a_kept_file_that_is_written_anew_is_counted_and_never_deleted(tmp_path, folder, monkeypatch):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        write(file, [1])
        Inbox(folder, machine.queue).take()
        file.seek(0)
        write(file, [2, 1])
    monkeypatch.setattr(inbox, "boot_id", lambda: "later", raising=False)
    assert (Inbox(folder, machine.queue).take(), machine.night(), len([*folder.rglob("day.jsonl")])) == (1, [1], 1)


@pytest.mark.parametrize("killed_in", [(Inbox, "_delete_if_finished"), (Queue, "add_dropped")], ids=["after", "before"])
def test_an_open_file_gives_each_line_once_though_the_device_is_killed_as_it_adds_it(tmp_path, folder, killed_in):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        write(file, [1, 2])
        with patch.object(*killed_in, side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
            Inbox(folder, machine.queue).take()
        write(file, [3])
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [1, 2, 3])


@pytest.mark.parametrize("killed_in", [(Inbox, "_delete_if_finished"), (Queue, "add_dropped")], ids=["after", "before"])
def test_a_file_that_begins_as_its_namesake_did_is_added_whole_though_the_device_is_killed(tmp_path, folder, killed_in):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        write(file, [1, 2])
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [1, 2])
    with (folder / "day.jsonl").open("w") as file:
        write(file, [1, 2, 3])
    with patch.object(*killed_in, side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        Inbox(folder, machine.queue).take()
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [1, 2, 3])


def test_a_half_written_file_that_was_rejected_is_taken_once_it_is_whole_though_the_device_restarted(tmp_path, folder):
    machine = Machine(tmp_path)
    with (folder / "day.jsonl").open("w") as file:
        print('{"prompt": "4", ', end="", file=file, flush=True)
        assert Inbox(folder, machine.queue).take() == 1
        print('"completion": "yes"}', file=file)
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [4])


@pytest.mark.parametrize("fields", [{}, {"day": ""}], ids=str)
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_file_that_differs_from_an_earlier_namesake_only_in_untrained_fields_is_kept(tmp_path, is_forgotten, fields):
    (folder := tmp_path / "inbox").mkdir()
    inbox = Inbox(folder, (machine := Machine(tmp_path)).queue, fields=Fields(fields))
    for day, left_over, trained in ("01", 0, [1]), ("01", 0, []), ("02", 1, []):
        (folder / "notes.csv").write_text(text := f"prompt,completion,day\n1,yes,2027-01-{day}\n")
        assert (inbox.take(), machine.night()) == (left_over, trained)
        if is_forgotten:
            machine.queue.erase()
    assert (folder / "rejected/notes.csv").read_text() == text


@pytest.mark.parametrize("history", ["taken by 0.2.0", "a lost state folder"])
def test_a_new_file_is_trained_or_kept_though_its_namesakes_bytes_are_not_known(tmp_path, history):
    (folder := tmp_path / "inbox").mkdir()
    machine = Machine(tmp_path)
    (folder / "notes.csv").write_text("prompt,completion,day\n1,yes,2027-01-01\n")
    Inbox(folder, machine.queue).take(), machine.night()
    if history == "a lost state folder":
        machine.wipe()
    else:
        with Database(machine.state).writing() as db:
            db.execute("UPDATE queues SET checksum = NULL")
    (folder / "notes.csv").write_text("prompt,completion,day\n1,yes,2027-01-02\n")
    assert Inbox(folder, Queue(machine.state)).take() or machine.night() or machine.counts["unsure"]


def test_after_a_lost_state_folder_only_the_very_same_file_is_called_saved(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    machine = Machine(tmp_path)
    for day, trained, state in ("01", [1], "saved"), ("01", [], "saved"), ("02", [], "parked"):
        machine.wipe()
        (folder / "notes.csv").write_text(f"prompt,completion,day\n1,yes,2027-01-{day}\n")
        assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, trained)
        assert machine.queue.counts() == {"notes.csv": {"saved": 1, state: 1}}
    assert (machine.queue.settle(train=True), machine.night()) == (1, [1])


def test_a_namesake_of_a_file_of_which_a_full_queue_keeps_only_hashes_is_kept(tmp_path):
    (folder := tmp_path / "inbox").mkdir()
    machine = Machine(tmp_path)
    for day, left_over, trained in ("01", 0, [1]), ("02", 1, []):
        (folder / "notes.csv").write_text(text := f"prompt,completion,day\n1,yes,2027-01-{day}\n")
        assert (Inbox(folder, machine.queue).take(), machine.night()) == (left_over, trained)
        machine.queue.erase()
        with Database(machine.state).writing() as db:
            assert forget_oldest_batch(db) and shrink_oldest(db)
    assert (folder / "rejected/notes.csv").read_text() == text


@pytest.mark.parametrize("killed_in", [(Inbox, "_delete_if_finished"), (Queue, "add_dropped")], ids=["after", "before"])
def test_a_namesake_is_kept_though_the_device_is_killed_as_it_adds_it(tmp_path, folder, killed_in):
    machine = Machine(tmp_path)
    (folder / "notes.csv").write_text("prompt,completion,day\n1,yes,2027-01-01\n")
    with patch.object(*killed_in, side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        Inbox(folder, machine.queue).take()
    assert (Inbox(folder, machine.queue).take(), machine.night()) == (0, [1])
    (folder / "notes.csv").write_text(text := "prompt,completion,day\n1,yes,2027-01-02\n")
    with patch.object(Queue, "add_dropped", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        Inbox(folder, machine.queue).take()
    assert (Inbox(folder, machine.queue).take(), (folder / "rejected/notes.csv").exists()) == (1, True)
    assert (folder / "rejected/notes.csv").read_text() == text


@pytest.mark.parametrize(("name", "trained"), [("notes.csv", []), ("other.csv", [0, 1, 2])])
def test_a_lost_disks_file_that_comes_again_with_other_bytes_is_parked(tmp_path, name, trained):
    def deliver(name: str, day: int) -> None:
        (folder / name).write_text("prompt,completion,day\n" + "".join(f"{n},yes,{day}\n" for n in range(3)))
        Inbox(folder, machine.queue).take()

    (folder := tmp_path / "inbox").mkdir()
    machine = Machine(tmp_path)
    deliver("notes.csv", 1), machine.night(most_legs=1, killed="in mid-leg"), machine.wipe()
    deliver(name, 2)
    assert (machine.night(), machine.counts["unsure"]) == (trained, 3 - len(trained))


def test_an_inbox_that_cannot_be_listed_is_reported(tmp_path, caplog):
    (folder := tmp_path / "inbox").mkdir()
    inbox = Inbox(folder, Machine(tmp_path).queue)
    with patch("os.scandir", side_effect=PermissionError(13, "Permission denied")):
        assert inbox.take() == 1
    assert "Permission denied" in caplog.text


@pytest.mark.parametrize("trouble", ["missing", "a file", "failing"])
def test_an_inbox_that_is_away_is_reported_once_and_taken_when_it_is_back(tmp_path, caplog, trouble):
    inbox = Inbox(folder := tmp_path / "inbox", (machine := Machine(tmp_path)).queue)
    with ExitStack() as away:
        if trouble == "a file":
            folder.touch(), away.callback(folder.unlink)
        elif trouble == "failing":
            away.enter_context(patch.object(Path, "glob", side_effect=OSError(errno.EIO, "Input/output error")))
        assert (inbox.take(), inbox.take(), len(caplog.messages)) == (1, 1, 1)
    folder.mkdir()
    drop(folder, "day.jsonl", [1])
    assert (inbox.take(), machine.night()) == (0, [1])


def test_a_stop_in_the_middle_of_a_file_adds_none_of_it_and_the_next_start_adds_it_all(tmp_path, folder):
    inbox = Inbox(folder, (machine := Machine(tmp_path)).queue)
    drop(folder, "day.jsonl", [1])
    assert (inbox.take(), machine.night()) == (0, [1])
    drop(folder, "day.jsonl", [1, 2, 3, 4, 5])
    with pytest.raises(Stopped):
        inbox.take(Mock(side_effect=[None, None, None, Stopped]))
    assert machine.night() == []
    assert (inbox.take(), machine.night()) == (0, [1, 2, 3, 4, 5])
