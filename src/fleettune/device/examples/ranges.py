"""The encrypted ranges by which a leg names its rows, so that the ledger's counts say exactly which are saved."""

import json
import sqlite3
import struct
from collections.abc import Iterable, Sequence
from itertools import groupby, islice

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.device.examples.database import CHAIN_BYTES, Database, one
from fleettune.device.examples.saving import note_rows
from fleettune.wire import fleet_pb2 as pb

MOST_RANGES = 223
"""A leg ends with the last of them. A check-in has room for these, and for 32 rows that are held back."""
_RANGE = struct.Struct(f">{CHAIN_BYTES}sIH")
"""Of neighbouring rows: their queue's key, the first one's `seq`, and how many there are."""
_PURPOSE = [b"fleettune ranges"]


class Ranges:
    def __init__(self, database: Database, key: bytes) -> None:
        self._database, self._cipher = database, AESSIV(key)

    def of(self, rows: Sequence[int], held_back: Sequence[int] = ()) -> bytes:
        """For a check-in: the rows that its leg is to train, in order, and those that it holds back."""
        if not rows:
            return b""
        held = self._ranges(held_back)
        packed = b"".join(_RANGE.pack(*each) for each in held + self._ranges(rows)[:MOST_RANGES])
        return self._cipher.encrypt(bytes([len(held)]) + packed, _PURPOSE)

    def covered(self, rows: Sequence[int]) -> int:
        """How many of those rows a check-in has room for."""
        return sum(count for _, _, count in islice(self._ranges(rows), MOST_RANGES))

    def _ranges(self, rows: Sequence[int]) -> list[tuple[bytes, int, int]]:
        with self._database.reading() as db:
            found = db.execute(
                """SELECT queues.key, seq - its.key, seq FROM json_each(?) AS its CROSS JOIN rows ON rows.id = value
                CROSS JOIN queues ON queues.id = queue ORDER BY its.key""",
                [json.dumps([*rows])],
            ).fetchall()
        runs = ([*run] for _, run in groupby(found, key=lambda row: row[:2]))
        return [(run[0][0].to_bytes(CHAIN_BYTES), run[0][2], len(run)) for run in runs]

    def rows_in(self, db: sqlite3.Connection, encrypted: bytes) -> tuple[list[int], list[int]] | None:
        """The rows to train and those to hold back, with 0 for any that is unknown. None if it cannot be read."""
        try:
            plain = self._cipher.decrypt(encrypted, _PURPOSE)
        except (InvalidTag, ValueError):
            return None
        ranges = list(_RANGE.iter_unpack(plain[1:]))
        return _rows_of(db, ranges[plain[0] :]), _rows_of(db, ranges[: plain[0]])

    def is_unknown(self, taught: pb.Taught) -> bool:
        """Whether another disk began that leg, and its ranges have yet to be recalled."""
        with self._database.reading() as db:
            return bool(taught.rows) and not one(db, "SELECT 1 FROM legs WHERE number = ?", taught.leg)

    def recall(self, taught: pb.Taught) -> None:
        """Notes which rows another disk's leg has taught. Read the files afterwards, to find their lines."""
        with self._database.writing() as db:
            if named := self.rows_in(db, taught.rows):
                rows, held_back = named
                note_rows(db, taught.leg, start=one(db, "SELECT position FROM device"), rows=rows, held_back=held_back)

    def recall_earlier(self, legs: Iterable[pb.Taught]) -> None:
        """The same of legs that another disk did not replay. A rollback that is undone may bring their passes back."""
        for taught in legs:
            with self._database.writing() as db:
                is_known = one(db, "SELECT 1 FROM unsaved_passes WHERE leg = ?", taught.leg)
                if not is_known and (named := self.rows_in(db, taught.rows)):
                    passes = [(row, taught.leg, taught.cluster) for row in named[0][: taught.examples] if row]
                    db.executemany("INSERT OR IGNORE INTO unsaved_passes VALUES (?, ?, ?)", passes)


def _rows_of(db: sqlite3.Connection, ranges: Iterable[tuple[bytes, int, int]]) -> list[int]:
    rows = list[int]()
    for key, first, count in ranges:
        its = "SELECT seq, id FROM rows WHERE queue = (SELECT id FROM queues WHERE key = ?) AND seq >= ? AND seq < ?"
        found = dict(db.execute(its, [int.from_bytes(key), first, first + count]))
        rows += [found.get(seq, 0) for seq in range(first, first + count)]
    return rows
