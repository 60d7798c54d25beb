"""What `add` confirms is what it has stored, the first time and when a batch comes again."""

import datetime
import multiprocessing
import sqlite3
import threading
from collections import UserList, deque
from contextlib import closing
from decimal import Decimal
from pathlib import Path
from types import MappingProxyType

import numpy as np
import pytest

from fleettune import device
from fleettune.device.disk import forget_examples
from fleettune.device.examples import database, retention
from fleettune.device.examples.database import Database
from fleettune.device.examples.inbox import Inbox
from fleettune.device.queue import NotExamples, Queue, _warn_once
from fleettune.errors import UserError
from tests.device.test_queue import drop, with_two_nights
from tests.support.examples import Machine, backlog_of, numbered

TURNS = [{"role": "user", "content": "Box crushed."}, {"role": "assistant", "content": "claims"}]
PAIR = {"prompt": "Box crushed.", "completion": "claims"}


def calling(**arguments) -> dict:
    call = {"function": {"name": "route", "arguments": arguments}}
    return {"messages": [TURNS[0], {"role": "assistant", "tool_calls": [call]}]}


@pytest.mark.parametrize(
    ("given", "plain"),
    [
        (UserList(PAIR.values()), PAIR),
        (deque(PAIR.values()), PAIR),
        ({"messages": [MappingProxyType(each) for each in TURNS], "day": datetime.date.min}, {"messages": TURNS}),
    ],
)
def test_a_record_of_any_type_is_trained_as_its_plain_form_is(tmp_path, given, plain):
    assert Queue(tmp_path).add([given, plain]) == 2
    first, second = backlog_of(tmp_path, []).examples.some(0, 2)
    assert first[0].tolist() == second[0].tolist()


@pytest.mark.parametrize(
    "record",
    [
        PAIR | {"weight": Decimal(0)},
        PAIR | {"train": np.False_},
        PAIR | {"prompt": "Box \ud83d"},
        calling(stops={"Leeds"}),
        calling(van=object()),
    ],
)
def test_a_record_that_would_not_be_read_back_as_a_sound_example_is_refused(tmp_path, record):
    with pytest.raises(NotExamples, match="example:2"):
        Queue(tmp_path).add([PAIR, record])
    assert Queue(tmp_path).counts() == {}


def test_a_stored_text_that_is_no_example_is_skipped_with_its_cause_until_it_is_added_again(tmp_path, caplog):
    (machine := Machine(tmp_path)).queue.add(numbered([1]), batch="monday")
    with Database(machine.state).writing() as db:
        db.execute("UPDATE texts SET json = ?", ["\"('1', 'yes')\""])
    assert (machine.night(), machine.counts) == ([], {"skipped": 1}) and "neither a mapping" in caplog.text
    machine.queue.add(numbered([1]), batch="monday")
    assert machine.night() == [1]


@pytest.mark.parametrize("way", ["batch", "inbox"])
@pytest.mark.parametrize("has_heard", [True, False])
def test_erased_examples_that_a_restore_wants_are_trained_once_they_are_added_again(tmp_path, way, has_heard):
    def give() -> None:
        drop(folder, "monday.jsonl", range(60))
        Inbox(folder, machine.queue).take() if way == "inbox" else machine.queue.add(numbered(range(60)), batch="a")

    (folder := tmp_path / "inbox").mkdir()
    backup = (machine := Machine(tmp_path)).ledger.backup()
    give()
    machine.night()
    forget_examples(machine.state)
    machine.ledger.restore(backup)
    if has_heard:
        assert (machine.night(), machine.counts) == ([], {"erased": 60})
    give()
    assert machine.night() == list(range(60))
    forget_examples(machine.state)
    give()
    assert machine.night() == []


def test_a_batch_that_was_forgotten_in_part_untrained_has_only_that_part_added_again(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered(range(60)), batch="monday")
    machine.night(most_legs=1)
    forget_examples(machine.state, waiting_too=True)
    assert (machine.queue.add(numbered(range(60)), batch="monday"), machine.night()) == (10, list(range(50, 60)))


def test_under_epsilon_a_forgotten_batch_that_is_added_again_is_parked(tmp_path):
    (machine := Machine(tmp_path)).ledger.is_private = True
    machine.queue.add(numbered(range(9)), batch="monday")
    machine.night(most_legs=1, killed="in mid-leg")
    forget_examples(machine.state, waiting_too=True)
    machine.queue.add(numbered(range(9)), batch="monday")
    assert (machine.night(), machine.counts) == ([], {"unsure": 9})


def test_erased_examples_that_an_order_wants_are_trained_once_their_batch_is_added_again(tmp_path):
    order = (machine := with_two_nights(tmp_path, "queue")).ledger.retrains.pop()
    machine.queue.add(numbered(range(20, 24)), batch="third")
    machine.night()
    forget_examples(machine.state)
    order.round, order.last_leg, machine.ledger.retrains = 3, max(machine.ledger.answered), [order]
    assert (machine.night(), machine.counts) == ([], {"erased": 2})
    assert (machine.queue.add(numbered(range(20, 24)), batch="third"), machine.night()) == (2, [21, 23])


@pytest.mark.parametrize("has_heard", [True, False])
def test_a_batch_whose_rows_were_forgotten_can_be_added_again_after_a_rebase(tmp_path, monkeypatch, has_heard):
    monkeypatch.setattr(retention, "REMEMBERED_ROWS", 0)
    (machine := Machine(tmp_path)).queue.add(numbered([1, 2]), batch="monday")
    machine.night()
    forget_examples(machine.state)
    assert (machine.night(), machine.queue.counts()) == ([], {})
    machine.ledger.rebase()
    if has_heard:
        machine.night()
    machine.queue.add(numbered([1, 2]), batch="monday")
    assert (machine.queue.settle(train=True), machine.night()) == (2 * has_heard, [1, 2])


def test_a_queue_that_is_cut_to_no_bytes_is_refused_as_damaged(tmp_path):
    Queue(tmp_path).add([PAIR])
    (tmp_path / "examples.db").write_bytes(b"")
    with pytest.raises(UserError, match="is damaged"):
        Queue(tmp_path).counts()
    assert not (tmp_path / "examples.db").read_bytes()


def test_a_queue_whose_making_was_cut_short_is_made_anew(tmp_path):
    with closing(sqlite3.connect(tmp_path / "examples.db.draft")) as db:
        db.execute("CREATE TABLE device (mark)")
    assert Queue(tmp_path).add([PAIR]) == 1


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_process_that_is_forked_while_a_thread_writes_can_add(tmp_path, monkeypatch):
    def write() -> None:
        with Database(tmp_path).writing():
            is_writing.set()
            has_forked.wait(0.5)

    monkeypatch.setattr(database, "BUSY_S", 5.0)
    Queue(tmp_path).add([PAIR])
    is_writing, has_forked = threading.Event(), threading.Event()
    (writer := threading.Thread(target=write)).start()
    is_writing.wait()
    (child := multiprocessing.get_context("fork").Process(target=Queue(tmp_path).add, args=([PAIR],))).start()
    has_forked.set()
    writer.join()
    child.join()
    assert Queue(tmp_path).counts() == {"": {"waiting": 2}}


def test_no_statement_has_the_returning_clause_which_sqlite_3_34_lacks():
    assert not [path for path in Path(device.__file__).parent.rglob("*.py") if " RETURNING " in path.read_text()]


@pytest.mark.parametrize("is_named", [True, False])
def test_a_small_queue_takes_more_for_as_long_as_all_is_saved(tmp_path, is_named):
    machine = Machine(tmp_path, leg_size=500)
    for day in range(12):
        numbers = range(500 * day, 500 * day + 500)
        Queue(machine.state, most_mb=0.25).add(numbered(numbers), batch=f"day {day}" if is_named else None)
        assert machine.night() == list(numbers)


@pytest.mark.parametrize(("name", "value"), [("choices", np.array(["claims", "returns"])), ("_state", object())])
def test_a_record_with_an_unknown_field_of_any_type_is_stored_and_waits(tmp_path, caplog, name, value):
    _warn_once.cache_clear()
    assert Queue(tmp_path).add([PAIR, PAIR | {name: value}]) == 2 and f"--field {name}=" in caplog.text
    assert +backlog_of(tmp_path, []).counts == {"usable": 1, "unknown_field": 1}
