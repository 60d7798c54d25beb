"""A followed file that is rewritten, and also renamed or given other fields before its next reading, is rewritten."""

import gzip
import random

import pytest

from fleettune.device.examples.database import Database
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.model.fields import Fields
from tests.device.test_histories import NIGHTS, UNDOING, History
from tests.support.checking import jsonl
from tests.support.examples import Machine, numbered

NAMES = ["day.jsonl.1", "monday.jsonl"]


def saved(folder, lines=range(40), **options) -> Machine:
    """Its file has gone since."""
    (machine := Machine(folder, **options)).write("day.jsonl", lines)
    machine.night()
    (machine.data / "day.jsonl").unlink()
    return machine


@pytest.mark.parametrize("name", NAMES)
def test_only_the_saved_lines_are_unsure_and_none_of_the_others_is_called_vanished(tmp_path, name):
    (machine := Machine(tmp_path, leg_size=30)).write("day.jsonl", range(40))
    machine.night(most_legs=1)
    machine.write(name, range(20, 50)), machine.write("day.jsonl", [50, 51])
    assert machine.night() == [*range(30, 52)]
    assert (machine.counts["rewritten"], machine.counts["vanished"]) == (10, 0)


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("train", [True, False])
def test_settling_ends_the_doubt(tmp_path, name, train):
    (machine := saved(tmp_path)).write(name, range(20, 50))
    machine.night()
    assert machine.queue.settle(train) == 20
    machine.append(name, [25])
    assert (machine.night(), machine.counts["unsure"]) == ([*range(20, 40)] * train + [25], 0)


def test_a_file_that_was_sorted_and_rotated_has_only_its_new_lines_trained(tmp_path):
    (machine := saved(tmp_path)).write("day.jsonl.1", range(49, 9, -1))
    assert (machine.night(), machine.counts["rewritten"]) == ([*range(49, 39, -1)], 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1901: it looks like the former file, sorted")
def test_a_new_days_repeats_under_a_rotated_name_are_trained_though_the_former_file_has_gone(tmp_path):
    (machine := saved(tmp_path)).write("day.jsonl-20270102", lines := [7, 3, 21, 3, 50])
    assert machine.night() == lines


def test_a_trimmed_file_is_doubted_as_it_is_copied_to_its_rotated_name(tmp_path):
    machine = saved(tmp_path)
    for stop, trained in (30, []), (50, [*range(40, 50)]):
        machine.write("day.jsonl.1", range(20, stop))
        assert machine.night() == trained


def test_a_trimmed_file_is_known_by_its_rotated_name_though_it_was_away_for_a_night(tmp_path):
    (machine := saved(tmp_path)).write("day.jsonl", [100])
    assert machine.night() == [100]
    machine.write("day.jsonl.1", range(20, 50))
    assert machine.night() == [*range(40, 50)]


def test_a_trimmed_file_is_known_though_it_is_renamed_while_it_is_read(tmp_path):
    (machine := saved(tmp_path)).write("day.jsonl", range(20, 50))
    listed = [folder_sources(machine.data)]
    (machine.data / "day.jsonl").rename(machine.data / "monday.jsonl")
    follow(Database(machine.state), lambda: listed.pop() if listed else folder_sources(machine.data), "append")
    assert machine.night() == [*range(40, 50)]


ALL_COMMON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1902: common lines fit an end by chance")


@pytest.mark.parametrize("has_a_rare_line", [True, pytest.param(False, marks=ALL_COMMON)])
def test_a_trimmed_and_renamed_file_of_repeating_lines_has_just_its_former_end_doubted(tmp_path, has_a_rare_line):
    lines = random.Random(0).choices(range(3), k=150)
    if has_a_rare_line:
        lines[70] = 7
    (machine := saved(tmp_path, lines[:100])).write("monday.jsonl", lines[50:])
    assert (machine.night(), machine.counts["rewritten"]) == (lines[100:], 50)


def test_a_new_file_that_begins_with_an_end_which_the_former_repeats_is_trained_whole(tmp_path):
    (machine := saved(tmp_path, [1, 2, 3, 1, 2])).write("monday.jsonl", [1, 2, 4, 3])
    assert machine.night() == [1, 2, 4, 3]


def test_hourly_files_of_repeating_lines_are_trained_whole_as_the_last_days_are_deleted(tmp_path):
    machine, draw = Machine(tmp_path), random.Random(0)
    for day in range(3):
        for path in [*machine.data.iterdir()]:
            path.unlink()
        for hour in range(24):
            machine.write(f"{day}-{hour}.jsonl", draw.choices(range(60), k=12))
        assert len(machine.night()) == 24 * 12


def test_a_new_file_that_begins_with_the_last_line_of_an_untrained_one_hides_the_loss_of_no_other(tmp_path):
    (machine := Machine(tmp_path)).write("monday.jsonl", [1, 2, 3, 4])
    machine.night(most_legs=0)
    (machine.data / "monday.jsonl").unlink()
    machine.write("tuesday.jsonl", [4, 2, 1, 3])
    assert (machine.night(), machine.counts["vanished"]) == ([4, 2, 1, 3], 3)


def test_a_line_is_not_taken_for_a_common_one_because_an_untrained_earlier_state_has_it(tmp_path):
    machine = Machine(tmp_path)
    for name, lines, legs in ("friday", range(40), 0), ("saturday", range(10, 40), 1), ("monday", range(20, 50), 1):
        for path in [*machine.data.iterdir()]:
            path.unlink()
        machine.write(f"{name}.jsonl", lines)
        machine.night(most_legs=legs)
    assert machine.ledger.trained == [*range(10, 50)]


ROTATED_ON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1902: a new day may be numbered so too")


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("day.jsonl", "day.jsonl.2"),
        ("day.jsonl-20270101", "day.jsonl-20270101.gz"),
        pytest.param("day.jsonl.1", "day.jsonl.2", marks=ROTATED_ON),
    ],
)
def test_a_corrected_file_is_told_from_the_next_days_once_both_are_rotated(tmp_path, before, after):
    (machine := Machine(tmp_path)).write(before, range(40))
    machine.night()
    (machine.data / before).unlink()
    machine.write("day.jsonl.1", [100, 101]), machine.write(after, [*range(20), 99, *range(21, 40)])
    if after.endswith(".gz"):
        (machine.data / after).write_bytes(gzip.compress((machine.data / after).read_bytes()))
    assert sorted(machine.night()) == [99, 100, 101]


def test_with_replace_a_trimmed_and_rotated_file_is_wholly_new(tmp_path):
    (machine := saved(tmp_path, files="replace")).write("day.jsonl.1", range(20, 50))
    assert machine.night() == [*range(20, 50)]


OTHER_FIELDS = Fields({"completion": "{completion}!"})


@pytest.mark.parametrize("name", ["day.jsonl", "day.jsonl.1"])
@pytest.mark.parametrize("train", [True, False])
def test_a_trimmed_file_has_its_saved_lines_doubted_under_other_fields(tmp_path, name, train):
    (machine := saved(tmp_path)).write(name, range(20, 50))
    machine.fields = OTHER_FIELDS
    assert (machine.night(), machine.counts["rewritten"]) == ([*range(40, 50)], 20)
    assert machine.queue.settle(train) == 20
    machine.append(name, [25])
    assert (machine.night(), machine.counts["unsure"]) == ([*range(20, 40)] * train + [25], 0)


@pytest.mark.parametrize("is_rotated", [False, True])
def test_repeats_that_are_given_an_id_are_unsure_only_in_the_first_file_that_is_read_so(tmp_path, is_rotated):
    machine = Machine(tmp_path)
    for day, trained in enumerate([[1, 2], [], [2, 1]]):
        if is_rotated and day == 2:
            (machine.data / "day.jsonl").rename(machine.data / "day.jsonl.1")
        lines = (each | {"metadata": f"{day}-{at}"} for at, each in enumerate(numbered([2, 1] if day else [1, 2])))
        (machine.data / "day.jsonl").write_bytes(jsonl(*lines))
        machine.fields = Fields({"id": "metadata"} if day else {})
        assert machine.night() == trained


def test_a_restore_has_the_lines_that_were_doubted_under_other_fields_trained_as_far_as_it_undoes_them(tmp_path):
    (machine := Machine(tmp_path, leg_size=30)).write("day.jsonl", range(40))
    machine.night(most_legs=1)
    backup = machine.ledger.backup()
    machine.night()
    machine.fields = OTHER_FIELDS
    machine.write("day.jsonl", range(20, 50))
    machine.night()
    machine.ledger.restore(backup)
    assert (machine.night(), machine.counts["rewritten"]) == ([*range(30, 50)], 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1826: only saved lines are compared across fields")
def test_a_waiting_line_that_is_trained_under_other_fields_is_not_called_vanished(tmp_path):
    (machine := Machine(tmp_path, leg_size=30)).write("day.jsonl", range(40))
    machine.night(most_legs=1)
    machine.fields = OTHER_FIELDS
    machine.write("day.jsonl", range(20, 50))
    assert (machine.night(), machine.counts["vanished"]) == ([*range(30, 50)], 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1904: only the first file is compared across fields")
def test_a_saved_line_that_comes_back_in_a_later_file_under_other_fields_is_not_trained_again(tmp_path):
    (machine := saved(tmp_path)).write("day.jsonl", range(20, 50))
    machine.fields = OTHER_FIELDS
    machine.night()
    machine.write("day.jsonl", range(10, 60))
    assert machine.night() == [*range(50, 60)]


class Trimming(History):
    def trim_and_rename(self) -> None:
        self._night(most_legs=self.random.randint(0, 1))
        lines, name = self._read(path := self._a_file()), next(self.names)
        path.unlink()
        name = self.random.choice([f"{name}.jsonl", f"{path.name}.{name[1:]}"])
        self.machine.write(name, lines[len(lines) // 2 :] + self._some())
        self._night(most_legs=self.random.randint(0, 1))


@pytest.mark.parametrize("seed", range(4))
def test_no_line_is_trained_twice_or_lost_in_silence_across_restores(tmp_path, seed):
    steps = {"trim_and_rename": 5, "append": 3, "rotate": 2, "compress": 1, "drop_the_unsure": 2} | NIGHTS | UNDOING
    (history := Trimming(tmp_path, seed, "append")).run(steps, 40)
    done = {*history.ledger.trained, *history.ledger.held_back, *history.machine.encoder.too_long}
    assert done >= {*history._present()}
