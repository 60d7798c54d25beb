"""How long a device keeps the text of trained examples and the rows of finished queues, and what is trained again."""

import json
import sqlite3
from collections.abc import Sequence
from itertools import groupby

from fleettune.device.examples.database import (
    OF_FILES,
    OF_PRESENT_FILES,
    UNKNOWN_PATH,
    Database,
    Kind,
    Row,
    chained,
    hashed,
    inserted,
    one,
)
from fleettune.wire import fleet_pb2 as pb

TEXT_ROUNDS = 14
"""For so long a restore or `fleettune retrain` can have a saved example trained again."""
REMEMBERED_ROWS = 100_000
"""Of files that have gone and of erased texts, beyond the most lines that the data folder has ever had: a whole folder
may be away for a night."""
ERASED_AT_ONCE = 1 << 20
"""In bytes of text. A transaction needs as much room for its journal as it erases."""
_WITH_TEXT = "rows.id IN (SELECT row FROM texts)"


def tidy(database: Database, night: int, is_whole: bool) -> None:
    """Call after each reading. `is_whole`: it has seen all the followed files."""
    with database.writing() as db:
        is_done = f"{_WITH_TEXT} AND +state >= {Row.DROPPED}"
        db.execute(f"UPDATE rows SET round = ?, cluster = '' WHERE {is_done} AND round IS NULL", [night])
    erase_texts(database, f"round <= {night - TEXT_ROUNDS}")
    with database.writing() as db:
        _forget_rows(db, night, is_whole)


def _forget_rows(db: sqlite3.Connection, night: int, is_whole: bool) -> None:
    if is_whole:
        db.execute(f"UPDATE queues SET name = NULL WHERE name = '{UNKNOWN_PATH}' AND kind = {Kind.FILE}")
    # With `OR` in place of the union, SQLite would hold every row's number in memory.
    with_text, waiting = (f"SELECT queue FROM rows WHERE {each}" for each in (_WITH_TEXT, f"state = {Row.WAITING}"))
    is_needed = f"is_open OR id IN ({with_text} UNION {waiting})"
    db.execute(f"UPDATE queues SET open_in = ?1 WHERE open_in != ?1 AND ({is_needed})", [night])
    forgotten = db.execute(
        f"""SELECT id FROM (
            SELECT id, sum(length) OVER (ORDER BY open_in DESC, id DESC) - length AS later FROM queues
            WHERE NOT ({is_needed}) AND EXISTS (SELECT 1 FROM rows WHERE queue = queues.id)
        ) WHERE later >= {REMEMBERED_ROWS} + (SELECT most_lines FROM device)"""
    ).fetchall()
    settled_at = f"SELECT iif(min(state >= {Row.DROPPED} AND position > 0), max(position), NULL) FROM rows"
    db.executemany(f"UPDATE queues SET settled_at = ({settled_at} WHERE queue = queues.id) WHERE id = ?", forgotten)
    db.executemany("DELETE FROM rows WHERE queue = ?", forgotten)
    db.executemany(f"DELETE FROM queues WHERE id = ? AND (kind = {Kind.FILE} OR name IS NULL)", forgotten)


def erase_texts(database: Database, which: str = "TRUE") -> int:
    """Those of such rows as are trained, held back or dropped, a few at a time. Returns how many."""
    count = after = 0
    while True:
        with database.writing() as db:
            if not (rows := _erase_some(db, f"{which} AND row > {after}")):
                return count
        count, after = count + len(rows), rows[-1]


def _erase_some(db: sqlite3.Connection, which: str) -> list[int]:
    rows, size = list[int](), 0
    texts = db.execute(
        f"""SELECT row, length(json) FROM texts CROSS JOIN rows ON id = row
        WHERE state >= {Row.DROPPED} AND {which} ORDER BY row"""
    )
    while size < ERASED_AT_ONCE and (text := texts.fetchone()):
        rows.append(text[0])
        size += text[1]
    texts.close()
    db.execute("DELETE FROM texts WHERE row IN (SELECT value FROM json_each(?))", [json.dumps(rows)])
    return rows


def erase_oldest_texts(db: sqlite3.Connection) -> bool:
    """Some of the earliest round's. False if only unsaved examples have any."""
    oldest = one(db, f"SELECT min(coalesce(round, 0)) FROM rows WHERE state >= {Row.DROPPED} AND {_WITH_TEXT}")
    return oldest is not None and bool(_erase_some(db, f"coalesce(round, 0) = {oldest}"))


def retrain(db: sqlite3.Connection, orders: Sequence[pb.Retrain]) -> int:
    """Adds again the rows that this disk saved in each order's legs, once. Returns how many.

    Those that wait are left out while their order does not stand, as after a release or a restore has undone it.
    """
    names = [f"round {order.round} of {order.cluster}, by order {order.number}" for order in orders]
    standing = f"SELECT id FROM queues WHERE kind = {Kind.RETRAINED} AND name IN (SELECT value FROM json_each(?))"
    for change in (
        f"state = {Row.DROPPED}, position = -1 WHERE origin AND +state <= {Row.SKIPPED} AND queue NOT IN ({standing})",
        f"state = {Row.WAITING}, position = NULL WHERE position = -1 AND queue IN ({standing})",
    ):
        db.execute(f"UPDATE rows SET {change}", [json.dumps(names)])
    added = sum(_add_again(db, order, name) for order, name in zip(orders, names, strict=True))
    # A line whose file has gone, as in a new export, is read from any file that has the same.
    is_lost = f"""origin AND +state <= {Row.SKIPPED} AND EXISTS
        (SELECT 1 FROM rows AS its WHERE its.id = rows.origin AND its.{OF_FILES} AND NOT its.{OF_PRESENT_FILES})"""
    if one(db, f"SELECT 1 FROM rows WHERE {is_lost}"):
        db.execute(
            f"""UPDATE rows SET origin = equal FROM (
                SELECT digest AS wanted, min(id) AS equal FROM rows
                WHERE {OF_PRESENT_FILES} AND digest IN (SELECT digest FROM rows WHERE {is_lost}) GROUP BY 1
            ) WHERE digest = wanted AND {is_lost}"""
        )
    return added


def _add_again(db: sqlite3.Connection, order: pb.Retrain, name: str) -> int:
    if one(db, f"SELECT 1 FROM queues WHERE name = ? AND kind = {Kind.RETRAINED}", name):
        return 0
    saved = db.execute(
        "SELECT task, rows.id, digest, coalesce(origin, rows.id) FROM rows JOIN queues ON queues.id = queue "
        f"WHERE state = {Row.SAVED} AND cluster = ? AND round >= ? AND leg BETWEEN ? AND ? ORDER BY 1, 2",
        [order.cluster, order.round, order.number, order.last_leg],
    ).fetchall()
    for task, rows in groupby(saved, key=lambda row: row[0]):
        queue = inserted(db, f"INSERT INTO queues (kind, name, task) VALUES ({Kind.RETRAINED}, ?, ?)", name, task)
        chain = hashed(name, task)
        for seq, (_, row, digest, origin) in enumerate(rows):
            new = "INSERT INTO rows (queue, seq, digest, chain, origin, cluster) VALUES (?, ?, ?, ?, ?, ?)"
            copy = inserted(db, new, queue, seq, digest, chain := chained(chain, digest), origin, order.cluster)
            db.execute("INSERT INTO texts SELECT ?, json FROM texts WHERE row = ?", [copy, row])
        db.execute("UPDATE queues SET length = ?, chain = ? WHERE id = ?", [seq + 1, chain, queue])
    return len(saved)
