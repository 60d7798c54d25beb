"""Text that is erased is in no file, and is never used again."""

import random
import re

from fleettune.device.disk import forget_examples
from fleettune.device.examples import database, retention
from tests.support.examples import Machine, Numbers, numbered


def test_forgetting_leaves_no_trace_of_saved_examples_that_lay_among_unsaved_ones(tmp_path):
    dice = random.Random(0)
    skipped = {number for number in range(3000) if dice.random() < 0.2}
    machine = Machine(tmp_path, leg_size=3000, encoder=Numbers(skipped))
    machine.queue.add(each | {"note": "x" * dice.randint(15, 200)} for each in numbered(range(3000)))
    machine.night()
    forget_examples(machine.state)
    stored = b"".join(path.read_bytes() for path in machine.state.iterdir())
    assert set(map(int, re.findall(rb'"(\d+)","completion"', stored))) == skipped


def test_erasing_takes_little_room_however_much_text_there_is(tmp_path, monkeypatch):
    def connect(*arguments, **named):
        (db := usual(*arguments, **named)).set_trace_callback(
            lambda _: sizes.append(journal.stat().st_size if journal.exists() else 0)
        )
        return db

    machine, sizes, usual = Machine(tmp_path), [], database.sqlite3.connect
    journal = machine.state / "examples.db-journal"
    monkeypatch.setattr(database.sqlite3, "connect", connect)
    for _ in range(2):
        machine.queue.add(each | {"note": "x" * 200_000} for each in numbered(range(30)))
        machine.night()
        machine.ledger.night += retention.TEXT_ROUNDS
    assert forget_examples(machine.state) == 30 and 0 < max(sizes) < 2 << 20
