"""A restore that goes back to a history which a device had left finds each row as it was there."""

import random

import pytest

from fleettune.device.examples.database import Database, one
from fleettune.device.examples.retention import erase_texts, forget_oldest_batch
from fleettune.device.examples.set_aside import note_stints
from fleettune.device.queue import Queue, QueueFull
from fleettune.wire import fleet_pb2 as pb
from tests.device.test_retraining import order_for
from tests.support.examples import Machine, numbered


@pytest.mark.parametrize("then", ["retrain", "rebase"])
@pytest.mark.parametrize("leaves_by", ["rebase", "an older backup"])
def test_a_night_is_still_known_by_its_legs(tmp_path, leaves_by, then):
    ledger = (machine := Machine(tmp_path)).ledger
    machine.write("monday.jsonl", [1, 2]), machine.night()
    older = ledger.backup()
    machine.write("tuesday.jsonl", [3, 4]), machine.night()
    backup, order = ledger.backup(), order_for(machine, 2)
    machine.write("wednesday.jsonl", [5]), machine.night()
    ledger.rebase() if leaves_by == "rebase" else ledger.restore(older)
    assert machine.night()[-3:] == [3, 4, 5]
    ledger.restore(backup)
    assert machine.night() == [5]
    if then == "retrain":
        ledger.retrains.append(order)
        assert machine.night() == [3, 4]
    else:
        stint = pb.Stint(cluster="c1", first_leg=order.number, last_leg=order.last_leg)
        note_stints(Database(machine.state), pb.HelloReply(stints=[stint]))
        ledger.rebase()
        assert machine.night() == [1, 2, 5]


@pytest.mark.parametrize("rows_are_forgotten", [False, True])
def test_going_back_from_a_rebase_parks_none_of_many_batches(tmp_path, rows_are_forgotten):
    ledger = (machine := Machine(tmp_path)).ledger
    for number in range(60):
        machine.queue.add(numbered([number]), batch=f"day-{number}")
    machine.night()
    if rows_are_forgotten:
        erase_texts(Database(machine.state), "id = 1")
        with Database(machine.state).writing() as db:
            assert forget_oldest_batch(db)
    backup = ledger.backup()
    ledger.rebase(), machine.night(), ledger.restore(backup), machine.queue.add(numbered([60]))
    assert (machine.night(), machine.counts["unsure"]) == ([60], 0)


def test_a_full_queue_keeps_what_going_back_needs(tmp_path):
    ledger = (machine := Machine(tmp_path)).ledger
    machine.write("monday.jsonl", range(600)), machine.night()
    backup, order = ledger.backup(), pb.Retrain(number=1, last_leg=max(ledger.answered), cluster="c1", round=1)
    ledger.rebase(), machine.night(most_legs=0)
    with Database(machine.state).reading() as db:
        pages, free, size = (one(db, f"PRAGMA {each}") for each in ("page_count", "freelist_count", "page_size"))
    with pytest.raises(QueueFull):
        Queue(machine.state, (pages - free) * size / 2**20).add(numbered([600]))
    ledger.restore(backup)
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)
    ledger.retrains.append(order)
    assert machine.night() == [*range(600)]


def test_a_device_that_is_killed_as_it_goes_back_keeps_the_two_histories_apart(tmp_path):
    ledger = (machine := Machine(tmp_path, leg_size=2)).ledger
    machine.write("monday.jsonl", [1, 2]), machine.night()
    old_model, away = ledger.backup(), (machine.data / "monday.jsonl").rename(tmp_path / "away")
    machine.write("tuesday.jsonl", [3, 4]), ledger.rebase()
    assert machine.night() == [3, 4]
    new_model, notes = ledger.backup(), (machine.state / "notes.json").read_bytes()
    ledger.restore(old_model), machine.night(most_legs=0)
    (machine.state / "notes.json").write_bytes(notes)
    assert machine.night() == [3, 4]
    away.rename(machine.data / "monday.jsonl"), ledger.restore(new_model)
    assert machine.night() == [1, 2]


@pytest.mark.parametrize("seed", range(6))
def test_no_order_of_rebases_and_restores_loses_doubles_or_parks_an_example(tmp_path, seed):
    dice, ledger = random.Random(seed), (machine := Machine(tmp_path, leg_size=5, held_back=1)).ledger
    backups = [ledger.backup()]
    for turn in range(14):
        for number in range(4 * turn, 4 * turn + 4):
            machine.write(f"{number}.jsonl", [number]) if number % 2 else machine.queue.add(
                numbered([number]), batch=f"{number}"
            )
        machine.night(
            most_legs=dice.choice([0, 1, 99, 99]), killed=dice.choice(["", "", "in mid-leg", "before sending"])
        )
        backups.append(ledger.backup())
        if dice.random() < 0.5:
            ledger.rebase() if dice.random() < 0.3 else ledger.restore(dice.choice(backups))
    machine.night()
    assert sorted(ledger.trained + ledger.held_back) == [*range(56)]
