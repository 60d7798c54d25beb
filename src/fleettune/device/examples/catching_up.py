"""Learns from the ledger's bookmark which rows another disk has saved: this one is empty, old or cloned.

A row is called saved only where a hash proves it. One that may or may not be saved is parked.
"""

import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import accumulate, chain

from fleettune.device.examples.bookmark import Bookmark, Older, Span, filter_bits
from fleettune.device.examples.database import (
    CHAIN_MASK,
    FORGOTTEN,
    OF_FILES,
    OF_PRESENT_FILES,
    Files,
    Kind,
    Row,
    chained,
    hashed,
    one,
    signed,
)
from fleettune.device.examples.digest import digest_of
from fleettune.device.examples.following import settle_alike
from fleettune.device.examples.saving import (
    IS_GAP,
    IS_LEFT_OUT,
    commit_leg,
    hash_of_fields,
    name_of,
    outside,
    queues_with,
)
from fleettune.device.examples.sources import Source
from fleettune.device.examples.unmatched import other_opening, park_rewritten, park_salted_otherwise, read_otherwise
from fleettune.model.fields import Fields

UNTRAINED = f"+state < {Row.SKIPPED}"


def catch_up(db: sqlite3.Connection, position: int, bookmark: Bookmark, files: Files, is_whole: bool) -> None:
    """Takes a position that is not behind this disk's. Not `is_whole`: some followed files may yet turn up."""
    since, mark, stored = db.execute("SELECT position, mark, sought FROM device").fetchone()
    bookmark = bookmark.as_of(position)
    commit_leg(db, None)
    db.execute(f"UPDATE queues SET is_open = 0 WHERE kind = {Kind.ADDED}")
    if position > since:  # another disk may have trained what this one knew to be untrained
        db.execute(f"UPDATE rows SET position = 0 WHERE state = {Row.DROPPED} AND position = {FORGOTTEN}")
        db.execute("UPDATE rows SET is_called_new = 0 WHERE is_called_new")
        db.execute("UPDATE queues SET is_partial = 0 WHERE is_partial")
    spans = [span for span in bookmark.spans if span.position > since]
    unmatched = [span for span in spans if not _find(db, span, since)]
    has_trained = bookmark.marks & mark == mark
    for span in unmatched:
        _find_its_beginning(db, span, since, has_trained)
    if has_trained and files != "unique":
        unmatched = [*park_rewritten(db, unmatched, files, since, may_be_a_clone=True)]
    is_too_old = since < bookmark.forgotten_through
    if files == "unique" and (is_too_old or any(span.name % 2 for span in unmatched)):
        # Saved lines are unaccounted for, and a rewritten file may have them anywhere.
        settle(db, f"{OF_PRESENT_FILES} AND +state <= {Row.SKIPPED}", Row.PARKED, position, since)
    if is_too_old and has_trained:
        settle(db, f"NOT {OF_FILES} AND {UNTRAINED}", Row.PARKED, bookmark.forgotten_through, since)
    elif is_too_old:  # a new state folder, to which an application may have given its batches again
        for queue, *name in db.execute(f"SELECT id, kind, name, salt FROM queues WHERE kind = {Kind.ADDED}").fetchall():
            if name[1] and bookmark.batches & (bits := filter_bits(name_of(*name))) == bits:
                settle(db, f"queue = {queue} AND {UNTRAINED}", Row.PARKED, bookmark.forgotten_through, since)
    sought = Bookmark.from_bytes(stored).with_spans(unmatched)
    if is_too_old:
        sought = replace(sought, forgotten_through=bookmark.forgotten_through, older=bookmark.older)
    if is_too_old or any(span.name % 2 for span in unmatched):
        sought = replace(sought, fields=bookmark.fields)
    kept = replace(bookmark, older=Older())
    db.execute(
        "UPDATE device SET position = ?, bookmark = ?, sought = ?", [position, kept.to_bytes(), sought.to_bytes()]
    )
    seek(db, files, is_whole, since)


def seek(db: sqlite3.Connection, files: Files, is_whole: bool, since: int = 0) -> None:
    """Looks for saved rows that a bookmark told of, and that were not there then."""
    bookmark, sought = map(Bookmark.from_bytes, db.execute("SELECT bookmark, sought FROM device").fetchone())
    changes = db.total_changes
    left = replace(sought, spans=tuple(span for span in sought.spans if not _find(db, span, since)))
    _park_batches_added_otherwise(db, left.spans, since)
    lacks_older = bool(sought.older.openings) and not _find_older(db, sought, bookmark, since)
    if sought.older.openings and (is_whole or not lacks_older):
        left = Bookmark(left.spans, fields=left.fields)
    lacking = [span.position for span in left.spans if span.name % 2] + [sought.forgotten_through] * lacks_older
    if lacking and sought.fields and sought.fields != hash_of_fields(db):  # so no line has the hash that it had
        untrained = f"{OF_PRESENT_FILES} AND +state <= {Row.SKIPPED} AND NOT is_called_new"
        settle(db, untrained, Row.PARKED, max(lacking), since)
        left = replace(left, spans=read_otherwise(left.spans)) if hash_of_fields(db) else left
    if not lacking or hash_of_fields(db):
        left = replace(left, fields=0)
    park_salted_otherwise(db, left.spans, files, since)
    left = replace(left, spans=park_rewritten(db, left.spans, files, since))
    if left != sought or db.total_changes != changes:
        db.execute("UPDATE device SET sought = ?", [left.to_bytes()])
        settle_alike(db, files)


def _park_batches_added_otherwise(db: sqlite3.Connection, spans: Sequence[Span], since: int) -> None:
    """A batch has other hashes if it was added in other parts, or read by release 0.2.0. Only a span's name tells."""
    if not (by_name := {span.name: span for span in sorted(spans) if span.name and span.name % 2 == 0}):
        return
    is_untrained = f"+state <= {Row.SKIPPED} AND NOT is_called_new"
    for queue, name, former in db.execute(
        f"""SELECT id, name, salt_in_0_2 FROM queues WHERE kind = {Kind.ADDED} AND name IS NOT NULL
        AND id IN (SELECT queue FROM rows WHERE state <= {Row.SKIPPED})"""
    ).fetchall():
        digests = (digest for (digest,) in db.execute("SELECT digest FROM rows WHERE queue = ? ORDER BY seq", [queue]))
        contents = chain([former], accumulate(digests, chained, initial=hashed()))
        for span in [found for each in contents if (found := by_name.get(name_of(Kind.ADDED, name, each)))]:
            settle(db, f"queue = {queue} AND seq < {span.stop} AND {is_untrained}", Row.PARKED, span.position, since)


def park_lines_read_otherwise(db: sqlite3.Connection, sources: Mapping[int, Source], openings: int, since: int) -> None:
    """Call after `catch_up`. A file that release 0.2.0 saved may now give other examples, and match no hash."""
    position, stored = db.execute("SELECT position, sought FROM device").fetchone()
    heads = {span.head for span in Bookmark.from_bytes(stored).spans if span.name % 2}
    for queue, source in sources.items() if heads or openings else ():
        first, last, has_a_head = 0, 0, False
        for last in _chains_in_0_2(source):
            first, has_a_head = first or last, has_a_head or last in heads
        then = {first, (first + last) & CHAIN_MASK}  # the second has the salt of `replace`
        is_saved = has_a_head or any(x in heads or openings & filter_bits(x) == filter_bits(x) for x in then)
        if is_saved and last != one(db, "SELECT chain FROM queues WHERE id = ?", queue):
            settle(db, f"queue = {queue} AND +state <= {Row.SKIPPED}", Row.PARKED, position, since)


def _chains_in_0_2(source: Source) -> Iterator[int]:
    last, fields = 0, source.fields.in_0_2 or source.fields
    with suppress(OSError):
        for _, record in source.numbered(Fields()):
            if example := fields.example_in(record):
                yield (last := chained(last, signed(digest_of(example))))


def settle(db: sqlite3.Connection, which: str, state: Row, position: int, since: int) -> int:
    return db.execute(
        f"UPDATE rows SET state = ?, position = ?, since = ? WHERE {which}", [state, position, since]
    ).rowcount


def _find(db: sqlite3.Connection, span: Span, since: int) -> bool:
    """Whether a queue has the whole span. Of several that begin alike, it is the one with its name."""
    rows = f"seq >= {span.start} AND seq < {span.stop}"

    def fitness(found: tuple[int, int, int]) -> tuple[bool, int]:
        return found[2] == span.name, one(
            db, f"SELECT count(*) FROM rows WHERE queue = ? AND {rows} AND {UNTRAINED}", found[0]
        )

    if found := queues_with(db, span.stop - 1, span.tail):
        _take(db, span, max(found, key=fitness)[0], since, is_whole=True)
    return bool(found)


def _find_its_beginning(db: sqlite3.Connection, span: Span, since: int, is_an_image: bool) -> None:
    """Only one writer ever adds to a queue, so a shorter one is an earlier state of it. A file may have forked.

    A file may have been renamed before it was saved. So one that begins alike is new only if the hash shows that it
    goes on differently, and neither its path nor an old or cloned disk suggests a fork.
    """
    for queue, length, name in queues_with(db, span.start, span.head):
        if name % 2 == 0 and length < span.stop:
            _take(db, span, queue, since, is_whole=False)
        elif span.start or length < span.stop or name == span.name or is_an_image:
            rows = f"queue = {queue} AND seq >= {span.start} AND seq < {span.stop}"
            settle(db, f"{rows} AND +state <= {Row.SKIPPED}", Row.PARKED, span.position, since)


def _take(db: sqlite3.Connection, span: Span, queue: int, since: int, is_whole: bool) -> None:
    """The span says how many of its rows were gaps, and not which. If this disk has as many, they are those."""
    rows = f"queue = {queue} AND seq >= {span.start} AND seq < {span.stop}"
    gaps = one(db, f"SELECT count(*) FROM rows WHERE {rows} AND {IS_GAP}")
    if span.gaps and gaps != span.gaps:
        settle(db, f"{rows} AND +state <= {Row.SKIPPED}", Row.PARKED, span.position, since)
        db.execute(f"UPDATE rows SET position = 0 WHERE {rows} AND {IS_LEFT_OUT}")  # parked, if they get a text
        return
    rows += f" AND NOT {IS_GAP}" if span.gaps else ""
    _mark_saved(db, rows, span.held_back if is_whole else 0, span.position, since)


def _mark_saved(db: sqlite3.Connection, rows: str, held_back: int, position: int, since: int) -> None:
    """So many of them count as held back, though a bookmark does not say which were."""
    held_back -= one(db, f"SELECT count(*) FROM rows WHERE {rows} AND +state = {Row.HELD_BACK}")
    rows += f" AND (+state < {Row.DROPPED} OR position < 0 OR {IS_LEFT_OUT})"  # dropped only while they are untrained
    settle(db, f"id IN (SELECT id FROM rows WHERE {rows} LIMIT {max(0, held_back)})", Row.HELD_BACK, position, since)
    settle(db, rows, Row.SAVED, position, since)


def _find_older(db: sqlite3.Connection, sought: Bookmark, bookmark: Bookmark, since: int) -> bool:
    """Whether the first lines outside the spans, of the files that may be older, have the older lines' sum."""
    older, position = sought.older, sought.forgotten_through
    present = [*outside(db, bookmark.spans)]
    suspects = [rows for _, bits, rows in present if older.openings & bits == bits]
    parts, lines, total = [], 0, 0
    for rows in suspects:
        rows += f" AND +state != {Row.SKIPPED}"
        count, part, last = db.execute(
            "SELECT count(*), sum(chain & 0xFFFFFFFF), max(seq) "
            f"FROM (SELECT chain, seq FROM rows WHERE {rows} ORDER BY seq LIMIT {older.lines - lines})"
        ).fetchone()
        if count:
            parts.append(f"{rows} AND seq <= {last}")
            lines, total = lines + count, total + part
    is_found = lines > 0 and (lines, total) == (older.lines, older.total)
    for index, rows in enumerate(parts if is_found else ()):
        _mark_saved(db, rows, older.held_back // len(parts) + (index < older.held_back % len(parts)), position, since)
    for queue, bits, rows in () if is_found else present:
        if any(older.openings & each == each for each in (bits, filter_bits(other_opening(db, queue)))):
            settle(db, f"{rows} AND +state <= {Row.SKIPPED} AND NOT is_called_new", Row.PARKED, position, since)
    return is_found
