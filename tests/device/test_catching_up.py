"""What a lost, old or cloned state folder learns from the ledger's bookmark, and what a restored ledger undoes."""

import random
import shutil

import pytest

from fleettune.aggregator.intake import MAX_BOOKMARK_BYTES
from fleettune.device import queue
from fleettune.device.examples import bookmark
from fleettune.errors import UserError
from tests.support.examples import KEY, Machine, Numbers, numbered


def with_daily_files(folder, days: int, **options) -> Machine:
    machine = Machine(folder, **options)
    for day in range(days):
        machine.write(f"{day:03}.jsonl", range(20 * day, 20 * day + 20))
        if day % 10 == 9 or day == days - 1:
            machine.night()
    return machine


@pytest.mark.parametrize("days", [3, 365])
def test_daily_files_are_found_after_a_loss_and_the_new_one_is_trained(tmp_path, days):
    machine = with_daily_files(tmp_path, days, held_back=2)
    assert len(machine.ledger.bookmark) <= MAX_BOOKMARK_BYTES
    saved = len(machine.ledger.trained)
    machine.wipe()
    machine.held_back = 0
    machine.write("today.jsonl", new := list(range(9000, 9030)))
    assert (machine.night(), machine.counts) == (new, {"usable": 30})
    assert sum(each.acknowledged for each in machine.backlog.progress().values()) == saved + 30


def test_older_files_are_parked_if_one_was_deleted_before_a_loss_and_the_new_one_is_trained(tmp_path):
    machine = with_daily_files(tmp_path, 30)
    machine.wipe()
    (machine.data / "000.jsonl").unlink()
    machine.write("today.jsonl", new := list(range(9000, 9030)))
    assert (machine.night(), machine.counts["unsure"]) == (new, 20 * (29 - bookmark.MOST_SPANS))
    assert machine.queue.settle(train=False) == 100
    assert (machine.night(), machine.counts) == ([], {})


@pytest.mark.parametrize("days", [3, 40])
def test_files_that_are_away_on_the_night_of_a_loss_are_found_when_they_return(tmp_path, days):
    machine = with_daily_files(tmp_path, days)
    machine.wipe()
    card = machine.data.rename(tmp_path / "card")
    machine.data.mkdir()
    machine.queue.add(numbered(new := list(range(9000, 9010))))
    assert (machine.night(), machine.counts["missing"]) == (new, 20 * days)
    shutil.copytree(card, machine.data, dirs_exist_ok=True)
    assert (machine.night(), machine.counts) == ([], {})


def test_honest_repeats_of_lost_files_are_trained(tmp_path):
    machine, draw = Machine(tmp_path), random.Random(0)
    for day in range(6):
        machine.write(f"{day}.jsonl", lines := [0, *draw.choices(range(3), k=40)])
        assert machine.night() == lines
        machine.wipe(), (machine.data / f"{day}.jsonl").unlink()


@pytest.mark.parametrize("files", ["append", "unique", "replace"])
def test_a_file_that_is_rewritten_across_a_loss_is_parked_unless_a_changed_file_is_new(tmp_path, files):
    machine = Machine(tmp_path, files=files)
    machine.write("all.jsonl", range(30))
    machine.night()
    machine.wipe()
    machine.write("all.jsonl", lines := list(range(40))[::-1])
    assert (machine.night(), machine.counts["unsure"]) == ((lines, 0) if files == "replace" else ([], 40))


def test_lines_that_were_skipped_before_a_loss_are_trained_once_they_can_be(tmp_path):
    machine = Machine(tmp_path, encoder=Numbers(too_long := [0, 7, 29]))
    machine.write("day.jsonl", range(30))
    machine.night()
    machine.wipe()
    assert (machine.night(), machine.counts) == ([], {"skipped": 3})
    machine.encoder = Numbers()
    assert machine.night() == too_long


def test_saved_lines_that_are_skipped_on_the_night_of_a_loss_are_not_trained_again(tmp_path):
    machine = with_daily_files(tmp_path, 1)
    machine.wipe()
    machine.encoder = Numbers([3, 4])
    machine.night()
    machine.encoder = Numbers()
    assert (machine.night(), machine.counts) == ([], {})


def test_a_lost_queue_doubles_nothing_and_new_examples_are_trained_however_much_the_bookmark_forgot(tmp_path):
    machine = Machine(tmp_path)
    for batch in range(60):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.night()
    machine.wipe()
    for batch in range(61):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.queue.add(numbered([100, 101]))
    assert (machine.night(), machine.counts["unsure"]) == ([60, 100, 101], 60 - bookmark.MOST_SPANS)


def test_an_old_disk_trains_what_is_new_and_not_what_was_saved_since(tmp_path):
    machine = Machine(tmp_path / "now")
    machine.queue.add(numbered(range(10)))
    old = machine.clone(tmp_path / "old")
    machine.queue.add(numbered(range(10, 20)))
    machine.night()
    old.queue.add(numbered(range(20, 25)))
    assert (old.night(), old.counts["missing"]) == (list(range(20, 25)), 10)


def test_a_disk_that_is_older_than_the_bookmark_remembers_parks_its_rows_until_the_user_says(tmp_path):
    machine = Machine(tmp_path / "now")
    machine.queue.add(numbered(range(10)))
    old = machine.clone(tmp_path / "old")
    for batch in range(10, 10 + bookmark.MOST_SPANS):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.night()
    assert (old.night(), old.counts["unsure"], old.queue.counts()[""]) == ([], 10, {"parked": 10})
    old.queue.add(numbered([99]))
    assert old.night() == [99]
    old.queue.settle(train=True)
    assert old.night() == list(range(10))


def test_a_snapshot_of_a_running_writer_is_parked_and_not_called_saved(tmp_path):
    machine = Machine(tmp_path / "one")
    machine.queue.add(numbered(range(5)))
    twin = machine.clone(tmp_path / "two")
    (process, _, task), writing = list(queue._writing.items())[-1]
    queue._writing[process, twin.state / "examples.db", task] = writing
    machine.queue.add(numbered(range(10, 15)))
    twin.queue.add(numbered(range(20, 25)))
    machine.night()
    assert (twin.night(), twin.counts["unsure"]) == ([], 10)


def test_clones_that_append_to_one_saved_file_each_train_their_own_lines(tmp_path):
    first = with_daily_files(tmp_path / "first", 1, leg_size=7)
    second = first.clone(tmp_path / "second")
    for night in range(1, 9):
        for offset, machine in enumerate((first, second)):
            machine.append("000.jsonl", lines := list(range(start := 100 * night + 50 * offset, start + 30)))
            assert machine.night() == lines


def test_untrained_lines_of_a_file_that_two_clones_append_to_are_trained_once(tmp_path):
    first = with_daily_files(tmp_path / "first", 1)
    first.append("000.jsonl", [100, 101, 102])
    second = first.clone(tmp_path / "second")
    first.append("000.jsonl", range(200, 205))
    second.append("000.jsonl", range(300, 320))
    first.night()
    assert (second.night(), second.counts["unsure"]) == (list(range(305, 320)), 8)


@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_a_backup_that_is_restored_twice_undoes_only_what_came_after_it(tmp_path, loses_its_disk):
    machine = with_daily_files(tmp_path, 2)
    backup = machine.ledger.backup()
    machine.append("001.jsonl", later := list(range(100, 130)))
    for _ in range(3):
        assert machine.night() == later
        if loses_its_disk:
            machine.wipe(), machine.night()
        machine.ledger.restore(backup)


def test_examples_that_a_restore_wants_after_they_were_erased_are_counted(tmp_path):
    machine = Machine(tmp_path)
    backup = machine.ledger.backup()
    machine.queue.add(numbered(range(10)))
    machine.night()
    machine.queue.erase()
    machine.ledger.restore(backup)
    assert (machine.night(), machine.counts) == ([], {"erased": 10})


def test_a_bookmark_under_another_key_parks_every_example(tmp_path):
    machine = with_daily_files(tmp_path, 2)
    machine.ledger.bookmark = bookmark.Bookmark().encrypt(b"k" * 32)
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 40)


def test_a_later_releases_bookmark_is_refused(tmp_path, monkeypatch):
    machine = with_daily_files(tmp_path, 1)
    with monkeypatch.context() as later:
        later.setattr(bookmark, "FORMAT", bookmark.FORMAT + 1)
        machine.ledger.bookmark = bookmark.Bookmark().encrypt(KEY)
    machine.wipe()
    with pytest.raises(UserError, match="later release"):
        machine.night()


def test_a_bookmark_shows_nothing_to_a_server_that_guesses_the_examples(tmp_path):
    machine = with_daily_files(tmp_path, 1)
    plain = bookmark.Bookmark.decrypt(machine.ledger.bookmark, KEY)
    assert plain.spans[0].tail.to_bytes(6) in plain.to_bytes()
    assert plain.spans[0].tail.to_bytes(6) not in machine.ledger.bookmark


def test_a_skipped_line_is_counted_once_however_often_its_disk_catches_up(tmp_path):
    machine = Machine(tmp_path / "one", encoder=Numbers([7]))
    machine.write("day.jsonl", range(30))
    machine.night(most_legs=0)
    old = machine.clone(tmp_path / "old")
    machine.night()
    assert (old.night(), old.counts) == ([], {"skipped": 1})
