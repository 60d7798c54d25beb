"""Reads the followed files, and brings their rows up to date. The files are never changed. See `judging.py`."""

import logging
import sqlite3
from collections.abc import Callable, Sequence

import numpy as np

from fleettune.device.examples import open_lines, readings, vanishing
from fleettune.device.examples.database import UNKNOWN_PATH, Database, Kind, Row, one, printable, transaction
from fleettune.device.examples.files import why_unreadable
from fleettune.device.examples.readings import Scan
from fleettune.device.examples.sources import Source
from fleettune.wire.repeats import Files

log = logging.getLogger(__name__)

MOST_READINGS = 3
"""Of files that keep moving as they are read. The last is trained as it is."""
_NOT_NEW = "which count once. If they are new examples, give them to `fleettune add`."
_TONIGHT = """CREATE TEMP TABLE tonight (
    id INTEGER PRIMARY KEY, path TEXT, facts TEXT, written_at INTEGER, reading INTEGER, lines INTEGER, task TEXT,
    view INTEGER, chain INTEGER, first_digest INTEGER
)"""
_HAS_NO_OPEN_LINE = f"""NOT (unsure OR dropped OR same OR called_new) AND NOT EXISTS (
    SELECT 1 FROM file_queues CROSS JOIN rows USING (queue)
    WHERE file = files.id AND +state IN ({Row.WAITING}, {Row.AWAY}, {Row.SKIPPED})
)"""


class Followed:
    """One reading of the followed files. Each is known by its place among the `sources`."""

    def __init__(
        self, database: Database, sources: Sequence[Source], files: Files | None, check: Callable[[], None]
    ) -> None:
        self.database, self.sources, self._files = database, sources, files
        self.broken = self.unread = 0
        """The broken lines that the servers have not been told of, and the files that cannot be read."""
        self.left_out = dict[str, int]()
        """For each source by name, how many of its lines are broken. One that cannot be read counts as one line."""
        self._unread_paths, self._has_examples = set[str](), False
        with database.reading() as db:
            for statement in (*readings.TABLES, _TONIGHT):
                db.execute(statement)
            for file, source in enumerate(sources):
                check()
                self._follow(db, file, source, check)
            with transaction(db):
                _note_presence(db)
                if files != "replace":
                    _join_families(db)
                has_no_family = f"kind = {Kind.FILE} AND (is_fresh OR is_foreign)"
                db.execute(f"UPDATE queues SET is_fresh = 0, is_foreign = 0 WHERE {has_no_family}")
                open_lines.judge_all(db, files, check)
                vanishing.find_heirs(db, files)
                vanishing.move_unfinished_legs(db)

    @property
    def is_whole(self) -> bool:
        """False if files may be missing from it, as when their disk is not mounted."""
        return not self.unseen

    @property
    def unseen(self) -> set[str]:
        """The files and folders that could not be read, each with a closing slash. "" stands for the whole folder."""
        return self._unread_paths if self._has_examples or self.unread else {""}

    def _follow(self, db: sqlite3.Connection, file: int, source: Source, check: Callable[[], None]) -> None:
        try:
            checksum = source.checksum()
            facts = checksum and f"{checksum.hex()} {self._files} {source.fields.as_json}"
            if self._is_as_it_was(db, file, source, facts):
                return
            scan = Scan(db, source, check)
            facts = facts if checksum == source.checksum() else None
        except OSError as error:
            log.warning("%s: mend that, and it is trained in a later round.", why_unreadable(source.name, error))
            self.unread += 1
            self.left_out[source.name] = 1
            self._unread_paths.add(f"{printable(source.name)}/".removeprefix("./"))
            return
        self.left_out[source.name] = broken = scan.broken.total()
        reported = 0
        if scan.length:
            with transaction(db):
                reading = scan.record(file, self._files)
                reported = _note_broken(db, reading, np.frombuffer(scan.marks, np.uint32))
                self._note_file(db, file, source, facts, reading)
                first = f"SELECT digest FROM scan WHERE view = {scan.view} AND seq = 0"
                db.execute(f"UPDATE tonight SET first_digest = ({first}) WHERE id = ?", [file])
            self._say_if_it_continues_another(db, file, source)
        if broken > reported:
            self.broken += broken - reported
            for words in scan.broken.in_words("left out as broken, because"):
                log.warning("%s", words)

    def _is_as_it_was(self, db: sqlite3.Connection, file: int, source: Source, facts: str | bytes | None) -> bool:
        """Takes a file over from the last reading without parsing it, if its bytes are the same and all is settled."""
        found = db.execute(
            f"""SELECT files.id, reading, broken FROM files JOIN queues ON queues.id = reading
            WHERE path = ? AND facts = ? AND broken <= reported AND {_HAS_NO_OPEN_LINE}""",
            [printable(source.name), facts],
        ).fetchone()
        if not found:
            return False
        former, reading, self.left_out[source.name] = found
        self._note_file(db, file, source, facts, reading)
        db.execute(
            """INSERT INTO own SELECT ?, queue, views.id, length, 0 FROM file_queues
            CROSS JOIN queues ON queues.id = queue CROSS JOIN views ON views.fields IS queues.fields WHERE file = ?""",
            [file, former],
        )
        return True

    def _note_file(self, db: sqlite3.Connection, file: int, source: Source, facts: object, reading: int) -> None:
        self._has_examples = True
        path, written_at = printable(source.name), source.file.written_at % 2**63 if source.file else 0
        db.execute(
            "INSERT INTO tonight SELECT ?, ?, ?, ?, id, length, ?, ?, chain, NULL FROM queues WHERE id = ?",
            [file, path, facts, written_at, source.task, readings.view_of(db, source.fields), reading],
        )
        written_again = "SELECT lines FROM files WHERE path = ? AND reading = ? AND written_at != ?"
        if self._files == "replace" and (lines := one(db, written_again, path, reading, written_at)):
            log.warning("%s was written again with the same %d lines, %s", source.name, lines, _NOT_NEW)

    def _say_if_it_continues_another(self, db: sqlite3.Connection, file: int, source: Source) -> None:
        own = "FROM own CROSS JOIN queues ON id = queue WHERE file = ?1"
        others = f"SELECT own.length, name {own} AND name NOT IN (?2, '{UNKNOWN_PATH}') ORDER BY last DESC"
        path = printable(source.name)
        is_known = one(db, f"SELECT 1 FROM files WHERE path = ?2 AND reading IN (SELECT queue {own})", file, path)
        found = db.execute(others, [file, path]).fetchall()
        if found and not is_known and self._files != "unique":
            log.info("%s begins with all %d lines of %s, %s", source.name, *found[0], _NOT_NEW)


def follow(
    database: Database,
    sources: Callable[[], Sequence[Source]],
    files: Files | None,
    check: Callable[[], None] = lambda: None,
) -> Followed:
    """Reads the files, and again if they were rotated meanwhile. `check` is called often, and raises to stop it."""
    for _ in range(MOST_READINGS):
        followed = Followed(database, sources(), files, check)
        if not any(source.has_moved() for source in followed.sources):
            break
        log.info("Files were moved as they were read.")
    return followed


def _note_presence(db: sqlite3.Connection) -> None:
    """A reading takes the path and the task of a file that begins with it: of that at its own path, if there is one."""
    for statement in (
        "DELETE FROM files",
        "DELETE FROM file_queues",
        """INSERT INTO files (id, path, facts, written_at, reading, lines)
        SELECT id, path, facts, written_at, reading, lines FROM tonight""",
        "INSERT INTO file_queues SELECT file, queue, own.view = tonight.view FROM own JOIN tonight ON id = file",
        f"""UPDATE queues SET is_open = id IN (SELECT queue FROM own), is_needed = 0 WHERE kind = {Kind.FILE}
        AND (is_needed OR is_open != (id IN (SELECT queue FROM own)))""",
        """UPDATE queues SET name = its.path, task = its.task FROM (
            SELECT queue, path, tonight.task, min(iif(path = name, -1, file))
            FROM own CROSS JOIN tonight ON tonight.id = file CROSS JOIN queues ON queues.id = queue GROUP BY queue
        ) AS its WHERE id = queue AND (name IS NOT its.path OR queues.task != its.task)""",
        "UPDATE queues SET was_replaced = 0 WHERE was_replaced AND is_open",
        f"""UPDATE queues SET was_replaced = 1
        WHERE kind = {Kind.FILE} AND NOT (is_open OR was_replaced) AND name IN (SELECT path FROM files)""",
        "UPDATE device SET most_lines = max(most_lines, (SELECT coalesce(sum(lines), 0) FROM files)), is_list_due = 1",
    ):
        db.execute(statement)


def _join_families(db: sqlite3.Connection) -> None:
    """A *family* is the readings of one file. A file that continues none is the rewrite of one that has left its path.

    An old disk's file may also have gone on differently from that which a later disk has read under any path.
    """
    gone = f"""SELECT family, name FROM queues WHERE id IN (
        SELECT max(id) FROM queues WHERE kind = {Kind.FILE} GROUP BY family HAVING NOT max(is_open)
    )"""
    fresh = "SELECT family, name FROM queues WHERE is_fresh AND is_open"
    foreign = f"""SELECT family, name, (SELECT digest FROM rows WHERE queue = queues.id AND seq = 0) AS first_digest
        FROM queues WHERE kind = {Kind.FILE} AND is_foreign AND NOT is_open"""
    present = "SELECT family, path, first_digest FROM tonight JOIN queues ON queues.id = reading"
    pairs = db.execute(
        f"""SELECT its.family, own.family FROM ({gone}) AS its JOIN ({fresh}) AS own USING (name)
        UNION SELECT its.family, own.family FROM ({gone}) AS its, ({fresh}) AS own WHERE its.name = '{UNKNOWN_PATH}'
        UNION SELECT its.family, own.family FROM ({foreign}) AS its JOIN ({present}) AS own ON name = path
        UNION SELECT its.family, own.family FROM ({foreign}) AS its JOIN ({present}) AS own USING (first_digest)"""
    ).fetchall()
    joined = dict[int, int]()
    for pair in pairs:
        former, later = (_last_of(joined, family) for family in pair)
        if former != later:
            joined[later] = former
            db.execute("UPDATE queues SET family = ? WHERE family = ?", [former, later])


def _last_of(joined: dict[int, int], family: int) -> int:
    while family in joined:
        family = joined[family]
    return family


def _note_broken(db: sqlite3.Connection, queue: int, marks: np.ndarray) -> int:
    """Keeps the marks of a file's broken lines. Returns how many of those the servers have been told of."""
    before, stored = db.execute("SELECT reported, broken_marks FROM queues WHERE id = ?", [queue]).fetchone()
    is_told = np.isin(marks, (marks if stored is None else np.frombuffer(stored, np.uint32))[:before])
    reported, told_first = min(int(is_told.sum()), int(before)), marks[is_told].tobytes() + marks[~is_told].tobytes()
    note = "UPDATE queues SET broken = ?, reported = ?, broken_marks = ? WHERE id = ?"
    db.execute(note, [len(marks), reported, told_first, queue])
    return reported
