"""Keeps the rows that were saved before the round of `rebase --from-round` from being trained again."""

import sqlite3

from fleettune.device.examples.database import Row
from fleettune.device.examples.saving import UNSAVED

_LEFT_OUT = -3
"""The position of a row that is dropped for this reason."""


def leave_out(db: sqlite3.Connection, from_round: int) -> None:
    """Call before a new era rewinds all rows. Those whose round an earlier release did not note are parked."""
    db.execute(f"UPDATE rows SET state = {Row.SAVED}, position = 1, since = 0 WHERE position = {_LEFT_OUT}")
    if from_round <= 1:
        return
    is_trained = f"state >= {Row.HELD_BACK} AND position > 0"
    trained_again_since = f"SELECT origin FROM rows WHERE origin AND {is_trained} AND round >= ?1"
    drop = f"UPDATE rows SET state = {Row.DROPPED}, position = {_LEFT_OUT}"
    db.execute(f"{drop} WHERE {is_trained} AND round < ?1 AND id NOT IN ({trained_again_since})", [from_round])
    dropped = f"SELECT digest FROM rows WHERE position = {_LEFT_OUT}"
    db.execute(f"{drop} WHERE state BETWEEN {Row.DROPPED} AND {Row.COPY} AND position > 0 AND digest IN ({dropped})")
    db.execute(f"UPDATE rows SET state = {Row.PARKED}, {UNSAVED} WHERE {is_trained} AND round IS NULL")
