"""Follows the untrained lines that have left their reading: to an equal line that has come, or else to a report."""

import json
import logging
import sqlite3

from fleettune.device.examples.database import OF_FILES, Kind, Row, one
from fleettune.device.examples.feedback import IS_THUMBS_DOWN
from fleettune.device.examples.saving import IS_UNFINISHED
from fleettune.wire.repeats import Files

log = logging.getLogger(__name__)

HAS_VANISHED = f"""(+state = {Row.AWAY} AND NOT {IS_THUMBS_DOWN}
    AND queue IN (SELECT id FROM queues WHERE kind != {Kind.FILE} OR NOT is_open))"""
"""Whether a row is untrained, and its text is nowhere: its file has gone, or a lost disk had it."""
_WITH_VIEWS = f"""rows CROSS JOIN queues ON queues.id = queue AND kind = {Kind.FILE}
    CROSS JOIN views ON views.fields IS queues.fields"""


def find_heirs(db: sqlite3.Connection, files: Files | None) -> None:
    """Call after each reading. A row has not vanished if an equal line has come, in any file that may have its own."""
    strike = f"UPDATE rows SET state = {Row.TWIN}, position = NULL WHERE state = {Row.AWAY}"
    db.execute(f"{strike} AND heir")  # a restore has undone it, and its heir too
    has_any = one(db, f"SELECT 1 FROM rows WHERE state = {Row.AWAY}")
    if has_any:
        _give_places_back(db)
    if has_any and files == "unique":
        away = f"SELECT digest FROM rows WHERE state = {Row.AWAY}"
        others = f"SELECT digest FROM rows WHERE {OF_FILES} AND +state NOT IN ({Row.AWAY}, {Row.TWIN})"
        db.execute(f"{strike} AND digest IN ({others} AND digest IN ({away}))")
    scope = "family" if files in ("append", "replace") else "0"
    formers = f"SELECT rows.id, views.id, digest, {scope}, rows.id FROM {_WITH_VIEWS} WHERE state = {Row.AWAY}"
    laters = f"""SELECT row, open_digests.view, digest, {scope}, arrivals.rowid FROM arrivals
        CROSS JOIN open_digests USING (file, number) CROSS JOIN files ON files.id = file
        CROSS JOIN queues ON queues.id = reading"""
    if _pair(db, formers, laters):
        count = one(db, f"SELECT count(*) FROM moves CROSS JOIN rows ON id = former WHERE {HAS_VANISHED}")
        db.execute(f"UPDATE rows SET state = {Row.TWIN}, position = NULL, heir = later FROM moves WHERE id = former")
        if count:
            log.info("%d lines have left their files untrained, and as many equal lines are taken for them.", count)


def _give_places_back(db: sqlite3.Connection) -> None:
    """A restore of another history has saved the row whose place a vanished one took. That becomes its heir in turn.

    So one of the two is reported if a later restore undoes the saved one again.
    """
    pairs = db.execute(
        f"""WITH heirs (saved, id) AS (
            SELECT id, heir FROM rows WHERE state > {Row.PARKED} AND heir
            UNION SELECT saved, heir FROM heirs JOIN rows USING (id) WHERE state <= {Row.PARKED}
        ) SELECT saved, id FROM heirs JOIN rows USING (id) WHERE state = {Row.AWAY}"""
    ).fetchall()
    for saved, away in pairs:
        db.execute(f"UPDATE rows SET state = {Row.TWIN}, position = NULL, heir = ? WHERE id = ?", [saved, away])
        db.execute("UPDATE rows SET heir = NULL WHERE id = ?", [saved])


def move_unfinished_legs(db: sqlite3.Connection) -> None:
    """Call after each reading. A replica may have a line whose row no longer waits, so an equal one takes its place.

    Under `privacy.epsilon` all equal ones are parked instead.
    """
    if one(db, "SELECT is_private FROM device"):
        return
    begun = f"SELECT value FROM legs, json_each(legs.rows) WHERE {IS_UNFINISHED}"
    unfinished = db.execute(f"SELECT number, rows, held_back FROM legs WHERE {IS_UNFINISHED}").fetchall()
    for leg, rows, held_back in unfinished:
        both = json.dumps(json.loads(rows) + json.loads(held_back))
        if _pair_with_waiting(db, f"SELECT key, value FROM json_each('{both}')"):
            moved = "SELECT coalesce(later, value) FROM json_each(?) LEFT JOIN moves ON former = value ORDER BY key"
            lists = [json.dumps([row for (row,) in db.execute(moved, [each])]) for each in (rows, held_back)]
            db.execute("UPDATE legs SET rows = ?, held_back = ? WHERE number = ?", [*lists, leg])
            db.execute("UPDATE OR IGNORE unsaved_passes SET row = later FROM moves WHERE row = former")
    if _pair_with_waiting(db, "SELECT DISTINCT row AS key, row AS value FROM unsaved_passes", but_not=begun):
        db.execute("UPDATE OR IGNORE unsaved_passes SET row = later FROM moves WHERE row = former")


def _pair_with_waiting(db: sqlite3.Connection, rows: str, but_not: str = "SELECT 0") -> bool:
    """`rows` gives each one's turn as `key`, and its id as `value`."""
    formers = f"""SELECT rows.id, views.id, digest, 0, its.key FROM ({rows}) AS its CROSS JOIN {_WITH_VIEWS}
        WHERE rows.id = value AND +state IN ({Row.AWAY}, {Row.TWIN})"""
    laters = f"""SELECT row, view, digest, 0, row FROM chosen CROSS JOIN open_digests USING (file, number)
        WHERE row NOT IN (SELECT value FROM ({rows}) UNION {but_not})"""
    return _pair(db, formers, laters)


def _pair(db: sqlite3.Connection, formers: str, laters: str) -> bool:
    """Pairs equal lines one to one, in the table `moves`. Each query gives an id, a view, a digest, a scope and a turn.

    Returns whether there is any pair.
    """
    db.execute("CREATE TEMP TABLE IF NOT EXISTS moves (former INTEGER PRIMARY KEY, later INTEGER)")
    db.execute("DELETE FROM moves")
    if not one(db, formers):
        return False
    numbered = "SELECT *, row_number() OVER (PARTITION BY view, digest, scope ORDER BY turn) AS nth"
    db.execute(
        f"""WITH formers (id, view, digest, scope, turn) AS ({formers}),
        laters (id, view, digest, scope, turn) AS ({laters})
        INSERT OR IGNORE INTO moves SELECT former.id, later.id FROM ({numbered} FROM formers) AS former
        JOIN ({numbered} FROM laters WHERE digest IN (SELECT digest FROM formers)) AS later
        USING (view, digest, scope, nth)"""
    )
    return bool(one(db, "SELECT 1 FROM moves"))
