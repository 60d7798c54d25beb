"""Reads one followed file, and finds the earlier *readings* with which it still begins.

A reading is what a file had on some night: its length in sound lines, the hash of them all, and the `--field`s by which
it was read. It has a row for each line that was new then. A file is read by each set of fields that any reading has,
and each such set is a *view*.
"""

import sqlite3
import zlib
from array import array
from collections.abc import Callable, Iterator
from typing import NamedTuple

from fleettune.device.examples import from_0_1
from fleettune.device.examples.database import Kind, Row, chained, inserted, new_key, one, printable
from fleettune.device.examples.digest import FEEDBACK_BITS, digest_by, line_digest
from fleettune.device.examples.files import spelt
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.sources import Source
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken
from fleettune.wire.repeats import Files

TABLES = (
    "CREATE TEMP TABLE views (id INTEGER PRIMARY KEY, fields TEXT UNIQUE)",
    f"INSERT INTO views (fields) SELECT DISTINCT fields FROM queues WHERE kind = {Kind.FILE}",
    # One file's sound lines. `seq` counts those of a view, and `number` all lines.
    """CREATE TEMP TABLE scan (
        view INTEGER, seq INTEGER, number INTEGER, digest INTEGER, chain INTEGER, unrated_chain INTEGER,
        PRIMARY KEY (view, seq)
    ) WITHOUT ROWID""",
    "CREATE TEMP TABLE settled (number INTEGER PRIMARY KEY, row INTEGER)",
    "CREATE TEMP TABLE changes (row INTEGER PRIMARY KEY, queue INTEGER, seq INTEGER, digest INTEGER, chain INTEGER)",
    # The readings with which each file begins, each with the number of its last line.
    """CREATE TEMP TABLE own (
        file INTEGER, queue INTEGER, view INTEGER, length INTEGER, last INTEGER, PRIMARY KEY (file, view, length, queue)
    ) WITHOUT ROWID""",
    # Those with which it would begin but for some lines' feedback.
    "CREATE TEMP TABLE rated (file INTEGER, queue INTEGER, view INTEGER, PRIMARY KEY (file, queue)) WITHOUT ROWID",
    # The lines that its own readings do not settle, each with the place of its row, and with its digest in each view.
    """CREATE TEMP TABLE open_lines (
        file INTEGER, number INTEGER, queue INTEGER, seq INTEGER, digest INTEGER, chain INTEGER,
        PRIMARY KEY (file, number)
    ) WITHOUT ROWID""",
    """CREATE TEMP TABLE open_digests (
        file INTEGER, number INTEGER, view INTEGER, digest INTEGER, PRIMARY KEY (file, number, view)
    ) WITHOUT ROWID""",
)
HAS_A_COPY = f"EXISTS (SELECT 1 FROM rows AS its WHERE its.id = rows.heir AND its.state = {Row.COPY})"
"""Whether a row is known by other fields now, so that its own digest no longer counts."""
_DIFFERS_FROM_A_COPY = f"""EXISTS (
    WITH RECURSIVE copies AS (
        SELECT heir, queue, seq, digest FROM rows AS its WHERE its.id = rows.heir AND its.state = {Row.COPY}
        UNION SELECT its.heir, its.queue, its.seq, its.digest
        FROM copies CROSS JOIN rows AS its ON its.id = copies.heir AND its.state = {Row.COPY}
    )
    SELECT 1 FROM copies CROSS JOIN queues ON queues.id = copies.queue CROSS JOIN views ON views.fields IS queues.fields
    WHERE NOT EXISTS (
        SELECT 1 FROM scan AS seen WHERE (seen.view, seen.seq, seen.digest) = (views.id, copies.seq, copies.digest)
    )
)"""
"""Whether later fields tell a row from the scanned line. If not, the row is that line in each file that has it."""
_HOME = "(SELECT queue FROM own WHERE file = :file AND view = :view AND length > scan.seq ORDER BY queue LIMIT 1)"
"""A line's row is in the first reading that had it, so it is the same row in each copy of its file."""
_OWN_ROWS = """own CROSS JOIN rows ON rows.queue = own.queue
    CROSS JOIN scan ON scan.view = own.view AND scan.seq = rows.seq WHERE file = :file"""
_CHANGED = "WHERE id IN (SELECT row FROM changes)"

_FILL_IN_HASHES = (
    "DELETE FROM changes",
    f"INSERT INTO changes SELECT id, NULL, NULL, scan.digest, scan.chain FROM {_OWN_ROWS} AND rows.chain != scan.chain",
    f"UPDATE rows SET (digest, chain) = (SELECT digest, chain FROM changes WHERE row = id) {_CHANGED}",
)
"""A list may leave out those of old rows."""
_FIND_SETTLED_LINES = (
    "DELETE FROM settled",
    f"""INSERT INTO settled SELECT number, rows.id FROM {_OWN_ROWS} AND +state > {Row.SKIPPED}
    AND NOT ({HAS_A_COPY} AND {_DIFFERS_FROM_A_COPY})
    ON CONFLICT (number) DO UPDATE SET row = excluded.row
    WHERE (SELECT state FROM rows WHERE id = excluded.row) > (SELECT state FROM rows WHERE id = settled.row)""",
)
_COPY_LINES_READ_OTHERWISE = (
    "DELETE FROM changes",
    f"""INSERT INTO changes SELECT row, {_HOME}, scan.seq, scan.digest, scan.chain
    FROM scan CROSS JOIN settled USING (number) CROSS JOIN rows ON rows.id = row
    WHERE view = :view AND +state >= {Row.COPY}
    AND (SELECT fields FROM queues WHERE id = rows.queue) IS NOT (SELECT fields FROM views WHERE id = :view)""",
    f"""INSERT INTO rows (queue, seq, digest, chain, state, position, since)
    SELECT changes.queue, changes.seq, changes.digest, changes.chain, {Row.COPY}, position, since
    FROM changes CROSS JOIN rows ON id = row WHERE TRUE
    ON CONFLICT (queue, seq) DO UPDATE SET state = {Row.COPY}, position = excluded.position
    WHERE state <= {Row.SKIPPED}""",
    f"""UPDATE rows SET heir = (
        SELECT its.id FROM changes CROSS JOIN rows AS its USING (queue, seq) WHERE row = rows.id
    ) {_CHANGED}""",
    # Fields that come back make their rows count again.
    f"UPDATE rows SET heir = NULL WHERE (queue, seq) IN (SELECT queue, seq FROM changes) AND {HAS_A_COPY}",
)
"""A saved line that other fields or an earlier release read gets a second row, by which its equals are found."""
_LIST_OPEN_LINES = (
    f"""INSERT INTO open_lines SELECT :file, number, {_HOME}, seq, digest, chain FROM scan
    WHERE view = :view AND number NOT IN (SELECT number FROM settled)""",
    """INSERT INTO open_digests SELECT :file, number, view, digest FROM scan
    WHERE EXISTS (SELECT 1 FROM open_lines WHERE file = :file AND number = scan.number)""",
)
_INDEX_RATED_READINGS = """CREATE INDEX IF NOT EXISTS queues_by_unrated_chain ON queues (unrated_chain)
    WHERE unrated_chain IS NOT NULL"""
"""Made with the first file, so that a small queue on a device that follows none keeps the page."""
_LIST_RATED_READINGS = """INSERT OR IGNORE INTO rated SELECT :file, queues.id, view FROM scan
    CROSS JOIN queues ON queues.unrated_chain = scan.unrated_chain AND length = seq + 1 AND queues.chain != scan.chain
    CROSS JOIN views ON views.id = view AND views.fields IS queues.fields"""


class _Match(NamedTuple):
    queue: int
    view: int
    length: int
    last: int
    family: int
    name: str | None
    was_replaced: bool = False


class Scan:
    """One file's lines, in the table `scan`. Raises `OSError` if the file cannot be read."""

    def __init__(self, db: sqlite3.Connection, source: Source, check: Callable[[], None]) -> None:
        self._db, self._source, self._path = db, source, printable(source.name)
        self.view = view_of(db, source.fields)
        self.broken, self.marks = Findings(), array("I")
        """Its broken lines, and a checksum of each."""
        views = db.execute("SELECT id, fields FROM views").fetchall()
        self._lengths = {view: 0 for view, _ in views}
        self._chains, self._unrated_chains = dict(self._lengths), dict(self._lengths)
        self._earlier = {view: fields and Fields.as_stored(fields) for view, fields in views if view != self.view}
        with db:
            db.execute("BEGIN")
            db.execute("DELETE FROM scan")
            db.executemany("INSERT INTO scan VALUES (?, ?, ?, ?, ?, ?)", self._lines(check))
        self.length, self.chain = self._lengths[self.view], self._chains[self.view]

    def _lines(self, check: Callable[[], None]) -> Iterator[tuple[int, ...]]:
        for number, record in self._source.records():
            check()
            for view, seq in self._lengths.items():
                digest = self._digest(number, record) if view == self.view else self._earlier_digest(view, record)
                if digest is not None:
                    self._lengths[view] = seq + 1
                    self._chains[view] = chained(self._chains[view], digest)
                    self._unrated_chains[view] = chained(self._unrated_chains[view], digest >> FEEDBACK_BITS)
                    yield view, seq, number, digest, self._chains[view], self._unrated_chains[view]

    def _digest(self, number: int, record: object) -> int | None:
        ours = self._source.fields.apply(record)
        try:
            return line_digest(ours)
        except Broken as why:
            self.broken.add(str(why), self._source.name, number)
            self.marks.append(zlib.crc32(spelt(ours), self._lengths[self.view]))
            return None

    def _earlier_digest(self, view: int, record: object) -> int | None:
        if not (fields := self._earlier[view]):
            return from_0_1.digest_then(self._db, record, seq=self._lengths[view], chain=self._chains[view])
        return digest_by(fields, record)

    def record(self, file: int, files: Files | None) -> int:
        """Notes the readings with which the file begins, and the lines that they leave open. Returns its whole one."""
        matches = self._matches()
        if files == "replace":
            matches = self._of_the_unchanged_file(matches)
        whole = next((each for each in matches if (each.view, each.length) == (self.view, self.length)), None)
        if whole is None:
            matches += self._untrained_readings_by_these_fields(matches)
            whole = self._new_reading(self.length, max(matches, key=lambda each: each.last, default=None))
            matches.append(whole)
        self._db.executemany(f"INSERT INTO own VALUES ({file}, ?, ?, ?, ?)", (each[:4] for each in matches))
        for statement in (*_FILL_IN_HASHES, *_FIND_SETTLED_LINES, *_COPY_LINES_READ_OTHERWISE, *_LIST_OPEN_LINES):
            self._db.execute(statement, {"file": file, "view": self.view})
        if files != "replace":
            self._db.execute(_INDEX_RATED_READINGS)
            self._db.execute(_LIST_RATED_READINGS, {"file": file})
        return whole.queue

    def _matches(self) -> list[_Match]:
        """A reading that the present fields give too becomes one of theirs, so that its view is no longer needed."""
        found = self._db.execute(
            f"""SELECT queues.id, view, length, number, family, name, was_replaced FROM scan
            CROSS JOIN queues ON queues.chain = scan.chain AND length = seq + 1 AND +kind = {Kind.FILE}
            WHERE view = ?1 OR fields IS (SELECT fields FROM views WHERE id = view) ORDER BY queues.id, view = ?1""",
            [self.view],
        )
        matches = list({each[0]: _Match(*each) for each in found}.values())
        self._db.executemany(
            f"""UPDATE queues SET fields = ?1, unrated_chain = (
                SELECT unrated_chain FROM scan WHERE view = {self.view} AND seq = length - 1
            ) WHERE id = ?2 AND fields IS NOT ?1""",
            ((self._source.fields.as_json, each.queue) for each in matches if each.view == self.view),
        )
        return matches

    def _of_the_unchanged_file(self, matches: list[_Match]) -> list[_Match]:
        """With `replace` a changed file is wholly new, however it begins, and even if its path once had these lines."""
        whole = [
            each
            for each in matches
            if each.length == self._lengths[each.view] and not (each.name == self._path and each.was_replaced)
        ]
        latest = max(whole, key=lambda each: (each.name == self._path, each.queue), default=None)
        return [each for each in matches if latest and each.family == latest.family]

    def _untrained_readings_by_these_fields(self, matches: list[_Match]) -> list[_Match]:
        """Repeats each shorter reading by other fields that has untrained lines, so copies share their new rows."""
        repeated = list[_Match]()
        longest = max((each.length for each in matches if each.view == self.view), default=0)
        has_untrained = f"SELECT 1 FROM rows WHERE queue = ? AND state <= {Row.SKIPPED}"
        sound_lines = "SELECT count(*) FROM scan WHERE view = ? AND number <= ?"
        for match in sorted(matches, key=lambda each: each.last):
            if match.view != self.view and one(self._db, has_untrained, match.queue):
                length = one(self._db, sound_lines, self.view, match.last)
                if longest < length < self.length:
                    repeated.append(self._new_reading(length, match))
                    longest = length
        return repeated

    def _new_reading(self, length: int, continued: _Match | None) -> _Match:
        """Notes the file's first sound lines as a reading."""
        db, fields = self._db, self._source.fields.as_json
        its_end = "SELECT number, chain, unrated_chain FROM scan WHERE view = ? AND seq = ?"
        last, chain, unrated_chain = db.execute(its_end, [self.view, length - 1]).fetchone()
        key = new_key(db, fields, chain)
        family = continued.family if continued else key
        queue = inserted(
            db,
            f"""INSERT INTO queues (kind, key, name, fields, length, chain, unrated_chain, family, is_fresh)
            VALUES ({Kind.FILE}, ?, ?, ?, ?, ?, ?, ?, ?)""",
            *(key, self._path, fields, length, chain, unrated_chain, family, continued is None),
        )
        if continued:
            told = "SELECT reported, broken_marks FROM queues WHERE id = ?"
            db.execute(f"UPDATE queues SET (reported, broken_marks) = ({told}) WHERE id = ?", [continued.queue, queue])
        return _Match(queue=queue, view=self.view, length=length, last=last, family=family, name=self._path)


def view_of(db: sqlite3.Connection, fields: Fields) -> int:
    db.execute("INSERT OR IGNORE INTO views (fields) VALUES (?)", [fields.as_json])
    return int(one(db, "SELECT id FROM views WHERE fields = ?", fields.as_json))
