"""What a device knows of the training that holds and rollbacks have set aside.

The table `stints` has what it last heard of each, since the ledger forgets them. `unsaved_passes` has the rows that a
cut-off leg taught, and that the next leg did not replay. If that is since its stint was set aside, they are trained
anew and are in two stints. Only then is their cluster known.
"""

import logging
import sqlite3
from collections.abc import Iterable

from fleettune.device.examples.database import Database, Row
from fleettune.device.examples.saving import UNSAVED, taught_rows
from fleettune.device.examples.spent import park_all
from fleettune.wire import fleet_pb2 as pb

log = logging.getLogger(__name__)

_IS_SET_ASIDE = """EXISTS (
    SELECT 1 FROM stints WHERE stints.cluster = rows.cluster AND rows.leg BETWEEN first_leg AND last_leg AND NOT is_back
)"""
AWAITS_RETRAINING = f"""(rows.state = {Row.SAVED} AND {_IS_SET_ASIDE}
    AND rows.id NOT IN (SELECT copy_of FROM rows WHERE copy_of AND +state != {Row.DROPPED}))"""
WITH_PASSES_BACK = """SELECT row FROM unsaved_passes JOIN stints USING (cluster)
    WHERE leg BETWEEN first_leg AND last_leg AND is_back"""


def note_stints(database: Database, hello: pb.HelloReply) -> None:
    heard = {(each.cluster, each.first_leg, each.last_leg, each.is_back, hello.era) for each in hello.stints}
    with database.reading() as db:
        known = db.execute("SELECT * FROM stints").fetchall()
    if heard.difference(known):
        with database.writing() as db:
            _note(db, heard)


def _note(db: sqlite3.Connection, stints: Iterable[tuple[str, int, int, bool, int | None]]) -> None:
    """A restored ledger may know only a stint's beginning. If the rest was set aside, it stays so."""
    for stint in stints:
        db.execute(
            """INSERT OR IGNORE INTO stints SELECT cluster, ?3 + 1, last_leg, is_back, era FROM stints
            WHERE cluster = ?1 AND first_leg = ?2 AND last_leg > ?3 AND NOT is_back""",
            stint[:3],
        )
        db.execute("INSERT OR REPLACE INTO stints VALUES (?, ?, ?, ?, ?)", stint)


def park_undone(db: sqlite3.Connection, position: int, era: int, left_out: Iterable[pb.Legs]) -> None:
    """Call before a new era rewinds the rows to that position, which would have those that are set aside trained again.

    It spares a row that the operator has had retrained, unless that is set aside too. Earlier eras' stints then go.
    """
    in_order = sorted(left_out, key=lambda legs: not legs.is_back)  # where two histories differ, they stay set aside
    _note(db, [(legs.cluster, legs.start, legs.stop - 1, legs.is_back, None) for legs in in_order])
    db.execute(
        f"""WITH RECURSIVE retrained (id) AS (
            SELECT copy_of FROM rows WHERE copy_of AND state != {Row.DROPPED} AND NOT {_IS_SET_ASIDE}
            UNION SELECT copy_of FROM rows JOIN retrained USING (id) WHERE copy_of
        ), undone AS (SELECT id FROM rows WHERE state > {Row.COPY} AND position > {position})
        UPDATE rows SET state = {Row.PARKED}, {UNSAVED} WHERE id IN (
            SELECT id FROM rows WHERE id IN undone AND coalesce(copy_of, 0) NOT IN undone AND {_IS_SET_ASIDE}
            EXCEPT SELECT id FROM retrained
        )"""
    )
    db.execute("DELETE FROM stints WHERE era IS NOT ?", [era])


def park_if_unlisted(db: sqlite3.Connection, reply: pb.FetchListReply, left_out: Iterable[pb.Legs]) -> None:
    """Call on a disk that has only the list to go by. If a restore has taken that back to before a night that was set
    aside, nothing tells which lines the night had."""
    is_restored = 0 < reply.number < reply.era
    latest = max([reply.number, *(each.leg for each in reply.legs)])
    if is_restored and any(legs.start > latest for legs in left_out if not legs.is_back):
        park_all(db)
        log.warning(
            "This disk cannot tell which of its examples were in a night that was set aside, so the untrained ones are "
            "parked: run `fleettune queue drop` for that night's, and `fleettune queue train` for the rest."
        )


def note_unsaved_passes(db: sqlite3.Connection, taught: pb.Taught) -> None:
    """Call before a leg trains those rows anew, or passes them over since they are away or cannot be used tonight."""
    rows, _ = taught_rows(db, taught.leg, taught.examples, up_to=Row.SKIPPED)
    db.execute("DELETE FROM unsaved_passes WHERE row NOT IN (SELECT id FROM rows)")
    new = f"INSERT OR {'REPLACE' if taught.cluster else 'IGNORE'} INTO unsaved_passes VALUES (?, ?, ?)"
    db.executemany(new, [(row, taught.leg, taught.cluster) for row in rows])


def legs_with_waiting_rows(database: Database) -> list[int]:
    """The latest few whose stored passes were not replayed. If the replica has those, the rows that wait now are."""
    theirs = f"unsaved_passes CROSS JOIN rows ON id = row WHERE +state = {Row.WAITING} ORDER BY 1 DESC LIMIT 8"
    with database.reading() as db:
        return [leg for (leg,) in db.execute(f"SELECT DISTINCT unsaved_passes.leg FROM {theirs}")]
