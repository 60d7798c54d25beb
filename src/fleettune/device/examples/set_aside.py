"""What a device knows of the training that holds and rollbacks have set aside.

The table `stints` has what it last heard of each, since the ledger forgets them. `unsaved_passes` has the rows that a
cut-off leg taught, and that were trained anew since its stint was set aside. Those rows are in two stints.
"""

import sqlite3

from fleettune.device.examples.database import Database, Row
from fleettune.device.examples.saving import taught_rows
from fleettune.wire import fleet_pb2 as pb

AWAITS_RETRAINING = f"""(rows.state = {Row.SAVED} AND EXISTS (
    SELECT 1 FROM stints WHERE stints.cluster = rows.cluster AND rows.leg BETWEEN first_leg AND last_leg AND NOT is_back
) AND rows.id NOT IN (SELECT copy_of FROM rows WHERE copy_of AND +state != {Row.DROPPED}))"""
WITH_PASSES_BACK = """SELECT row FROM unsaved_passes JOIN stints USING (cluster)
    WHERE leg BETWEEN first_leg AND last_leg AND is_back"""


def note_stints(database: Database, hello: pb.HelloReply) -> None:
    """What it had heard before a restore no longer holds."""
    heard = {(each.cluster, each.first_leg, each.last_leg, each.is_back, hello.era) for each in hello.stints}
    with database.reading() as db:
        known = db.execute("SELECT * FROM stints").fetchall()
    if heard.difference(known) or any(era != hello.era for *_, era in known):
        with database.writing() as db:
            db.execute("DELETE FROM stints WHERE era != ?", [hello.era])
            db.executemany("INSERT OR REPLACE INTO stints VALUES (?, ?, ?, ?, ?)", heard)


def note_unsaved_passes(db: sqlite3.Connection, taught: pb.Taught) -> None:
    """Call before a leg trains those rows anew."""
    rows, _ = taught_rows(db, taught.leg, taught.examples)
    db.execute("DELETE FROM unsaved_passes WHERE row NOT IN (SELECT id FROM rows)")
    new = "INSERT OR IGNORE INTO unsaved_passes VALUES (?, ?, ?)"
    db.executemany(new, [(row, taught.leg, taught.cluster) for row in rows])
