"""Keeps a device's rows in step with the ledger: it commits each leg's rows, and marks them saved once they are."""

import json
import sqlite3
from collections.abc import Sequence
from typing import NamedTuple

from fleettune.device.examples.database import AMONG, Row, one

KEPT_LEGS = 32
"""The latest ones. A replica may have the first rows of any that is unfinished, or that a restore makes so again."""
IS_UNFINISHED = "stop > (SELECT position FROM device)"
_BEFORE_THIS_NAME = -4
UNSAVED = "round = NULL, leg = NULL, position = NULL, since = NULL"


class LegRows(NamedTuple):
    """What a leg is to train, in order. It is on the disk before the first pass."""

    number: int
    night: int
    cluster: str
    rows: list[int]
    held_back: list[int]
    """Held back once any part of the leg is acknowledged."""
    replayed: int = 0
    """Of a replay: the leg that taught these rows. They are saved under that, since they are set aside with it."""


class Fate(NamedTuple):
    """How some rows were saved."""

    cluster: str
    night: int
    leg: int
    position: int
    since: int


def committed_leg(db: sqlite3.Connection) -> LegRows | None:
    """An earlier release's has other fields too."""
    stored = json.loads(one(db, "SELECT leg FROM device") or "{}")
    return LegRows(**{name: stored[name] for name in LegRows._fields if name in stored}) if stored else None


def commit_leg(db: sqlite3.Connection, leg: LegRows | None) -> None:
    """Replaces the leg before, and drops what that was to hold back unless it was acknowledged."""
    db.execute("UPDATE device SET leg = ?", [leg and json.dumps(leg._asdict())])
    db.execute("DELETE FROM held_back WHERE position >= (SELECT position FROM device)")


def note_rows(db: sqlite3.Connection, leg: int, *, start: int, rows: list[int], held_back: list[int]) -> None:
    """Keeps the order of the rows of a leg that begins at the position `start`, for `taught_rows`."""
    new = "INSERT OR REPLACE INTO legs VALUES (?, ?, ?, ?)"
    db.execute(new, [leg, start + len(rows), json.dumps(rows), json.dumps(held_back)])
    db.execute(f"DELETE FROM legs WHERE number NOT IN (SELECT number FROM legs ORDER BY 1 DESC LIMIT {KEPT_LEGS})")


def taught_rows(
    db: sqlite3.Connection, leg: int, examples: int, up_to: Row = Row.WAITING
) -> tuple[list[int], list[int]]:
    """Those in a state `up_to` that one, of that leg's first so many rows and of those that it was to hold back."""
    its = f"SELECT rows, held_back FROM legs WHERE number = ? AND {IS_UNFINISHED}"
    stored = db.execute(its, [leg]).fetchone() or ("[]", "[]")
    waiting = f"SELECT id FROM rows WHERE {AMONG} AND +state <= {up_to} ORDER BY id"
    noted = [row for (row,) in db.execute("SELECT row FROM unsaved_passes WHERE leg = ?", [leg])]
    taught = [row for (row,) in db.execute(waiting, [json.dumps((json.loads(stored[0]) or noted)[:examples])])]
    return taught, [row for (row,) in db.execute(waiting, stored[1:]) if taught]


def save(db: sqlite3.Connection, leg: LegRows, examples: int) -> None:
    """Marks the leg's first examples as saved, and moves the position past them."""
    since = one(db, "SELECT position FROM device")
    position = since + examples
    fate = Fate(cluster=leg.cluster, night=leg.night, leg=leg.replayed or leg.number, position=position, since=since)
    mark_saved(db, leg.rows[:examples], leg.held_back, fate)
    for reported in Row.SKIPPED, Row.AWAY:
        db.execute(f"UPDATE rows SET position = ? WHERE state = {reported} AND position IS NULL", [position])
    db.execute("UPDATE forgotten SET position = ? WHERE position IS NULL", [position])
    db.execute("UPDATE queues SET reported = broken WHERE reported != broken")
    db.execute("UPDATE device SET position = ?, leg = NULL", [position])


def mark_saved(
    db: sqlite3.Connection, rows: Sequence[int], held_back: Sequence[int], fate: Fate, up_to: Row = Row.COPY
) -> None:
    """Notes one acknowledged leg, which the list has yet to tell of, in its rows whose state is `up_to` that."""
    for state, its_rows in (Row.SAVED, rows), (Row.HELD_BACK, held_back):
        db.execute(
            f"""UPDATE rows SET state = ?, cluster = ?, round = ?, leg = ?, position = ?, since = ?
            WHERE {AMONG} AND +state <= {up_to}""",
            [state, *fate, json.dumps(its_rows)],
        )
    db.execute("UPDATE device SET unlisted_legs = unlisted_legs + 1")


def rewind(db: sqlite3.Connection, position: int, to: Row = Row.WAITING) -> None:
    """Undoes all that came after that position, as a restored ledger has."""
    undone = f"state > {Row.SKIPPED} AND position > {position}"
    since = one(db, f"SELECT min(since) FROM rows WHERE {undone}")
    db.execute(f"UPDATE rows SET state = {to}, {UNSAVED} WHERE {undone}")
    db.execute("UPDATE queues SET settled_at = NULL WHERE settled_at > ?", [position])
    db.execute("UPDATE forgotten SET is_undone = 1, position = NULL WHERE position > ?", [position])
    db.execute("DELETE FROM forgotten_legs WHERE position > ?", [position])
    old = "SELECT -name - content, count, NULL, 1 FROM old_batches WHERE settled_at > ? AND count"
    db.execute(f"INSERT INTO forgotten {old}", [position])
    db.execute("UPDATE old_batches SET settled_at = NULL, count = 0 WHERE settled_at > ?", [position])
    db.execute(
        """UPDATE device SET position = ?1,
        forgotten_through = min(forgotten_through, ?1), erased_through = min(erased_through, ?1)""",
        [position],
    )
    commit_leg(db, None)
    # An earlier release gave many legs' rows one position, so some of those that are undone may be saved.
    db.execute("UPDATE device SET position = min(position, coalesce(?, position))", [since])
    list_all_again(db)


def list_all_again(db: sqlite3.Connection) -> None:
    """Has a whole list stored before the next leg, and every file read anew."""
    db.execute("DELETE FROM pages")
    db.execute("UPDATE device SET whole_list_bytes = 0, is_list_due = 1")
    db.execute("UPDATE queues SET is_listed = 0 WHERE is_listed")
    db.execute("UPDATE files SET facts = NULL")


def leave_name(db: sqlite3.Connection) -> None:
    """Makes all that is saved lie before the positions of a new name, so that nothing under that name undoes it."""
    db.execute(f"UPDATE rows SET position = 0, since = 0, leg = NULL WHERE state > {Row.SKIPPED} AND position > 0")
    for table in "queues", "old_batches":
        db.execute(f"UPDATE {table} SET settled_at = {_BEFORE_THIS_NAME} WHERE settled_at")
    for table in "forgotten", "forgotten_legs", "undone":
        db.execute(f"DELETE FROM {table}")
    db.execute("UPDATE device SET position = 0, list_number = 0, forgotten_through = 0, erased_through = 0")
    list_all_again(db)
