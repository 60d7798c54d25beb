"""A followed line is acknowledged once, at whatever moment its file is copied, rotated or imaged."""

import gzip
import os

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.files import MAX_LINE_BYTES
from tests.support.checking import jsonl
from tests.support.examples import Machine, Numbers, numbered

MODES = ["append", "replace", "unique"]


@pytest.mark.parametrize("files", MODES)
def test_skipped_lines_that_are_in_two_files_are_trained_once_when_they_can_be(tmp_path, files):
    machine = Machine(tmp_path, files=files, encoder=Numbers(range(10)))
    machine.write("day.jsonl", range(10))
    assert machine.night() == []
    machine.write("backup.jsonl", range(10))
    machine.encoder = Numbers()
    assert machine.night() == list(range(10))


def test_a_day_that_is_compressed_after_the_next_is_written_is_not_trained_again(tmp_path):
    machine = Machine(tmp_path, files="replace")
    machine.write("today.jsonl", range(10))
    machine.night()
    machine.write("today.jsonl", range(10, 15))
    (machine.data / "today.jsonl.1.gz").write_bytes(gzip.compress(jsonl(*numbered(range(10)))))
    assert machine.night() == list(range(10, 15))


@pytest.mark.parametrize("files", MODES)
@pytest.mark.parametrize("original", ["saved", "untrained", "gone"])
def test_a_copy_in_progress_is_not_trained_and_leaves_no_doubt_once_it_is_whole(tmp_path, files, original):
    machine, whole = Machine(tmp_path, files=files), jsonl(*numbered(range(10)))
    machine.write("day.jsonl", range(10))
    if original != "untrained":
        machine.night()
    if original == "gone":
        (machine.data / "day.jsonl").unlink()
    for size in 100, 100, 250, len(whole):
        (machine.data / "day.jsonl.1").write_bytes(whole[:size])
        machine.night()
        assert machine.ledger.trained == list(range(10))
    assert {word for each in machine.queue.counts().values() for word in each} <= {"saved", "copies"}


@pytest.fixture
def with_a_new_file_that_begins_as_a_saved_one(tmp_path) -> Machine:
    machine = Machine(tmp_path)
    machine.write("monday.jsonl", range(10))
    machine.night()
    machine.write("tuesday.jsonl", [0, 1])
    assert (machine.night(), machine.counts["unsure"]) == ([], 2)
    return machine


@pytest.mark.parametrize("train", [True, False])
def test_the_beginning_of_a_file_that_looked_like_a_copy_waits_for_an_answer_though_it_then_differs(
    with_a_new_file_that_begins_as_a_saved_one, train
):
    """It may be a new day's, or an early copy that was added to."""
    machine = with_a_new_file_that_begins_as_a_saved_one
    machine.append("tuesday.jsonl", [50])
    assert (machine.night(), machine.counts["unsure"]) == ([50], 2)
    machine.queue.settle(train)
    assert (machine.night(), machine.counts["unsure"]) == ([0, 1] if train else [], 0)


@pytest.mark.parametrize(("train", "trained"), [(True, [0, 1, 50]), (False, [50])])
def test_the_answer_about_a_file_that_looked_like_a_copy_holds_once_it_differs(
    with_a_new_file_that_begins_as_a_saved_one, train, trained
):
    machine = with_a_new_file_that_begins_as_a_saved_one
    machine.queue.settle(train)
    assert machine.night() == [0, 1] * train
    machine.append("tuesday.jsonl", [50])
    machine.night()
    assert (machine.ledger.trained[10:], machine.counts["unsure"]) == (trained, 0)


def test_a_beginning_stays_unsure_when_the_file_that_it_may_be_a_copy_of_is_deleted(
    with_a_new_file_that_begins_as_a_saved_one,
):
    machine = with_a_new_file_that_begins_as_a_saved_one
    (machine.data / "monday.jsonl").unlink()
    assert (machine.night(), machine.counts["unsure"]) == ([], 2)


@pytest.mark.parametrize(("was_started", "appended"), [(False, 0), (True, 0), (True, 9)])
def test_an_old_disk_parks_a_log_that_has_since_grown_and_been_saved_under_another_name(
    tmp_path, was_started, appended
):
    machine = Machine(tmp_path / "now")
    machine.write("day.jsonl", range(10))
    if was_started:
        machine.queue.add([])
        Disk(machine.state).prepare()
    old = machine.clone(tmp_path / "old")
    machine.append("day.jsonl", range(10, 16))
    (machine.data / "day.jsonl").rename(machine.data / "day.jsonl.1")
    machine.night()
    old.append("day.jsonl", range(110, 110 + appended))
    assert (old.night(), old.counts["unsure"]) == (list(range(110, 110 + appended)), 10)


@pytest.mark.parametrize("offset", [40, MAX_LINE_BYTES - 5, MAX_LINE_BYTES, 3 * MAX_LINE_BYTES + 1])
def test_lines_after_the_zero_bytes_that_copytruncate_leaves_are_trained(tmp_path, offset):
    machine = Machine(tmp_path)
    with (machine.data / "day.jsonl").open("wb") as file:
        os.pwrite(file.fileno(), jsonl(*numbered(range(10))), offset)
    assert (machine.night(), machine.counts) == (list(range(10)), {"usable": 10})


@pytest.mark.parametrize("files", [None, "unique"])
def test_mending_a_copy_leaves_its_original_saved(tmp_path, files):
    machine, (one, two, three) = Machine(tmp_path, files=files), numbered([1, 2, 3])
    for name in "a.jsonl", "b.jsonl":
        (machine.data / name).write_bytes(jsonl(b"{cut", two, three))
    machine.night()
    (machine.data / "b.jsonl").write_bytes(jsonl(one, two, three))
    assert machine.night() == [1]
    machine.wipe()
    (machine.data / "b.jsonl").unlink()
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)
