"""Keeps a device's rows in step with the ledger: it commits each leg's rows, and marks them saved once they are."""

import json
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import groupby
from typing import NamedTuple

from fleettune.device.examples.bookmark import Bookmark, Older, Span, filter_bits
from fleettune.device.examples.database import AMONG, FORGOTTEN, UNSURE, Files, Kind, Row, hashed, one

KEPT_LEGS = 32
"""The latest ones. A replica may have the first rows of any that is unfinished, or that a restore makes so again."""
IS_UNFINISHED = "stop > (SELECT position FROM device)"
UNSAVED = "round = NULL, leg = NULL, position = NULL, since = NULL"
GAPS = Row.SKIPPED, Row.REWRITTEN, Row.PARKED
"""A span runs across these, and counts them."""
IS_LEFT_OUT = f"(+state = {Row.DROPPED} AND position IS NULL)"
"""Whether it only keeps the place of a batch's broken line. That is a gap too."""
IS_GAP = f"(+state IN ({', '.join(map(str, GAPS))}) OR {IS_LEFT_OUT})"
SAME_LINE = "(chain + (SELECT family FROM queues WHERE id = queue))"
"""What a followed line has in common with itself in each copy of its file."""


class LegRows(NamedTuple):
    """What a leg is to train, in order. It is on the disk before the first pass."""

    number: int
    night: int
    cluster: str
    rows: list[int]
    held_back: list[int]
    """Held back once any part of the leg is acknowledged."""
    files: Files
    reading: int
    """The position at which the device read them."""
    replayed: int = 0
    """Of a replay: the leg that taught these rows. They are saved under that, since they are set aside with it."""


def committed_leg(db: sqlite3.Connection) -> LegRows | None:
    stored = one(db, "SELECT leg FROM device")
    return LegRows(**json.loads(stored)) if stored else None


def commit_leg(db: sqlite3.Connection, leg: LegRows | None) -> None:
    """Replaces the leg before, and drops what that was to hold back unless it was acknowledged."""
    db.execute("UPDATE device SET leg = ?", [leg and json.dumps(leg._asdict())])
    db.execute("DELETE FROM held_back WHERE position >= (SELECT position FROM device)")


def note_rows(db: sqlite3.Connection, leg: int, *, start: int, rows: list[int], held_back: list[int]) -> None:
    """Keeps the order of the rows of a leg that begins at the position `start`, for `taught_rows`."""
    new = "INSERT OR REPLACE INTO legs VALUES (?, ?, ?, ?)"
    db.execute(new, [leg, start + len(rows), json.dumps(rows), json.dumps(held_back)])
    db.execute(f"DELETE FROM legs WHERE number NOT IN (SELECT number FROM legs ORDER BY 1 DESC LIMIT {KEPT_LEGS})")


def taught_rows(
    db: sqlite3.Connection, leg: int, examples: int, up_to: Row = Row.WAITING
) -> tuple[list[int], list[int]]:
    """Those in a state `up_to` that one, of that leg's first so many rows and of those that it was to hold back."""
    its = f"SELECT rows, held_back FROM legs WHERE number = ? AND {IS_UNFINISHED}"
    stored = db.execute(its, [leg]).fetchone() or ("[]", "[]")
    waiting = f"SELECT id FROM rows WHERE {AMONG} AND +state <= {up_to} ORDER BY id"
    noted = [row for (row,) in db.execute("SELECT row FROM unsaved_passes WHERE leg = ?", [leg])]
    taught = [row for (row,) in db.execute(waiting, [json.dumps((json.loads(stored[0]) or noted)[:examples])])]
    return taught, [row for (row,) in db.execute(waiting, stored[1:]) if taught]


def save(db: sqlite3.Connection, leg: LegRows, examples: int) -> None:
    """Marks the leg's first examples as saved, and moves the position and the bookmark past them."""
    position, mark, stored = db.execute("SELECT position + ?, mark, bookmark FROM device", [examples]).fetchone()
    taught_by = leg.replayed or leg.number
    for state, rows in (Row.SAVED, leg.rows[:examples]), (Row.HELD_BACK, leg.held_back):
        db.execute(
            "UPDATE rows SET state = ?, cluster = ?, round = ?, leg = ?, position = ?, since = ? "
            "WHERE id IN (SELECT value FROM json_each(?))",
            [state, leg.cluster, leg.night, taught_by, position, position - examples, json.dumps(rows)],
        )
    if one(db, f"SELECT 1 FROM rows WHERE state = {Row.TWIN}"):
        settle_twins(db, leg.files)
    for reported in f"state = {Row.SKIPPED}", f"+state = {Row.AWAY} AND id IN (SELECT row FROM vanished)":
        db.execute(f"UPDATE rows SET position = ? WHERE {reported} AND position IS NULL", [position])
    db.execute("UPDATE forgotten SET position = ? WHERE position IS NULL", [position])
    db.execute("UPDATE queues SET reported = broken WHERE reported != broken")
    bookmark = _with_rows(
        db, Bookmark.from_bytes(stored), [*leg.rows[:examples], *leg.held_back], position, leg.reading
    )
    bookmark = replace(bookmark, marks=bookmark.marks | mark)
    db.execute("UPDATE device SET position = ?, bookmark = ?, leg = NULL", [position, bookmark.to_bytes()])


def settle_twins(db: sqlite3.Connection, files: Files) -> None:
    """Of the rows that are one example, only the first waits, and none once any is trained or unsure.

    Once the user has called one of them new, those that are still unsure do not count.
    """
    if files == "unique":
        same, among = "digest", f"kind = {Kind.FILE}"
    else:
        same = SAME_LINE
        among = "family IN (SELECT family FROM queues GROUP BY family HAVING count(*) > 1)"
    of_those, is_open = f"queue IN (SELECT id FROM queues WHERE {among})", f"state IN ({Row.WAITING}, {Row.TWIN})"
    db.execute(
        f"""UPDATE rows SET position = iif(furthest > {Row.SKIPPED}, alike.position, NULL), state = CASE
            WHEN furthest > {Row.DROPPED} THEN {Row.COPY}
            WHEN furthest > {Row.SKIPPED} THEN furthest ELSE {Row.TWIN} END
        FROM (
            SELECT {same} AS example, min(id) FILTER (WHERE {is_open}) AS first,
                iif(max(is_called_new AND {is_open}), max(state) FILTER (WHERE state NOT IN {UNSURE}), max(state))
                    AS furthest,
                max(position) FILTER (WHERE state > {Row.SKIPPED}) AS position
            FROM rows WHERE {of_those} AND {same} IN (SELECT {same} FROM rows WHERE {is_open} AND {of_those})
            GROUP BY 1 HAVING count(*) > 1
        ) AS alike
        WHERE {is_open} AND {of_those} AND {same} = example AND (furthest > {Row.SKIPPED} OR id != first)"""
    )


def whole_bookmark(db: sqlite3.Connection) -> Bookmark:
    """As the ledger is to keep it: with the sum of the older files."""
    bookmark, sought = map(Bookmark.from_bytes, db.execute("SELECT bookmark, sought FROM device").fetchone())
    if bookmark.forgotten_through:
        bookmark = replace(bookmark, older=_older(db, bookmark.spans).plus(sought.older))
    return replace(bookmark, fields=hash_of_fields(db) or bookmark.fields)


def hash_of_fields(db: sqlite3.Connection) -> int:
    """Of the `--field`s by which the followed files are read, on which their hashes depend. 0 if no file is there."""
    fields = one(db, f"SELECT min(fields) FROM queues WHERE kind = {Kind.FILE} AND is_open")
    return hashed(fields) % 2**32 if fields else 0


def rewind(db: sqlite3.Connection, position: int, to: Row = Row.WAITING) -> None:
    """Undoes all that came after that position, as a restored ledger has. Its bookmark must then be asked for."""
    undone = f"state > {Row.SKIPPED} AND position > {position}"
    since = one(db, f"SELECT min(since) FROM rows WHERE {undone}")
    sought = Bookmark.from_bytes(one(db, "SELECT sought FROM device"))
    if max([sought.forgotten_through, *(span.position for span in sought.spans)]) > position:
        since, sought = 0, Bookmark()
    db.execute(f"UPDATE rows SET state = {to}, {UNSAVED} WHERE {undone}")
    db.execute("UPDATE queues SET settled_at = NULL WHERE settled_at > ?", [position])
    db.execute("UPDATE forgotten SET is_undone = 1, position = NULL WHERE position > ?", [position])
    db.execute("DELETE FROM forgotten_legs WHERE position > ?", [position])
    old = "SELECT -name - content, count, NULL, 1 FROM old_batches WHERE settled_at > ? AND count"
    db.execute(f"INSERT INTO forgotten {old}", [position])
    db.execute("UPDATE old_batches SET settled_at = NULL, count = 0 WHERE settled_at > ?", [position])
    db.execute("UPDATE device SET position = ?", [position])
    commit_leg(db, None)
    # A bookmark does not say which of its rows were saved before that position, so they are all looked up again.
    db.execute(
        "UPDATE device SET position = min(position, coalesce(?, position)), bookmark = NULL, sought = ?",
        [since, sought.to_bytes()],
    )


def bookmark_of_rows(db: sqlite3.Connection, position: int) -> Bookmark:
    """One that tells of all the saved rows, for a disk that has had none in this format."""
    queues = db.execute("SELECT id FROM queues ORDER BY is_open, id").fetchall()
    spans = [span for (queue,) in queues for span in _saved_spans(db, queue)]
    return Bookmark(marks=one(db, "SELECT mark FROM device") if position else 0).with_spans(spans)


def move_spans(db: sqlite3.Connection, former: int, heir: int) -> None:
    """Has the bookmark tell of a file's saved lines by their new rows. A span that a copy shares is kept for that."""
    if stored := one(db, "SELECT bookmark FROM device"):
        bookmark = Bookmark.from_bytes(stored)
        owners = ((old, {each[0] for each in queues_with(db, old.stop - 1, old.tail)}) for old in bookmark.spans)
        kept = (old for old, queues in owners if not queues or queues - {former, heir})
        bookmark = replace(bookmark, spans=tuple(kept)).with_spans(_saved_spans(db, heir))
        db.execute("UPDATE device SET bookmark = ?", [bookmark.to_bytes()])


def _saved_spans(db: sqlite3.Connection, queue: int) -> list[Span]:
    return [span._replace(position=newest) for span, newest in _spans(db, queue, 0, 2**32, 0, reading=0) if newest]


def name_of(kind: int, name: str | None, salt: int = 0) -> int:
    """Odd for a file, even for a batch, and 0 for other rows, which can be on no disk but a copy of this one."""
    if kind == Kind.FILE:
        return hashed(name) % 2**32 | 1
    return hashed(name, salt) % 2**31 * 2 if name else 0


def queues_with(db: sqlite3.Connection, seq: int, chain: int) -> list[tuple[int, int, int]]:
    """The queues that have this row, each with its length and the hash of its name."""
    found = db.execute(
        "SELECT queues.id, length, kind, name, salt FROM queues CROSS JOIN rows ON queue = queues.id AND seq = ? "
        "WHERE rows.chain = ?",
        [seq, chain],
    )
    return [(queue, length, name_of(*name)) for queue, length, *name in found]


def outside(db: sqlite3.Connection, spans: Sequence[Span]) -> Iterator[tuple[int, int, str]]:
    """For each file that is there: its queue, its opening's bits, and a test for its rows outside the spans."""
    tests = dict[int, str]()
    for span in spans:
        for queue, _, _ in queues_with(db, span.stop - 1, span.tail):
            tests[queue] = tests.get(queue, "") + f" AND seq NOT BETWEEN {span.start} AND {span.stop - 1}"
    for queue, first in db.execute(
        "SELECT queues.id, rows.chain FROM queues CROSS JOIN rows ON queue = queues.id AND seq = 0 "
        f"WHERE kind = {Kind.FILE} AND is_open ORDER BY queues.id"
    ).fetchall():
        yield queue, filter_bits(first), f"queue = {queue}{tests.get(queue, '')}"


def _older(db: sqlite3.Connection, spans: Sequence[Span]) -> Older:
    older = Older()
    for _, bits, is_outside in outside(db, spans):
        known, lines, held_back, total = db.execute(
            f"""SELECT count(*), sum(state >= {Row.DROPPED}), sum(state = {Row.HELD_BACK}),
            sum((state >= {Row.DROPPED}) * (chain & 0xFFFFFFFF))
            FROM rows WHERE {is_outside} AND +state > {Row.SKIPPED}"""
        ).fetchone()
        if known:
            older = older.plus(Older(lines, held_back, total, bits))
    return older


def _with_rows(db: sqlite3.Connection, bookmark: Bookmark, rows: list[int], position: int, reading: int) -> Bookmark:
    ends = db.execute(
        "SELECT queue, min(seq), max(seq) FROM rows WHERE id IN (SELECT value FROM json_each(?)) GROUP BY queue",
        [json.dumps(rows)],
    )
    kept, new = list(bookmark.spans), list[Span]()
    is_told_elsewhere = f"+state NOT IN ({', '.join(map(str, (*GAPS, Row.DROPPED, Row.COPY)))})"
    for queue, first, last in ends.fetchall():
        beside = f"SELECT seq FROM rows WHERE queue = {queue} AND {is_told_elsewhere}"
        start = one(db, f"{beside} AND seq < ? ORDER BY seq DESC LIMIT 1", first)
        stop = one(db, f"{beside} AND seq > ? ORDER BY seq LIMIT 1", last)
        for span, newest in _spans(db, queue, 0 if start is None else start + 1, stop or 2**32, position, reading):
            if newest == position:
                kept = [old for old in kept if not _lies_in(db, old, span, queue)]
                new.append(span)
    return replace(bookmark, spans=tuple(kept)).with_spans(new)


def _lies_in(db: sqlite3.Connection, old: Span, span: Span, queue: int) -> bool:
    is_within = span.start <= old.start and old.stop <= span.stop
    return is_within and _chain(db, queue, old.stop - 1) == old.tail


def _spans(
    db: sqlite3.Connection, queue: int, start: int, stop: int, position: int, reading: int
) -> Iterable[tuple[Span, int]]:
    """The stretches of those rows in which none waits or is missing, each with the latest position of its rows."""
    name, spans = name_of(*db.execute("SELECT kind, name, salt FROM queues WHERE id = ?", [queue]).fetchone()), []
    rows = db.execute(
        f"SELECT seq, state, position, seq - row_number() OVER (ORDER BY seq), {IS_GAP}, digest & 0xFFFFFFFF FROM rows "
        "WHERE queue = ? AND seq >= ? AND seq < ? ORDER BY seq",
        [queue, start, stop],
    )
    for (waits, _), stretch in groupby(rows, key=lambda row: (row[1] < Row.SKIPPED or row[2] == FORGOTTEN, row[3])):
        length = gaps = held_back = newest = 0
        least = 2**32
        for seq, state, its_position, _, is_gap, last in stretch:  # noqa: B007
            least = min(least, last)
            length, gaps, held_back = length + 1, gaps + is_gap, held_back + (state == Row.HELD_BACK)
            newest = max(newest, its_position or 0) if state > Row.DROPPED else newest
        if not waits:
            before, head, tail = (_chain(db, queue, each) for each in (seq - length, seq - length + 1, seq))
            counts = seq + 1 - length, seq + 1, position, reading, gaps, held_back
            spans.append((Span(*counts, name, before % 2**32, head, tail, last, least), newest))
    return spans


def _chain(db: sqlite3.Connection, queue: int, seq: int) -> int:
    return one(db, "SELECT chain FROM rows WHERE queue = ? AND seq = ?", queue, seq) or 0
