"""What a new era has undone of the rows, kept in case a restore goes back to that history.

A backup of an earlier release has no list that could tell of them.
"""

import sqlite3
from collections.abc import Mapping, Sequence

from fleettune.device.examples.database import Row, one

_FATE = "state, cluster, round, leg, position, since"
_WHOLE = 0
"""In place of a row. Its position is the one up to which the disk had accounted for every example of that era."""


def keep(db: sqlite3.Connection, position: int, eras: Sequence[tuple[int, int]]) -> None:
    """Call before the rows are rewound to that position. `eras` has this disk's position at the end of each."""
    if one(db, f"SELECT 1 FROM undone WHERE row = {_WHOLE} AND era = ?", eras[-1][0]):
        return  # the device was killed before it noted the new era, whose rows these are
    later = f"FROM rows WHERE state > {Row.SKIPPED} AND position > ?"
    for era, end in eras:
        db.execute(
            f"INSERT OR REPLACE INTO undone SELECT id, ?, {_FATE} {later} AND position <= ?", [era, position, end]
        )
        whole = min(eras[-1][1], end, one(db, f"SELECT coalesce(min(since), ?) {later}", end, end))
        db.execute(f"INSERT OR IGNORE INTO undone (row, era, position) VALUES ({_WHOLE}, ?, ?)", [era, whole])
        position = max(position, end)


def bring_back(db: sqlite3.Connection, era_positions: Mapping[int, int]) -> None:
    """Call after the rewind, with the ledger's position at the end of each era that led to its own."""
    its = f"""FROM undone WHERE row = id AND era = ?1 AND undone.position <= ?2
        AND NOT (undone.state = {Row.PARKED} AND is_called_new)"""
    for statement in (
        f"""UPDATE rows SET ({_FATE}) = (SELECT {_FATE} {its})
        WHERE (+state < {Row.DROPPED} OR position < 0) AND EXISTS (SELECT 1 {its})""",
        f"""UPDATE device SET position = max(position, min(
            ?2,
            coalesce((SELECT position FROM undone WHERE row = {_WHOLE} AND era = ?1), 0),
            (SELECT coalesce(min(since), ?2) FROM undone WHERE era = ?1 AND position > ?2)
        ))""",
    ):
        db.executemany(statement, era_positions.items())
