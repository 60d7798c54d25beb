"""Under `privacy.epsilon`, parks the unsaved examples that a version may hold, so that none is trained twice."""

import json
import sqlite3

from fleettune.device.examples.database import AMONG, Row, one
from fleettune.device.examples.realigning import pass_on
from fleettune.wire import fleet_pb2 as pb

_IS_UNTRAINED = f"+state <= {Row.SKIPPED}"
_PARK = f"UPDATE rows SET state = {Row.PARKED}, position = NULL WHERE {_IS_UNTRAINED}"


def park_all(db: sqlite3.Connection) -> int:
    """For a disk that finds that another has trained in its place, and so cannot know what that one began."""
    return db.execute(_PARK).rowcount


def park_taught(db: sqlite3.Connection, taught: pb.Taught) -> int:
    """Parks what is left of that leg's stored passes, once no more of them can be replayed. Returns how many rows."""
    if not taught.examples:
        return 0
    noted = one(db, "SELECT rows FROM legs WHERE number = ?", taught.leg)
    parked = _park_like(db, json.loads(noted)[: taught.examples]) if noted else park_all(db)
    if parked or not noted:
        pass_on(db)
        db.execute("INSERT OR REPLACE INTO legs VALUES (?, 0, '[]', '[]')", [taught.leg])
    return parked


def park_begun(db: sqlite3.Connection) -> None:
    """Parks what is left of this disk's latest legs, of which a restored ledger no longer knows what was stored."""
    for (noted,) in db.execute("SELECT rows FROM legs").fetchall():
        _park_like(db, json.loads(noted))


def _park_like(db: sqlite3.Connection, rows: list[int]) -> int:
    """By their content, since a file may have been rewritten since."""
    digests = f"SELECT digest FROM rows WHERE {AMONG} AND {_IS_UNTRAINED}"
    return db.execute(f"{_PARK} AND digest IN ({digests})", [json.dumps(rows)]).rowcount
