"""Parks the examples that may have been trained: all where nothing tells, and under `privacy.epsilon` the unsaved
ones that a version may hold, so that none is trained twice."""

import json
import sqlite3
from collections.abc import Set

from fleettune.device.examples import saving
from fleettune.device.examples.database import AMONG, FORGOTTEN, OF_FILES, Kind, Row, one
from fleettune.wire import fleet_pb2 as pb

_IS_UNTRAINED = f"+state IN ({Row.WAITING}, {Row.AWAY}, {Row.SKIPPED})"
_PARK = f"UPDATE rows SET state = {Row.PARKED}, position = NULL, is_called_new = 0 WHERE {_IS_UNTRAINED}"


def park_all(db: sqlite3.Connection) -> int:
    """For a disk that cannot know what another has trained in its place. `park_unseen` then parks its files' lines."""
    db.execute("""UPDATE device SET unseen = '[""]'""")
    db.execute(f"UPDATE rows SET position = 0 WHERE state = {Row.DROPPED} AND position = {FORGOTTEN}")
    return db.execute(_PARK).rowcount


def park_through(db: sqlite3.Connection, last_row: int, files_too: bool) -> None:
    """As `park_all`, but not the rows that came later."""
    db.execute(f"{_PARK} AND id <= ?", [last_row])
    if files_too:
        db.execute("""UPDATE device SET unseen = '[""]'""")


def park_unseen(db: sqlite3.Connection, still_unseen: Set[str]) -> None:
    """Call after each reading. Parks the files that `park_all` has yet to reach, as they are when first read."""
    unseen = json.loads(one(db, "SELECT unseen FROM device"))
    for path in unseen:
        within = f"SELECT id FROM queues WHERE kind = {Kind.FILE} AND instr(name || '/', ?) = 1"
        db.execute(f"{_PARK} AND queue IN ({within})", [path])
    if unseen:
        left = {max(a, b) for a in unseen for b in still_unseen if a.startswith(b) or b.startswith(a)}
        db.execute("UPDATE device SET unseen = ?", [json.dumps([*left])])


def park_copies(db: sqlite3.Connection, of_saved_too: bool = True) -> None:
    """Under `privacy.epsilon`, parks the added examples that equal a lost disk's, since they may have been added again.

    That is once for its saved examples, and for its parked ones until the user has settled those.
    """
    if one(db, "SELECT is_private FROM device"):
        state = f"> {Row.SKIPPED}" if of_saved_too else f"= {Row.PARKED}"
        is_foreign = "queue IN (SELECT id FROM queues WHERE is_foreign)"
        equals = f"digest IN (SELECT digest FROM rows WHERE state {state} AND {is_foreign})"
        db.execute(f"{_PARK} AND NOT ({OF_FILES} OR {is_foreign} OR is_called_new) AND {equals}")


def park_taught(db: sqlite3.Connection, taught: pb.Taught, unseen: Set[str]) -> int:
    """Parks what is left of that leg's stored passes, once no more of them can be replayed. Returns how many rows."""
    if not taught.examples:
        return 0
    if noted := one(db, "SELECT rows FROM legs WHERE number = ?", taught.leg):
        parked = _park_like(db, json.loads(noted)[: taught.examples])
    else:  # an earlier release began it, on another disk
        parked = park_all(db)
        park_unseen(db, unseen)
    if parked or not noted:
        db.execute("INSERT OR REPLACE INTO legs VALUES (?, 0, '[]', '[]')", [taught.leg])
        db.execute("UPDATE device SET is_list_due = 1")
    return parked


def rewind(db: sqlite3.Connection, position: int) -> None:
    """As `saving.rewind`. Under `privacy.epsilon` it parks what it undoes, and what is left of this disk's latest legs,
    of which a restored ledger no longer knows what was stored."""
    if is_private := one(db, "SELECT is_private FROM device"):
        for (noted,) in db.execute("SELECT rows FROM legs").fetchall():
            _park_like(db, json.loads(noted))
    saving.rewind(db, position, Row.PARKED if is_private else Row.WAITING)


def _park_like(db: sqlite3.Connection, rows: list[int]) -> int:
    """With their heirs and their equals, since a file may have been rewritten since."""
    untrained = f"FROM rows WHERE {AMONG} AND +state <= {Row.SKIPPED}"
    alike = f"digest IN (SELECT digest {untrained}) OR id IN (SELECT heir {untrained})"
    return db.execute(f"{_PARK} AND ({alike})", [json.dumps(rows)] * 2).rowcount
