"""Finds the followed file that was rewritten and then renamed between two readings, and so lost its start and its path.

It is linked to its former state as any rewritten file is, so that its lines that equal saved ones are unsure.
"""

import sqlite3
from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import cache, partial

import numpy as np

from fleettune.device.examples.database import OF_FILES, Kind, Row, one
from fleettune.device.examples.saving import SAME_LINE
from fleettune.device.examples.sources import unrotated

_DIGEST_BYTES = 8
_ALL_LINES = 2**32
"""Also those that the file has yet to gain, since it may be a copy in progress."""


def link_moved_rewrites(
    db: sqlite3.Connection, present: Collection[int], were_there: Collection[int], check: Callable[[], None]
) -> None:
    """Call before a reading notes which files are there. `were_there` has those of the last one that was finished.

    A new file is a former one if that has just gone, and it has a rotated name of that one or begins with its end.
    If it does both, it does not matter when that went. Under any other name, only the lines of that end are doubted.
    Of several such files, it is the one that begins with most of its end, or else has most of its lines.
    A file that may be the former one mended, or has only its first lines, has rules of its own.
    """
    numbers = ",".join(map(str, present))
    new = db.execute(
        f"""SELECT id, name FROM queues WHERE id IN ({numbers}) AND family = id AND NOT is_open AND NOT open_in
        AND id NOT IN (SELECT heir FROM queues WHERE heir)
        AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id AND +state = {Row.PARKED}) ORDER BY id"""
    ).fetchall()
    if not new:
        return
    paths, just_gone, by_last_line = {unrotated(name) for _, name in new}, dict[str, int](), defaultdict(list)
    for queue, name, last in db.execute(
        f"""SELECT queues.id, name, digest FROM queues CROSS JOIN rows ON queue = queues.id AND seq = length - 1
        WHERE kind = {Kind.FILE} AND queues.id NOT IN ({numbers}) AND queues.heir IS NULL AND NOT is_partial"""
    ):
        if queue in were_there:
            just_gone[name] = queue
        if queue in were_there or name in paths:
            by_last_line[last].append((queue, name))
    found, ending_of = dict[int, tuple[tuple[int, int], int, int]](), cache(partial(_ending_of, db))
    for queue, name in new if by_last_line else ():
        check()
        lines, path = _digests(db, queue), unrotated(name)
        text, earlier_names = lines.tobytes(), {path, name.removesuffix(".gz")} - {name}
        namesakes = [just_gone[each] for each in earlier_names & just_gone.keys()]
        matches = {former: (0, _ALL_LINES) for former in namesakes if not ending_of(former)[0].startswith(text)}
        for former, its_name in (each for last in by_last_line.keys() & lines for each in by_last_line[last]):
            overlap = (former in were_there or its_name == path) and _overlap(*ending_of(former), text)
            if overlap and _has_a_rare_line(db, queue, overlap):
                matches[former] = (
                    overlap,
                    0 if its_name == name else _ALL_LINES if its_name in earlier_names else overlap,
                )
        for former, (overlap, doubted) in matches.items():
            likeness = overlap, int(np.isin(lines, np.frombuffer(ending_of(former)[0], np.int64)).sum())
            if former not in found or likeness > found[former][0]:
                found[former] = likeness, queue, doubted
    for former, (_, queue, doubted) in found.items():
        if doubted:  # or it has kept its path, and is known by that
            db.execute("UPDATE queues SET rewrite = ? WHERE id = ?", [queue, former])
            more = "UPDATE queues SET settled_length = max(coalesce(settled_length, 0), ?) WHERE id = ?"
            db.execute(more, [doubted, queue])


def _has_a_rare_line(db: sqlite3.Connection, queue: int, stop: int) -> bool:
    """Whether any of a new file's first lines has at most one equal. Common ones fit some file's end by chance."""
    db.execute(
        f"""CREATE TEMP TABLE IF NOT EXISTS repeated AS SELECT digest FROM rows
        WHERE {OF_FILES} AND +state NOT IN ({Row.REWRITTEN}, {Row.DROPPED})
        AND NOT (+state = {Row.AWAY} AND queue IN (SELECT id FROM queues WHERE rewrite))
        GROUP BY 1 HAVING count(DISTINCT {SAME_LINE}) > 2"""
    )
    return bool(one(db, "SELECT 1 FROM rows WHERE queue = ? AND seq < ? AND digest NOT IN repeated", queue, stop))


def _digests(db: sqlite3.Connection, queue: int) -> array:
    return array("q", (each for (each,) in db.execute("SELECT digest FROM rows WHERE queue = ? ORDER BY seq", [queue])))


def _ending_of(db: sqlite3.Connection, queue: int) -> tuple[bytes, bytes]:
    """A file's digests, and the shortest run of its last ones that it has nowhere else.

    A shorter run is one that the application repeats, so a new file that begins with that shows nothing.
    """
    text = _digests(db, queue).tobytes()
    starts = range(len(text) - _DIGEST_BYTES, -1, -_DIGEST_BYTES)
    return text, text[starts[bisect_left(starts, True, key=lambda start: text.find(text[start:]) == start)] :]


def _overlap(former: bytes, ending: bytes, new: bytes) -> int:
    """With how many of the former file's last lines the new one begins. 0 unless they include all of its `ending`."""
    stop = (start := new.find(ending)) + len(ending)
    return stop // _DIGEST_BYTES if start >= 0 and former.endswith(new[:stop]) else 0
