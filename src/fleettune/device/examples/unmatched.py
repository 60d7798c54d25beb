"""Parks the followed lines that may be those of a span which no file matches: its file has changed, or `--files` has.

A span knows its path and three of its lines. See journal/files-that-change-across-a-loss.md.
"""

import sqlite3
from collections.abc import Sequence

from fleettune.device.examples.bookmark import Span
from fleettune.device.examples.database import CHAIN_MASK, Files, Kind, Row, chained, one
from fleettune.device.examples.saving import name_of
from fleettune.device.examples.sources import unrotated

_NO_PATH = 1
"""The name of a span that casts no more doubt on its path, where each later day's file may repeat one of its lines."""
_ANY_LINE = 1
_OWN_PATH = 0
"""The `least` of a span of any line that has had its rotated files parked, and now doubts only its very path."""
_IS_UNTRAINED = f"+state <= {Row.SKIPPED} AND NOT is_called_new"
_PARK = f"UPDATE rows SET state = {Row.PARKED}, position = ?, since = ? WHERE queue = ? AND {_IS_UNTRAINED}"


def park_rewritten(
    db: sqlite3.Connection, spans: Sequence[Span], files: Files, since: int, *, may_be_a_clone: bool = False
) -> tuple[Span, ...]:
    """Returns the spans as they are to be sought from now on.

    With `append` a file is in doubt if it has a span's path and one of its lines, and with `unique` if it has either.
    """
    if not (of_files := [span for span in spans if span.name % 2]):
        return tuple(spans)
    judged = {span.name for span in of_files if may_be_a_clone}
    rotated = set[Span]()
    has_trained = one(db, "SELECT 1 FROM rows WHERE leg > 0")  # then release 0.2.0 has judged its own spans long ago
    for queue, path in db.execute(f"SELECT id, name FROM queues WHERE kind = {Kind.FILE} AND is_open").fetchall():
        judged.add(name := name_of(Kind.FILE, path))
        own = [span for span in of_files if span.name == name and (span.last or not has_trained)]
        by_path, former = [span for span in own if span.last == _ANY_LINE], name_of(Kind.FILE, unrotated(path))
        by_path += [span for span in of_files if span.name == former and span.last == span.least == _ANY_LINE]
        if by_path:
            rotated.update(by_path)
            db.execute(_PARK, [max(span.position for span in (*own, *by_path)), since, queue])
        elif files == "unique":
            if own or _has_a_line(db, f"queue = {queue} AND {_IS_UNTRAINED}", of_files):
                db.execute(_PARK, [max(span.position for span in of_files), since, queue])
        elif files == "append" and own and not (may_be_a_clone and _may_repeat_a_clone(db, queue)):
            is_unknown = not (may_be_a_clone or all(span.last for span in own))
            if is_unknown or _has_a_line(db, f"queue = {queue} AND +state <= {Row.REWRITTEN}", own):
                db.execute(_PARK, [max(span.position for span in own), since, queue])
    spans = [span._replace(least=_OWN_PATH) if span in rotated else span for span in spans]
    return tuple(span._replace(name=_NO_PATH) if span.name in judged else span for span in spans)


def read_otherwise(spans: Sequence[Span]) -> tuple[Span, ...]:
    """As they are to be sought under other fields, where only a path can tell of a file that comes later."""
    return tuple(span._replace(last=_ANY_LINE, least=_ANY_LINE) if span.name % 2 else span for span in spans)


def _has_a_line(db: sqlite3.Connection, rows: str, spans: Sequence[Span]) -> bool:
    known = {line for span in spans for line in (span.last, span.least)}
    heads = {span.head for span in spans if not span.start}
    digests = db.execute(f"SELECT digest FROM rows WHERE {rows}")
    return any(digest % 2**32 in known or chained(0, digest) in heads for (digest,) in digests)


def _may_repeat_a_clone(db: sqlite3.Connection, queue: int) -> bool:
    """Clones write their own files under one path, so an equal line says nothing of a file that repeats its own."""
    repeats = one(db, "SELECT count(*) > count(DISTINCT digest) FROM rows WHERE queue = ?", queue)
    return bool(repeats and not one(db, "SELECT 1 FROM queues WHERE rewrite = ?", queue))


def park_salted_otherwise(db: sqlite3.Connection, spans: Sequence[Span], files: Files, since: int) -> None:
    """A file that was first read with `replace` has its last chain added to all. Their differences stay the same."""
    for span in (span for span in spans if span.name % 2):
        for queue, whole, salt in db.execute(
            f"""SELECT queues.id, queues.chain, (:head - head.chain + salt) & {CHAIN_MASK} FROM queues
            CROSS JOIN rows AS head ON head.queue = queues.id AND head.seq = :start
            CROSS JOIN rows AS tail ON tail.queue = queues.id AND tail.seq = :stop - 1
            WHERE kind = {Kind.FILE} AND (tail.chain - head.chain - :tail + :head) & {CHAIN_MASK} = 0""",
            span._asdict(),
        ).fetchall():
            if salt in (0, whole) or (files != "replace" and span.stop - span.start > 1):
                db.execute(f"{_PARK} AND seq >= ? AND seq < ?", [span.position, since, queue, span.start, span.stop])


def other_opening(db: sqlite3.Connection, queue: int) -> int:
    """A file's first chain, had it been first read with `replace` if it was not, or without if it was."""
    first = "FROM queues CROSS JOIN rows ON queue = queues.id AND seq = 0 WHERE queues.id = ?"
    return int(one(db, f"SELECT (rows.chain + iif(salt, -salt, queues.chain)) & {CHAIN_MASK} {first}", queue))
