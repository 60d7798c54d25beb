"""A small queue forgets saved rows to make room, and still accounts for every example."""

import pytest

from fleettune.device.examples import old_batches, retention
from fleettune.device.examples.database import Database
from fleettune.device.queue import Queue, QueueFull
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from tests.support.examples import Machine, Numbers, numbered


def add_day(machine: Machine, day: int, is_named: bool = True) -> list[int]:
    numbers = list(range(500 * day, 500 * day + 500))
    Queue(machine.state, most_mb=0.25).add(numbered(numbers), batch=f"day {day}" if is_named else None)
    return numbers


def count(machine: Machine, word: str) -> int:
    return sum(each[word] for each in machine.queue.counts().values())


@pytest.mark.parametrize("is_named", [True, False])
def test_skipped_examples_do_not_keep_a_small_queue_full_and_are_trained_once_they_can_be(tmp_path, is_named):
    skipped = {500 * day + at for day in range(12) for at in (0, 7, 300)}
    machine = Machine(tmp_path, leg_size=500, encoder=Numbers(skipped))
    for day in range(12):
        assert sorted({*add_day(machine, day, is_named)} - skipped) == machine.night()
    if is_named:
        assert machine.queue.add(numbered(range(500)), batch="day 0") == 0
        assert machine.queue.counts()["day 0"].total() == 500
    machine.encoder = Numbers()
    assert (machine.night(), machine.night()) == (sorted(skipped), [])


@pytest.mark.parametrize("is_named", [True, False])
def test_forgotten_examples_that_a_restore_undoes_are_reported_as_erased(tmp_path, is_named):
    machine = Machine(tmp_path, leg_size=500)
    for day in range(12):
        add_day(machine, day, is_named), machine.night()
        if not day:
            backup = machine.ledger.backup()
    machine.ledger.restore(backup)
    lost = 5500 - len(machine.night())
    assert count(machine, "erased") == machine.backlog.counts["erased"] == lost
    assert (machine.night(), machine.backlog.counts["erased"]) == ([], 0)
    if is_named:
        machine.queue.add(numbered(range(500, 1000)), batch="day 1")
        machine.queue.settle(train=True)
        assert (machine.night(), count(machine, "erased")) == (list(range(500, 1000)), lost - 500)


def test_the_names_of_saved_batches_do_not_keep_a_small_queue_full(tmp_path):
    machine = Machine(tmp_path)
    for day in range(12):
        for number in range(30 * day, 30 * day + 30):
            Queue(machine.state, most_mb=0.15).add(numbered([number]), batch=f"{number:0200}")
        assert len(machine.night()) == 30


@pytest.mark.xfail(strict=True, raises=QueueFull, reason="bug 969: each batch is remembered, so that none counts twice")
def test_a_small_queue_has_room_after_any_number_of_batches(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered([0]), batch="first")
    with Database(machine.state).writing() as db:
        db.executemany("INSERT INTO old_batches VALUES (?, ?, 0, 1, 1, 0)", [(2**47 + x, 2**47) for x in range(9000)])
    assert machine.night() == [0]
    assert Queue(machine.state, most_mb=0.25).add(numbered([1]), batch="one more") == 1


def shrink_all(machine: Machine) -> None:
    with Database(machine.state).writing() as db:
        while retention.erase_oldest_texts(db) or retention.forget_oldest_batch(db):
            pass
        assert old_batches.shrink_oldest(db)


def test_a_batch_of_which_only_hashes_are_kept_adds_nothing_again_and_keeps_its_name(tmp_path):
    machine = Machine(tmp_path, leg_size=4)
    machine.queue.add(numbered(range(10)), "damage", "monday")
    machine.night(), shrink_all(machine)
    for numbers, task in (range(11), "damage"), (range(10), "chat"):
        with pytest.raises(UserError, match="name this one anew"):
            machine.queue.add(numbered(numbers), task, "monday")
    assert (machine.queue.add(numbered(range(10)), "damage", "monday"), machine.night()) == (0, [])
    shrink_all(machine)
    assert machine.queue.add_rest(enumerate(numbered(range(12))), "monday", "damage") == 2
    assert machine.night() == [10, 11]


def test_a_restore_reports_what_it_undoes_of_a_batch_of_which_only_hashes_are_kept(tmp_path):
    machine = Machine(tmp_path, leg_size=4)
    machine.queue.add(numbered(range(10)), batch="monday")
    machine.night(most_legs=1)
    backup = machine.ledger.backup()
    machine.night(), shrink_all(machine)
    machine.ledger.restore(backup)
    assert (machine.night(), machine.counts["erased"], count(machine, "erased")) == ([], 6, 6)
    machine.queue.add(numbered(range(10)), batch="monday")
    assert machine.queue.counts() == {"monday": {"saved": 4, "waiting": 6}}


def test_forgotten_examples_that_an_order_wants_are_reported_as_erased_while_it_stands(tmp_path):
    machine = Machine(tmp_path, leg_size=4)
    machine.queue.add(numbered(range(10)), batch="monday")
    machine.night(), shrink_all(machine)
    machine.ledger.retrains.append(pb.Retrain(number=1, last_leg=2**60, cluster="c1", round=1))
    for _ in range(2):
        assert (machine.night(), machine.counts["erased"], count(machine, "erased")) == ([], 10, 10)
    machine.ledger.retrains.clear()
    assert (machine.night(), machine.counts["erased"], count(machine, "erased")) == ([], 0, 0)


def test_forgotten_followed_lines_that_a_restore_undoes_are_reported_as_erased(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 10)
    backup = (machine := Machine(tmp_path, files="replace")).ledger.backup()
    for day in range(6):
        machine.write("today.jsonl", range(10 * day, 10 * day + 10))
        machine.night()
    machine.ledger.restore(backup)
    assert len(machine.night()) + machine.counts["vanished"] + machine.counts["erased"] == 60
