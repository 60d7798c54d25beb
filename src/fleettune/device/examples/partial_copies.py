"""A followed file that has only the first lines of another may be a copy in progress, or new lines that repeat those.

Its lines are parked. Once it changes it is judged anew, as if it had never been read, unless the user has settled it.
"""

import sqlite3
from collections.abc import Callable

from fleettune.device.examples.database import CHAIN_MASK, UNKNOWN_PATH, Kind, Row, one

_THAT_BEGIN_WITH_IT = f"""SELECT 1 FROM queues AS other CROSS JOIN rows ON queue = other.id AND seq = queues.length - 1
    WHERE other.kind = {Kind.FILE} AND rows.chain = (queues.chain + other.salt) & {CHAIN_MASK}"""


def park(db: sqlite3.Connection, check: Callable[[], None]) -> None:
    """Call after each reading. A file's own earlier states do not count: the rules for rewritten files cover those."""
    is_partial = f"""SELECT 1 FROM queues WHERE id = ? AND kind = {Kind.FILE} AND is_open AND EXISTS (
        {_THAT_BEGIN_WITH_IT} AND other.length > queues.length AND other.family != queues.family
        AND other.name NOT IN (queues.name, '{UNKNOWN_PATH}') AND other.rewrite IS NOT queues.id AND other.heir IS NULL
    )"""
    untrained = f"queue = ? AND +state <= {Row.SKIPPED} AND NOT is_called_new"
    for (queue,) in db.execute(f"SELECT DISTINCT +queue FROM rows WHERE state = {Row.WAITING}").fetchall():
        check()
        if one(db, is_partial, queue):
            parked = db.execute(f"UPDATE rows SET state = {Row.PARKED}, position = NULL WHERE {untrained}", [queue])
            db.execute("UPDATE queues SET is_partial = length = ? WHERE id = ?", [parked.rowcount, queue])


def forget_outgrown(db: sqlite3.Connection) -> None:
    """Those that have gone, and whose lines begin a file that is there."""
    outgrown = db.execute(
        f"SELECT id FROM queues WHERE is_partial AND NOT is_open AND EXISTS ({_THAT_BEGIN_WITH_IT} AND other.is_open)"
    ).fetchall()
    db.executemany("DELETE FROM rows WHERE queue = ?", outgrown)
    db.executemany("DELETE FROM queues WHERE id = ?", outgrown)
    db.executemany("UPDATE queues SET rewrite = NULL WHERE rewrite = ?", outgrown)


def keep_settled(db: sqlite3.Connection) -> None:
    """Call before each reading. One of whose lines the user or a bookmark has told is a file like any other."""
    is_settled = f"EXISTS (SELECT 1 FROM rows WHERE queue = queues.id AND +state != {Row.PARKED})"
    db.execute(f"UPDATE queues SET is_partial = 0 WHERE is_partial AND {is_settled}")
