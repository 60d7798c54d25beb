"""What a new era has undone of the rows, kept in case a restore goes back to that history.

The bookmark would tell again which rows were saved, but not by which leg. A rollback or a hold goes by that.
"""

import sqlite3
from collections.abc import Iterable, Mapping

from fleettune.device.examples.database import UNSURE, Row, one

_FATE = "state, cluster, round, leg, position, since"


def keep(db: sqlite3.Connection, position: int, eras: Iterable[tuple[int, int]]) -> None:
    """Call before the rows are rewound to that position. `eras` has this disk's position at the end of each."""
    for era, end in eras:
        db.execute(
            f"""INSERT OR REPLACE INTO undone SELECT id, ?, {_FATE} FROM rows
            WHERE state > {Row.SKIPPED} AND position > ? AND position <= ? AND NOT EXISTS (
                SELECT 1 FROM undone WHERE row = id AND undone.position = rows.position AND undone.leg IS rows.leg
            )""",  # it has just been brought back, if the device was killed before it noted the new era
            [era, position, end],
        )
        position = max(position, end)


def bring_back(db: sqlite3.Connection, era_positions: Mapping[int, int]) -> None:
    """Call after the rewind, with the ledger's position at the end of each era that led to its own.

    The disk's position follows only if the rows account for every example up to there.
    """
    before, changes = one(db, "SELECT position FROM device"), db.total_changes
    its = f"""FROM undone WHERE row = id AND era = ?1 AND undone.position <= ?2
        AND NOT (undone.state IN {UNSURE} AND is_called_new)"""
    db.executemany(
        f"""UPDATE rows SET ({_FATE}) = (SELECT {_FATE} {its})
        WHERE (+state < {Row.DROPPED} OR position < 0) AND EXISTS (SELECT 1 {its})""",
        era_positions.items(),
    )
    if db.total_changes > changes:
        saved = f"SELECT count(*), max(position) FROM rows WHERE state = {Row.SAVED} AND position > ?"
        count, end = db.execute(saved, [before]).fetchone()
        if end == before + count:
            db.execute("UPDATE device SET position = ?", [end])


def forget_oldest(db: sqlite3.Connection) -> bool:
    """To make room. False if nothing is kept."""
    return bool(db.execute("DELETE FROM undone WHERE era = (SELECT min(era) FROM undone)").rowcount)
