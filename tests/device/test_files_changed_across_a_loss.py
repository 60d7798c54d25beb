"""A file that no hash of the bookmark matches is parked if it may have saved lines, and trained if it is new."""

import json
import random
import shutil
import struct

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.aggregator.intake import MAX_BOOKMARK_BYTES
from fleettune.device.examples.bookmark import MOST_SPANS, Bookmark
from fleettune.model.fields import Fields
from fleettune.wire.bookmark_label import labelled
from tests.support.examples import KEY, Machine, numbered

REWRITES = {
    "trimmed": [*range(15, 40)],
    "sorted": [*range(40)][::-1],
    "mended": [*range(10), 99, *range(10, 30)],
    "filtered": [99, *range(29)],
}


def saved_and_wiped(folder, files="append") -> Machine:
    machine = Machine(folder, files=files)
    machine.write("day.jsonl", range(30))
    machine.night()
    machine.wipe()
    return machine


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("files", ["append", "unique"])
@pytest.mark.parametrize("rewrite", REWRITES)
def test_a_file_that_is_rewritten_across_a_loss_is_parked_once(tmp_path, rewrite, files, is_late):
    machine = saved_and_wiped(tmp_path, files)
    if is_late:
        (machine.data / "day.jsonl").unlink()
        machine.night()
    machine.write("day.jsonl", lines := REWRITES[rewrite])
    assert (machine.night(), machine.counts["unsure"]) == ([], len(lines))
    machine.append("day.jsonl", [100, 101])
    assert machine.night() == [100, 101]
    machine.queue.settle(train=True)
    assert machine.night() == lines


def test_a_late_export_under_a_new_name_is_parked_and_the_next_one_trains_what_it_adds(tmp_path):
    machine = saved_and_wiped(tmp_path, "unique")
    (machine.data / "day.jsonl").unlink()
    machine.night()
    machine.write("other.jsonl", [100, 101])
    machine.write("monday.jsonl", REWRITES["sorted"])
    machine.write("part.jsonl", range(5, 8))
    assert machine.night() == [100, 101]
    machine.write("tuesday.jsonl", [102, *range(40)])
    assert machine.night() == [102]


@pytest.mark.parametrize("repeats", [[], [50, 50]])
def test_an_old_state_folder_parks_a_file_that_was_trimmed_since(tmp_path, repeats):
    machine = Machine(tmp_path / "now")
    machine.write("day.jsonl", range(10))
    machine.night()
    old = machine.clone(tmp_path / "old")
    machine.append("day.jsonl", range(10, 30))
    machine.night()
    old.write("day.jsonl", lines := REWRITES["trimmed"] + repeats)
    assert (old.night(), old.counts["unsure"]) == ([], len(lines))


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_file_that_is_rotated_across_a_loss_parks_no_later_day(tmp_path, is_kept):
    machine = saved_and_wiped(tmp_path)
    for day, lines in enumerate([[*range(100, 130)], [200, *range(30)]]):
        shutil.move(machine.data / "day.jsonl", (machine.data if is_kept else tmp_path) / f"day.jsonl.{day}")
        machine.write("day.jsonl", lines)
        assert (machine.night(), machine.counts["unsure"]) == (lines, 0)


def test_clones_whose_own_files_share_a_path_and_repeat_lines_train_them_all(tmp_path):
    first, draw = Machine(tmp_path / "first"), random.Random(0)
    first.night()
    second = first.clone(tmp_path / "second")
    for day in range(3):
        for own, machine in enumerate((first, second)):
            machine.write(f"{day}.jsonl", lines := [100 + 2 * day + own, *draw.choices(range(3), k=20)])
            assert machine.night() == lines


@pytest.mark.parametrize(("days", "lines"), [(1, 1), (1, 30), (MOST_SPANS + 3, 4)])
@pytest.mark.parametrize(("before", "after"), [("append", "replace"), ("replace", "append")])
def test_unchanged_files_are_not_trained_again_after_a_change_of_files_and_a_loss(tmp_path, before, after, days, lines):
    machine = Machine(tmp_path, files=before)
    for day in range(days):
        machine.write(f"{day:02}.jsonl", range(day * lines, (day + 1) * lines))
    machine.night()
    machine.files = after
    machine.wipe()
    machine.write("today.jsonl", [900, 901])
    assert (machine.night(), machine.counts["unsure"]) == ([900, 901], days * lines)


def write_with_notes(machine: Machine, name: str, lines) -> None:
    (machine.data / name).write_text("".join(json.dumps(each | {"metadata": "x"}) + "\n" for each in numbered(lines)))


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("days", [1, MOST_SPANS + 3])
@pytest.mark.parametrize("files", ["append", "replace", "unique"])
def test_files_that_are_read_by_other_fields_after_a_loss_are_parked_once(tmp_path, files, days, is_late):
    machine = Machine(tmp_path, files=files, fields=Fields({"system": "metadata"}))
    for day in range(days):
        write_with_notes(machine, f"{day:02}.jsonl", [2 * day, 2 * day + 1])
    machine.night()
    machine.wipe()
    machine.fields = Fields()
    if is_late:
        machine.data.rename(tmp_path / "away"), machine.data.mkdir()
        machine.queue.add(numbered([800]))
        assert machine.night() == [800]
        (tmp_path / "away").replace(machine.data)
    assert (machine.night(), machine.counts["unsure"]) == ([], 2 * days)
    machine.write("today.jsonl", [900, 901])
    assert machine.night() == [900, 901]


@pytest.mark.parametrize("files", ["append", "replace", "unique"])
def test_a_file_that_comes_a_night_later_than_others_is_parked_under_other_fields(tmp_path, files):
    write_with_notes(
        machine := Machine(tmp_path, files=files, fields=Fields({"system": "metadata"})), "card.jsonl", [1, 2]
    )
    machine.night()
    machine.wipe()
    machine.fields = Fields()
    (machine.data / "card.jsonl").unlink()
    for name, lines, trained in ("1.jsonl", [3], []), ("2.jsonl", [4], [4]), ("card.jsonl", [1, 2], []):
        write_with_notes(machine, name, lines)
        assert machine.night() == trained


def test_under_other_fields_rotated_files_are_parked_once_and_the_spans_own_path_once(tmp_path):
    write_with_notes(machine := Machine(tmp_path, fields=Fields({"system": "metadata"})), "day.jsonl", [1, 2])
    machine.night()
    machine.wipe()
    machine.fields = Fields()
    (machine.data / "day.jsonl").unlink()
    for name, lines, trained in ("day.jsonl-1", [3], []), ("day.jsonl-2", [4], [4]), ("day.jsonl", [1, 2], []):
        write_with_notes(machine, name, lines)
        assert machine.night() == trained


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1722: no hash or span's path fits it")


@pytest.mark.parametrize(
    "history", ["rotated", pytest.param("renamed", marks=UNKNOWN), pytest.param("older than the spans", marks=UNKNOWN)]
)
def test_a_late_file_is_parked_under_other_fields_though_no_span_has_its_path(tmp_path, history):
    write_with_notes(machine := Machine(tmp_path, fields=Fields({"system": "metadata"})), "card.jsonl", [1, 2])
    for day in range(MOST_SPANS * (history == "older than the spans")):
        write_with_notes(machine, f"{day}.jsonl", [600 + day])
    machine.night()
    machine.wipe()
    machine.fields = Fields()
    (machine.data / "card.jsonl").unlink()
    write_with_notes(machine, "today.jsonl", [3]), machine.night()
    write_with_notes(machine, {"rotated": "card.jsonl.1", "renamed": "old.jsonl"}.get(history, "card.jsonl"), [1, 2])
    assert machine.night() == []


def test_a_change_of_fields_nights_after_a_loss_parks_nothing(tmp_path):
    machine = saved_and_wiped(tmp_path)
    (machine.data / "day.jsonl").unlink()
    for fields, line in (Fields(), 100), (Fields({"system": "metadata"}), 101):
        machine.fields = fields
        write_with_notes(machine, f"{line}.jsonl", [line])
        assert machine.night() == [line]


def test_a_bookmark_of_0_2_proves_an_unchanged_file_and_parks_a_changed_one_by_its_path(tmp_path):
    machine = Machine(tmp_path)
    machine.write("day.jsonl", range(30)), machine.write("kept.jsonl", range(100, 130))
    machine.night()
    now = Bookmark.decrypt(machine.ledger.bookmark, KEY)
    plain = struct.pack(">BBIQIIQ", 1, len(now.spans), 0, now.marks, 0, 0, 0)
    for span in now.spans:
        plain += struct.pack(">5IH2I", *span[:8]) + span.head.to_bytes(6) + span.tail.to_bytes(6)
    machine.ledger.bookmark = labelled(AESSIV(KEY).encrypt(plain, [b"fleettune bookmark"]), b"proof")
    machine.wipe()
    machine.write("day.jsonl", REWRITES["trimmed"]), machine.append("kept.jsonl", [130])
    assert (machine.night(), machine.counts["unsure"]) == ([130], 25)


def test_the_fullest_bookmark_is_within_the_limit(tmp_path):
    (span,) = Bookmark.decrypt(saved_and_wiped(tmp_path).ledger.bookmark, KEY).spans
    fullest = Bookmark.of_anything(1).with_spans([span] * 2 * MOST_SPANS)
    assert len(fullest.spans) == MOST_SPANS
    assert len(fullest.encrypt(KEY)) <= MAX_BOOKMARK_BYTES


@pytest.mark.xfail(strict=True, reason="A span knows only three of its lines, so this looks like a new day's file.")
def test_a_file_that_keeps_any_one_saved_line_across_a_loss_is_parked(tmp_path):
    for line in 10, 11:
        machine = saved_and_wiped(tmp_path / str(line))
        machine.write("day.jsonl", [line, 100])
        assert line not in machine.night()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bugs 788 and 1380: honest repeats look the same")
@pytest.mark.parametrize("history", ["renamed", "older than the spans", "an old disk"])
def test_a_file_that_is_edited_across_a_loss_is_parked_though_it_looks_like_a_new_days(tmp_path, history):
    (machine := Machine(tmp_path / "now")).write("first.jsonl", [500])
    machine.night()
    old = machine.clone(tmp_path / "old")
    machine.write("day.jsonl", range(30))
    for day in range(MOST_SPANS * (history == "older than the spans")):
        machine.write(f"{day}.jsonl", [600 + day])
    machine.night()
    machine.wipe()
    (machine.data / "day.jsonl").unlink()
    machine = old if history == "an old disk" else machine
    machine.write("day.jsonl.1" if history == "renamed" else "day.jsonl", [100, *range(1, 30), 100])
    assert 10 not in machine.night()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1564: the later export's new lines look the same")
def test_saved_lines_that_the_first_export_after_a_loss_lacks_are_not_trained_again(tmp_path):
    for line in 10, 11:
        machine = saved_and_wiped(tmp_path / str(line), "unique")
        for lines in [each for each in range(30) if each != line], range(30):
            machine.write("day.jsonl", [*lines][::-1])
            assert machine.night() == []
