"""Under `privacy.epsilon`, parks the unsaved examples that a version may hold, so that none is trained twice."""

import json
import sqlite3
from functools import reduce
from operator import or_

from fleettune.device.examples import saving
from fleettune.device.examples.bookmark import FILTER_BITS, FULL_FILTER, filter_bits
from fleettune.device.examples.database import AMONG, Kind, Row, hashed, one
from fleettune.device.examples.following import Followed
from fleettune.device.examples.realigning import pass_on
from fleettune.wire import fleet_pb2 as pb

_IS_UNTRAINED = f"+state <= {Row.SKIPPED}"
_PARK = f"UPDATE rows SET state = {Row.PARKED}, position = NULL WHERE {_IS_UNTRAINED}"


def park_all(db: sqlite3.Connection, followed: Followed) -> int:
    """For a disk that finds that another has trained in its place, and so cannot know what that one began.

    The files that this reading could not reach are left to `park_unseen`.
    """
    unseen = followed.unseen.union(json.loads(one(db, "SELECT unseen FROM device")))
    db.execute("UPDATE device SET unseen = ?", [json.dumps([*unseen])])
    return db.execute(_PARK).rowcount


def park_unseen(db: sqlite3.Connection, followed: Followed) -> None:
    """Call after each reading. Parks the files that `park_all` missed, as they are when they are first read."""
    unseen = json.loads(one(db, "SELECT unseen FROM device"))
    for path in unseen:
        within = f"SELECT id FROM queues WHERE kind = {Kind.FILE} AND instr(name || '/', ?) = 1"
        db.execute(f"{_PARK} AND queue IN ({within})", [path])
    if unseen:
        left = {max(a, b) for a in unseen for b in followed.unseen if a.startswith(b) or b.startswith(a)}
        db.execute("UPDATE device SET unseen = ?", [json.dumps([*left])])


def park_batches(db: sqlite3.Connection, night: int) -> None:
    """Call after each reading. Another disk's unfinished leg may have been of a batch that has yet to be added again.

    So batches that have the names of its unsaved ones are parked, up to the first later round for which the application
    has given any examples.
    """
    if (heard_in := one(db, "SELECT doubts_batches_from FROM device WHERE is_private")) is None:
        return
    doubted = _doubted_batches(db)
    if night != heard_in and one(db, f"SELECT 1 FROM rows WHERE state = {Row.WAITING} AND NOT is_called_new"):
        db.execute("UPDATE device SET doubts_batches_from = NULL, doubted_batches = NULL")
    named = [(queue,) for queue, bits in _unsaved_batches(db) if doubted & bits == bits]
    db.executemany(f"{_PARK} AND queue = ? AND NOT is_called_new", named)


def batches_at_risk(db: sqlite3.Connection) -> int:
    """A Bloom filter of the names of the unsaved batches that this disk, or one before it, may have begun."""
    return reduce(or_, (bits for _, bits in _unsaved_batches(db)), _doubted_batches(db))


def _doubted_batches(db: sqlite3.Connection) -> int:
    return int.from_bytes(one(db, "SELECT doubted_batches FROM device") or b"")


def _unsaved_batches(db: sqlite3.Connection) -> list[tuple[int, int]]:
    """Each one's queue, and its name's bits."""
    unsaved = f"id IN (SELECT queue FROM rows WHERE state <= {Row.DROPPED})"
    found = db.execute(f"SELECT id, name FROM queues WHERE kind = {Kind.ADDED} AND name IS NOT NULL AND {unsaved}")
    return [(queue, filter_bits(hashed(name))) for queue, name in found]


def park_taught(
    db: sqlite3.Connection, taught: pb.Taught, followed: Followed, night: int, batches: int = FULL_FILTER
) -> int:
    """Parks what is left of that leg's stored passes, once no more of them can be replayed. Returns how many rows.

    `batches` is what `batches_at_risk` gave on the disk that began it.
    """
    if not taught.examples:
        return 0
    noted = one(db, "SELECT rows FROM legs WHERE number = ?", taught.leg)
    parked = _park_like(db, json.loads(noted)[: taught.examples]) if noted else park_all(db, followed)
    if not noted:
        doubted = (batches | _doubted_batches(db)).to_bytes(FILTER_BITS // 8)
        db.execute("UPDATE device SET doubts_batches_from = ?, doubted_batches = ?", [night, doubted])
    if parked or not noted:
        pass_on(db)
        db.execute("INSERT OR REPLACE INTO legs VALUES (?, 0, '[]', '[]')", [taught.leg])
    return parked


def rewind(db: sqlite3.Connection, position: int) -> None:
    """As `saving.rewind`. Under `privacy.epsilon` it parks what it undoes, and what is left of this disk's latest legs,
    of which a restored ledger no longer knows what was stored."""
    if is_private := one(db, "SELECT is_private FROM device"):
        for (noted,) in db.execute("SELECT rows FROM legs").fetchall():
            _park_like(db, json.loads(noted))
    saving.rewind(db, position, Row.PARKED if is_private else Row.WAITING)


def _park_like(db: sqlite3.Connection, rows: list[int]) -> int:
    """By their content, since a file may have been rewritten since."""
    digests = f"SELECT digest FROM rows WHERE {AMONG} AND {_IS_UNTRAINED}"
    return db.execute(f"{_PARK} AND digest IN ({digests})", [json.dumps(rows)]).rowcount
