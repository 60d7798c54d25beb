"""The inbox deletes nothing that may still be written to, even if it is another user's file."""

import fcntl
import json
from pathlib import Path

import pytest

from fleettune.device.disk import forget_examples
from fleettune.device.examples import inbox
from fleettune.device.examples.inbox import Inbox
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
def test_a_file_that_is_made_while_the_device_runs_is_deleted_only_once_it_is_closed(tmp_path, folder, first_name):
    taker = Inbox(folder, (machine := Machine(tmp_path)).queue)
    with (folder / first_name).open("w") as file:
        write(file, [1])
        (folder / first_name).rename(folder / "day.jsonl").read_text()
        assert taker.take() == 1
        write(file, [2])
    assert (taker.take(), machine.night(), list(folder.rglob("*.jsonl"))) == (0, [1, 2], [])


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
