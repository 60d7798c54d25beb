"""Finds the followed lines that were read, and left their files before they were trained."""

import sqlite3

from fleettune.device.examples.database import NO_ROW, OF_FILES, OF_GONE_FILES, UNKNOWN_PATH, Files, Kind, Row, one
from fleettune.device.examples.saving import SAME_LINE

_IS_UNTRAINED = f"state IN ({Row.AWAY}, {Row.SKIPPED}, {Row.PARKED})"
"""As far as this disk knows."""
_IS_LISTED = "rows.id IN (SELECT row FROM vanished)"
HAS_VANISHED = f"(+{_IS_UNTRAINED} AND {_IS_LISTED})"
"""A bookmark may show that a listed row is saved."""


def list_vanished(db: sqlite3.Connection, files: Files) -> None:
    """Call after each reading. Lists the untrained rows of files that have gone, but for those that live on."""
    db.execute("DELETE FROM vanished")
    has_an_heir = f"coalesce(heir, {NO_ROW}) != {NO_ROW} AND queue IN (SELECT id FROM queues WHERE heir)"
    gone = f"SELECT id FROM rows WHERE {_IS_UNTRAINED} AND {OF_GONE_FILES} AND NOT ({has_an_heir})"
    if not db.execute(f"INSERT INTO vanished {gone}").rowcount:
        return
    if files == "append":
        _strike_rewritten(db)
    _strike_twins(db, "digest" if files == "unique" else SAME_LINE)
    # Earlier releases did not note which file took another's path, and may not have kept the path.
    has_no_path = f"coalesce(name, '') = '{UNKNOWN_PATH}' AND rewrite IS NULL"
    _strike_twins(db, "digest", f"queue IN (SELECT id FROM queues WHERE {has_no_path})")


def note_rewrites(db: sqlite3.Connection) -> None:
    """Links each file that has gone to the one that took its path, which may later be renamed."""
    in_its_place = f"SELECT id FROM queues AS later WHERE name = queues.name AND kind = {Kind.FILE} AND is_open"
    db.execute("UPDATE queues SET rewrite = NULL WHERE is_open AND rewrite")
    db.execute(
        f"""UPDATE queues SET rewrite = ({in_its_place})
        WHERE kind = {Kind.FILE} AND NOT is_open AND rewrite IS NULL AND EXISTS ({in_its_place})"""
    )


def _strike_rewritten(db: sqlite3.Connection) -> None:
    """A line lives on in the file that took its own file's path, as often as that has it.

    Only the part of that file counts which is taken for the former one: see `moved_rewrites.py`.
    """
    listed = f"SELECT queue FROM rows WHERE {_IS_LISTED}"
    for queue, rewrite in db.execute(f"SELECT id, rewrite FROM queues WHERE rewrite AND id IN ({listed})").fetchall():
        stop = one(db, "SELECT coalesce(settled_length, length) FROM queues WHERE id = ?", rewrite)
        db.execute(
            """DELETE FROM vanished WHERE row IN (
                SELECT id FROM (
                    SELECT id, queue, row_number() OVER (PARTITION BY digest, queue ORDER BY seq) AS nth,
                        sum(queue = :rewrite AND seq < :stop) OVER (PARTITION BY digest) AS kept
                    FROM rows WHERE queue IN (:queue, :rewrite)
                ) WHERE queue = :queue AND nth <= kept
            )""",
            {"queue": queue, "rewrite": rewrite, "stop": stop},
        )


def _strike_twins(db: sqlite3.Connection, same: str, which: str = "TRUE") -> None:
    """Rows that are one example count once, and not at all if any of them is still there, or is settled."""
    db.execute(
        f"""DELETE FROM vanished WHERE row IN (
            SELECT id FROM (
                SELECT id, queue, row_number() OVER (PARTITION BY {same} ORDER BY {_IS_LISTED}, id DESC) AS nth
                FROM rows WHERE {OF_FILES} AND {same} IN (SELECT {same} FROM rows WHERE {_IS_LISTED} AND {which})
                AND ({_IS_LISTED} OR NOT (+{_IS_UNTRAINED} AND {OF_GONE_FILES}))
            ) WHERE nth > 1 AND {which}
        )"""
    )
