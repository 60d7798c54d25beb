"""A node's files: what they give back after any tear or damage, and what a trim deletes."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fleettune.store.entries import Stored, room_for
from fleettune.store.identity import join_store
from fleettune.store.segments import MARKS_FILE, Marks, Segments, files_in, gaps
from tests.support.store_disks import HARMS, change, entries_on, flip


def entries(first: int, last: int, size: int = 10) -> list[Stored]:
    return [Stored(number, number / 2, f"id{number}", bytes([number]) * size) for number in range(first, last + 1)]


def disk_with(folder: Path, written: list[Stored]) -> Segments:
    join_store(folder, "a-store")
    segments = Segments(folder)
    for entry in written:
        segments.write([entry], Marks(joined=2, level=2))
    return segments


def test_entries_and_marks_are_read_back_after_a_restart(tmp_path):
    written = entries(1, 9, 400_000)
    before = disk_with(folder := tmp_path / "data", written)
    before.write([], Marks(replaces=frozenset(["older"])))
    after = Segments(folder)
    assert entries_on(after) == written and after.read(4)[0] == written[4] and after.read(9) == []
    assert after.marks == before.marks == Marks(joined=2, level=2, last=9, replaces=frozenset(["older"]))
    assert after.room == before.room == sum(room_for(each.data) for each in written) and not after.holes


@pytest.mark.parametrize("rest", ["lost", "zeros", "written out of order"])
def test_a_last_write_that_is_torn_anywhere_is_as_if_never_made(tmp_path, rest):
    segments = disk_with(folder := tmp_path / "data", entries(1, 3))
    [path] = files_in(folder)
    synced, marks = path.read_bytes(), (folder / MARKS_FILE).read_bytes()
    segments.write(entries(4, 6))
    (folder / MARKS_FILE).write_bytes(marks)  # they are copied only once the write is synced
    last = path.read_bytes()[len(synced) :]
    for cut in range(len(last)):
        zeros = bytes(len(last) - cut)
        torn = {"lost": last[:cut], "zeros": last[:cut] + zeros}.get(rest, zeros + last[len(zeros) :])
        path.write_bytes(synced + torn)
        after = Segments(folder)
        assert after.marks.last == 3 and not after.holes
    after.write(entries(4, 4, size=7))
    assert entries_on(Segments(folder)) == entries(1, 3) + entries(4, 4, size=7)


def test_the_marks_are_copied_only_after_their_write_is_synced(tmp_path, monkeypatch):
    segments, seen = disk_with(folder := tmp_path / "data", entries(1, 1)), []
    before = (folder / MARKS_FILE).read_bytes()
    monkeypatch.setattr(os, "fdatasync", lambda _: seen.append((folder / MARKS_FILE).read_bytes()))
    segments.write(entries(2, 2))
    segments.inspect()
    assert seen == [before, after := (folder / MARKS_FILE).read_bytes()] and after != before


def test_no_flipped_bit_is_read_or_costs_more_than_its_own_write(tmp_path):
    disk_with(folder := tmp_path / "data", written := entries(1, 4))
    [path] = files_in(folder)
    sound = path.read_bytes()
    for place in range(len(sound)):
        path.write_bytes(flip(sound, place))
        after, lost = Segments(folder), 1 + place // (len(sound) // 4)
        assert (after.marks.last, after.holes) == (4, ((lost, lost),))
        assert after.read(0) + after.read(lost) == [each for each in written if each.sequence != lost]


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("which", [0, 1, 2], ids=["the oldest", "a middle one", "the newest"])
def test_a_file_that_is_harmed_in_use_leaves_a_hole_that_can_be_filled(tmp_path, harm, which):
    segments = disk_with(folder := tmp_path / "data", written := entries(1, 8, 400_000))
    HARMS[harm](path := files_in(folder)[which])
    if path.exists():
        os.utime(path, ns=(1, 1))  # a file's time is coarser than this test is quick
    segments.inspect()
    [(first, last)] = segments.holes
    assert 3 * which < first <= last <= 3 * which + 3
    assert (restarted := Segments(folder)).holes == segments.holes and restarted.marks == segments.marks
    segments.write(written[first - 1 : last])
    assert not segments.holes and entries_on(segments) == entries_on(Segments(folder)) == written


@pytest.mark.parametrize("harm", HARMS)
def test_harm_to_the_newest_file_of_a_stopped_node_is_a_hole_and_no_shorter_log(tmp_path, harm):
    disk_with(folder := tmp_path / "data", entries(1, 7, 400_000))
    HARMS[harm](files_in(folder)[-1])
    assert Segments(folder).holes == ((7, 7),)


@pytest.mark.parametrize("harm", HARMS)
def test_harm_to_the_copy_of_the_marks_costs_nothing(tmp_path, harm):
    (segments := disk_with(folder := tmp_path / "data", entries(1, 3))).inspect()
    HARMS[harm](folder / MARKS_FILE)
    assert Segments(folder).marks == segments.marks and not Segments(folder).holes


def test_damage_that_leaves_no_trace_is_found_by_a_read(tmp_path):
    segments = disk_with(folder := tmp_path / "data", written := entries(1, 3))
    before = (path := files_in(folder)[0]).stat()
    change(path, lambda data: flip(data, len(data) // 2))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert (segments.read(0), segments.read(1)) == (written[:1], [])
    segments.inspect()
    assert segments.holes == ((2, 2),)


def test_a_trim_deletes_whole_files_and_one_that_comes_back_after_a_power_cut_changes_nothing(tmp_path):
    segments = disk_with(folder := tmp_path / "data", written := entries(1, 9, 400_000))
    shutil.copytree(folder, tmp_path / "before")
    segments.write([], Marks(trimmed=4))
    assert [path.stat().st_size // 400_000 for path in files_in(folder)] == [3, 3, 0]
    shutil.copytree(tmp_path / "before", folder, dirs_exist_ok=True)
    for each in (segments, Segments(folder)):
        assert entries_on(each) == written[4:] and not each.holes and each.room == 5 * room_for(written[0].data)


def test_a_trim_beyond_the_end_leaves_no_entry_and_moves_the_end(tmp_path):
    disk_with(folder := tmp_path / "data", entries(1, 3)).write([], Marks(trimmed=50))
    assert not any(b"id3" in path.read_bytes() for path in files_in(folder))
    assert ((after := Segments(folder)).marks.last, after.room, after.holes) == (50, 0, ())


def test_another_stores_frames_are_not_read_even_inside_a_torn_entry(tmp_path):
    join_store(other := tmp_path / "other", "another-store")
    Segments(other).write(entries(7, 9))
    disk_with(folder := tmp_path / "data", [Stored(1, 0, "", files_in(other)[0].read_bytes())])
    change(files_in(folder)[0], lambda data: flip(data, 0))
    (folder / MARKS_FILE).unlink()
    assert Segments(folder).marks == Marks()


@settings(deadline=None, max_examples=30)
@given(st.lists(st.tuples(st.integers(0, 5), st.integers(0, 6)), max_size=8))
def test_the_quota_counts_exactly_the_entries_after_the_trim(steps):
    with tempfile.TemporaryDirectory() as name:
        segments = disk_with(folder := Path(name) / "data", [])
        for count, trim in steps:
            last = segments.marks.last
            segments.write(
                entries(last + 1, last + count), Marks(trimmed=min(last + count, segments.marks.trimmed + trim))
            )
            kept = segments.marks.last - segments.marks.trimmed
            assert segments.room == Segments(folder).room == kept * room_for(bytes(10))


@given(st.lists(st.tuples(st.integers(1, 20), st.integers(0, 4))), st.integers(1, 20), st.integers(0, 20))
def test_gaps_are_exactly_what_no_span_covers(starts, first, last):
    spans = [(start, start + more) for start, more in starts]
    covered = {number for start, end in spans for number in range(start, end + 1)}
    found = [number for start, end in gaps(spans, (first, last)) for number in range(start, end + 1)]
    assert found == [number for number in range(first, last + 1) if number not in covered]
