"""Under `privacy.epsilon`, parks the unsaved examples that a version may hold, so that none is trained twice."""

import json
import sqlite3
from operator import or_

from fleettune.device.examples import saving
from fleettune.device.examples.database import AMONG, Kind, Row, hashed, one
from fleettune.device.examples.following import Followed
from fleettune.device.examples.realigning import pass_on
from fleettune.wire import fleet_pb2 as pb

ALL_AT_RISK = b"\xff" * 2048
_MOST_AT_RISK = 16_000
"""So many all but fill that filter."""
_IS_UNSAVED = f"state <= {Row.DROPPED}"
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

    So what `batches_at_risk` knew of named batches is parked, up to the first later round for which the application
    has given any examples.
    """
    if (heard_in := one(db, "SELECT doubts_batches_from FROM device WHERE is_private")) is None:
        return
    doubted = _doubted_batches(db)
    if night != heard_in and one(db, f"SELECT 1 FROM rows WHERE state = {Row.WAITING} AND NOT is_called_new"):
        db.execute("UPDATE device SET doubts_batches_from = NULL, doubted_batches = NULL")
    named = f"SELECT id FROM queues WHERE kind = {Kind.ADDED} AND name IS NOT NULL"
    db.create_function("is_doubted", 1, lambda value: all(doubted[at] & bit for at, bit in _bits(value)))
    namesakes = ",".join(str(queue) for queue, name in _unsaved_batches(db) if one(db, "SELECT is_doubted(?)", name))
    db.execute(
        f"{_PARK} AND queue IN ({named}) AND NOT is_called_new AND (queue IN ({namesakes}) OR is_doubted(digest))"
    )


def batches_at_risk(db: sqlite3.Connection) -> bytes:
    """A Bloom filter of the unsaved examples that this disk, or one before it, may have begun, and of their batches'
    names: a batch may come again under another name, or be read by other fields."""
    digests = [digest for (digest,) in db.execute(f"SELECT digest FROM rows WHERE {_IS_UNSAVED} LIMIT {_MOST_AT_RISK}")]
    if len(digests) == _MOST_AT_RISK:
        return ALL_AT_RISK
    found = bytearray(_doubted_batches(db))
    for value in *digests, *(name for _, name in _unsaved_batches(db)):
        for at, bit in _bits(value):
            found[at] |= bit
    return bytes(found)


def _bits(value: int) -> list[tuple[int, int]]:
    """Its three places in the filter, each as a byte's index and a mask."""
    places = ((value >> shift) % (8 * len(ALL_AT_RISK)) for shift in (0, 14, 28))
    return [(place // 8, 1 << place % 8) for place in places]


def _doubted_batches(db: sqlite3.Connection) -> bytes:
    return bytes(one(db, "SELECT doubted_batches FROM device") or len(ALL_AT_RISK))


def _unsaved_batches(db: sqlite3.Connection) -> list[tuple[int, int]]:
    """Each one's queue, and the hash of its name."""
    unsaved = f"id IN (SELECT queue FROM rows WHERE {_IS_UNSAVED})"
    found = db.execute(f"SELECT id, name FROM queues WHERE kind = {Kind.ADDED} AND name IS NOT NULL AND {unsaved}")
    return [(queue, hashed(name)) for queue, name in found]


def park_taught(
    db: sqlite3.Connection, taught: pb.Taught, followed: Followed, night: int, batches: bytes = ALL_AT_RISK
) -> int:
    """Parks what is left of that leg's stored passes, once no more of them can be replayed. Returns how many rows.

    `batches` is what `batches_at_risk` gave on the disk that began it.
    """
    if not taught.examples:
        return 0
    noted = one(db, "SELECT rows FROM legs WHERE number = ?", taught.leg)
    parked = _park_like(db, json.loads(noted)[: taught.examples]) if noted else park_all(db, followed)
    if not noted:
        doubted = bytes(map(or_, batches, _doubted_batches(db)))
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
