"""Holds examples back again from their files or the queue, after a restore to their nights."""

from collections.abc import Callable, Collection, Sequence
from itertools import groupby

from fleettune.device.examples.database import Database, Row, one
from fleettune.device.examples.held_back import Held, hold
from fleettune.wire.calls import KEPT_ROUNDS

_LACKS_TOKENS = f"""state = {Row.HELD_BACK} AND leg > 0 AND cluster != ''
    AND (round, cluster) NOT IN (SELECT night, cluster FROM held_back)"""
"""A row has no leg once it is forgotten, or if it may have been trained."""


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
    by_leg = groupby(lacking, key=lambda row: row[:3])
    legs = {place: [row[3] for row in rows] for place, rows in by_leg}
    examples = {place: to_hold(rows) for place, rows in legs.items()}
    with database.writing() as db:
        unforgotten = {row[:3] for row in db.execute(recent, [night - KEPT_ROUNDS])}
        for place in examples.keys() & unforgotten:
            number, cluster, position = place
            hold(db, number, cluster, position, examples[place])
    return sorted({number for (number, _, _), found in examples.items() if not found})
