"""What a lost, old or cloned state folder learns from its list, and what a restored ledger undoes."""

import json
import random
import shutil

import pytest

from fleettune.device import queue
from fleettune.device.examples import list_format, retention
from fleettune.device.examples.line_list import PADDING_BYTES
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_UNLISTED_LEGS
from tests.support import examples
from tests.support.examples import Lines, Machine, Numbers, numbered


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
    saved = len(machine.ledger.trained)
    machine.wipe()
    machine.held_back = 0
    machine.write("today.jsonl", new := list(range(9000, 9030)))
    assert (machine.night(), machine.counts) == (new, {"usable": 30})
    assert sum(each.acknowledged for each in machine.backlog.progress().values()) == saved + 30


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


def test_with_append_honest_repeats_of_lost_files_are_trained(tmp_path):
    machine, draw = Machine(tmp_path), random.Random(0)
    for day in range(6):
        machine.write(f"{day}.jsonl", lines := [0, *draw.choices(range(3), k=40)])
        assert machine.night() == lines
        machine.wipe(), (machine.data / f"{day}.jsonl").unlink()


REWRITES = {
    "trimmed": [*range(15, 40)],
    "sorted": [*range(40)][::-1],
    "corrected": [*range(10), 99, *range(11, 30)],
    "filtered down to one line": [10, 100],
}


@pytest.mark.parametrize("disk", ["kept", "lost", "old"])
@pytest.mark.parametrize("name", ["day.jsonl", "day.jsonl.2", "beside it"])
@pytest.mark.parametrize("rewrite", REWRITES)
def test_an_edited_file_has_only_its_new_lines_trained_under_any_name_on_any_disk(tmp_path, rewrite, name, disk):
    (machine := Machine(tmp_path / "now", files=None)).write("first.jsonl", [500])
    machine.night()
    old = machine.clone(tmp_path / "old")
    machine.write("day.jsonl", range(30)), machine.night()
    if name != "beside it":
        (machine.data / "day.jsonl").unlink()
    if disk == "lost":
        machine.wipe()
    machine = old if disk == "old" else machine
    machine.write("copy.jsonl" if name == "beside it" else name, lines := REWRITES[rewrite])
    new = [line for line in lines if line >= 30]
    assert (machine.night(), machine.counts["unsure"]) == (new, len(lines) - len(new))


def test_with_unique_saved_lines_that_the_first_export_after_a_loss_lacks_are_not_trained_again(tmp_path):
    (machine := Machine(tmp_path, files="unique")).write("day.jsonl", range(30))
    machine.night(), machine.wipe()
    for lines in [each for each in range(30) if each != 10], range(30):
        machine.write("day.jsonl", [*lines][::-1])
        assert (machine.night(), machine.counts["unsure"]) == ([], 0)


@pytest.mark.parametrize(("before", "after"), [("append", "replace"), ("replace", "append"), ("replace", None)])
def test_unchanged_files_stay_saved_after_a_change_of_files_and_a_loss(tmp_path, before, after):
    machine = with_daily_files(tmp_path, 30, files=before)
    machine.files = after
    machine.wipe()
    machine.write("today.jsonl", [900, 901])
    assert (machine.night(), machine.counts["unsure"]) == ([900, 901], 0)


def write_with_notes(machine: Machine, name: str, lines) -> None:
    (machine.data / name).write_text("".join(json.dumps(each | {"id": "x"}) + "\n" for each in numbered(lines)))


OTHER_FIELDS = Fields({"system": "id"})


@pytest.mark.parametrize("name", ["card.jsonl", "card.jsonl.1", "old.jsonl"])
@pytest.mark.parametrize("files", [None, "append", "replace", "unique"])
def test_a_file_that_comes_late_after_a_loss_is_known_under_other_fields(tmp_path, files, name):
    write_with_notes(machine := Machine(tmp_path, files=files, fields=OTHER_FIELDS), "card.jsonl", [1, 2])
    machine.night(), machine.wipe()
    machine.fields = Fields()
    (machine.data / "card.jsonl").unlink()
    for its_name, lines, trained in ("1.jsonl", [3], [3]), ("2.jsonl", [4], [4]), (name, [1, 2], []):
        write_with_notes(machine, its_name, lines)
        assert (machine.night(), machine.counts["unsure"]) == (trained, 0)


@pytest.mark.parametrize("files", [None, "append"])
def test_a_file_that_is_edited_as_its_fields_change_has_no_line_trained_twice_or_called_vanished(tmp_path, files):
    write_with_notes(machine := Machine(tmp_path, files=files, leg_size=30), "day.jsonl", range(40))
    machine.night(most_legs=1)
    machine.fields = OTHER_FIELDS
    for lines, new in (range(20, 50), range(30, 50)), (range(10, 60), range(50, 60)):
        write_with_notes(machine, "day.jsonl", lines)
        assert (machine.night(), machine.counts["vanished"]) == ([*new], 0)


def test_with_unique_lines_that_a_new_field_tells_apart_do_not_all_pass_for_one_saved_line(tmp_path):
    machine = Machine(tmp_path, files="unique")
    for day, trained in enumerate([[1], [], [1], [1]]):
        (machine.data / "day.jsonl").write_text(json.dumps(numbered([1])[0] | {"timestamp": day}))
        machine.fields = Fields({"id": "timestamp"} if day else {})
        assert machine.night() == trained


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


@pytest.mark.parametrize("is_late", [False, True])
def test_batches_that_come_again_after_a_loss_add_only_what_was_not_saved(tmp_path, is_late):
    machine = Machine(tmp_path)
    for batch in range(60):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.night(most_legs=1)
    machine.wipe()
    if is_late:
        assert (machine.night(), machine.counts["vanished"]) == ([], 10)
    for batch in range(61):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.queue.add(numbered([100, 101]))
    assert (machine.night(), machine.counts["unsure"]) == ([*range(50, 61), 100, 101], 0)


def test_an_old_disk_trains_what_is_new_and_not_what_was_saved_since(tmp_path):
    machine = Machine(tmp_path / "now")
    machine.queue.add(numbered(range(10)))
    old = machine.clone(tmp_path / "old")
    for batch in range(10, 60):
        machine.queue.add(numbered([batch]), batch=str(batch))
    machine.night()
    old.queue.add(numbered(range(100, 105)))
    assert (old.night(), old.counts["missing"], old.counts["unsure"]) == (list(range(100, 105)), 50, 0)


def test_a_disk_that_is_older_than_the_list_remembers_parks_its_rows_until_the_user_says(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 0)
    machine = Machine(tmp_path / "now")
    machine.queue.add(numbered(range(10)))
    old = machine.clone(tmp_path / "old")
    machine.night(), machine.queue.erase()
    machine.queue.add(numbered([10])), machine.night()
    machine.ledger.restore(machine.ledger.backup()), machine.night()  # after which it stores a whole list
    assert (old.night(), old.counts["unsure"]) == ([], 10)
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
    assert (second.night(), second.counts["unsure"]) == (list(range(300, 320)), 3)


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


@pytest.mark.parametrize("was_retrained", [False, True])
def test_a_disk_that_takes_a_lost_ones_place_follows_an_order_to_retrain_once(tmp_path, was_retrained):
    machine = with_daily_files(tmp_path, 1, leg_size=15)
    machine.ledger.retrains = [pb.Retrain(number=1, last_leg=max(machine.ledger.answered), cluster="c1", round=1)]
    again = machine.night(most_legs=1) if was_retrained else []
    machine.wipe()
    assert again + machine.night() + machine.night() == [*range(20)]


def test_a_wiped_disk_leaves_out_of_a_rebase_what_was_set_aside(tmp_path):
    machine = with_daily_files(tmp_path, 1)
    machine.write("spoilt.jsonl", [100, 101]), machine.night()
    leg = max(machine.ledger.answered)
    machine.ledger.rebase(), machine.wipe()
    machine.ledger.left_out = [pb.Legs(cluster="c1", start=leg, stop=leg + 1)]
    assert (machine.night(), machine.counts["unsure"]) == ([*range(20)], 2)


@pytest.mark.parametrize("loss", ["another key", "no list", "legs that it lacks"])
def test_all_is_parked_if_the_list_cannot_tell_what_was_saved(tmp_path, monkeypatch, loss):
    machine = with_daily_files(tmp_path, 2, leg_size=10)
    if loss == "another key":
        monkeypatch.setattr(examples, "KEY", b"k" * 32)
    elif loss == "no list":
        machine.ledger.lines = Lines()
    else:
        del machine.ledger.lines.legs[0]
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 10 if loss == "legs that it lacks" else 40)


def test_parked_lines_that_the_user_calls_new_are_trained_beside_a_file_that_cannot_be_read(tmp_path):
    machine = with_daily_files(tmp_path, 2)
    (machine.data / "stock.jsonl").symlink_to("unmounted")
    machine.ledger.lines = Lines()
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 40)
    assert machine.queue.settle(train=True) == 40
    assert (len(machine.night()), machine.counts["unsure"]) == (40, 0)


def test_a_night_of_more_legs_than_the_ledger_keeps_is_known_after_a_loss(tmp_path):
    machine = with_daily_files(tmp_path, 5, leg_size=2)
    assert len(machine.ledger.answered) > 3 * MOST_UNLISTED_LEGS
    machine.wipe()
    assert (machine.night(), machine.counts) == ([], {})


def test_a_disk_whose_list_the_servers_have_lost_stores_it_again(tmp_path):
    machine = with_daily_files(tmp_path, 2)
    machine.ledger.lines = Lines()
    machine.night(), machine.wipe()
    assert (machine.night(), machine.counts) == ([], {})


def test_a_list_that_has_no_room_for_files_that_are_there_says_so(tmp_path, monkeypatch):
    monkeypatch.setattr(list_format, "MOST_QUEUES", 3)
    machine = with_daily_files(tmp_path, 5)
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 40)


def test_a_later_releases_list_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as later:
        later.setattr(list_format, "FORMAT", list_format.FORMAT + 1)
        machine = with_daily_files(tmp_path, 1)
    machine.wipe()
    with pytest.raises(UserError, match="later release"):
        machine.night()


def test_a_server_cannot_tell_from_a_list_which_lines_it_has_or_whether_they_repeat(tmp_path):
    pages = []
    for at, lines in enumerate([range(1000), range(1000), [7] * 1000]):
        (machine := Machine(tmp_path / str(at))).write("day.jsonl", lines)
        machine.night(most_legs=0)
        pages += machine.ledger.lines.pages
    assert len(set(pages)) == 3 and len({len(page) for page in pages}) == 1 and len(pages[0]) % PADDING_BYTES == 0


def test_the_list_costs_a_few_bytes_a_line_and_its_room_does_not_grow_with_the_nights(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 10_000)
    machine, rooms = Machine(tmp_path, leg_size=500), []
    for night in range(50):
        machine.write("day.jsonl", range(500 * night, 500 * night + 500)), machine.night()
        rooms.append(sum(map(len, machine.ledger.lines.pages)))
    assert machine.ledger.lines.sent_bytes < 20 * 500 * 50
    assert max(rooms) < 3 * 8 * 500 * retention.TEXT_ROUNDS + 70_000 and rooms[-1] < max(rooms)


def test_a_skipped_line_is_counted_once_however_often_its_disk_catches_up(tmp_path):
    machine = Machine(tmp_path / "one", encoder=Numbers([7]))
    machine.write("day.jsonl", range(30))
    machine.night(most_legs=0)
    old = machine.clone(tmp_path / "old")
    machine.night()
    assert (old.night(), old.counts) == ([], {"skipped": 1})
