"""Finds a file that release 0.1.0 had read, though the two releases accept different lines of it.

That release noted a checksum of each line that it refused, so the two lists of lines can be laid side by side exactly.
"""

import sqlite3
import zlib

from fleettune.device.examples.database import UNKNOWN_PATH, Kind, Row, one, signed
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.files import spelt
from fleettune.device.examples.sources import Source
from fleettune.model.shapes import Broken, example_of


def realign(db: sqlite3.Connection, queue: int, source: Source, may_have_grown: bool) -> None:
    """If this new queue's file begins with all of such a file, its rows take over what had become of those lines."""
    for (former,) in db.execute(
        f"""SELECT id FROM queues WHERE kind = {Kind.FILE} AND name = '{UNKNOWN_PATH}' AND EXISTS
        (SELECT 1 FROM rows WHERE queue = queues.id AND digest IN (SELECT digest FROM rows WHERE queue = ?))
        ORDER BY length DESC""",
        [queue],
    ).fetchall():
        if pairs := _pairs(db, former, source, may_have_grown):
            db.executemany(
                f"""UPDATE rows SET state = its.state, position = its.position, since = its.since FROM rows AS its
                WHERE its.id = ? AND rows.queue = {queue} AND rows.seq = ? AND rows.digest = its.digest
                AND its.state > {Row.SKIPPED}""",
                pairs,
            )
            db.execute("UPDATE queues SET name = NULL WHERE id = ?", [former])
            db.execute("UPDATE device SET bookmark = NULL")  # so that it is made anew, from these rows
            return


def _pairs(db: sqlite3.Connection, former: int, source: Source, may_have_grown: bool) -> list[tuple[int, int]]:
    """Each former row with its place among the sound lines. Empty unless the file begins with all of that one."""
    rows = db.execute("SELECT id, digest FROM rows WHERE queue = ? ORDER BY seq DESC", [former]).fetchall()
    pairs, seq = list[tuple[int, int]](), 0
    for record in source.read():
        if not rows and may_have_grown:
            break
        example, checksum = example_of(record), zlib.crc32(spelt(record))
        if example and rows and signed(digest_of(example)) == rows[-1][1]:
            pairs.append((rows.pop()[0], seq))
        elif not (isinstance(record, Broken) or one(db, "SELECT 1 FROM refused WHERE checksum = ?", checksum)):
            if example or not rows:
                return []
            rows.pop()  # it was accepted then, and is refused now
        seq += bool(example)
    return [] if rows else pairs
