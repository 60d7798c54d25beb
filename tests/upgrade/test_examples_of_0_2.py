"""The `examples.db` that release 0.2.0 wrote opens whole."""

import sqlite3
from contextlib import closing

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.database import FORMAT
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.device.queue import Queue
from tests.upgrade.fixture import DEVICES, EXAMPLES_A_NIGHT, unpack


def stored(state) -> tuple[int, dict[str, list[tuple]]]:
    with closing(sqlite3.connect(state / "examples.db")) as db:
        tables = db.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall()
        rows = {name: db.execute(f"SELECT * FROM {name}").fetchall() for (name,) in tables}
        return db.execute("PRAGMA user_version").fetchone()[0], rows


def test_a_row_that_waits_to_be_trained_again_keeps_its_text_though_only_it_had_a_copy(tmp_path):
    state = unpack("0.2.0", tmp_path) / min(DEVICES) / ".fleettune"
    with closing(sqlite3.connect(state / "examples.db")) as db, db:
        db.executescript("""
            INSERT INTO queues (id, kind, name) VALUES (9000, 1, 'monday'), (9001, 2, 'round 1 of c1, by order 1');
            INSERT INTO rows (id, queue, seq, digest, chain, state, origin)
            VALUES (9000, 9000, 0, 0, 0, 9, NULL), (9001, 9000, 1, 0, 0, 9, NULL),
                (9002, 9001, 0, 0, 0, 0, 9000), (9003, 9001, 1, 0, 0, 0, 9001);
            INSERT INTO texts VALUES (9000, 'kept'), (9002, 'kept'), (9003, 'erased from its origin');
        """)
    with Disk(state).database.reading() as db:
        theirs = "SELECT json FROM rows JOIN texts ON row = origin WHERE queue = 9001 ORDER BY seq"
        assert db.execute(theirs).fetchall() == [("kept",), ("erased from its origin",)]
        assert db.execute("SELECT row FROM texts").fetchall() == [(9000,), (9003,)]


@pytest.mark.parametrize("device", DEVICES)
def test_a_device_of_release_0_2_keeps_every_row_and_accounts_for_every_line(tmp_path, device):
    data = unpack("0.2.0", tmp_path) / device
    old_format, before = stored(state := data / ".fleettune")
    (disk := Disk(state)).prepare()
    new_format, after = stored(state)
    assert (old_format, new_format) == (3, FORMAT) and disk.held_back.nights
    assert [each[:6] for each in after.pop("queues")] == [each[:6] for each in before.pop("queues")]
    for table, rows in before.items():
        assert [new[: len(old)] for old, new in zip(rows, after[table], strict=True)] == rows
    follow(disk.database, lambda: folder_sources(data), "append")
    counts = Queue(state).counts()
    assert {name: each.total() for name, each in counts.items()} == {
        path.name: EXAMPLES_A_NIGHT for path in data.glob("*.jsonl")
    }
    assert sum(each["saved"] for each in counts.values()) == disk.position
