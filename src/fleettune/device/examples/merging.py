"""Takes a list that another disk has written into this one's `examples.db`.

A row is known on every disk by its queue's key and its `seq`. Of two accounts of a row, the further one holds.
"""

import secrets
import sqlite3
from itertools import accumulate
from typing import Any

from fleettune.device.examples.database import CHAIN_BYTES, HAS_TEXT, Kind, Row, chained, hashed, inserted, one
from fleettune.device.examples.list_format import QUEUE_COLUMNS, ListedRow, ListReader

_FATE = "state", "cluster", "round", "leg", "position", "since"
_IS_UNTRAINED = f"+rows.state <= {Row.SKIPPED}"
_PARK = f"UPDATE rows SET state = {Row.PARKED}, position = NULL"
_IS_LISTED = "listed.queue = rows.queue AND listed.seq = rows.seq"


def merge(db: sqlite3.Connection, reader: ListReader, position: int) -> None:
    """What the list tells of after the ledger's `position` is merged too, and the caller must then undo it."""
    known_queues = one(db, "SELECT coalesce(max(id), 0) FROM queues")
    _drop_untrained_orders(db)
    _stage(db, reader)
    _add_missing_rows(db)
    _take_fates(db, position)
    own_mark = one(db, "SELECT mark FROM device")
    is_old_disk = reader.heading.marks & own_mark == own_mark
    foreign = f"UPDATE queues SET is_foreign = 1 WHERE id > ? AND (kind != {Kind.FILE} OR ?)"
    db.execute(foreign, [known_queues, is_old_disk])
    db.execute(
        "UPDATE device SET marks = marks | ?, forgotten_through = max(forgotten_through, min(?, ?))",
        [reader.heading.marks, reader.heading.forgotten_through, position],
    )
    db.execute(f"UPDATE queues SET is_open = 0 WHERE kind = {Kind.ADDED}")
    db.execute("DROP TABLE listed")


def inherit(db: sqlite3.Connection, reader: ListReader, position: int) -> None:
    """Takes in the list of a name that this disk has left to a clone. What both may train is parked here.

    The clone's own batches are left out, since the application may use their names for other examples here.
    """
    known_queues = one(db, "SELECT coalesce(max(id), 0) FROM queues")
    _stage(db, reader)
    others = f"SELECT id FROM queues WHERE id > {known_queues} AND kind != {Kind.FILE}"
    db.execute(f"DELETE FROM listed WHERE queue IN ({others})")
    db.execute(f"DELETE FROM queues WHERE id IN ({others})")
    db.execute(f"UPDATE listed SET state = {Row.PARKED}, position = NULL WHERE state IN ({Row.WAITING}, {Row.SKIPPED})")
    db.execute(f"UPDATE listed SET state = {Row.TWIN} WHERE state = {Row.AWAY}")
    _add_missing_rows(db)
    _take_fates(db, position)
    db.execute(f"UPDATE queues SET is_open = 0 WHERE kind = {Kind.ADDED}")
    db.execute("DROP TABLE listed")


def _drop_untrained_orders(db: sqlite3.Connection) -> None:
    """Another disk may have put the same order's rows in another sequence. Those that it lacks are made again."""
    untrained = f"""SELECT id FROM queues WHERE kind = {Kind.RETRAINED} AND id IN (SELECT queue FROM rows)
        AND id NOT IN (SELECT queue FROM rows WHERE state > {Row.SKIPPED})"""
    for (queue,) in db.execute(untrained).fetchall():
        db.execute("DELETE FROM texts WHERE row IN (SELECT id FROM rows WHERE queue = ?)", [queue])
        db.execute("DELETE FROM rows WHERE queue = ?", [queue])
        db.execute("DELETE FROM queues WHERE id = ?", [queue])


def _stage(db: sqlite3.Connection, reader: ListReader) -> None:
    """Takes in the queues, and puts the list's last word on each row in the table `listed`."""
    columns = ", ".join(ListedRow._fields)
    db.execute(f"CREATE TEMP TABLE listed (queue, {columns}, PRIMARY KEY (queue, seq)) WITHOUT ROWID")
    db.execute("CREATE TEMP TABLE listed_queues (id INTEGER PRIMARY KEY, length INTEGER, settled_at INTEGER)")
    updates = [f"{name} = excluded.{name}" for name in _FATE]
    updates += [f"{name} = iif(excluded.digest, excluded.{name}, {name})" for name in ("digest", "chain")]
    for listed, rows in reader:
        queue = _queue_for(db, listed)
        db.execute("REPLACE INTO listed_queues VALUES (?, ?, ?)", [queue, listed["length"], listed["settled_at"]])
        db.executemany(
            f"""INSERT INTO listed VALUES ({queue}{", ?" * len(ListedRow._fields)})
            ON CONFLICT (queue, seq) DO UPDATE SET {", ".join(updates)}""",
            rows,
        )
    # Of a batch whose rows the other disk has forgotten, only `settled_at` tells.
    db.execute(
        f"""INSERT OR IGNORE INTO listed (queue, seq, state, cluster, leg, position, since, digest, chain)
        SELECT queue, seq, iif(its.settled_at, {Row.SAVED}, {Row.PARKED}), '', -1, its.settled_at, 0, 0, 0
        FROM listed_queues AS its JOIN queues USING (id) CROSS JOIN rows ON queue = its.id AND seq < its.length
        WHERE kind != {Kind.FILE}"""
    )
    db.execute("DROP TABLE listed_queues")


def _queue_for(db: sqlite3.Connection, listed: dict[str, Any]) -> int:
    _part_if_forked(db, listed)
    found = db.execute("SELECT id, family FROM queues WHERE key = ?", [listed["key"]]).fetchone()
    if not found:
        places = ", ".join("?" * len(QUEUE_COLUMNS))
        return inserted(db, f"INSERT INTO queues ({', '.join(QUEUE_COLUMNS)}) VALUES ({places})", *listed.values())
    queue, family = found
    for statement in (
        """UPDATE queues SET name = :name, was_replaced = :was_replaced,
        answer = coalesce(:answer, answer), open_in = max(open_in, :open_in),
        settled_at = coalesce(settled_at, :settled_at) WHERE key = :key""",
        """UPDATE queues SET length = :length, chain = :chain, salt = :salt, checksum = :checksum
        WHERE key = :key AND length < :length""",
    ):
        db.execute(statement, listed)
    if family != listed["family"]:
        db.execute("UPDATE queues SET family = ? WHERE family = ?", [listed["family"], family])
    return int(queue)


def _part_if_forked(db: sqlite3.Connection, listed: dict[str, Any]) -> None:
    """Two copies of one running process may have added different examples to one queue. Nothing tells from where."""
    differs = f"""SELECT queue FROM queues CROSS JOIN rows ON queue = queues.id AND seq = :length - 1
        WHERE key = :key AND kind = {Kind.ADDED} AND name IS NULL AND rows.chain != :chain AND {HAS_TEXT}"""
    for (queue,) in db.execute(differs, listed).fetchall():
        db.execute(f"{_PARK} WHERE queue = ? AND {_IS_UNTRAINED}", [queue])
        db.execute("UPDATE queues SET key = ? WHERE id = ?", [secrets.randbits(8 * CHAIN_BYTES), queue])


def _add_missing_rows(db: sqlite3.Connection) -> None:
    """They have no text here, unless a reading finds their lines, or their batch is added again."""
    last_row = one(db, "SELECT coalesce(max(id), 0) FROM rows")
    db.create_function("hashed", 2, hashed)
    db.execute(
        f"""INSERT OR IGNORE INTO rows (queue, seq, digest, chain, state, cluster, position)
        SELECT queue, seq, digest, iif(digest, chain, hashed(queue, seq)), iif(state = {Row.TWIN}, state, {Row.AWAY}),
            cluster, iif(state = {Row.AWAY}, position, NULL) FROM listed"""
    )
    for row, source in db.execute(
        f"""SELECT rows.id, source.id FROM listed CROSS JOIN rows ON {_IS_LISTED}
        CROSS JOIN queues ON key = source_key CROSS JOIN rows AS source ON source.queue = queues.id
        AND source.seq = source_seq WHERE source_key AND rows.id > {last_row} ORDER BY rows.id"""
    ).fetchall():
        its = "SELECT id, coalesce(origin, id), digest FROM rows WHERE id = ?"
        db.execute(f"UPDATE rows SET (copy_of, origin, digest) = ({its}), state = 0 WHERE id = ?", [source, row])


def _take_fates(db: sqlite3.Connection, position: int) -> None:
    """A row that the other disk dropped since it had no text is not dropped where it has one."""
    lacked_text = f"listed.state = {Row.DROPPED} AND coalesce(listed.position, -1) IN (-1, -2) AND {HAS_TEXT}"
    is_further = f"listed.state > max(rows.state, iif(is_called_new, {Row.PARKED}, {Row.SKIPPED}))"
    is_undone = f"coalesce(listed.position, 0) > {position}"
    fate = ", ".join(f"{name} = listed.{name}" for name in _FATE)
    db.execute(
        f"""UPDATE rows SET {fate} FROM listed WHERE {_IS_LISTED} AND {is_further}
        AND NOT ({lacked_text}) AND ({_IS_UNTRAINED} OR NOT {is_undone})"""
    )


def park_namesakes(db: sqlite3.Connection) -> None:
    """Call after each reading. Parks the batches that may be another disk's, read otherwise or added in other parts."""
    untrained = f"SELECT queue FROM rows WHERE state <= {Row.SKIPPED} AND NOT is_called_new"
    for queue, content_in_0_2, has_no_bytes, length, content in db.execute(
        f"""SELECT own.id, own.salt_in_0_2, own.checksum IS NULL AND its.checksum IS NULL, its.length, its.salt
        FROM queues AS own JOIN queues AS its USING (name, kind)
        WHERE kind = {Kind.ADDED} AND its.is_foreign AND NOT own.is_foreign AND own.id IN ({untrained})"""
    ).fetchall():
        digests = (digest for (digest,) in db.execute("SELECT digest FROM rows WHERE queue = ? ORDER BY seq", [queue]))
        if has_no_bytes or content in (content_in_0_2, *accumulate(digests, chained, initial=hashed())):
            db.execute(
                f"{_PARK} WHERE queue = ? AND seq < ? AND {_IS_UNTRAINED} AND NOT is_called_new", [queue, length]
            )
