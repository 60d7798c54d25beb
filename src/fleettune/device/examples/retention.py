"""How long a device keeps the text of trained examples and the rows of finished queues, and what is trained again."""

import json
import sqlite3
from collections.abc import Sequence
from itertools import groupby

from fleettune.device.examples.database import (
    HAS_TEXT,
    OF_ORDERS,
    UNKNOWN_PATH,
    Database,
    Kind,
    Row,
    chained,
    hashed,
    inserted,
    new_key,
    one,
)
from fleettune.device.examples.set_aside import AWAITS_RETRAINING, WITH_PASSES_BACK
from fleettune.wire import fleet_pb2 as pb

TEXT_ROUNDS = 14
"""For so long a restore or `fleettune retrain` can have a saved example trained again."""
REMEMBERED_ROWS = 100_000
"""Of files that have gone and of erased texts, beyond the most lines that the data folder has ever had: a whole folder
may be away for a night."""
ERASED_AT_ONCE = 1 << 20
"""In bytes of text. A transaction needs as much room for its journal as it erases."""
_TEXTS = "texts CROSS JOIN rows ON id = row"


def tidy(database: Database, night: int, is_whole: bool) -> None:
    """Call after each reading. `is_whole`: it has seen all the followed files."""
    with database.writing() as db:
        is_done = f"{HAS_TEXT} AND +state >= {Row.DROPPED}"
        db.execute(f"UPDATE rows SET round = ?, cluster = '' WHERE {is_done} AND round IS NULL", [night])
    erase_texts(database, f"round <= {night - TEXT_ROUNDS}")
    with database.writing() as db:
        _forget_rows(db, night, is_whole)


def _forget_rows(db: sqlite3.Connection, night: int, is_whole: bool) -> None:
    if is_whole:
        db.execute(f"UPDATE queues SET name = NULL WHERE name = '{UNKNOWN_PATH}' AND kind = {Kind.FILE}")
    # With `OR` in place of the union, SQLite would hold every row's number in memory.
    with_text, waiting = (f"SELECT queue FROM rows WHERE {each}" for each in (HAS_TEXT, f"state = {Row.WAITING}"))
    is_needed = f"is_open OR is_needed OR id IN ({with_text} UNION {waiting})"
    db.execute(f"UPDATE queues SET open_in = ?1 WHERE open_in != ?1 AND ({is_needed})", [night])
    forgotten = db.execute(
        f"""SELECT id FROM (
            SELECT id, sum(size) OVER (ORDER BY open_in DESC, id DESC) - size AS later FROM (
                SELECT id, open_in, (SELECT count(*) FROM rows WHERE queue = queues.id) AS size FROM queues
                WHERE NOT ({is_needed})
            ) WHERE size
        ) WHERE later >= {REMEMBERED_ROWS} + (SELECT most_lines FROM device)"""
    ).fetchall()
    _forget(db, forgotten, Row.WAITING)
    db.execute(
        f"""DELETE FROM queues WHERE kind = {Kind.FILE} AND open_in <= ?
        AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id)""",
        [night - TEXT_ROUNDS],
    )
    db.execute("DELETE FROM forgotten_legs WHERE round < ?", [night - TEXT_ROUNDS])


def forget_oldest_batch(db: sqlite3.Connection) -> bool:
    """The trained, held back and dropped rows of the oldest added queue in which none waits. False if there is none.

    None of them may have a text. Its writer, if it has one, goes on in a new queue.
    """
    oldest = db.execute(
        f"""SELECT id FROM queues WHERE kind != {Kind.FILE} AND (
            SELECT min(+state) > {Row.WAITING} AND max(+state) >= {Row.DROPPED} FROM rows WHERE queue = queues.id
        ) AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id AND +state >= {Row.DROPPED} AND {HAS_TEXT})
        ORDER BY id LIMIT 1"""
    ).fetchall()
    _forget(db, oldest, Row.DROPPED)
    return bool(oldest)


def _forget(db: sqlite3.Connection, queues: list[tuple[int]], first: Row) -> None:
    """Their rows in that state or a later one. They stay counted, in case a restore wants them again."""
    its = "FROM rows WHERE queue = ?1"
    chosen, is_settled = f"{its} AND +state >= {first}", f"+state >= {Row.DROPPED} AND coalesce(position, 0) > 0"
    for statement in (
        f"""INSERT INTO forgotten (queue, count, position) SELECT ?1, count(*), position {chosen} AND {is_settled}
        AND ((SELECT kind FROM queues WHERE id = ?1) != {Kind.FILE} OR +state >= {Row.HELD_BACK})
        GROUP BY position""",
        f"""INSERT INTO forgotten_legs SELECT leg, cluster, round, position, count(*) {chosen}
        AND +state = {Row.SAVED} AND leg > 0 AND position > 0 GROUP BY 1, 2, 3, 4
        ON CONFLICT (leg, position) DO UPDATE SET count = count + excluded.count""",
        f"""UPDATE queues SET is_open = 0, settled_at = max(
            (SELECT iif(min({is_settled}), max(position), NULL) {chosen}),
            iif((SELECT count(*) {its}) < length, settled_at, 0)
        ) WHERE id = ?1""",
        f"UPDATE device SET forgotten_through = (SELECT max(forgotten_through, coalesce(max(position), 0)) {chosen})",
        f"DELETE {chosen}",
        f"DELETE FROM queues WHERE id = ?1 AND (kind = {Kind.FILE} OR name IS NULL) AND NOT EXISTS (SELECT 1 {its})",
    ):
        db.executemany(statement, queues)


def erase_texts(database: Database, which: str = "TRUE") -> int:
    """Those of such rows as are trained, held back or dropped, a few at a time. Returns how many."""
    count = after = 0
    while True:
        with database.writing() as db:
            if not (rows := _erase_some(db, f"{_is_spare(which)} AND row > {after}")):
                return count
        count, after = count + len(rows), rows[-1]


def _is_spare(which: str) -> str:
    """Whether a row is such a one and is finished, and so is each row that is trained again with its text."""
    is_finished = f"+state >= {Row.DROPPED} AND {which}"
    return f"{is_finished} AND id NOT IN (SELECT origin FROM rows WHERE {OF_ORDERS} AND origin AND NOT ({is_finished}))"


def _erase_some(db: sqlite3.Connection, which: str) -> list[int]:
    rows, size = list[int](), 0
    texts = db.execute(f"SELECT row, length(json) FROM {_TEXTS} WHERE {which} ORDER BY row")
    while size < ERASED_AT_ONCE and (text := texts.fetchone()):
        rows.append(text[0])
        size += text[1]
    texts.close()
    db.execute("DELETE FROM texts WHERE row IN (SELECT value FROM json_each(?))", [json.dumps(rows)])
    return rows


def erase_oldest_texts(db: sqlite3.Connection) -> bool:
    """Some of the earliest round's. False if only examples that are unsaved or set aside have any."""
    is_spare = _is_spare(f"NOT {AWAITS_RETRAINING}")
    oldest = one(db, f"SELECT min(coalesce(round, 0)) FROM {_TEXTS} WHERE {is_spare}")
    return oldest is not None and bool(_erase_some(db, f"coalesce(round, 0) = {oldest} AND {is_spare}"))


def retrain(db: sqlite3.Connection, orders: Sequence[pb.Retrain], night: int) -> int:
    """Adds again the rows that this disk saved in each order's legs, once. Returns how many more wait for that.

    Those that wait are left out while their order does not stand, as after a release or a restore has undone it, and
    while it is not for them.
    """
    names = [f"round {order.round} of {order.cluster}, by order {order.number}" for order in orders]
    untrained = f"SELECT count(*) FROM rows WHERE {OF_ORDERS} AND +state <= {Row.SKIPPED}"
    before = one(db, untrained)
    db.execute("CREATE TEMP TABLE wanted (row INTEGER PRIMARY KEY)")
    # The ledger drops an order for an old round, whether or not that is still set aside.
    db.execute(
        f"""UPDATE queues SET has_lapsed = name NOT IN (SELECT value FROM json_each(?1)) WHERE kind = {Kind.RETRAINED}
        AND (has_lapsed OR CAST(ltrim(name, 'round ') AS INTEGER) > {night - TEXT_ROUNDS})""",
        [json.dumps(names)],
    )
    for order, name in zip(orders, names, strict=True):
        _add_again(db, order, name)
        _list_wanted(db, order, name)
    for change in (
        f"state = {Row.DROPPED}, position = -1 WHERE +state <= {Row.SKIPPED} AND id NOT IN wanted",
        f"state = {Row.WAITING}, position = NULL WHERE position = -1 AND id IN wanted",
    ):
        db.execute(f"UPDATE rows SET {change} AND {OF_ORDERS}")
    db.execute("DROP TABLE wanted")
    return int(max(0, one(db, untrained) - before))


def _list_wanted(db: sqlite3.Connection, order: pb.Retrain, name: str) -> None:
    """An order is not for a row that a restore has taken out of its legs. Nor is it for one that an earlier order
    added, if that has lapsed: the training that it stood in for may be in the adapter again, unless this order
    says that it is set aside. Nor is it for one whose passes of a cut-off leg are in the adapter again."""
    db.execute(
        f"""WITH RECURSIVE copies (row, source) AS (
            SELECT id, copy_of FROM rows WHERE queue IN (SELECT id FROM queues WHERE name = ?) AND {OF_ORDERS}
        ), sources (row, source) AS (
            SELECT * FROM copies UNION ALL SELECT row, copy_of FROM sources JOIN rows ON id = source WHERE copy_of
        )
        INSERT OR IGNORE INTO wanted SELECT row FROM copies
        EXCEPT SELECT row FROM copies JOIN rows ON id = source WHERE state != {Row.SAVED} OR leg NOT BETWEEN ? AND ?
        EXCEPT SELECT row FROM sources WHERE source IN ({WITH_PASSES_BACK})
        EXCEPT SELECT row FROM sources JOIN rows ON id = source
        WHERE queue IN (SELECT id FROM queues WHERE has_lapsed
            AND NOT EXISTS (SELECT 1 FROM json_each(?) WHERE name LIKE '%, by order ' || value))""",
        [name, order.number, order.last_leg, json.dumps([*order.also_set_aside])],
    )


def _add_again(db: sqlite3.Connection, order: pb.Retrain, name: str) -> None:
    """Copies each of the order's rows once. A replay may save more of them after the order was first heard."""
    queues = f"FROM queues WHERE name = ? AND kind = {Kind.RETRAINED}"
    copies = f"FROM rows WHERE queue IN (SELECT id {queues})"
    made = one(db, f"SELECT sum(length) {queues}", name)
    if made and made != one(db, f"SELECT count(copy_of) {copies}", name):  # it no longer knows which rows were copied
        return
    is_ordered = "cluster = ? AND round >= ? AND leg BETWEEN ? AND ?"
    values = order.cluster, order.round, order.number, order.last_leg
    saved = db.execute(
        "SELECT task, rows.id, digest, coalesce(origin, rows.id) FROM rows JOIN queues ON queues.id = queue "
        f"WHERE state = {Row.SAVED} AND {is_ordered} AND rows.id NOT IN (SELECT copy_of {copies}) ORDER BY 1, 2",
        [*values, name],
    ).fetchall()
    for task, rows in groupby(saved, key=lambda row: row[0]):
        if known := db.execute(f"SELECT id, length, chain {queues} AND task = ? AND length", [name, task]).fetchone():
            queue, length, chain = known
        else:
            queue, length, chain = _new_order(db, name, task), 0, hashed(name, task)
        for seq, (_, row, digest, origin) in enumerate(rows, length):
            new = "INSERT INTO rows (queue, seq, digest, chain, origin, cluster, copy_of) VALUES (?, ?, ?, ?, ?, ?, ?)"
            chain = chained(chain, digest)
            db.execute(new, [queue, seq, digest, chain, origin, order.cluster, row])
        db.execute("UPDATE queues SET length = ?, chain = ? WHERE id = ?", [seq + 1, chain, queue])
    if made is None and (count := one(db, f"SELECT sum(count) FROM forgotten_legs WHERE {is_ordered}", *values)):
        db.execute("INSERT INTO forgotten (queue, count, is_undone) VALUES (?, ?, 1)", [_new_order(db, name), count])


def _new_order(db: sqlite3.Connection, name: str, task: str = "") -> int:
    new = f"INSERT INTO queues (kind, key, name, task) VALUES ({Kind.RETRAINED}, ?, ?, ?)"
    return inserted(db, new, new_key(db, name, task), name, task)
