"""How a depot's device that has lost every note of its name finds what it saved from its followed files.

Each bookmark is labelled with a proof: a keyed hash of the state folder's path, and of a run of lines up to the last
that was saved. A coordinator gives it to a newcomer that has the same.
"""

import hashlib
import hmac
import os
import sqlite3
import struct
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path

from fleettune.device.examples.bookmark import Bookmark
from fleettune.device.examples.database import OF_PRESENT_FILES, Kind, Row, one
from fleettune.device.examples.saving import bookmark_of_rows, queues_with

RUN_LINES = 16
"""Fewer, or so many of which most are alike, could be a neighbour's by chance, or be guessed by one."""
_DIGESTS = f"SELECT digest FROM rows WHERE {OF_PRESENT_FILES}"


def latest_proof(db: sqlite3.Connection, key: bytes, folder: Path) -> bytes | None:
    """Its run lies within one file if any is long enough, since files grow, and may be listed in another order."""
    saved = f"SELECT queue, max(seq, {RUN_LINES - 1}) FROM rows WHERE {OF_PRESENT_FILES} AND +state = {Row.SAVED}"
    latest = f"{saved} AND (SELECT length FROM queues WHERE id = queue) >= ? ORDER BY queue DESC, seq DESC LIMIT 1"
    if not (last := db.execute(latest, [RUN_LINES]).fetchone() or db.execute(latest, [0]).fetchone()):
        return None
    before = f"{_DIGESTS} AND (queue, seq) <= (?, ?) ORDER BY queue DESC, seq DESC LIMIT {RUN_LINES}"
    if len(run := db.execute(before, last).fetchall()[::-1]) < RUN_LINES:
        run = db.execute(f"{_DIGESTS} ORDER BY queue, seq LIMIT {RUN_LINES}").fetchall()
    return next(_proofs(run, key, folder), None) if 2 * len(set(run)) >= RUN_LINES else None


def all_proofs(db: sqlite3.Connection, key: bytes, folder: Path) -> Iterator[bytes]:
    yield from _proofs(db.execute(f"{_DIGESTS} ORDER BY queue, seq"), key, folder)
    for lines in _before_one_file_grew(db):
        yield from _proofs(lines, key, folder)


def _before_one_file_grew(db: sqlite3.Connection) -> Iterator[list[tuple[int]]]:
    """Each short beginning of each file, between its neighbours by name: a file that grows becomes the newest."""
    present = f"kind = {Kind.FILE} AND is_open"
    lines = f"SELECT digest FROM queues CROSS JOIN rows ON queue = queues.id WHERE {present} AND seq < {RUN_LINES - 1}"
    before = deque[tuple[int]](maxlen=RUN_LINES - 1)
    for (name,) in db.execute(f"SELECT name FROM queues WHERE {present} ORDER BY name"):
        own = db.execute(f"{lines} AND name = ? ORDER BY seq", [name]).fetchall()
        after = db.execute(f"{lines} AND name > ? ORDER BY name, seq LIMIT {RUN_LINES - 1}", [name]).fetchall()
        yield from ([*before, *own[:length], *after] for length in range(1, len(own) + 1))
        before.extend(own)


def is_a_neighbours(db: sqlite3.Connection, bookmark: Bookmark | None) -> bool:
    """Whether it last saved small files, of which none is here. Its proof may be of a file that the depot shares."""
    of_files = [span for span in bookmark.spans if span.name % 2] if bookmark else []
    small = [span for span in of_files if span.stop < RUN_LINES and span.position == of_files[-1].position]
    return bool(small) and not any(queues_with(db, span.start, span.head) for span in small)


def inherit(db: sqlite3.Connection) -> None:
    """Call after catching up with a former name. What it saved then lies before all of this name's positions.

    Any device of the depot could have made that bookmark, so it casts no doubt on files later than those it has proved.
    Under `privacy.epsilon` those stay parked, since the former name may have begun on them.
    """
    proved = one(db, f"SELECT coalesce(max(queue), 0) FROM rows WHERE {OF_PRESENT_FILES} AND +state = {Row.SAVED}")
    later = f"state = {Row.PARKED} AND (queue > ? OR queue IN (SELECT id FROM queues WHERE name IS NULL))"
    if not one(db, "SELECT is_private FROM device"):
        db.execute(f"UPDATE rows SET state = {Row.WAITING}, position = NULL WHERE {later}", [proved])
    db.execute(f"UPDATE rows SET position = 1, since = 0 WHERE state > {Row.SKIPPED} AND position > 0")
    db.execute("UPDATE device SET position = 0, sought = x'', bookmark = ?", [bookmark_of_rows(db, 0).to_bytes()])


def _proofs(digests: Iterable[tuple[int]], key: bytes, folder: Path) -> Iterator[bytes]:
    key = hmac.digest(key, b"proof " + os.fsencode(os.path.abspath(folder)), "sha256")  # noqa: PTH100
    run = deque[int](maxlen=RUN_LINES)
    for (digest,) in digests:
        run.append(digest)
        if len(run) == RUN_LINES:
            yield hashlib.blake2b(struct.pack(f"<{RUN_LINES}q", *run), key=key, digest_size=16).digest()
