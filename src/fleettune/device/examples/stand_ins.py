"""A followed line gets a new row when its file is mended, copied or exported again. What is known of it moves there."""

import json
import sqlite3
from collections.abc import Iterable

from fleettune.device.examples.database import OF_FILES, Row, one
from fleettune.device.examples.saving import IS_UNFINISHED, move_spans


def move_to_heirs(db: sqlite3.Connection, former: int, heir: int) -> None:
    _list_moves(
        db,
        f"""SELECT its.id, own.id FROM rows AS its CROSS JOIN rows AS own ON own.queue = {heir} AND own.seq = its.heir
        WHERE its.queue = {former}""",
    )
    _repoint(db)


def move_to_copies(db: sqlite3.Connection, queues: list[int]) -> None:
    """Call before these queues are forgotten. Each saved or held-back row changes places with a copy that stays,
    or else with an equal line that the user has dropped as trained."""
    theirs = f"queue IN ({','.join(map(str, queues))})"
    formers = f"SELECT *, id AS turn FROM rows WHERE {theirs} AND +state > {Row.COPY} AND leg"
    others = f"SELECT *, -id AS turn FROM rows WHERE NOT {theirs} AND state ="
    _pair_equals(db, formers=formers, laters=f"{others} {Row.COPY}", same="digest, position")
    _hand_over(db)
    dropped = f"{others} {Row.DROPPED} AND (digest, position) IN (SELECT digest, position FROM ({formers}))"
    _pair_equals(db, formers=formers, laters=dropped, same="digest")
    _hand_over(db)
    for (queue,) in db.execute("SELECT DISTINCT queue FROM moves CROSS JOIN rows ON id = later").fetchall():
        move_spans(db, queue, queue)  # a later span no longer runs across those rows


def move_across_fields(db: sqlite3.Connection, queue: int, formers: str, lines: Iterable[tuple[int, int]]) -> None:
    """For `unique`. `lines` has that queue's rows by their digests under the fields of the `formers`, in any order."""
    db.execute("CREATE TEMP TABLE IF NOT EXISTS read_before (digest INTEGER PRIMARY KEY, seq INTEGER)")
    db.execute("DELETE FROM read_before")
    db.executemany("INSERT OR IGNORE INTO read_before VALUES (?, ?)", lines)
    _list_moves(
        db,
        f"""SELECT its.id, own.id FROM (
            SELECT id, digest, max(state) AS state FROM rows
            WHERE queue IN ({formers}) AND +state > {Row.SKIPPED} AND +state != {Row.COPY} GROUP BY 2
        ) AS its JOIN read_before USING (digest)
        CROSS JOIN rows AS own ON own.queue = {queue} AND own.seq = read_before.seq
        WHERE its.state > +own.state AND NOT own.is_called_new""",
    )
    _hand_over(db)
    _list_moves(  # a leg that was cut off may have taught lines that are not saved
        db,
        f"""SELECT its.id, own.id FROM rows AS its JOIN read_before USING (digest)
        CROSS JOIN rows AS own ON own.queue = {queue} AND own.seq = read_before.seq
        WHERE its.queue IN ({formers}) AND max(+its.state, +own.state) <= {Row.SKIPPED}""",
    )
    _repoint(db)


def move_unfinished_legs(db: sqlite3.Connection) -> None:
    """Call after each reading. A replica may have a line whose row no longer waits, so an equal one takes its place.

    Under `privacy.epsilon` all equal ones are parked instead.
    """
    if one(db, "SELECT is_private FROM device"):
        return
    unfinished = [leg for (leg,) in db.execute(f"SELECT number FROM legs WHERE {IS_UNFINISHED}")]
    _move_unsaved_passes(db, unfinished)
    for leg in unfinished:
        its = f"SELECT key, value FROM json_each((SELECT rows FROM legs WHERE number = {leg}))"
        _pair_equals(
            db,
            formers=f"""SELECT rows.*, key AS turn FROM ({its}) CROSS JOIN rows ON id = value
            WHERE +state IN ({Row.AWAY}, {Row.TWIN})""",
            laters=f"""SELECT *, id AS turn FROM rows
            WHERE state = {Row.WAITING} AND id NOT IN (SELECT value FROM ({its}))""",
            same="digest",
        )
        _repoint_leg(db, leg)
        db.execute("UPDATE OR IGNORE unsaved_passes SET row = later FROM moves WHERE row = former AND leg = ?", [leg])


def _move_unsaved_passes(db: sqlite3.Connection, unfinished: list[int]) -> None:
    """Once other lines have been saved in a cut-off leg's place, only these notes say what it taught."""
    noted = "SELECT row FROM unsaved_passes"
    formers = f"SELECT *, id AS turn FROM rows WHERE id IN ({noted}) AND +state IN ({Row.AWAY}, {Row.TWIN})"
    if not one(db, formers):
        return
    begun = f"SELECT value FROM legs, json_each(legs.rows) WHERE {IS_UNFINISHED}"
    laters = f"SELECT *, id AS turn FROM rows WHERE state = {Row.WAITING} AND id NOT IN ({noted} UNION {begun})"
    _pair_equals(db, formers=formers, laters=laters, same="digest")
    db.execute("UPDATE unsaved_passes SET row = later FROM moves WHERE row = former")
    for leg in unfinished:
        _repoint_leg(db, leg)


def _pair_equals(db: sqlite3.Connection, *, formers: str, laters: str, same: str) -> None:
    """Pairs followed rows one to one, each in its `turn`."""
    numbered = f"SELECT id, {same}, row_number() OVER (PARTITION BY {same} ORDER BY turn) AS nth"
    _list_moves(
        db,
        f"""SELECT former.id, later.id FROM ({numbered} FROM ({formers}) WHERE {OF_FILES}) AS former
        JOIN ({numbered} FROM ({laters}) WHERE {OF_FILES} AND digest IN (SELECT digest FROM ({formers}))) AS later
        USING ({same}, nth)""",
    )


def _list_moves(db: sqlite3.Connection, pairs: str) -> None:
    db.execute("CREATE TEMP TABLE IF NOT EXISTS moves (former INTEGER PRIMARY KEY, later INTEGER)")
    db.execute("DELETE FROM moves")
    db.execute(f"INSERT INTO moves {pairs}")


def _hand_over(db: sqlite3.Connection) -> None:
    db.execute(
        """UPDATE rows SET state = its.state, cluster = its.cluster, round = its.round, leg = its.leg,
        position = its.position, since = its.since
        FROM moves JOIN rows AS its ON its.id = former WHERE rows.id = later"""
    )
    db.execute(f"UPDATE rows SET state = {Row.COPY} WHERE id IN (SELECT former FROM moves) AND +state > {Row.COPY}")
    _repoint(db)


def _repoint(db: sqlite3.Connection) -> None:
    db.execute("UPDATE rows SET copy_of = later FROM moves WHERE copy_of = former")
    db.execute(
        """UPDATE rows SET origin = later, digest = its.digest
        FROM moves JOIN rows AS its ON its.id = later WHERE rows.origin = former"""
    )
    db.execute("UPDATE OR IGNORE unsaved_passes SET row = later FROM moves WHERE row = former")
    for (leg,) in db.execute("SELECT number FROM legs").fetchall():
        _repoint_leg(db, leg)


def _repoint_leg(db: sqlite3.Connection, leg: int) -> None:
    moved = "SELECT coalesce(later, value) FROM json_each(?) LEFT JOIN moves ON former = value ORDER BY key"
    stored = db.execute("SELECT rows, held_back FROM legs WHERE number = ?", [leg]).fetchone()
    rows, held_back = (json.dumps([row for (row,) in db.execute(moved, [each])]) for each in stored)
    db.execute("UPDATE legs SET rows = ?, held_back = ? WHERE number = ?", [rows, held_back, leg])
