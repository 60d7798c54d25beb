"""Holds examples back again from their files or the queue, after a restore to their nights."""

import json
import sqlite3
from collections.abc import Callable, Collection, Sequence
from itertools import groupby

from fleettune.device.examples.database import AMONG, OF_GONE_FILES, OF_PRESENT_FILES, Database, Row, one
from fleettune.device.examples.held_back import Held, hold
from fleettune.wire.calls import KEPT_ROUNDS

_LACKS_TOKENS = f"""state = {Row.HELD_BACK} AND leg > 0 AND cluster != ''
    AND (round, cluster) NOT IN (SELECT night, cluster FROM held_back)"""
"""A row has no leg once it is forgotten, or if only a bookmark tells of it, in which case it may have been trained."""


def hold_again(
    database: Database,
    era: int,
    night: int,
    to_hold: Callable[[Sequence[int]], list[Held]],
    sought: Collection[int] = (),
) -> list[int]:
    """It is due until a leg is saved in a new era. The next vote erases the nights that do not count.

    Returns the nights whose text it did not find. Give them as `sought` in the next round, when a file may be back.
    """
    with database.reading() as db:
        is_due = bool(era and not one(db, "SELECT 1 FROM rows WHERE leg > ? ORDER BY id DESC", era))
        if not (is_due or sought):
            return []
        recent = f"SELECT round, cluster, since, id FROM rows WHERE {_LACKS_TOKENS} AND round > ? ORDER BY 1, 2, 3, 4"
        lacking = [row for row in db.execute(recent, [night - KEPT_ROUNDS]) if is_due or row[0] in sought]
        equals = _in_present_files(db, [row[3] for row in lacking])
    by_leg = groupby(lacking, key=lambda row: row[:3])
    legs = {place: [equals.get(row[3], row[3]) for row in rows] for place, rows in by_leg}
    examples = {place: to_hold(rows) for place, rows in legs.items()}
    with database.writing() as db:
        unforgotten = {row[:3] for row in db.execute(recent, [night - KEPT_ROUNDS])}
        for place in examples.keys() & unforgotten:
            number, cluster, position = place
            hold(db, number, cluster, position, examples[place])
    return sorted({number for (number, _, _), found in examples.items() if not found})


def _in_present_files(db: sqlite3.Connection, rows: list[int]) -> dict[int, int]:
    """For each of those whose file has gone, as in a new export, an equal line of any file that is there."""
    lost = f"FROM rows WHERE {AMONG} AND +{OF_GONE_FILES}"
    if not (digests := dict(db.execute(f"SELECT id, digest {lost}", [json.dumps(rows)]))):
        return {}
    equal = f"SELECT digest, min(id) FROM rows WHERE {OF_PRESENT_FILES} AND digest IN (SELECT digest {lost}) GROUP BY 1"
    found = dict(db.execute(equal, [json.dumps(rows)]))
    return {row: found[digest] for row, digest in digests.items() if digest in found}
