"""The encrypted note of a leg's rows that the ledger keeps, so that another disk can replay it if it is cut off."""

import json
import math
import sqlite3
import struct
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import groupby, islice

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.device.examples.database import CHAIN_BYTES, Database, Kind, Row, hashed, one
from fleettune.device.examples.saving import note_rows, queues_with
from fleettune.device.examples.spent import ALL_AT_RISK, batches_at_risk
from fleettune.wire import fleet_pb2 as pb

MOST_RUNS = 256
"""A leg ends with the last of them."""
_PARTS, _SHORTEST_PART = 16, 16
"""Runs are cut into parts, so that a disk which has only the beginning of a file can prove most of that."""
_RUN = struct.Struct(f">IH{CHAIN_BYTES}s")
"""Of neighbouring rows: the last one's number, how many there are, and the last one's chain. Of a named batch it is
the hash of its name and content, since an inbox file's chain depends on bytes that make no difference to a replica."""
_PURPOSE, _OF_BATCHES = [b"fleettune leg"], [b"fleettune batches"]


class LegNotes:
    def __init__(self, database: Database, key: bytes) -> None:
        self._database, self._key = database, key

    def of(self, rows: Sequence[int]) -> bytes:
        plain = b"".join(_RUN.pack(*run) for run in self._runs(rows))
        return plain and AESSIV(self._key).encrypt(plain, _PURPOSE)

    def covered(self, rows: Sequence[int]) -> int:
        """How many of those rows their note has room for."""
        runs = self._runs(rows)
        return sum(count for _, count, _ in runs) if len(runs) == MOST_RUNS else len(rows)

    def _runs(self, rows: Sequence[int]) -> list[tuple[int, int, bytes]]:
        with self._database.reading() as db:
            found = db.execute(
                "SELECT seq, chain, queue, seq - key, key / ? FROM json_each(?) CROSS JOIN rows ON rows.id = value "
                "ORDER BY key",
                [max(_SHORTEST_PART, math.ceil(len(rows) / _PARTS)), json.dumps([*rows])],
            ).fetchall()
            batches = _named_batches(db, ",".join({str(row[2]) for row in found}))
        runs = ([*run] for _, run in islice(groupby(found, key=lambda row: row[2:]), MOST_RUNS))
        return [(run[-1][0], len(run), batches.get(run[-1][2], run[-1][1]).to_bytes(CHAIN_BYTES)) for run in runs]

    def of_batches(self) -> bytes:
        """Under `privacy.epsilon` another disk replays nothing, and must only know which batches to park."""
        with self._database.reading() as db:
            return AESSIV(self._key).encrypt(batches_at_risk(db), _OF_BATCHES)

    def batches_in(self, taught: pb.Taught) -> bytes:
        """Any, if that leg has no such note."""
        with suppress(InvalidTag, ValueError):
            return AESSIV(self._key).decrypt(taught.rows, _OF_BATCHES)
        return ALL_AT_RISK

    def recall(self, taught: pb.Taught) -> None:
        """Notes which rows another disk's leg has taught, as far as their hashes prove it."""
        if not taught.rows:
            return
        with suppress(InvalidTag, ValueError, struct.error), self._database.writing() as db:
            if not one(db, "SELECT 1 FROM legs WHERE number = ?", taught.leg):
                rows = self._rows_in(db, taught)
                note_rows(db, taught.leg, start=one(db, "SELECT position FROM device"), rows=rows, held_back=[])

    def recall_earlier(self, legs: Iterable[pb.Taught]) -> None:
        """The same of legs that another disk did not replay. A rollback that is undone may bring their passes back."""
        for taught in legs:
            with suppress(InvalidTag, ValueError, struct.error), self._database.writing() as db:
                if not one(db, "SELECT 1 FROM unsaved_passes WHERE leg = ?", taught.leg):
                    passes = [(row, taught.leg, taught.cluster) for row in self._rows_in(db, taught) if row]
                    db.executemany("INSERT OR IGNORE INTO unsaved_passes VALUES (?, ?, ?)", passes)

    def _rows_in(self, db: sqlite3.Connection, taught: pb.Taught) -> list[int]:
        runs = _RUN.iter_unpack(AESSIV(self._key).decrypt(taught.rows, _PURPOSE))
        waiting = _named_batches(db, f"SELECT queue FROM rows WHERE state = {Row.WAITING}")
        batches = {its_hash: queue for queue, its_hash in waiting.items()}
        return [row for run in runs for row in _rows_of(db, batches, *run)][: taught.examples]


def _named_batches(db: sqlite3.Connection, queues: str) -> dict[int, int]:
    """Those among these queues, each with the hash of its name and content."""
    named = f"SELECT id, name, salt FROM queues WHERE id IN ({queues}) AND kind = {Kind.ADDED} AND name IS NOT NULL"
    return {queue: hashed(name, content) for queue, name, content in db.execute(named)}


def _rows_of(db: sqlite3.Connection, batches: Mapping[int, int], last: int, count: int, chain: bytes) -> list[int]:
    """Each waits in at most one of a file's copies. 0 stands for one that does not."""
    places, found = range(last + 1 - count, last + 1), dict[int, int]()
    waiting = f"SELECT seq, id FROM rows WHERE queue = ? AND seq BETWEEN ? AND ? AND +state = {Row.WAITING}"
    batch = batches.get(its_hash := int.from_bytes(chain))
    for queue in [batch] if batch else [each[0] for each in queues_with(db, last, its_hash)]:
        found.update(db.execute(waiting, [queue, places.start, last]))
    return [found.get(seq, 0) for seq in places]
