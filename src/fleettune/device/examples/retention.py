"""How long a device keeps the text of trained examples and the rows of finished queues, and what is trained again."""

import sqlite3
from collections.abc import Iterable

from fleettune.device.examples.database import UNKNOWN_PATH, Kind, Row, chained, hashed, one
from fleettune.wire import fleet_pb2 as pb

TEXT_ROUNDS = 14
"""For so long a restore or `fleettune retrain` can have a saved example trained again."""
REMEMBERED_ROWS = 100_000
"""Of files that have gone and of erased texts, beyond the most lines that the data folder has ever had: a whole folder
may be away for a night."""
_WITH_TEXT = "rows.id IN (SELECT row FROM texts)"


def tidy(db: sqlite3.Connection, night: int, is_whole: bool) -> None:
    """Call after each reading. `is_whole`: it has seen all the followed files."""
    is_done = f"{_WITH_TEXT} AND +state >= {Row.DROPPED}"
    db.execute(f"UPDATE rows SET round = ?, cluster = '' WHERE {is_done} AND round IS NULL", [night])
    erase_texts(db, f"state >= {Row.DROPPED} AND round <= {night - TEXT_ROUNDS}")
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
    db.executemany("DELETE FROM rows WHERE queue = ?", forgotten)
    db.executemany(f"DELETE FROM queues WHERE id = ? AND (kind = {Kind.FILE} OR name IS NULL)", forgotten)


def erase_texts(db: sqlite3.Connection, which: str) -> int:
    return db.execute(f"DELETE FROM texts WHERE EXISTS (SELECT 1 FROM rows WHERE id = row AND {which})").rowcount


def erase_oldest_texts(db: sqlite3.Connection) -> bool:
    """Those of one round. False if only unsaved examples have any."""
    oldest = one(db, f"SELECT min(coalesce(round, 0)) FROM rows WHERE state >= {Row.DROPPED} AND {_WITH_TEXT}")
    return oldest is not None and bool(erase_texts(db, f"state >= {Row.DROPPED} AND coalesce(round, 0) = {oldest}"))


def retrain(db: sqlite3.Connection, orders: Iterable[pb.Retrain]) -> int:
    """Adds again the rows that this disk saved in each order's cluster and round, once. Returns how many."""
    added = 0
    for order in orders:
        if one(db, f"SELECT 1 FROM queues WHERE name = ? AND kind = {Kind.RETRAINED}", name := _name_of(order)):
            continue
        saved = f"FROM rows JOIN queues ON queues.id = queue WHERE state = {Row.SAVED} AND cluster = ? AND round = ?"
        found, tasks = f"SELECT rows.id, digest, coalesce(origin, rows.id) {saved}", f"SELECT DISTINCT task {saved}"
        for (task,) in db.execute(tasks, [order.cluster, order.round]).fetchall():
            new_queue = f"INSERT INTO queues (kind, name, task) VALUES ({Kind.RETRAINED}, ?, ?) RETURNING id"
            queue, chain = one(db, new_queue, name, task), hashed(name, task)
            rows = db.execute(f"{found} AND task = ? ORDER BY rows.id", [order.cluster, order.round, task]).fetchall()
            for seq, (row, digest, origin) in enumerate(rows):
                copy = db.execute(
                    "INSERT INTO rows (queue, seq, digest, chain, origin) VALUES (?, ?, ?, ?, ?)",
                    [queue, seq, digest, chain := chained(chain, digest), origin],
                )
                db.execute("INSERT INTO texts SELECT ?, json FROM texts WHERE row = ?", [copy.lastrowid, row])
            db.execute("UPDATE queues SET length = ?, chain = ? WHERE id = ?", [len(rows), chain, queue])
            added += len(rows)
    return added


def withdraw_retraining(db: sqlite3.Connection, standing: Iterable[pb.Retrain]) -> None:
    """After a restore: drops the untrained rows of orders that the ledger no longer has."""
    names = set(map(_name_of, standing))
    for queue, name in db.execute(f"SELECT id, name FROM queues WHERE kind = {Kind.RETRAINED}").fetchall():
        if name not in names:
            drop = f"UPDATE rows SET state = {Row.DROPPED}, position = 0 WHERE queue = ? AND +state < {Row.DROPPED}"
            db.execute(drop, [queue])


def _name_of(order: pb.Retrain) -> str:
    return f"round {order.round} of {order.cluster}, by order {order.number}"
