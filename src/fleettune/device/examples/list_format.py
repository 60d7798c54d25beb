"""The plain form of a device's list: each queue of `examples.db`, with what has become of its rows, and no text.

A list is a run of *frames*, of which a later one overrides an earlier. A frame is compressed JSON, and then 8 bytes for
each digest. Those are not compressed, so that a list's size does not show which lines are equal.
"""

import json
import sqlite3
import struct
import zlib
from collections.abc import Iterator
from typing import IO, Any, NamedTuple

from fleettune.device.examples.database import Kind, chained, one
from fleettune.device.examples.retention import TEXT_ROUNDS
from fleettune.errors import UserError

FORMAT = 1
MOST_DIGESTS, MOST_QUEUES = 500_000, 40_000
"""The latest ones. With these a whole list takes under half of the room that the store gives a device."""
QUEUE_COLUMNS = (
    *("key", "kind", "name", "task", "fields", "length", "chain", "salt", "salt_in_0_2"),
    *("checksum", "family", "answer", "settled_at", "open_in", "was_replaced", "unrated_chain"),
)
_FRAME_ROWS = 4096
_SIZE, _DIGEST = struct.Struct(">I"), struct.Struct(">q")
_QUEUE_BYTES = 100
"""About what a queue takes without its digests."""
_NEW_ROWS = "FROM rows WHERE id > (SELECT listed_row FROM device)"
_HAS_CHANGED = f"(NOT is_listed OR id IN (SELECT queue {_NEW_ROWS}))"


class Heading(NamedTuple):
    """What the disk that wrote a list said of it."""

    position: int = 0
    """It tells of what was saved up to here."""
    forgotten_through: int = 0
    """But of what was saved up to here, it has forgotten some batches, and files that have gone."""
    is_partial: bool = False
    """Whether it even lacks files that are there."""
    marks: int = 0
    """Those of all the databases that have written it, or-ed together."""


class ListedRow(NamedTuple):
    seq: int
    state: int
    cluster: str
    round: int | None
    leg: int | None
    position: int | None
    since: int | None
    source_key: int | None
    """With the next, the row for which this one is trained again."""
    source_seq: int | None
    digest: int
    """0 if the list leaves it out here, and then so is the chain."""
    chain: int


def size_of_change(db: sqlite3.Connection) -> int:
    """About how many bytes the list lacks."""
    rows = one(db, f"SELECT count(*) {_NEW_ROWS}")
    return int(_DIGEST.size * rows + _QUEUE_BYTES * one(db, f"SELECT count(*) FROM queues WHERE {_HAS_CHANGED}"))


def write(db: sqlite3.Connection, night: int, is_whole: bool) -> Iterator[bytes]:
    """Yields the frames of the whole list, or of what has changed since it was last written."""
    position, marks, is_private, listed_row = db.execute(
        "SELECT position, mark | marks, is_private, listed_row FROM device"
    ).fetchone()
    by_worth = f"SELECT id FROM queues ORDER BY kind = {Kind.FILE} AND is_open DESC, id DESC"
    lacks = f"FROM queues WHERE id IN ({by_worth} LIMIT -1 OFFSET {MOST_QUEUES})"
    heading = Heading(
        position=position,
        forgotten_through=position if one(db, f"SELECT 1 {lacks}") else one(db, "SELECT forgotten_through FROM device"),
        is_partial=bool(one(db, f"SELECT 1 {lacks} AND kind = {Kind.FILE} AND is_open")),
        marks=marks,
    )
    # A batch is known by its name, so only `privacy.epsilon` needs its digests.
    has_digests = f"(kind = {Kind.FILE} OR {is_private}) AND open_in > {night - TEXT_ROUNDS}"
    chosen = f"id IN ({by_worth} LIMIT {MOST_QUEUES})"
    if is_whole:
        recent = f"SELECT id FROM rows WHERE queue IN (SELECT id FROM queues WHERE {has_digests}) ORDER BY id DESC"
        listed_row = one(db, f"{recent} LIMIT 1 OFFSET {MOST_DIGESTS}") or 0
    else:
        chosen = _HAS_CHANGED
    frame = _Frame(heading)
    for queue, with_digests, *values in db.execute(
        f"SELECT id, {has_digests}, {', '.join(QUEUE_COLUMNS)} FROM queues WHERE {chosen} ORDER BY id"
    ):
        frame.begin_queue(values)
        for row in _rows_of(db, queue, digests_after=listed_row if with_digests else 2**62):
            if frame.size >= _FRAME_ROWS:
                yield frame.finish()
                frame.begin_queue(values)
            frame.add(row)
        if frame.size >= _FRAME_ROWS:
            yield frame.finish()
    yield frame.finish()


def _rows_of(db: sqlite3.Connection, queue: int, digests_after: int) -> Iterator[ListedRow]:
    found = db.execute(
        """SELECT rows.seq, rows.state, rows.cluster, rows.round, rows.leg, rows.position, rows.since, key, source.seq,
            iif(rows.id > ?, rows.digest, 0), rows.chain
        FROM rows LEFT JOIN rows AS source ON source.id = rows.copy_of LEFT JOIN queues ON queues.id = source.queue
        WHERE rows.queue = ? ORDER BY rows.seq""",
        [digests_after, queue],
    )
    return map(ListedRow._make, found)


class _Frame:
    """A row is written as its distance from the last, and without its chain if that follows from its digest."""

    def __init__(self, heading: Heading) -> None:
        self._heading = heading
        self._queues: list[tuple[list[Any], list[Any]]] = []
        self._digests = bytearray()
        self.size = self._seq = self._chain = 0

    def begin_queue(self, values: list[Any]) -> None:
        self._queues.append(([each.hex() if isinstance(each, bytes) else each for each in values], []))
        self.size += len(values)
        self._seq = self._chain = 0

    def add(self, row: ListedRow) -> None:
        chain = None
        if row.digest:
            self._digests += _DIGEST.pack(row.digest)
            chain = None if row.chain == chained(self._chain, row.digest) else row.chain
            self._chain = row.chain
        self._queues[-1][1].append([row.seq - self._seq, *row[1:-2], bool(row.digest), chain])
        self._seq = row.seq
        self.size += 1

    def finish(self) -> bytes:
        packed = zlib.compress(json.dumps([FORMAT, self._heading, self._queues], separators=(",", ":")).encode())
        frame = _SIZE.pack(len(packed)) + packed + self._digests
        self._queues, self._digests, self.size = [], bytearray(), 0
        return frame


class ListReader:
    """Reads a list from a file. Its `heading` is that of the latest frame that has been read."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.heading = Heading()

    def __iter__(self) -> Iterator[tuple[dict[str, Any], list[ListedRow]]]:
        """Yields queues, each with some of its rows. Raises `UserError` if a later release wrote it."""
        while size := self._file.read(_SIZE.size):
            version, *rest = json.loads(zlib.decompress(self._file.read(*_SIZE.unpack(size))))
            if version != FORMAT:
                raise UserError("This device has trained with a later release, and nothing was changed: upgrade it.")
            heading, queues = rest
            self.heading = Heading(*heading)
            for values, rows in queues:
                queue = dict(zip(QUEUE_COLUMNS, values, strict=True))
                queue["checksum"] = queue["checksum"] and bytes.fromhex(queue["checksum"])
                yield queue, list(self._rows(rows))

    def _rows(self, rows: list[Any]) -> Iterator[ListedRow]:
        seq = chain = 0
        for distance, *fate, has_digest, given_chain in rows:
            seq += distance
            if not has_digest:
                yield ListedRow._make([seq, *fate, 0, 0])
                continue
            (digest,) = _DIGEST.unpack(self._file.read(_DIGEST.size))
            chain = chained(chain, digest) if given_chain is None else given_chain
            yield ListedRow._make([seq, *fate, digest, chain])
