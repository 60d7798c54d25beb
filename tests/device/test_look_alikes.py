"""Where two histories leave the same bytes, a device says which it has assumed, or records what parts them."""

import logging
import time

import pytest

from fleettune.device import queue
from fleettune.device.examples.inbox import Inbox
from tests.device.test_queue import drop
from tests.support.examples import Machine, numbered


@pytest.fixture(autouse=True)
def at_the_devices_level(caplog):
    caplog.set_level(logging.INFO)


@pytest.mark.parametrize("is_kept", [True, False])
def test_the_log_says_once_that_a_new_file_is_taken_to_continue_another(tmp_path, caplog, is_kept):
    machine = Machine(tmp_path)
    machine.write("monday.jsonl", [1, 2])
    machine.night()
    if not is_kept:
        (machine.data / "monday.jsonl").unlink()
    machine.write("tuesday.jsonl", [1, 2, 3])
    assert machine.night() == [3]
    machine.append("tuesday.jsonl", [4])
    assert machine.night() == [4]
    [said] = caplog.messages
    assert said.startswith("tuesday.jsonl begins with all 2 lines of monday.jsonl")


def test_the_log_says_once_that_a_replaced_file_equals_the_last(tmp_path, caplog):
    machine = Machine(tmp_path, files="replace")
    for trained in [1, 2], []:
        machine.write("today.jsonl", [1, 2])
        assert (machine.night(), machine.night()) == (trained, [])
    [said] = caplog.messages
    assert said.startswith("today.jsonl was written again with the same 2 lines")


def test_the_log_counts_the_lines_of_an_inbox_file_that_was_taken_before(tmp_path, caplog):
    (folder := tmp_path / "inbox").mkdir()
    for _ in range(2):
        drop(folder, "day.jsonl", [1, 2])
        Inbox(folder, Machine(tmp_path).queue).take()
    assert "if its 2 are new, give them under another name" in caplog.messages[-1]


@pytest.mark.parametrize("is_saved", [True, False])
def test_the_log_says_that_a_sorted_copy_is_trained_as_new(tmp_path, caplog, is_saved):
    machine = Machine(tmp_path)
    machine.write("day.jsonl", [3, 1, 2, 2])
    if is_saved:
        machine.night()
    machine.write("sorted.jsonl", [1, 2, 3, 4])
    machine.night(), machine.night()
    [said] = caplog.messages
    assert said.startswith("3 lines of sorted.jsonl equal lines of other files")


def test_a_writer_that_is_restored_from_a_memory_snapshot_has_its_next_examples_trained(tmp_path, monkeypatch):
    machine = Machine(tmp_path / "one")
    machine.queue.add(numbered(range(5)))
    restored = machine.clone(tmp_path / "two")
    (process, _, task), writing = list(queue._writing.items())[-1]
    queue._writing[process, restored.state / "examples.db", task] = writing
    machine.queue.add(numbered(range(10, 20)))
    machine.night()
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + 3600)
    restored.queue.add(numbered([20, 21]))
    assert restored.night() == [20, 21]
